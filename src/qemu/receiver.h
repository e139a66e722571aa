// How a QEMU guest arrives on a host: what lands in the window is written to QEMU.
#pragma once

#include "hypervisor/handover/backend.h"
#include "qemu/machine/machine.h"
#include "qemu/memory_digest.h"
#include "qemu/stream.h"

namespace baton::qemu {

class Receiver final : public handover::Receiver {
 public:
  explicit Receiver(Machine& machine);

  void watch(hypervisor::Poller& poller) const;
  // Call it after each wake's commands. Returns the news, if any.
  std::optional<vm::Loading> on_wake();
  const hypervisor::SharedLayout& shared() const { return stream_.shared(); }

  void load(const vm::Load& load) override;
  void finish(const peer::Finish& finish) override;
  std::optional<peer::Seal> digest() override;

 private:
  void note_landed(uint32_t device, uint64_t offset);

  Stream stream_;
  Machine& machine_;
  // This is closed once QEMU has closed its end.
  Descriptor socket_;
  uint64_t landed_ = 0;
  MemoryDigest memory_digest_;
};

}  // namespace baton::qemu
