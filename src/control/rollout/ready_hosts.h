// Chooses a ready host for a worker, so that workers who ask at once seldom try for the same one.
#pragma once

#include "control/hosts/reports.h"

namespace baton::control {

class ReadyHosts {
 public:
  ReadyHosts(const Context& context, const Reports& reports) : context_(context), reports_(reports) {}

  // One that no worker holds and that is safe to reboot now, or null. `draw` is random.
  const Host* choose(const Rollout& rollout, uint64_t draw = 0) const;

  // Around each write that gives the host to a worker. Meanwhile it is chosen only if no other is free.
  void on_offer(const Host& host) { offered_.insert(&host); }
  void on_outcome(const Host& host) { offered_.erase(offered_.find(&host)); }

 private:
  const Context& context_;
  const Reports& reports_;
  std::multiset<const Host*> offered_;
};

}  // namespace baton::control
