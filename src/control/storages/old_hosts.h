// Knows whether any host may still have an agent of 0.3.0, which could not take a VM whose claims are sealed.
#pragma once

#include "control/state/fleet.h"

namespace baton::control {

class OldHosts : public Fleet::Listener {
 public:
  explicit OldHosts(Fleet& fleet) { fleet.add_listener(*this); }

  bool any() const { return !names_.empty(); }

  // One that is down or fenced counts too, until it is removed.
  void on_host(const Host& host) override {
    names_.erase(host.name);
    // One that was put back on 0.3.0 keeps the storage that its newer agent reported.
    const bool is_old = !host.record.has_storage() || host.record.old_agent_run() == host.record.run();
    if (host.registered() && is_old && !host.record.removed()) names_.insert(host.name);
  }

 private:
  Names names_;
};

}  // namespace baton::control
