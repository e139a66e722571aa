// Round robin over callers, in slices of time.
#include "control/requests/call_queue.h"

namespace baton::control {
namespace {

// A guest's write passes through this thread about four times, and may wait for one slice each time.
constexpr Duration kSlice = 5ms;

}  // namespace

void CallQueue::add(Principal principal, Step step) {
  if (principal.caller.value.empty()) return step();
  auto& steps = waiting_[principal.caller];
  steps.emplace_back(std::move(principal), std::move(step));
  alarm_.ring_soon();
}

void CallQueue::run_slice() {
  const Time until = timers_.now() + kSlice;
  while (!waiting_.empty() && timers_.now() < until) {
    auto next = waiting_.upper_bound(last_served_);
    if (next == waiting_.end()) next = waiting_.begin();
    last_served_ = next->first;
    running_for_ = std::move(next->second.front().first);
    const Step step = std::move(next->second.front().second);
    next->second.pop_front();
    if (next->second.empty()) waiting_.erase(next);
    step();
  }
  running_for_ = {};
  if (!waiting_.empty()) alarm_.ring_soon();
}

}  // namespace baton::control
