// A byte-free VM's guest and devices, as they run and stop on one host. Devices take time to do that, and may hang.
#pragma once

#include "simulation/model/machine.h"

namespace baton::model {

class Guest {
 public:
  // It does not run.
  Guest(const Environment& environment, const VmName& name, v1::VmSpec spec);

  const Environment& environment() const { return environment_; }
  Observer& observer() const { return environment_.observer; }
  Time now() const { return environment_.scheduler.now(); }
  const VmName& name() const { return name_; }
  Machine& machine() { return machine_; }
  const Machine& machine() const { return machine_; }
  void misuse(std::string_view what) const { observer().on_misuse(name_, what); }

  bool running() const { return running_; }
  void run(std::string_view from);
  void stop(AttemptNumber attempt);
  void throttle(uint32_t percent);
  // The devices have yet to finish stopping or resuming.
  bool changing_mode() const { return now() < devices_ready_at_; }

  // One of its devices, if it has any, stops answering; and answers again. Hangs add up.
  void hang_device(uint64_t which);
  void wake_device();
  // Returns whether they all answer. If one does not, it counts as hung after a while.
  bool ask_devices();
  std::vector<uint32_t> hung() const;

  // When changing_mode() or hung() next changes by itself.
  Time next_change(Time after) const;

 private:
  const Environment& environment_;
  const VmName& name_;
  Machine machine_;
  bool running_ = false;
  double speed_ = 1;
  Time devices_ready_at_ = Time::min();

  int hangs_ = 0;
  uint32_t silent_device_ = 0;
  Time hung_at_ = kNever;
};

}  // namespace baton::model
