// Corrects placements that were made before anybody knew how fast the links are.
//
// An attempt that is withdrawn starts again from its first byte. So that is done only if it has hardly begun, would
// finish after the rest of the drain, and would finish sooner on another host.
//
// That prediction needs its destination's capacity, and a host that has received slowly may only have been sent to
// slowly. Its link counts as full once its ingress rate has stayed at its peak while its senders had far more to give.
#pragma once

#include <span>

#include "control/placement/placement.h"

namespace baton::control {

class Redirector {
 public:
  Redirector(const Context& context, const Reports& reports, const Placement& placement)
      : context_(context), reports_(reports), placement_(placement) {}

  // The VMs on their way from `sources` that should have other destinations. There is at most one for each
  // destination, so that the next decision sees the effect of this one.
  std::vector<const Vm*> choose(std::span<const Host* const> sources);

 private:
  // What is on its way to one host.
  struct Arrivals {
    std::vector<const Vm*> vms;
    // How much faster the sources that are sending to it could send.
    Rate unused;
  };

  Rate sending(const Host& source) const;
  Rate below_its_peak(const Host& source) const;
  double share_that_uplink_allows(const std::string& rack, std::span<const Host* const> sources);
  void add_attempts_of(const Host& source, Rate spare, std::map<std::string, Arrivals>& by_destination) const;
  Rate capacity_of(const Host& host, Rate unused, Duration elapsed);
  bool should_move(const Vm& vm, const Host& destination, Rate capacity) const;
  const Reports::OfMigration& report_on(const Vm& vm) const;
  double share_sent(const Vm& vm) const;

  const Context& context_;
  const Reports& reports_;
  const Placement& placement_;
  // By host: the ingress rate at which its link was found to be full.
  std::map<std::string, Rate> capacities_;
  // By host: for how long its senders have had far more to give than it takes, less the time that they have not.
  std::map<std::string, Duration> pressed_;
  Time chosen_at_;
  // What it is sending now.
  Rate fastest_source_;
  // By rack: the most that its sources have sent together.
  std::map<std::string, Rate> rack_peaks_;
};

}  // namespace baton::control
