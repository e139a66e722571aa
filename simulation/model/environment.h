// What byte-free VMs need from whoever hosts them: a clock, someone to tell, and a few sizes and times.
#pragma once

#include <functional>
#include <string_view>

#include "base/ids.h"
#include "base/units.h"
#include "baton/vm.pb.h"
#include "simulation/journal/calls.h"

namespace baton::model {

class Scheduler {
 public:
  virtual ~Scheduler() = default;
  virtual Time now() const = 0;
  // Never runs the task before it returns. Tasks run in order of time, and then in the order of these calls.
  virtual void at(Time time, std::function<void()> task) = 0;
};

// A VM at one moment.
struct Snapshot {
  // Microseconds for which its guest has run.
  uint64_t step = 0;
  uint64_t digest = 0;
  // How many inputs it has applied, and a hash of them in order.
  uint64_t sequence = 0;
  uint64_t history = 0;

  bool operator==(const Snapshot&) const = default;
};

// Hears what happens to one host's VMs, as it happens. workloads/README.md describes most of these events.
class Observer {
 public:
  virtual ~Observer() = default;
  virtual void on_run(const VmName& /*vm*/, const Snapshot& /*state*/, std::string_view /*from*/) {}
  virtual void on_stop(const VmName& /*vm*/, const Snapshot& /*state*/, AttemptNumber /*attempt*/) {}
  // The process is gone, whether or not it was running.
  virtual void on_exit(const VmName& /*vm*/) {}
  virtual void on_input(const VmName& /*vm*/, const Snapshot& /*after*/) {}
  // The guest has told its clients that this many inputs are durable.
  virtual void on_confirmed(const VmName& /*vm*/, uint64_t /*sequence*/) {}
  virtual void on_declare(const VmName& /*vm*/, uint32_t /*device*/, uint64_t /*generation*/) {}
  virtual void on_loaded(const VmName& /*vm*/, AttemptNumber /*attempt*/, uint32_t /*device*/,
                         uint64_t /*generation*/) {}
  virtual void on_switchover(const VmName& /*vm*/, AttemptNumber /*attempt*/) {}
  // The agent did something that would have garbled real bytes, or that a real process would not allow.
  virtual void on_misuse(const VmName& /*vm*/, std::string_view /*what*/) {}
};

struct Options {
  // The agent's Tuning::largest_device_window.
  Bytes largest_device_window = 8_MiB;
  // For a command to reach a process, or an event to reach the agent.
  Duration latency = 100us;
  // For a process to take its first command, and for a dead one to be reaped.
  Duration launch_time = 5ms;
  Duration exit_time = 2ms;
  // If set, all that the agent hears goes through this, so that the agent can be held up while its VMs run on.
  Scheduler* agents_scheduler = nullptr;
  // If set, it may garble each status before the agent sees it, as a faulty driver would.
  std::function<void(const VmName&, vm::DeviceStatus&)> distort;
  // If set, it says whether a process that is about to start or receive a VM finds no memory for it.
  std::function<bool(const VmName&)> out_of_memory;
  // Carries out a call on the guests' storage, and answers later, on the VMs' scheduler. If it is not set, each call
  // takes `storage_delay`, and the storage keeps nothing.
  std::function<void(journal::Call, storage::Storage::Done)> use_storage;
  Duration storage_delay = 2ms;
};

struct Environment {
  Scheduler& scheduler;
  Observer& observer;
  Options options;
};

}  // namespace baton::model
