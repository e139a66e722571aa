// Decides, between rounds of precopy, whether to send another, to wait, or to pause; and what to do about a guest
// that writes faster than its share of the link carries.
#pragma once

#include "migration/actions.h"
#include "migration/convergence/phases.h"

namespace baton::migration {

class Rounds {
 public:
  // What a later round than the first achieved.
  struct Result {
    Bytes sent;
    Duration took{};
    // What the guest had dirtied meanwhile.
    Bytes left;

    Rate rate() const { return Rate::of(sent, took); }
  };

  explicit Rounds(AttemptNumber attempt) : attempt_(attempt) {}

  // Raises `demand.round`, or queries the devices, as needed. True when more precopy would not pay, and the rest
  // fits the budget by fresh figures.
  bool advance(const Situation& situation, Demand& demand, Actions& actions);
  // Every device has answered a query.
  void on_measured(Time now);
  // The devices were all loaded, and regrew before the pause. The next such gap is not to be spent on a shorter pause.
  void on_gap_missed() { gaps_are_short_ = true; }

  // What throttling failed to do under the old limits says nothing of the new ones.
  void on_limits_raised() {
    rounds_at_ceiling_ = 0;
    throttling_failed_ = false;
  }

  // The round that is under way says nothing of what throttling can do, and neither do those before it.
  void on_throttle_interrupted() {
    rounds_at_ceiling_ = 0;
    if (round_) round_->had_reservation = round_->undisturbed = false;
  }

  // It was lifted for a wait. If there is too little left to waste any more, a whole round must first show that the
  // path has recovered.
  void on_throttle_lifted(const Situation& situation);

  // The guest outwrites an ordinary share, so there are no more rounds without a reservation.
  bool wants_reservation(const Situation& situation) const;
  // True once, after a round has failed even so: somebody else may have had a reservation too.
  bool take_failure() { return std::exchange(just_failed_, false); }
  // How long the VM's process has kept a query waiting.
  Duration query_wait(Time now) const { return measuring_ ? now - queried_at_ : Duration{}; }
  bool sending() const { return round_.has_value(); }
  bool awaits_quiet_phase() const { return awaits_quiet_phase_ && !sending(); }
  // What is left that more rounds will not remove.
  Bytes irreducible(const Situation& situation) const;

  // The share of its time, in percent, that the guest must lose for the rounds to shrink.
  uint32_t throttle() const { return probes_left_ > 0 ? 0 : throttle_; }
  bool throttling_failed() const { return throttling_failed_; }
  // Rounds have failed to shrink with the link to themselves; and also with all the throttling that is allowed.
  bool link_is_no_remedy() const;
  bool out_of_remedies(const Limits& limits) const;
  // The last round that failed to shrink what is left, if any has.
  const std::optional<Result>& last_failure() const { return last_failure_; }

 private:
  struct Round {
    Time began{};
    Bytes size;
    Bytes sent_before;
    bool had_reservation = false;
    // How long the destination's devices were expected to take over it.
    Duration load{};
    bool landed = false;
    // It was sent at the path's own pace, with no wait for a fault to pass.
    bool undisturbed = true;
  };

  void follow_cap(const Flow& flow);
  void watch_round(const Situation& situation, Actions& actions);
  bool is_last_chance(const Situation& situation) const;
  bool needs_fresh_figures(const Situation& situation) const;
  void judge_round(const Situation& situation, Actions& actions);
  void escalate(const Situation& situation, Actions& actions);
  bool needs_whole_link(const Situation& situation) const;
  bool small_enough(const Situation& situation) const;
  bool wants_round(const Situation& situation) const;
  void begin_round(const Situation& situation, Demand& demand, Actions& actions);

  AttemptNumber attempt_;

  // The one being sent, until it has been judged.
  std::optional<Round> round_ = Round{};
  Time landed_at_{};
  Duration last_round_took_{};
  Bytes left_after_round_;
  bool shrinking_ = true;
  // How often the rest has fitted, and then stopped fitting before the pause.
  bool fitted_ = false;
  uint32_t near_misses_ = 0;
  std::optional<Result> last_failure_;

  bool gaps_are_short_ = false;
  bool measuring_ = false;
  Time queried_at_{};
  Time measured_at_{};

  Phases phases_;
  bool awaits_quiet_phase_ = false;
  bool outwritten_ = false;
  bool just_failed_ = false;
  // Flow::reservations_granted when a round last failed with a reservation, until the next round.
  std::optional<uint32_t> grants_at_failure_;
  uint32_t failures_alone_ = 0;
  // The highest cap under which a round has failed, or has been tried again. It never falls, so a part of a shared cap
  // that swings cannot put a verdict off for ever.
  std::optional<Rate> cap_tried_;
  // When it last had no bandwidth reservation.
  Time unreserved_at_{};
  Time rest_until_{};
  uint32_t throttle_ = 0;
  // How many more rounds it may wait for one that is as fast as before.
  uint32_t probes_left_ = 0;
  uint32_t rounds_at_ceiling_ = 0;
  bool throttling_failed_ = false;
};

}  // namespace baton::migration
