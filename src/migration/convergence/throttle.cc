// journal/throttle-evidence.md has the measurements behind these times.
#include "migration/convergence/throttle.h"

#include <fmt/core.h>

#include <cmath>

#include "base/check.h"

namespace baton::migration {
namespace {

// A path that is only busy lags by less.
constexpr int kTicksOfLag = 2;
// An agent renews it at every tick, so it may miss two. A large allowance can afford to wait for longer.
constexpr int kTicksInALease = 3;
constexpr int kLeasesInAnAllowance = 4;
// A path that stays slow is expected to carry less and less, so that no wait for it lasts for ever.
constexpr Duration kExpectationFadesIn = 2s;
// A throttle that had this share of a rate has had a fair trial at it.
constexpr double kFairShare = 0.85;

}  // namespace

void Throttle::observe(const Situation& situation, Rate usual, Bytes dirtied, bool is_wanted) {
  const Time now = situation.now;
  const Time before = std::exchange(observed_at_, now);
  BATON_CHECK(before <= now);
  const Bytes arrived = situation.flow.path_arrived - std::exchange(arrived_, situation.flow.path_arrived);
  const uint32_t regrowths = situation.devices.regrowths() - std::exchange(regrowths_, situation.devices.regrowths());
  const bool paused = std::exchange(paused_, false);
  lost_ += scaled(std::clamp(ends_at_, before, now) - before, percent_ / 100.0);
  if (percent_ > 0 && now <= ends_at_) regrowths_while_on_ += regrowths;
  const bool was_busy = std::exchange(path_was_busy_, situation.flow.has_work || !situation.flow.path_in_flight.none());
  if (percent_ > 0 && before < ends_at_ && was_busy && !paused) {
    carried_ += arrived;
    carried_in_ += now - before;
  }
  if (percent_ > 0 && now > ends_at_) lost_before_spell_ = lost_;
  // This agent stood still, and sent nothing.
  if (percent_ > 0 && !paused && now - before > kTicksOfLag * tick_ + tick_ / 2) note_interruption();
  if (is_wanted && !paused) return watch_delivery(situation, now - before, arrived);
  expected_ = usual;
  // A pause takes the last of it, and a turn to pause takes a while to get.
  const Duration to_fit = usual.time_for(dirtied) - scaled(situation.limits.pause_budget, 0.8);
  if (usual.known()) cost_from_scratch_ = std::max(to_fit, Duration{}) + kTicksOfLag * tick_;
  lag_ = {};
  is_behind_ = false;
}

void Throttle::watch_delivery(const Situation& situation, Duration elapsed, Bytes arrived) {
  const Flow& flow = situation.flow;
  const Duration longest_lag = kTicksOfLag * tick_;
  if (is_behind_) expected_.bytes_per_s *= std::exp(-to_seconds(elapsed) / to_seconds(kExpectationFadesIn));
  const Rate least{expected_.bytes_per_s / 2};
  const bool has_caught_up = flow.path_in_flight.none() || (!least.known() && !arrived.none());
  const Duration made_up = least.known() ? least.time_for(arrived) : Duration{};
  // What is on its way needs this long even on a sound path.
  const Duration crossing = 2 * std::min(flow.round_trip, flow.distance + longest_lag) +
                            (expected_.known() ? expected_ : flow.ordinary_rate).time_for(flow.path_in_flight);
  lag_ = has_caught_up ? Duration{} : std::clamp(lag_ + elapsed - made_up, Duration{}, crossing + longest_lag);
  is_behind_ = is_behind_ ? lag_ > crossing : lag_ == crossing + longest_lag;
  // A throttle that runs out while the path lags leaves no time to see how long that lasts.
  const bool ran_out_lagging = situation.now >= ends_at_ && lag_ > crossing + longest_lag / 2;
  if (percent_ > 0 && (is_behind_ || flow.destination_is_held_up || ran_out_lagging)) note_interruption();
}

bool Throttle::must_wait(const Situation& situation) const {
  const bool could_be_repeated = percent_ == 0 || allowance_left(situation.limits) >= cost_of_repeating();
  return (is_behind_ || situation.flow.destination_is_held_up) && could_be_repeated;
}

bool Throttle::had_less_than(Rate rate) const {
  return carried_.real() < kFairShare * rate.bytes_per_s * to_seconds(carried_in_);
}

void Throttle::interrupt(const Situation& situation, Actions& actions) {
  if (percent_ > 0) note_interruption();
  set(situation, 0, actions);
}

Duration Throttle::allowance_left(const Limits& limits) const {
  return limits.allowance_for_throttling() - limits.lost_earlier - lost_;
}

// The VM's process is told when it must end, so neither the allowance nor the deadline depends on this agent running.
void Throttle::set(const Situation& situation, uint32_t percent, Actions& actions) {
  const Time now = situation.now;
  BATON_CHECK(observed_at_ == now);
  if (percent_ == 0) lost_before_spell_ = lost_;
  const Duration until_deadline = situation.limits.deadline - situation.age;
  const Duration left = std::min(allowance_left(situation.limits), until_deadline);
  if (left < Limits::kLeastThrottling) percent = 0;

  // There is no use in a lease whose lapse would leave too little to begin again.
  const Duration lease = std::max(kTicksInALease * tick_, left / kLeasesInAnAllowance);
  const bool is_leased = left - lease >= std::min(cost_of_repeating() + lease, cost_from_scratch_);
  const Duration lasts =
      percent == 0 ? Duration{} : std::min(scaled(is_leased ? lease : left, 100.0 / percent), until_deadline);
  const bool end_moved = std::chrono::abs(now + lasts - ends_at_) >= (is_leased ? lease / 8 : Limits::kLeastThrottling);
  const bool changed = std::exchange(percent_, percent) != percent;
  if (!changed && (percent == 0 || !end_moved)) return;
  ends_at_ = now + lasts;
  vm::Command& command = actions.to_vm(attempt_);
  command.set_throttle(percent);
  command.set_throttle_for_us(to_us(lasts));
  if (changed) actions.note("throttled", fmt::format("{}%", percent));
}

}  // namespace baton::migration
