// Slows the guest, counts what that costs it, and watches that the cost buys something.
//
// A throttle is of use, and is evidence against the guest, only while the path delivers: the destination could take the
// VM, and state arrives at half of its usual rate or more. It is lifted when that stops. The VM's process holds it on a
// lease, so that it also ends if this agent stands still.
#pragma once

#include "migration/actions.h"
#include "migration/convergence/situation.h"

namespace baton::migration {

class Throttle {
 public:
  // `tick` is the longest between two steps, while the throttle is on and this agent runs.
  Throttle(AttemptNumber attempt, Duration tick) : attempt_(attempt), tick_(tick) {}

  // Call first at each step. `usual` and `dirtied` are of the last round that failed; with none, any arrival will do.
  // `is_wanted`: the throttle is on, or was lifted for a wait that still lasts.
  void observe(const Situation& situation, Rate usual, Bytes dirtied, bool is_wanted);
  // It stays within the allowance and the deadline, whatever is asked.
  void set(const Situation& situation, uint32_t percent, Actions& actions);
  // For a wait that is not the guest's doing.
  void interrupt(const Situation& situation, Actions& actions);
  // Nothing is observed in a pause, so the time until the next step says nothing of the path.
  void on_pause() { paused_ = true; }
  void on_pause_undone(Duration length) { lost_ += length; }

  uint32_t percent() const { return percent_; }
  // In this attempt, to throttling and to undone pauses.
  Duration guest_lost() const { return lost_; }
  // The path does not deliver. To lift a throttle undoes what it has gained, so one that could not be repeated stays
  // on, in case the wait is short.
  bool must_wait(const Situation& situation) const;
  // The guest has lost time that bought nothing: ever; and since the last call.
  bool was_interrupted() const { return was_interrupted_; }
  bool take_interruption() { return std::exchange(just_interrupted_, false); }
  // Its path carried clearly less than this while it was on. That shows a fault which was too mild to lift it for, or
  // had begun before it.
  bool had_less_than(Rate rate) const;
  uint32_t regrowths_while_on() const { return regrowths_while_on_; }

 private:
  void watch_delivery(const Situation& situation, Duration elapsed, Bytes arrived);
  void note_interruption() { was_interrupted_ = just_interrupted_ = true; }
  Duration allowance_left(const Limits& limits) const;
  // What it would cost to win back what the throttle has gained since it last went on.
  Duration cost_of_repeating() const { return std::min(lost_ - lost_before_spell_, cost_from_scratch_); }

  AttemptNumber attempt_;
  Duration tick_;
  uint32_t percent_ = 0;
  // When the VM's process will lift it by itself.
  Time ends_at_{};
  Duration lost_{};
  Duration lost_before_spell_{};
  Duration cost_from_scratch_ = Duration::max();
  bool was_interrupted_ = false;
  bool just_interrupted_ = false;
  uint32_t regrowths_while_on_ = 0;
  // While it was on, and the path had something to carry.
  Bytes carried_;
  Duration carried_in_{};

  // As of the last step.
  Time observed_at_{};
  Bytes arrived_;
  uint32_t regrowths_ = 0;
  bool paused_ = false;
  bool path_was_busy_ = false;

  Rate expected_;
  // How far the path has fallen behind half of that. Once that is too far, it must make all of it up.
  Duration lag_{};
  bool is_behind_ = false;
};

}  // namespace baton::migration
