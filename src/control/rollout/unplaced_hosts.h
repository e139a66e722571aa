// A rollout's emptying hosts that have a VM with no destination yet. A host is begun only if its VMs fit beside theirs.
#pragma once

#include "control/placement/placement.h"

namespace baton::control {

class UnplacedHosts {
 public:
  void set(const Host& host, bool is_unplaced);
  // The hosts that must be rehearsed together to know whether `more` can be begun. If every VM could have a host to
  // itself, only those whose groups rule some hosts out can be left with none.
  Names to_rehearse_with(const std::vector<const Host*>& more, const Placement& placement) const;

 private:
  // Of all the VMs that each had when it was added.
  std::map<const Host*, Demand, ByName> demands_;
  Demand total_;
  Names with_groups_;
};

}  // namespace baton::control
