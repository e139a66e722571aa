// Turns a rollout's records into what the API shows.
#pragma once

#include "control/rollout/spare_room.h"
#include "control/status/views.h"

namespace baton::control {

struct RolloutViews {
  const Context& context;
  const Reports& reports;
  SpareRoom& spare_room;
  uint32_t percent_for_restarts;

  v1::Rollout summary(const Rollout& rollout) const;
  // With its selector, its racks, and the hosts that are out, failed or blocked.
  v1::Rollout details(const Rollout& rollout) const;
  v1::RolloutHost host(const Rollout& rollout, const std::string& name) const;
};

}  // namespace baton::control
