// Keeps the clock's one wake-up set for the earliest alarm.
#include "control/state/timers.h"

#include <utility>

namespace baton::control {

void Timers::on_wake() {
  const Slot last{now(), next_};
  wake_ = Time::min();  // One call to the clock, at the end, is enough.
  while (!alarms_.empty() && alarms_.begin()->first < last) {
    Alarm& alarm = *alarms_.extract(alarms_.begin()).mapped();
    due_ = std::exchange(alarm.slot_, {kNever, 0}).first;
    const auto ring = alarm.ring_;  // It may destroy its own alarm.
    ring();
  }
  wake_ = kNever;
  rewind();
}

void Timers::rewind() {
  if (alarms_.empty() || alarms_.begin()->first.first >= wake_) return;
  wake_ = alarms_.begin()->first.first;
  clock_.wake_at(wake_);
}

void Alarm::ring_by(Time time) {
  if (time >= slot_.first) return;
  timers_.alarms_.erase(slot_);
  slot_ = {std::max(time, timers_.now()), timers_.next_++};
  timers_.alarms_.emplace(slot_, this);
  timers_.rewind();
}

}  // namespace baton::control
