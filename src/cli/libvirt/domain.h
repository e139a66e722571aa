// What a libvirt domain comes to in Baton's terms, and what is lost on the way. This touches no file.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "baton/v1/spec.pb.h"
#include "cli/libvirt/xml.h"

namespace baton::cli::libvirt {

struct Finding {
  Part part;
  // What that means for the guest, or what to do.
  std::string meaning;
};

// What the XML says of a disk's file.
struct DiskFile {
  bool is_qcow2 = false;
  // The backing files that it lists, nearest first, and whether it says that there are no more.
  std::vector<std::string> bases;
  bool has_no_more_bases = false;
};

struct Domain {
  std::string name;
  // In place of each image's name it has the file's path. It has no bases yet.
  v1::VmSpec spec;
  std::map<std::string, DiskFile> disk_files;
  // libvirt copies this when it first starts a domain whose UEFI variables do not exist.
  std::string variables_template;
  Part variables;
  // The operator may accept these.
  std::vector<Finding> losses;
  // Nobody can accept these: the guest would lack its data, or be on the wrong network.
  std::vector<Finding> obstacles;
};

struct Choices {
  // By a NIC's MAC address, or the name of its network, bridge or device: settings that replace its own.
  std::map<std::string, v1::QemuNic> networks;
  // libvirt gives a NIC vhost under KVM wherever it can.
  bool hosts_have_vhost = false;
  // Of those that may get the guest.
  bool a_host_emulates = false;
};

// Throws an Error if a value makes no sense.
Domain read_domain(Xml& xml, const Choices& choices);

}  // namespace baton::cli::libvirt
