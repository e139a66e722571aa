// Decides, between rounds of precopy, whether to send another, to wait, or to pause; and what to do about a guest
// that writes faster than its share of the link carries.
#pragma once

#include <random>

#include "migration/actions.h"
#include "migration/situation.h"

namespace baton::migration {

class Rounds {
 public:
  Rounds(AttemptNumber attempt, uint64_t seed)
      : attempt_(attempt), random_(static_cast<uint32_t>(seed % 2147483646) + 1) {}

  // Raises `demand.round`, or queries the devices, as needed. True when more precopy would not pay, and the rest
  // fits the budget by fresh figures.
  bool advance(const Situation& situation, Demand& demand, Actions& actions);
  // Every device has answered a query.
  void on_measured(Time now);

  // The share of its time, in percent, that the guest must lose for the rounds to shrink.
  uint32_t throttle() const { return throttle_; }
  bool throttling_failed() const { return throttling_failed_; }
  // It is leaving the link to others for a while.
  bool resting(Time now) const { return now < rest_until_; }
  // How many rounds have ended without the rest fitting, and what the guest was writing in the last.
  uint32_t unfit_rounds() const { return unfit_rounds_; }
  Rate dirty_rate() const { return dirty_rate_; }

 private:
  struct Round {
    Time began{};
    Bytes size;
    // Other attempts went first for part of it, so it says little about convergence.
    bool held_back = false;
    bool landed = false;
  };

  bool needs_fresh_figures(const Situation& situation) const;
  void judge_round(const Situation& situation, Actions& actions);
  void escalate(const Situation& situation, Actions& actions);
  bool wants_round(const Situation& situation);
  void begin_round(const Situation& situation, Demand& demand);

  AttemptNumber attempt_;
  std::minstd_rand random_;

  // The one being sent, until it has been judged.
  std::optional<Round> round_ = Round{};
  Time landed_at_{};
  Duration last_round_took_{};
  Bytes left_after_round_;
  bool shrinking_ = true;
  uint32_t unfit_rounds_ = 0;
  Rate dirty_rate_;

  bool measuring_ = false;
  Time measured_at_{};

  bool boosted_ = false;
  uint32_t rests_ = 0;
  Time rest_began_{};
  Time rest_until_{};
  uint32_t throttle_ = 0;
  uint32_t rounds_at_ceiling_ = 0;
  bool throttling_failed_ = false;
};

}  // namespace baton::migration
