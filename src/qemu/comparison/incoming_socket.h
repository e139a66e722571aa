// The socket from which an arriving guest's QEMU reads its stream. It can hold the stream's end back, which keeps QEMU
// at the point where it has loaded all of the guest's memory and has not yet given KVM the vCPUs' registers. Only there
// is that memory what the source had: given the registers, KVM writes to it, as it does to kvmclock's record.
#pragma once

#include <span>
#include <vector>

#include "base/descriptor.h"
#include "hypervisor/ipc/poller.h"

namespace baton::qemu {

class IncomingSocket {
 public:
  IncomingSocket(Descriptor socket, bool holds_end) : socket_(std::move(socket)), holds_end_(holds_end) {}

  // It is open until QEMU has closed its end.
  bool is_open() const { return static_cast<bool>(socket_); }
  void watch(hypervisor::Poller& poller, bool has_more) const;
  // Throws QEMU's return path away.
  void on_wake();
  // Returns how many of the bytes it has taken. Any of them may turn out to be the stream's last.
  size_t write(std::span<const std::byte> bytes);

  // Call it once the whole stream is written. True when QEMU has acted on all but the last byte, and waits for that.
  bool reach_last_byte();
  // Lets QEMU go on from there.
  void release() { send_held(/*but=*/0); }
  bool holds_some() const { return !held_.empty(); }

 private:
  size_t send(std::span<const std::byte> bytes) const;
  void send_held(size_t but);
  bool is_drained() const;

  Descriptor socket_;
  const bool holds_end_;
  // Taken, and not yet sent.
  std::vector<std::byte> held_;
  bool ending_ = false;
};

}  // namespace baton::qemu
