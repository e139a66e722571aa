// The VMs that should run and are not known to. It follows the mirror, so counting them takes no look at the fleet.
#pragma once

#include <map>

#include "control/condition/condition.h"

namespace baton::control {

class DownVms : private Fleet::Listener {
 public:
  DownVms(Context& context, Reports& reports);

  // With the cause of each, as in v1.Vm.down.
  const std::map<std::string, std::string_view>& all() const { return down_; }
  // Those, and every other that may be in any state but RUNNING.
  const Names& not_at_rest() const { return not_at_rest_; }
  // By cause. It has every cause that there is.
  const std::map<std::string_view, size_t>& counts() const { return counts_; }

 private:
  void on_host(const Host& host) override;
  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void on_migration(const Migration& migration) override;

  void judge(const Vm& vm);
  void update(const std::string& name, const ConditionTraits& condition);
  void count_overdue();

  Context& context_;
  const Reports& reports_;
  std::map<std::string, std::string_view> down_;
  Names not_at_rest_;
  std::map<std::string_view, size_t> counts_;
  // Those that are starting or changing hands, and when each will count as down; and the same in order of time.
  std::map<std::string, Time> due_;
  std::set<std::pair<Time, std::string>> by_due_;
  Alarm alarm_;
};

}  // namespace baton::control
