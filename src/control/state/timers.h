// Many alarms on the one wake-up that the clock offers.
#pragma once

#include <functional>
#include <map>

#include "control/state/ports.h"

namespace baton::control {

class Alarm;

class Timers {
 public:
  explicit Timers(Clock& clock) : clock_(clock) {}

  Time now() const { return clock_.now(); }
  uint64_t wall_ms() const { return clock_.wall_ms(); }
  // Rings the alarms that were due when it was called. One that is set meanwhile waits for the next turn.
  void on_wake();
  // When the alarm that is ringing was due. Messages that arrived since may still be waiting for this thread.
  Time due() const { return due_; }

 private:
  friend class Alarm;
  using Slot = std::pair<Time, uint64_t>;

  void rewind();

  Clock& clock_;
  std::map<Slot, Alarm*> alarms_;
  uint64_t next_ = 0;
  Time wake_ = kNever;
  Time due_;
};

class Alarm {
 public:
  Alarm(Timers& timers, std::function<void()> ring) : timers_(timers), ring_(std::move(ring)) {}
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;
  ~Alarm() { timers_.alarms_.erase(slot_); }

  // Each does nothing if the alarm will ring sooner anyway.
  void ring_by(Time time);
  void ring_within(Duration delay) { ring_by(timers_.now() + delay); }
  // Once the events that are already waiting have been handled, which is what batches work.
  void ring_soon() { ring_by(timers_.now()); }

 private:
  friend class Timers;

  Timers& timers_;
  std::function<void()> ring_;
  Timers::Slot slot_{kNever, 0};
};

}  // namespace baton::control
