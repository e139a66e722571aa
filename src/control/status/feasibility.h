// For a dry run: whether a VM could leave within a drain's settings, even if it had its links to itself.
#pragma once

#include <map>
#include <optional>

#include "control/hosts/reports.h"
#include "control/state/context.h"

namespace baton::control {

class Feasibility {
 public:
  // Takes one look at every host.
  Feasibility(const v1::Drain& drain, const Names& hosts, const Context& context, const Reports& reports);

  // A VM that has none uses up some of its source's time under the drain's time limit.
  std::optional<v1::Failure> obstacle_to(const Vm& vm, const Host& source);
  // Unknown if nothing is declared, and the host has never sent.
  Rate rate_of(const Host& source) const { return slowest_limit(source).rate; }

 private:
  struct Limit {
    // Of state, so without packets' headers.
    Rate rate;
    const char* what = "";
  };

  Limit slowest_limit(const Host& source) const;
  std::optional<v1::Failure> obstacle_to_one_migration(const Vm& vm, const Host& source) const;

  const Context& context_;
  const Fleet& fleet_;
  const Reports& reports_;
  const v1::Settings settings_;
  const v1::Overrides overrides_;
  const Rate drain_cap_;
  // Zero if there is none.
  const Duration time_limit_;
  std::map<const Host*, Duration> time_used_;
  // Unknown unless every destination's link is declared.
  Rate fastest_destination_;
  Names racks_with_destinations_;
};

}  // namespace baton::control
