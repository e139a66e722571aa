// A VM's devices, as its process reaches them: each over a socket, or by a call if they are packed.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/scheduling.h"
#include "hypervisor/ipc/poller.h"
#include "simulation/vm/device/device.h"
#include "simulation/vm/device/hang_detector.h"
#include "simulation/vm/state/vm_state.h"

namespace baton::sim {

// Requests to different devices are worked on at once, and each device answers its own in order. So a device that
// hangs and wakes again goes through every mode and step that it missed. Any method throws if a device has died.
class DeviceBank {
 public:
  // Starts the devices' processes.
  DeviceBank(const Identity& identity, const v1::VmSpec& spec, VmState& state);

  uint32_t size() const { return static_cast<uint32_t>(ports_.size()); }

  void post(uint32_t device, const wire::DeviceRequest& request);
  void flush();
  void hurry(Haste haste) const;
  // Blocks until every request has been answered, and then returns true. It returns false after `longest`, or as
  // soon as no device that owes an answer is at work. A guest that is `paused` does not wait for a stuck one either.
  bool await_replies(Duration longest, bool paused = false);
  void watch(hypervisor::Poller& poller) const;
  void on_wake(const hypervisor::Poller& poller);

  bool busy(uint32_t device) const { return ports_[device].busy(); }
  // It has yet to answer a request that changed its fold.
  bool is_changing(uint32_t device) const { return ports_[device].answers_until_changed > 0; }
  uint32_t count_busy() const;
  bool idle() const { return count_busy() == 0; }
  // A device stays hung until its next reply.
  std::vector<uint32_t> hung() const;
  // No device owes an answer, unless it is hung, stuck or not at work.
  bool keeping_up() const;
  const wire::DeviceReply& last_reply(uint32_t device) const { return ports_[device].last_reply; }
  // From the last replies: the sum of the digests, and when the last device entered its mode.
  uint64_t digest() const;
  Time all_since() const;

  // What the replies since the last call have reported, in order.
  vm::Devices take_statuses() { return std::exchange(statuses_, {}); }
  vm::Loading take_loading() { return std::exchange(loading_, {}); }

 private:
  struct Port {
    // One of these.
    std::unique_ptr<Device> packed;
    std::optional<hypervisor::Channel> channel;
    // With a channel. It is never reaped while this process lives, so the number stays its own.
    pid_t pid = 0;

    Rate write_rate;
    Bytes state_size;
    // Of its latest request; and the last that it is known to have reached.
    uint64_t step = 0;
    uint64_t step_reached = 0;

    int unanswered = 0;
    int answers_until_changed = 0;
    // Present while a request to its process is unanswered.
    std::optional<HangDetector> detector;
    // Replies of a device that is still stopping or resuming. Each takes effect at its `since_ns`.
    std::deque<wire::DeviceReply> pending;
    wire::DeviceReply last_reply;

    bool busy() const { return unanswered > 0 || !pending.empty(); }
    bool hung() const { return detector && detector->hung(); }
    bool stuck() const { return detector && detector->stuck(); }
    void await_reply();
  };

  void on_reply(Port& port, wire::DeviceReply reply);
  void accept_due_replies(Port& port);

  std::vector<Port> ports_;
  vm::Devices statuses_;
  vm::Loading loading_;
};

}  // namespace baton::sim
