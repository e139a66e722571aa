// Finds out that a host which was reported done is really back. The maintenance may have broken its agent, and a host
// is called unreachable only some seconds later.
//
// The controller that the host is attached to asks the agent to sync a position of the store that is no older than the
// report. Only an agent that ran after the report can have been given one.
#pragma once

#include "control/hosts/sessions.h"

namespace baton::control {

class RolloutReturns : public Fleet::Listener {
 public:
  RolloutReturns(Context& context, Sessions& sessions);

  // A host has attached, or has synced.
  void review_soon();

 private:
  void on_rollout_step(const Host& host) override;
  void review();
  bool has_answered(const Host& host, Revision report);

  Context& context_;
  Sessions& sessions_;
  // The keys of steps.
  Names writing_;
  Alarm alarm_;
};

}  // namespace baton::control
