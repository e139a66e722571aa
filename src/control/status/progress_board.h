// Stores how far each migration and drain has got. The planner does this.
//
// Hosts' reports reach controllers at different times, and are gone when one restarts. So the API shows only a figure
// that is in the store, which only rises. All are under one key, so that the cost is a few writes a second in all.
#pragma once

#include "control/cluster/membership.h"
#include "control/hosts/gossiper.h"
#include "control/state/context.h"
#include "control/status/views.h"

namespace baton::control {

class ProgressBoard {
 public:
  ProgressBoard(Context& context, const Membership& membership, const Reports& reports, const Views& views,
                Gossiper& gossiper);

  void start() { alarm_.ring_soon(); }

 private:
  void update();
  bool is_recorded_elsewhere(const std::string& name, double percent) const;

  Context& context_;
  const Membership& membership_;
  const Reports& reports_;
  const Views& views_;
  Gossiper& gossiper_;
  bool writing_ = false;
  Alarm alarm_;
};

}  // namespace baton::control
