// The VMs that should run and are not known to. It follows the mirror, so counting them takes no look at the fleet.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "control/hosts/reports.h"
#include "control/state/context.h"

namespace baton::control {

class DownVms : private Fleet::Listener {
 public:
  enum Cause {
    kHostUnreachable,
    kHostFenced,
    kStartFailed,
    kNotFound,
    kInDoubt,
    kNotStarted,
    kUnclaimed,
    kHung,
    kCauses
  };
  static constexpr std::array<const char*, kCauses> kNames{
      "host_unreachable", "host_fenced", "start_failed", "not_found", "in_doubt", "not_started", "unclaimed", "hung"};

  DownVms(Context& context, Reports& reports);

  const std::map<std::string, Cause>& all() const { return down_; }
  // Those, and every other that may be in any state but RUNNING.
  const Names& not_at_rest() const { return not_at_rest_; }
  const std::array<size_t, kCauses>& counts() const { return counts_; }

 private:
  void on_host(const Host& host) override;
  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;

  std::optional<Cause> cause_for(const Vm& vm) const;
  void judge(const Vm& vm);
  void update(const std::string& name, std::optional<Cause> cause);
  void count_overdue();

  Context& context_;
  const Reports& reports_;
  std::map<std::string, Cause> down_;
  Names not_at_rest_;
  std::array<size_t, kCauses> counts_{};
  // Those that are starting or changing hands, and when each will count as down; and the same in order of time.
  std::map<std::string, Time> due_;
  std::set<std::pair<Time, std::string>> by_due_;
  Alarm alarm_;
};

}  // namespace baton::control
