// The steps against a guest that outwrites its link, in order: the host's whole link; a rest, so that those who
// share the bottleneck go one at a time; and throttling, once the path is known to be free or time is running out.
#include "migration/rounds.h"

namespace baton::migration {
namespace {

// While answers are awaited, the devices are queried and a round is sent at most this often.
constexpr Duration kUpkeep = 200ms;
// Figures younger than this are good enough to pause on. The gate is checked again anyway.
constexpr Duration kFresh = 50ms;
// Long enough for a ping to find out whether the path is quiet.
constexpr Duration kShortestRest = 600ms;

}  // namespace

bool Rounds::advance(const Situation& situation, Demand& demand, Actions& actions) {
  const bool landed = situation.flow.round == demand.round && situation.flow.round_landed;
  if (round_ && !round_->landed) {
    round_->held_back |= situation.flow.held_back;
    if (!landed) return false;
    round_->landed = true;
    measured_at_ = {};
  }
  if (!measuring_ && needs_fresh_figures(situation)) {
    actions.to_vm(attempt_).mutable_query();
    measuring_ = true;
  }
  if (measuring_) return false;
  if (round_) judge_round(situation, actions);
  if (wants_round(situation)) {
    begin_round(situation, demand);
    return false;
  }
  return landed && situation.fits() && situation.devices.unbelievable().empty();
}

void Rounds::on_measured(Time now) {
  measuring_ = false;
  measured_at_ = now;
}

bool Rounds::needs_fresh_figures(const Situation& situation) const {
  if (situation.devices.all().empty()) return false;
  const bool could_pause = situation.devices.waiting().empty() && situation.fits();
  return measured_at_ == Time{} || situation.now - measured_at_ >= (could_pause ? kFresh : kUpkeep);
}

void Rounds::judge_round(const Situation& situation, Actions& actions) {
  const Round round = *std::exchange(round_, std::nullopt);
  landed_at_ = situation.now;
  left_after_round_ = situation.copyable();
  // The first round waits its turn behind other VMs, so its length and its yield mean nothing.
  if (situation.flow.round == 1) return;
  last_round_took_ = situation.now - round.began;
  dirty_rate_ = Rate::of(left_after_round_, last_round_took_);
  const double yield = left_after_round_.real() / std::max(round.size.real(), 1.0);
  shrinking_ = yield < 0.75;
  if (situation.fits()) return;
  ++unfit_rounds_;
  if (yield > 0.85 && !round.held_back) escalate(situation, actions);
}

void Rounds::escalate(const Situation& situation, Actions& actions) {
  if (!boosted_) {
    boosted_ = true;
    actions.note("boosted");
    return;
  }
  const uint32_t ceiling = throttling_failed_ ? 0 : situation.limits.max_throttle_percent;
  const bool path_is_free = rests_ > 0 && situation.flow.quiet_at > rest_began_;
  const bool out_of_patience = rests_ > 0 && situation.age >= situation.limits.deadline / 3;
  if (ceiling == 0 || (throttle_ == 0 && !path_is_free && !out_of_patience)) {
    const Duration longest = last_round_took_ * (int64_t{2} << std::min(rests_++, 4U));
    const double draw = static_cast<double>(random_() % 1000) / 1000;
    rest_began_ = situation.now;
    rest_until_ = situation.now + kShortestRest + scaled(std::min(longest, situation.limits.deadline / 10), draw);
    actions.note("rested");
  } else if (throttle_ < ceiling) {
    // A hot set that is wholly dirty hides how fast the guest writes. Steep steps lose it less time than gentle
    // ones, because they end sooner.
    throttle_ = std::min(ceiling, 100 - std::max((100 - throttle_) / 4, 1U));
  } else if (++rounds_at_ceiling_ >= 2) {
    throttle_ = 0;
    throttling_failed_ = true;
    actions.note("throttling_failed");
  }
}

bool Rounds::wants_round(const Situation& situation) {
  throttle_ = std::min(throttle_, situation.limits.max_throttle_percent);
  const Duration transfer = situation.time_to_send(situation.copyable());
  const std::optional<Duration> wait = situation.devices.expected_wait(situation.now);
  // What is sent long before the answers come, or for a pause that cannot fit, only gets dirty again.
  if (!wait || *wait > 3 * transfer + kUpkeep || !situation.could_fit()) {
    throttle_ = 0;
    return false;
  }
  if (situation.copyable().none()) return false;
  if (resting(situation.now)) {
    if (situation.flow.quiet_at <= rest_began_ || throttling_failed_) return false;
    if (situation.limits.max_throttle_percent == 0) return false;
    rest_until_ = {};
  }
  if (!situation.fits()) return true;

  // The budget is a ceiling. Go on while the rest is a real part of the pause, and a round still shrinks it.
  if (transfer <= std::max<Duration>(situation.flow.round_trip / 2, 500us)) return false;
  if (!shrinking_ && situation.copyable() < left_after_round_ * 2) return false;
  return situation.devices.waiting().empty() || situation.now - landed_at_ >= std::max(kUpkeep, 3 * last_round_took_);
}

void Rounds::begin_round(const Situation& situation, Demand& demand) {
  round_ = Round{situation.now, situation.copyable()};
  ++demand.round;
  demand.urgency = boosted_ ? Urgency::kBoosted : Urgency::kLaterRound;
}

}  // namespace baton::migration
