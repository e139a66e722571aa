// A restore forgets that a rollout has taken a host out since the backup, but a worker may be about to reboot that
// host. So the host keeps its hold beside its position in the store, and is not admitted until the store has the hold
// again.
#pragma once

#include "control/state/context.h"

namespace baton::control {

// For StorePosition.rollout_hold.
std::string rollout_hold_of(const Host& host, const Fleet& fleet);

// The cordon of a hold whose rollout the store has lost, if the host has one. Its worker may still be at work.
const Cordon* bare_hold_on(const Host& host);

class LostHolds {
 public:
  explicit LostHolds(Context& context) : context_(context) {}

  // True if the store has lost the hold that this host shows. It is then being written, and the host must call again.
  bool restore_from(const cluster::Hello& hello);

 private:
  Context& context_;
  Names writing_;
};

}  // namespace baton::control
