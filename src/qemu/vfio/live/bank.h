// A guest's VFIO devices, once it may move. Baton changes their states and carries their streams itself, and QEMU is
// kept from doing either (shim/vfio.cc). Each has a thread, so they stop, load and start side by side, and one that
// hangs holds up neither the monitor nor the watchdog.
//
// Invariants: they are slowed only while the vCPUs are stopped; and no device is stopped while another is running.
#pragma once

#include <array>
#include <functional>

#include "hypervisor/ipc/poller.h"
#include "qemu/vfio/live/function.h"

namespace baton::qemu::vfio {

class Bank {
 public:
  // Runs on the device's thread. What it returns is then run by on_wake(). If it throws, that is the bank's trouble.
  using Job = std::function<std::function<void()>(Function&)>;

  // A device has failed, and can run on.
  struct Trouble {
    uint32_t device = 0;
    std::string what;
  };

  // It is empty, and always at its goal, until it has adopted any.
  Bank();
  ~Bank();
  // They are running, and the vCPUs are not. Throws std::system_error.
  void adopt(std::vector<std::unique_ptr<Driver>> drivers);
  uint32_t size() const { return workers_.size(); }
  std::vector<pid_t> threads() const;

  void watch(hypervisor::Poller& poller) const;
  // Throws handover::DeviceFailure if a device cannot run again with the state that it had.
  void on_wake(bool vcpus_are_stopped);
  void on_vcpus_starting() { vcpus_are_stopped_ = false; }
  bool vcpus_are_stopped() const { return vcpus_are_stopped_; }

  // A device does its jobs in order.
  void post(uint32_t device, Job job);
  bool idle() const;
  std::vector<uint32_t> hung() const;
  const std::optional<Trouble>& trouble() const { return trouble_; }
  void forget_trouble() { trouble_.reset(); }

  void bring_to(Activity goal);
  // They have stopped short of it if there is trouble.
  bool is_at(Activity activity) const;
  bool is_changing() const { return steps_out_ > 0 || activity_ != goal_; }
  void end_saving();
  // For a guest that is arriving: they take their streams, and then stop.
  void begin_loading();
  void end_loading();

  // What they add to a pause until the destination has them stopped, and then to start them there; and to undo one.
  Duration time_to_stop() const;
  Duration least_time_to_stop() const { return 3 * time_to_change(); }
  Duration time_to_start() const { return 2 * time_to_change(); }
  Duration time_to_undo() const;
  // One slow pause must not count against every later migration.
  void forget_pauses() { slowing_ = quickening_ = {}; }

 private:
  struct Worker;

  Duration time_to_change() const;
  void advance();
  void step(bool must_succeed);

  std::shared_ptr<const Descriptor> bell_;
  std::vector<std::shared_ptr<Worker>> workers_;
  std::optional<Trouble> trouble_;
  bool vcpus_are_stopped_ = true;

  Activity goal_ = Activity::kRunning;
  // Where they are once no step is out.
  Activity activity_ = Activity::kRunning;
  size_t steps_out_ = 0;
  Time step_began_{};
  // Where the time of the step that is out belongs, if anywhere.
  Duration* step_time_ = nullptr;
  // How long each of the two steps last took, and each device's best time for one change of state.
  std::array<Duration, 2> slowing_{};
  std::array<Duration, 2> quickening_{};
  std::vector<Duration> times_to_change_;
};

}  // namespace baton::qemu::vfio
