// Shares the controller's one thread between the callers of its API, and keeps them all from starving its hosts.
//
// Callers take turns, one step of a call each. After a few milliseconds the queue yields to whatever else is waiting.
// Nothing is held back while the thread is idle, so a lone caller is as fast as it would be without the queue.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "control/requests/api.h"
#include "control/state/timers.h"

namespace baton::control {

class CallQueue {
 public:
  using Step = std::function<void()>;

  explicit CallQueue(Timers& timers) : timers_(timers), alarm_(timers, [this] { run_slice(); }) {}

  // One caller's steps run in order. A step that is no caller's runs at once.
  void add(Principal principal, Step step);
  // Whose step is running; empty outside one. A call that has to wait goes on in that caller's turn.
  const Principal& running_for() const { return running_for_; }

 private:
  void run_slice();

  Timers& timers_;
  std::map<Caller, std::deque<std::pair<Principal, Step>>> waiting_;
  Principal running_for_;
  Caller last_served_;
  Alarm alarm_;
};

}  // namespace baton::control
