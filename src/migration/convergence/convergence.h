// Brings an attempt to the point where it can pause, or says why it never will.
#pragma once

#include "migration/convergence/calming.h"
#include "migration/convergence/gaps.h"
#include "migration/convergence/reserver.h"
#include "migration/convergence/rounds.h"
#include "migration/convergence/stall_detector.h"
#include "migration/convergence/throttle.h"

namespace baton::migration {

// Why to abort at once, if some devices need more than the budget whatever the link does: by the times that they
// declare, and by their load rates once those have been measured.
std::optional<cluster::Ending> refuse_slow_devices(const Situation& situation);

class Convergence {
 public:
  Convergence(AttemptNumber attempt, uint64_t seed, Duration tick)
      : rounds_(attempt), reserver_(seed), throttle_(attempt, tick) {}

  // True when, answers aside, it is time to pause. `armed`: the store and the shared storage allow a pause.
  // `may_pause`: the source has nothing else to wait for either.
  bool advance(const Situation& situation, bool armed, bool may_pause, Demand& demand, Actions& actions);
  // It would throttle the guest, but that is of no use until the VM may pause. It does nothing more until then.
  bool awaits_arming() const { return awaits_arming_since_.has_value(); }
  void on_pause_undone(Duration length) { throttle_.on_pause_undone(length); }
  // Call instead of `advance` while the attempt has no link.
  void await_link(Time since, const Situation& situation, Actions& actions);
  void on_measured(Time now) { rounds_.on_measured(now); }
  void on_pause(Time now) {
    gaps_.on_pause(now);
    throttle_.on_pause();
    has_paused_ = true;
  }

  // The age at which an attempt gives up. Cleaning up takes a moment, and belongs inside the deadline.
  static Duration last_moment(const Limits& limits) {
    return limits.deadline - std::min<Duration>(limits.deadline / 50, 250ms);
  }
  // Why to abort now, if it is time to.
  std::optional<cluster::Ending> verdict(const Situation& situation) const;
  // In plain words, what precopy has yet to achieve. Empty if nothing.
  std::string obstacle(const Situation& situation) const;

  bool out_of_remedies(const Limits& limits) const { return rounds_.out_of_remedies(limits); }
  uint32_t throttle() const { return throttle_.percent(); }
  // In this attempt, to throttling and to undone pauses.
  Duration guest_lost() const { return throttle_.guest_lost(); }

 private:
  void follow_limits(const Situation& situation);
  void watch_throttle(const Situation& situation, bool is_wanted);
  void idle(const Situation& situation, Actions& actions);
  void start_over_after_silence();
  void stand_by(Time since, const Situation& situation, Demand& demand, Actions& actions);
  bool reservation_is_ready(const Situation& situation, Hold hold) const;
  void watch_for_stall(const Situation& situation, bool converged);
  bool stalled(const Situation& situation) const;
  void watch_for_livelock(const Situation& situation, Demand& demand, Actions& actions);
  bool throttle_was_wasted(const Situation& situation) const;
  cluster::Ending explain_pause_budget(const Situation& situation) const;
  cluster::Ending explain_deadline(const Situation& situation) const;
  cluster::Ending explain_stall(const Situation& situation) const;
  cluster::Ending describe_stall(const Situation& situation, const std::string& throttling) const;

  Rounds rounds_;
  Reserver reserver_;
  Throttle throttle_;
  Calming calming_;
  Gaps gaps_;
  StallDetector detector_;
  Limits last_limits_;
  bool first_round_out_ = false;
  bool has_paused_ = false;
  bool livelock_is_likely_ = false;
  Time link_idle_since_{};
  std::optional<Time> too_far_since_;
  std::optional<Time> awaits_arming_since_;
  std::optional<Time> held_up_since_;
};

}  // namespace baton::migration
