// Makes sure that a VM could start again, before its process is ended on purpose.
#pragma once

#include <absl/status/statusor.h>

#include "control/hosts/quorum.h"
#include "control/migrations/course.h"
#include "control/migrations/storage_probes.h"

namespace baton::control {

// What hosts have said since one question was first asked. Older word would miss a mount, or an agent, that has just
// failed. Each check is repeated for as long as it answers not_yet(), and a refusal says why the VM is left running.
class RestartInquiry {
 public:
  struct Helpers {
    const Context& context;
    const Reports& reports;
    const Quorum& quorum;
    const Placement& placement;
    StorageProbes& probes;
  };

  // With `inspects`, its owner also says whether a real guest's images are still the files that it has open.
  RestartInquiry(Helpers helpers, std::string vm, bool inspects = false)
      : helpers_(helpers), vm_(std::move(vm)), inspects_(inspects) {}

  // The host on which it could start: its owner, or with `elsewhere` the best other one.
  absl::StatusOr<const Host*> find_host(const Vm& vm, bool elsewhere);
  // Null unless its owner has found a fault in the VM itself.
  const v1::Failure* defect(const Vm& vm) const;
  bool is_stale() const;

 private:
  absl::Status check_records(const Vm& vm, bool elsewhere) const;
  absl::Status check_storage_of(const Host& host);
  absl::Status check_voters();
  absl::StatusOr<const Host*> find_destination(Wish wish);
  const StorageProbes::Probe& probe_of(const std::string& host);
  absl::Status wait_or_refuse(std::string_view why) const;
  absl::Status left_running(std::string_view why) const;

  const Helpers helpers_;
  const std::string vm_;
  const bool inspects_;
  Time give_up_;
  // Each was once the best.
  std::vector<const Host*> candidates_;
  // By host.
  std::map<std::string, std::shared_ptr<const StorageProbes::Probe>> probes_;
};

// Those of the planner, for migrations that restart their VMs.
class RestartInquiries {
 public:
  RestartInquiries(Context& context, RestartInquiry::Helpers helpers)
      : helpers_(helpers), alarm_(context.timers, [this] { forget_stale(); }) {}

  // See Course::find_restart_host. A call after the answer begins a new inquiry.
  RestartHost find_host(const Vm& vm);
  const RestartInquiry::Helpers& helpers() const { return helpers_; }

 private:
  void forget_stale();

  const RestartInquiry::Helpers helpers_;
  // By VM.
  std::map<std::string, RestartInquiry> inquiries_;
  Alarm alarm_;
};

}  // namespace baton::control
