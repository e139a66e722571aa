// What a VM requires of a host.
#pragma once

#include <map>
#include <optional>

#include "control/state/fleet.h"

namespace baton::control {

std::string pool_label(const v1::HostSpec& host);

struct Need {
  Names models;
  // Two legacy hosts cannot move a device that can regrow.
  bool reusable = false;
  // A VM stays among hosts with the same value of the label "pool". A new one may go anywhere.
  std::optional<std::string> pool;

  static Need to_boot(const v1::VmSpec& spec);
  static Need to_recover(const Vm& vm);
  static Need to_migrate(const Vm& vm);
  bool met_by(const v1::HostSpec& host) const;
  auto operator<=>(const Need&) const = default;
};

// How many VMs with each need are waiting for a destination.
using Demand = std::map<Need, size_t>;

// Says in words why a VM with this need fits nowhere, or not on `host`.
v1::Failure no_place(v1::Reason reason, const Need& need, const std::string& host = {});

}  // namespace baton::control
