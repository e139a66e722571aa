// Asks the store for its revision; while the store is down, asks the other controllers instead.
#include "control/barrier.h"

#include "control/keys.h"

namespace baton::control {
namespace {

// An unanswered question is asked again, since the store may have a new leader by now. And while a crowd of hosts makes
// every answer slow, a call that came after the last question should not wait for that answer before its own is asked.
constexpr Duration kAskAgain = 20ms;
// The store's answer is the better one, since a controller that has only just joined is not yet among those asked.
constexpr Duration kWaitForStore = 200ms;
constexpr Duration kGiveUp = 3s;
constexpr Duration kCheckEvery = 50ms;

}  // namespace

Barrier::Barrier(Context& context, const Membership& membership)
    : context_(context), membership_(membership), alarm_(context.timers, [this] { advance(); }) {
  context.fleet.add_listener(*this);
}

void Barrier::await(std::function<void(bool)> done) {
  waiters_.push_back({next_++, context_.now(), std::move(done)});
  alarm_.ring_soon();
}

void Barrier::on_caught_up() {
  if (!marks_.empty()) alarm_.ring_soon();
}

void Barrier::advance() {
  const Fleet& fleet = context_.fleet;
  for (; !marks_.empty() && fleet.ready() && marks_.front().revision <= fleet.caught_up(); marks_.pop_front()) {
    passed_ = marks_.front().before;
  }
  while (!waiters_.empty()) {
    const Time since = waiters_.front().since;
    const bool vouched =
        membership_.live() > 0 && context_.now() > since + kWaitForStore && membership_.nothing_newer_elsewhere(since);
    const bool fresh = (waiters_.front().number < passed_ || vouched) && context_.clock.is_set();
    if (!fresh && context_.now() < since + kGiveUp) break;
    const auto done = std::move(waiters_.front().done);
    waiters_.pop_front();
    done(fresh);
  }
  if (waiters_.empty()) return marks_.clear();
  alarm_.ring_within(kCheckEvery);
  if (marked_ < next_ && context_.now() >= ask_after_) ask_store();
}

void Barrier::ask_store() {
  ask_after_ = context_.now() + kAskAgain;
  context_.commit({.reads = {{keys::kPlanner}}}, [this, before = next_](const store::Outcome& outcome) {
    if (unknown(outcome)) return;
    ask_after_ = Time::min();
    if (before > marked_) marks_.push_back({before, outcome.revision});
    marked_ = std::max(marked_, before);
    alarm_.ring_soon();
  });
}

}  // namespace baton::control
