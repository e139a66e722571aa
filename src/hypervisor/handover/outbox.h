// A process's events, in order. They wait while the backend is starting, since the agent takes `running`, `resumed`
// and `renounced` to mean that the guest runs.
#pragma once

#include <utility>

#include "hypervisor/handover/backend.h"

namespace baton::handover {

class Outbox {
 public:
  explicit Outbox(Backend& backend) : backend_(backend) {}

  void tell(uint64_t attempt, vm::Event event) {
    event.set_attempt(attempt);
    if (backend_.starting()) return held_.push_back(std::move(event));
    flush();
    backend_.tell_agent(std::move(event));
  }
  void flush() {
    if (held_.empty() || backend_.starting()) return;
    for (vm::Event& event : std::exchange(held_, {})) backend_.tell_agent(std::move(event));
  }
  void clear() { held_.clear(); }

 private:
  Backend& backend_;
  std::vector<vm::Event> held_;
};

}  // namespace baton::handover
