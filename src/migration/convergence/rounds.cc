// The steps against a guest that outwrites its share, in order: a reservation, which is the whole bottleneck;
// waiting for a quiet phase; then throttling, once rounds have failed with nobody else in the way.
#include "migration/convergence/rounds.h"

#include <limits>

#include "base/check.h"

namespace baton::migration {
namespace {

// While answers are awaited, the devices are queried and a round is sent at most this often.
constexpr Duration kUpkeep = 200ms;
// Figures younger than this are good enough to pause on. The gate is checked again anyway.
constexpr Duration kFresh = 50ms;
// Two hosts that collided may both give up at once, and each think that it was alone.
constexpr uint32_t kFailuresBeforeThrottling = 2;
// A round that leaves more than this share of its own size has failed.
constexpr double kFailingYield = 0.85;
constexpr uint32_t kNearMissesBeforeAimingLower = 8;
// To get a turn, and clear the path for it.
constexpr Duration kTimeToPause = 60ms;
// A path has recovered once a round has this share of the earlier rate. After a few, it is taken to have changed.
constexpr double kRecovered = 0.85;
constexpr uint32_t kMostProbes = 4;
// A cap that rises by less is no new chance.
constexpr double kRiseOfACap = 1.25;

Rate most_allowed(const Flow& flow) {
  return flow.cap.known() ? flow.cap : Rate{std::numeric_limits<double>::infinity()};
}

}  // namespace

bool Rounds::advance(const Situation& situation, Demand& demand, Actions& actions) {
  follow_cap(situation.flow);
  throttle_ = std::min(throttle_, situation.limits.max_throttle_percent);
  if (!situation.flow.has_reservation) unreserved_at_ = situation.now;
  phases_.observe(situation, throttle_ > 0);
  awaits_quiet_phase_ = phases_.worth_waiting(situation);
  if (throttle_ == 0 && phases_.guest_rests(situation)) {
    rest_until_ = {};
    grants_at_failure_.reset();
  }
  // A round is over once the devices have loaded it. Until then another would only queue behind it, as would a pause.
  const bool loading = situation.devices.time_to_load_backlog() > situation.brief_load();
  const bool landed = situation.flow.round == demand.round && situation.flow.round_landed && !loading;
  if (round_ && !round_->landed) {
    if (!landed) {
      watch_round(situation, actions);
      return !loading && is_last_chance(situation);
    }
    round_->landed = true;
    measured_at_ = {};
  }
  if (!measuring_ && needs_fresh_figures(situation)) {
    actions.to_vm(attempt_).mutable_query();
    measuring_ = true;
    queried_at_ = situation.now;
  }
  if (measuring_ || loading) return false;
  if (round_) judge_round(situation, actions);
  if (!situation.answers_are_near()) throttle_ = 0;
  if (!wants_round(situation)) {
    fitted_ = situation.fits();
    return landed && fitted_ && situation.devices.unbelievable().empty();
  }
  if (std::exchange(fitted_, false) && !situation.fits()) ++near_misses_;
  if (!just_failed_ && (!needs_whole_link(situation) || situation.flow.has_reservation))
    begin_round(situation, demand, actions);
  return false;
}

void Rounds::on_measured(Time now) {
  measuring_ = false;
  measured_at_ = now;
}

void Rounds::on_throttle_lifted(const Situation& situation) {
  if (throttle_ == 0 || !last_failure_) return;
  const Duration left = situation.limits.allowance_for_throttling() - situation.guest_lost;
  if (left < 3 * last_failure_->rate().time_for(last_failure_->left)) probes_left_ = kMostProbes;
}

// Rounds that failed under a cap say nothing of a higher one. Nor does the round that the change falls in.
void Rounds::follow_cap(const Flow& flow) {
  if (!cap_tried_ || most_allowed(flow).bytes_per_s <= kRiseOfACap * cap_tried_->bytes_per_s) return;
  cap_tried_ = most_allowed(flow);
  on_limits_raised();
  failures_alone_ = 0;
  grants_at_failure_.reset();
  rest_until_ = {};
  if (round_) round_->had_reservation = false;
}

// A round that is not going to shrink anything shows it early, and the rest of it would be waste.
void Rounds::watch_round(const Situation& situation, Actions& actions) {
  const Bytes sent = situation.flow.sent - round_->sent_before;
  if (situation.flow.round <= 1 || sent < round_->size / 8) return;
  const Bytes gained = round_->size - situation.copyable();
  if (!outwritten_ && gained < sent / 2 && situation.is_heavy(situation.copyable())) {
    outwritten_ = true;
    actions.note("outwritten");
  }
  // With time for only a few rounds, there is none to make sure that nobody else is in the way.
  const bool losing = situation.flow.reservation_measured && sent >= round_->size / 4 && gained < sent / 8;
  if (losing && throttle_ == 0 && !situation.fits() && situation.few_rounds_remain(situation.limits.deadline)) {
    escalate(situation, actions);
  }
}

// The throttle will not last the round, and the guest would then undo it. The second check of the gate has fresh
// figures.
bool Rounds::is_last_chance(const Situation& situation) const {
  const Duration left = situation.limits.allowance_for_throttling() - situation.guest_lost;
  const bool runs_out =
      link_is_no_remedy() && (throttle() > 0 || situation.limits.throttle_is_spent) && left < kTimeToPause;
  return runs_out && situation.fits() && situation.devices.unbelievable().empty();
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
  // A live migration has already given this guest the whole link, in vain. Only a pause that is too long calls for
  // that.
  if (situation.limits.long_pause && situation.fits()) {
    shrinking_ = left_after_round_.real() < 0.75 * (situation.flow.sent - round.sent_before).real();
    return;
  }
  // The first round waits its turn behind other VMs, so its length and its yield mean nothing.
  if (situation.flow.round == 1) return;
  last_round_took_ = situation.now - round.began;
  const double yield = left_after_round_.real() / std::max(round.size.real(), 1.0);
  const Result result{situation.flow.sent - round.sent_before, last_round_took_, left_after_round_};
  if (probes_left_ > 0) {
    BATON_CHECK(last_failure_);
    const bool recovered = result.rate().bytes_per_s >= kRecovered * last_failure_->rate().bytes_per_s;
    if (round.undisturbed) probes_left_ = recovered ? 0 : probes_left_ - 1;
    return;
  }
  if (yield > kFailingYield && round.undisturbed) last_failure_ = result;
  outwritten_ |= yield >= 0.75 && situation.is_heavy(left_after_round_);
  // Until the guest has been given the whole link, nothing says that its rounds cannot shrink.
  shrinking_ = yield < 0.75 || (needs_whole_link(situation) && !round.had_reservation);
  if (small_enough(situation) || awaits_quiet_phase_) return;
  // More of the link is no use if the destination's devices are what is too slow.
  if (situation.load_is_the_limit()) {
    if (situation.devices.time_to_load_dirty() <= scaled(round.load, kFailingYield)) return;
    ++failures_alone_;
    if (link_is_no_remedy()) escalate(situation, actions);
    return;
  }
  // Until a reservation has been measured, "does not fit" rests on an ordinary rate, which loss may have spoiled.
  if (yield <= kFailingYield || !round.had_reservation || !situation.flow.reservation_measured) return;
  cap_tried_ = std::max(cap_tried_.value_or(Rate{}), most_allowed(situation.flow));
  if (throttle_ > 0) return escalate(situation, actions);

  just_failed_ = true;
  grants_at_failure_ = situation.flow.reservations_granted;
  // With no remedy left it only waits for the guest to calm down, and must not keep the link from others.
  // Short rounds follow one another until the reservation has been measured, so all of that counts.
  if (link_is_no_remedy()) rest_until_ = situation.now + 4 * (situation.now - unreserved_at_);
}

void Rounds::escalate(const Situation& situation, Actions& actions) {
  const uint32_t ceiling = throttling_failed_ ? 0 : situation.limits.max_throttle_percent;
  if (throttle_ < ceiling) {
    // A hot set that is wholly dirty hides how fast the guest writes. Steep steps lose it less time than gentle
    // ones, because they end sooner.
    const Duration allowed = situation.limits.allowance_for_throttling() - situation.limits.lost_earlier;
    // An allowance that lasts for only a round or two must not be spent on finding out that a step was too gentle.
    const uint32_t step = allowed < 3 * situation.time_to_send(situation.copyable()) ? 16 : 4;
    throttle_ = std::min(ceiling, 100 - std::max((100 - throttle_) / step, 1U));
  } else if (throttle_ > 0 && ++rounds_at_ceiling_ >= 2) {
    throttle_ = 0;
    throttling_failed_ = true;
    actions.note("throttling_failed");
  }
}

bool Rounds::link_is_no_remedy() const {
  return failures_alone_ >= kFailuresBeforeThrottling;
}

bool Rounds::out_of_remedies(const Limits& limits) const {
  return link_is_no_remedy() && (limits.max_throttle_percent == 0 || throttling_failed_);
}

// If the destination's devices are slower than an ordinary share, a reservation would lapse unused, and the guest would
// undo the rounds so far while it waited for the next.
// Nor is one of use to a long pause that already fits, which would then have to wait out the rest that follows it.
bool Rounds::needs_whole_link(const Situation& situation) const {
  if (situation.limits.long_pause && situation.fits()) return false;
  const Duration to_send = situation.flow.ordinary_rate.time_for(situation.copyable());
  return outwritten_ && situation.devices.time_to_load_dirty() <= std::max(to_send, situation.brief_load());
}

bool Rounds::wants_reservation(const Situation& situation) const {
  return needs_whole_link(situation) && (round_ || wants_round(situation));
}

Bytes Rounds::irreducible(const Situation& situation) const {
  return situation.devices.stop_copy() + (shrinking_ ? Bytes{} : situation.copyable());
}

// What only just fits has grown too large again by the time that the gate is open and the turn has come.
bool Rounds::small_enough(const Situation& situation) const {
  const bool can_do_better = situation.limits.max_throttle_percent > 0 && !throttling_failed_;
  const bool overdue = near_misses_ >= kNearMissesBeforeAimingLower && situation.age >= situation.limits.deadline / 8;
  if (!can_do_better || !overdue) return situation.fits();
  return situation.fits(situation.cautious_pause() + situation.time_to_copy());
}

bool Rounds::wants_round(const Situation& situation) const {
  // What is sent long before the answers come, or for a pause that cannot fit, only gets dirty again.
  if (!situation.answers_are_near() || !situation.could_fit()) return false;
  if (situation.copyable().none() || situation.now < rest_until_ || awaits_quiet_phase_) return false;
  if (!small_enough(situation)) return true;
  // A round that may shrink nothing must leave time for a long pause.
  if (situation.is_too_late_for_long_pause(/*after=*/situation.time_to_copy())) return false;
  if (gaps_are_short_ && situation.devices.waiting().empty()) return false;

  // The budget is a ceiling. Go on while the rest is a real part of the pause, and a round still shrinks it.
  const Duration transfer = situation.time_to_send(situation.copyable());
  // If the throttle ran out meanwhile, the guest would undo all the rounds so far.
  if (throttle_ > 0 && situation.limits.allowance_for_throttling() - situation.guest_lost < 3 * transfer) return false;
  // A round trip may be long only because a host is late, which the pause's priority will cure.
  const Duration trip = std::min(situation.flow.round_trip, situation.flow.distance + situation.brief_load());
  if (transfer <= std::max<Duration>(trip / 2, 500us) && !situation.load_is_the_limit()) return false;
  if (situation.copyable() <= situation.devices.stop_copy() / 8) return false;
  if (!shrinking_ && situation.copyable() < left_after_round_ * 2) return false;
  return situation.devices.waiting().empty() || situation.now - landed_at_ >= std::max(kUpkeep, 3 * last_round_took_);
}

void Rounds::begin_round(const Situation& situation, Demand& demand, Actions& actions) {
  if (const auto before = std::exchange(grants_at_failure_, std::nullopt)) {
    // A path that never sounds free must not put throttling off for good.
    const bool alone = situation.flow.reservations_granted > *before || situation.age >= situation.limits.deadline / 3;
    // If throttling is not going to help, that must be known by half time.
    if (alone) failures_alone_ += situation.few_rounds_remain(situation.half_time()) ? kFailuresBeforeThrottling : 1;
    if (alone && link_is_no_remedy()) escalate(situation, actions);
  }
  round_ = Round{situation.now, situation.copyable(), situation.flow.sent, situation.flow.has_reservation,
                 situation.devices.time_to_load_dirty()};
  ++demand.round;
  demand.urgency = Urgency::kLaterRound;
}

}  // namespace baton::migration
