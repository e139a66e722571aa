// Asks the store for its revision, and waits for the mirror to reach it.
#include "control/cluster/barrier.h"

#include "control/state/keys.h"

namespace baton::control {
namespace {

// An unanswered question is asked again, since the store may have a new leader by now. And while a crowd of hosts makes
// every answer slow, a call that came after the last question should not wait for that answer before its own is asked.
constexpr Duration kAskAgain = 20ms;
constexpr Duration kGiveUp = 3s;
constexpr Duration kCheckEvery = 50ms;
constexpr Duration kSampleEvery = 250ms;
constexpr Duration kAskAfterSilence = 1s;
constexpr size_t kMostAnswers = 200;
// By then a wait has been given up.
constexpr Duration kOutOfTouchAfter = kGiveUp + 1s;
// Beats and samples alone account for up to 800 ms.
constexpr Duration kLateAfter = 2s;

}  // namespace

Barrier::Barrier(Context& context)
    : context_(context),
      alarm_(context.timers, [this] { advance(); }),
      keep_in_touch_(context.timers, [this] { keep_in_touch(); }) {
  context.fleet.add_listener(*this);
}

void Barrier::keep_in_touch() {
  keep_in_touch_.ring_within(kSampleEvery);
  if (prompt_for() == Duration::zero()) late_at_ = context_.now();
  follow_answers();
  // Beats are answered more often than this, unless the store is full.
  if (context_.newest_answer().sent < context_.now() - kAskAfterSilence) context_.commit({}, [](const auto&) {});
}

void Barrier::follow_answers() {
  const Fleet& fleet = context_.fleet;
  if (!fleet.ready() || !context_.clock.is_set()) return;
  const Context::Answer& newest = context_.newest_answer();
  if (answers_.empty() || answers_.back().sent + kSampleEvery / 2 < newest.sent) answers_.push_back(newest);
  for (; !answers_.empty() && answers_.front().revision <= fleet.caught_up(); answers_.pop_front()) {
    fresh_as_of_ = std::max(fresh_as_of_, answers_.front().sent);
  }
  if (answers_.size() > kMostAnswers) answers_.pop_front();
}

bool Barrier::out_of_touch(Duration longer) const {
  return fresh_as_of_ < context_.now() - kOutOfTouchAfter - longer;
}

bool Barrier::is_fresh_within(Duration age) const {
  return !out_of_touch() && fresh_as_of_ > context_.now() - age;
}

Duration Barrier::prompt_for() const {
  return fresh_as_of_ < context_.now() - kLateAfter ? Duration::zero() : context_.now() - late_at_ + Duration{1};
}

void Barrier::await(std::function<void(bool)> done) {
  waiters_.push_back({next_++, context_.now(), std::move(done)});
  alarm_.ring_soon();
}

void Barrier::on_caught_up() {
  if (out_of_touch()) follow_answers();
  if (!marks_.empty()) alarm_.ring_soon();
}

void Barrier::advance() {
  const Fleet& fleet = context_.fleet;
  for (; !marks_.empty() && fleet.ready() && marks_.front().revision <= fleet.caught_up(); marks_.pop_front()) {
    passed_ = marks_.front().before;
  }
  while (!waiters_.empty()) {
    const Time since = waiters_.front().since;
    const bool fresh = waiters_.front().number < passed_ && context_.clock.is_set();
    if (fresh) fresh_as_of_ = std::max(fresh_as_of_, since);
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
