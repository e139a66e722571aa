// How a QEMU guest arrives on a host: what lands in the window is written to QEMU. The guest's memory is either in
// that stream, or lands in its file; the stream's first byte says which.
#pragma once

#include <future>

#include "hypervisor/handover/backend.h"
#include "qemu/comparison/incoming_socket.h"
#include "qemu/comparison/verdict.h"
#include "qemu/machine/machine.h"
#include "qemu/pages/arriving_pages.h"
#include "qemu/pages/stream.h"

namespace baton::qemu {

class Receiver final : public handover::Receiver {
 public:
  Receiver(Machine& machine, const hypervisor::SharedLayout& shared, bool takes_pages);

  // For the agent to land pages in. Null unless it takes them.
  const hypervisor::SharedLayout* guest_layout() const { return guest_layout_.get(); }

  void watch(hypervisor::Poller& poller) const;
  // Call it after each wake's commands. Returns the news, if any.
  std::optional<vm::Loading> on_wake();
  // All of the VM has been sent, so its source may give it up.
  bool finished() const { return finished_; }

  // QEMU is not given its devices' state until this is true.
  void hold_devices_until(std::function<bool()> may_load) { may_load_devices_ = std::move(may_load); }

  bool ready() const override { return ports_forward_; }
  void load(const vm::Load& load) override;
  void catch_up() override;
  void finish(const peer::Finish& finish) override;
  std::optional<peer::Seal> digest() override;

 private:
  bool has_more_for_qemu() const;
  size_t take(std::span<const std::byte> bytes);
  void feed_qemu();
  bool release_devices();
  std::optional<PagesDigests> pages_digests() const;

  const uint32_t number_;
  Stream stream_;
  Machine& machine_;
  IncomingSocket socket_;
  std::unique_ptr<const hypervisor::SharedLayout> guest_layout_;
  std::optional<ArrivingPages> pages_;
  uint64_t sources_pages_digest_ = 0;
  std::function<bool()> may_load_devices_;
  bool has_released_devices_ = false;
  uint64_t landed_ = 0;
  uint64_t step_ = 0;
  bool ports_forward_ = false;
  bool finished_ = false;
  bool has_restored_disks_ = false;
  MemoryDigest memory_digest_;
  vm::MemorySummary sources_memory_;
  // From finish(), until this host has asked the storage for the sizes of the disks that can grow.
  std::future<void> sizes_;
};

}  // namespace baton::qemu
