// What the readers of a domain's parts share.
#pragma once

#include "cli/libvirt/domain.h"

namespace baton::cli::libvirt {

struct Reading {
  Xml& xml;
  Domain domain;

  v1::QemuSettings& settings() { return *domain.spec.mutable_qemu(); }
  // Nothing if there is no match. Throws an Error if it is not a whole number up to `most`.
  std::optional<uint64_t> take_number(Element from, const std::string& path, uint64_t most = UINT32_MAX);
  // Reads the matches that nobody has read.
  void lose(Element from, const std::string& path, const std::string& meaning);
  // Leaves what is within it to be read.
  void lose(Element element, const std::string& meaning);
  // This goes by any match, and returns whether there was one.
  bool refuse(Element from, const std::string& path, const std::string& advice);
};

void read_machine(Reading& reading, const Choices& choices);
void read_disks(Reading& reading);
void read_nics(Reading& reading, const Choices& choices);

}  // namespace baton::cli::libvirt
