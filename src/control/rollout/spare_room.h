// The share of the fleet's slots, memory and devices that is free, for a rollout's reserve.
#pragma once

#include <array>
#include <unordered_map>

#include "control/state/fleet.h"

namespace baton::control {

class SpareRoom : public Fleet::Listener {
 public:
  explicit SpareRoom(Fleet& fleet) : fleet_(fleet) { fleet.add_listener(*this); }

  // Of the scarcest of the three, once these hosts are cordoned, and their VMs and those of the hosts that are emptying
  // have moved. The first call counts the whole fleet, and the totals follow each change from then on.
  double percent_without(const Names& hosts, const Resources& also_taken = {});

 private:
  using Amounts = std::array<double, 3>;
  // A resource that a host does not limit counts as 0.
  struct Share {
    Amounts capacity{};
    // Negative for a host that is emptying: the room that its VMs have yet to be given.
    Amounts free{};
  };

  void on_host(const Host& host) override { on_host_load(host); }
  void on_host_load(const Host& host) override;
  void on_rollout_step(const Host& host) override { on_host_load(host); }

  const Fleet& fleet_;
  bool counting_ = false;
  std::unordered_map<const Host*, Share> shares_;
  Share total_;
};

}  // namespace baton::control
