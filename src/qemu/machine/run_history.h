// What a real guest records in the history (workloads/README.md), for checkers outside the service.
#pragma once

#include <optional>

#include "base/history.h"
#include "baton/vm.pb.h"
#include "hypervisor/ipc/vm_arguments.h"

namespace baton::qemu {

class RunHistory {
 public:
  RunHistory(const hypervisor::VmArguments& arguments, uint64_t epoch);

  // Counts its pauses, from a number that rises with each boot.
  uint64_t step() const { return step_; }
  void on_arrived(uint64_t step, uint64_t digest);

  // A run or a stop lasts from when QEMU is asked until it is known to be so.
  void on_asked_to_run(const std::string& from);
  void on_running();
  void on_asked_to_stop();
  void on_stopped();

  void on_attempt(uint64_t attempt, const vm::BeginPrecopy& begin);
  void on_throttle(uint32_t percent);
  void on_switchover() const;
  // The digest of a pause is known only now, so its `stop` is written late. One that is undone sooner has none.
  void on_saved(uint64_t digest);
  void on_gave_up(Time at) const;

 private:
  History::Field vm() const { return {"vm", arguments_.vm.value}; }
  History::Field host() const { return {"host", arguments_.host.value}; }
  void record_stop();

  const hypervisor::VmArguments& arguments_;
  const History history_;
  const uint64_t epoch_;
  uint64_t step_;
  uint64_t digest_ = 0;

  std::string from_;
  std::optional<Time> asked_to_run_;
  std::optional<Time> asked_to_stop_;
  std::optional<Time> stopped_;

  std::string attempt_;
  vm::BeginPrecopy begin_;
  uint32_t throttle_percent_ = 0;
  Time throttled_since_{};
};

}  // namespace baton::qemu
