// A VM's guest and devices, made to run and stop together. It records each of those moments in the history.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "simulation/vm/device/device_bank.h"
#include "simulation/vm/state/guest_clock.h"
#include "simulation/vm/state/journal.h"
#include "simulation/vm/state/vm_state.h"

namespace baton::sim {

// The guest has no thread. Whenever the process wakes, it makes the writes that have fallen due.
class Machine {
 public:
  // Its state is all zeros, and it does not run. See VmState for `last_window`.
  Machine(const Identity& identity, v1::VmSpec spec, uint64_t epoch, Bytes last_window = {});

  const Identity& identity() const { return identity_; }
  const v1::VmSpec& spec() const { return spec_; }
  uint64_t epoch() const { return epoch_; }
  VmState& state() { return state_; }
  DeviceBank& devices() { return devices_; }
  GuestClock& clock() { return clock_; }
  const wire::Fold& fold() const { return fold_; }
  journal::Entry journal_entry(std::optional<uint64_t> from) const { return recent_inputs_.entry(fold_, from); }
  bool running() const { return clock_.running(); }
  // The kept digest, as of the devices' last replies.
  uint64_t digest() { return state_.memory().region().digest() + devices_.digest(); }

  // Says which point of the VM's life the state holds.
  void place(const wire::Handover& point);
  wire::Handover handover() const;

  // Returns once every device runs too. The guest goes on without one that does not, and that one follows when it can.
  void run(std::string_view from, wire::Mode mode);
  // Stops the guest, tells the devices to quiesce, and returns when the guest stopped. Call finish_stop() once they
  // have answered.
  Time begin_stop();
  void finish_stop();
  // Applies to this process and to those of its devices.
  void hurry(Haste haste);
  bool hurried() const { return haste_ != Haste::kShortTurns; }

  // What every request to a device starts as.
  wire::DeviceRequest request() const;
  void post_to_all(const wire::DeviceRequest& request);
  // Starts or ends dirty tracking, or moves a stopped VM's devices on. It does not wait for them.
  void set_mode(wire::Mode mode, bool report);

  // While it runs.
  void apply(const wire::Input& input) { apply(std::span(&input, 1)); }
  // Each device gets one request for all of them.
  void apply(std::span<const wire::Input> inputs);
  void catch_up();
  // The same, and waits up to `longest` for the devices to catch up too. Returns whether they all did.
  bool settle(Duration longest);
  Time next_wake() const;

 private:
  void await_start();
  void record_stop(Time began, Time all_stopped);
  Time all_since(Time began) const;

  const Identity& identity_;
  const v1::VmSpec spec_;
  const uint64_t epoch_;
  VmState state_;
  DeviceBank devices_;
  // How fast the guest makes work for the busiest process that holds devices.
  const Rate device_write_rate_;
  GuestClock clock_;

  wire::Mode mode_ = wire::STOP;
  Haste haste_ = Haste::kShortTurns;
  wire::Fold fold_;
  RecentInputs recent_inputs_;
  uint64_t generation_;
  // The guest's time when the devices are next told to catch up.
  Duration devices_due_{};
  std::optional<Time> stopping_since_;
};

}  // namespace baton::sim
