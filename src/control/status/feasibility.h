// For a dry run: whether a VM could leave within a drain's settings, even if it had its links to itself.
#pragma once

#include <optional>

#include "control/hosts/reports.h"

namespace baton::control {

class Feasibility {
 public:
  Feasibility(const v1::Drain& drain, const Names& hosts, const Fleet& fleet, const Reports& reports);

  std::optional<v1::Failure> obstacle_to(const Vm& vm, const Host& source) const;
  // Unknown if nothing is declared, and the host has never sent.
  Rate rate_of(const Host& source) const { return slowest_limit(source).rate; }

 private:
  struct Limit {
    // Of state, so without packets' headers.
    Rate rate;
    const char* what = "";
  };

  Limit slowest_limit(const Host& source) const;

  const Fleet& fleet_;
  const Reports& reports_;
  const v1::Settings settings_;
  const v1::Overrides overrides_;
  const Rate drain_cap_;
  // Unknown unless every destination's link is declared, and may be slower than a source's.
  Rate fastest_destination_;
  // Of the sources' racks.
  Names racks_with_destinations_;
};

}  // namespace baton::control
