// For a dry run: whether a VM could leave within a drain's settings, even if it had its links to itself.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "control/hosts/reports.h"
#include "control/placement/placement.h"
#include "control/state/context.h"

namespace baton::control {

class Feasibility {
 public:
  // Takes one look at every host. Neither `hosts` nor a VM's own source count as its destinations, so one that is given
  // no hosts serves for a drain of any single host.
  Feasibility(const v1::Drain& drain, Names hosts, const Context& context, const Reports& reports);

  // A VM that has none uses up some of its source's time under the drain's time limit.
  std::optional<v1::Failure> obstacle_to(const Vm& vm, const Host& source);
  // Null unless its latest live migration on record failed for that. It would most likely do so again.
  const v1::Failure* failure_to_converge(const Vm& vm) const;
  // Whether the VM's policy allows a last resort, and nothing is known to stand in the way of that. A long pause uses
  // up time in the same way.
  bool has_way_around(const v1::Failure& failure, const Vm& vm, const Host& source);
  // The VMs of a rehearsal that run, and that fit on no host which is known to reach the shared storage. There are
  // none while no host is known to have trouble with that.
  Placement::Unplaced kept_by_storage(const Names& hosts, const Names& landing, const Names& counted_on,
                                      const Placement& placement);
  // Unknown if nothing is declared, and the host has never sent.
  Rate rate_of(const Host& source) const { return slowest_limit(source).rate; }

 private:
  struct Limit {
    // Of state, so without packets' headers.
    Rate rate;
    const char* what = "";
  };

  bool is_destination(const Host& host) const { return host.up() && !host.cordoned() && !hosts_.contains(host.name); }
  bool cannot_start(const Vm& vm) const;
  // Unknown unless every destination's link is declared.
  Rate fastest_destination(const Host& source) const;
  Limit slowest_limit(const Host& source) const;
  // For one copy, within the deadline of `settings` and the drain's time limit.
  std::optional<v1::Failure> lack_of_time(const Vm& vm, const Host& source, const v1::Settings& settings);
  std::optional<v1::Failure> obstacle_to_one_migration(const Vm& vm, const Host& source,
                                                       const v1::Settings& settings) const;

  const Context& context_;
  const Fleet& fleet_;
  const Reports& reports_;
  const v1::Settings settings_;
  const v1::Overrides overrides_;
  const Rate drain_cap_;
  // Zero if there is none.
  const Duration time_limit_;
  std::map<const Host*, Duration> time_used_;
  std::set<const Vm*> given_time_;
  const Names hosts_;
  std::map<Rate, size_t> destinations_by_link_;
  std::map<std::string, size_t> destinations_by_rack_;
  const Names with_storage_trouble_;
  // Made when it is first needed.
  std::unique_ptr<const Placement::Subset> reaching_storage_;
};

}  // namespace baton::control
