// Joins the rounds, a reservation and the throttle, and decides when to abort. convergence_words.cc says why.
#include "migration/convergence/convergence.h"

namespace baton::migration {
namespace {

// For the store, or for another VM's pause.
constexpr Duration kUsualWait = 250ms;

// Even on a link of unlimited speed, with no queue, the pause would overrun.
bool too_far_for_any_pause(const Situation& situation) {
  const Duration least =
      scaled(situation.flow.distance, 1.5) + situation.stop_and_resume() + situation.devices.time_to_load_final();
  return !situation.fits(least);
}

// A pause has been lost or would not fit, and the round trips are a large part of it. Migrations may be making as much
// of that queue as other traffic is, and a reservation stops them.
bool queues_are_in_the_way(const Situation& situation) {
  // An empty queue is of no use while the destination's devices alone would take too long, and others wait for it.
  if (!situation.fits(situation.stop_and_resume() + situation.devices.time_to_load_rest())) return false;
  // It does nothing for late hosts, each of which may have delayed both round trips.
  const Duration on_the_network = situation.messaging_time() - 4 * situation.lateness;
  return (situation.limits.wary || !situation.fits()) && on_the_network > situation.limits.pause_budget / 3 &&
         !too_far_for_any_pause(situation);
}

// The pause would fit at the rate that has been measured, but for the queue that measuring keeps. So tight a pause
// would not survive a loss.
bool padding_is_in_the_way(const Situation& situation) {
  const Flow& flow = situation.flow;
  // The prediction counts that queue twice. Some of it may stay.
  const Duration gain = scaled(std::min(flow.round_trip - flow.distance, flow.own_queue), 1.75);
  return flow.reservation_measured && !flow.lossy && !situation.fits() &&
         situation.fits(situation.cautious_pause() - gain);
}

Hold how_to_hold(const Situation& situation, bool for_rounds) {
  if (for_rounds) return Hold::kMeasure;
  if (padding_is_in_the_way(situation)) return Hold::kIdle;
  // A transfer that looks long may rest on a poor rate, so that is measured first.
  const Duration transfer = situation.time_to_send(situation.left());
  const Duration brief =
      situation.flow.reservation_measured ? situation.messaging_time() : situation.limits.pause_budget / 8;
  if (queues_are_in_the_way(situation) && transfer < brief) return Hold::kIdle;
  return situation.sure_to_fit() ? Hold::kShare : Hold::kMeasure;
}

// A long load is about to end, within half the deadline. If another regrowth comes first, that too is in time.
bool may_just_make_it(const Situation& situation) {
  const Duration half = situation.limits.deadline / 2;
  const std::optional<Duration> wait = situation.devices.expected_wait(situation.now);
  return wait && situation.age + *wait <= half &&
         situation.devices.longest_regrowth_load() >= half - situation.half_time();
}

}  // namespace

bool Convergence::advance(const Situation& situation, bool armed, bool may_pause, Demand& demand, Actions& actions) {
  follow_limits(situation);
  watch_throttle(situation, demand.watches_destination);
  if (armed) awaits_arming_since_.reset();
  if (awaits_arming()) {
    stand_by(*awaits_arming_since_, situation, demand, actions);
    return false;
  }
  // A throttle is of no use while nothing may be sent, or the destination could not take the VM.
  const bool held_up = situation.flow.kept_quiet || throttle_.must_wait(situation);
  held_up_since_ = held_up ? held_up_since_.value_or(situation.now) : std::optional<Time>{};
  if (held_up_since_) {
    stand_by(*held_up_since_, situation, demand, actions);
    return false;
  }
  gaps_.observe(situation, may_pause);
  if (gaps_.missed_one()) rounds_.on_gap_missed();
  // If a device's batches pile up, the first round never lands, and the pause only grows longer.
  const bool cannot_land = first_round_out_ && situation.flow.round == 1 && !situation.flow.round_landed &&
                           situation.devices.batches_pile_up();
  const bool converged = rounds_.advance(situation, demand, actions) || (cannot_land && situation.can_wait_in_pause());
  const bool heavy = situation.flow.round_sent &&
                     (situation.is_heavy(rounds_.irreducible(situation)) || queues_are_in_the_way(situation));
  // What is left is lightest just after a round. Giving its reservation up then could lose it for good.
  const bool for_pause = may_pause && (heavy || situation.flow.has_reservation) && !rounds_.awaits_quiet_phase();
  const Reserver::Need need{.for_rounds = rounds_.wants_reservation(situation),
                            .for_pause = for_pause,
                            .sending = rounds_.sending(),
                            .round_failed = rounds_.take_failure(),
                            .gaps_are_short = gaps_.missed_one()};
  reserver_.advance(situation, need, demand, actions);
  // Unless more rounds are needed, a hold never goes back to an earlier way of holding.
  const Hold least = situation.flow.has_reservation && !need.for_rounds ? demand.hold : Hold::kShare;
  demand.hold = std::max(least, how_to_hold(situation, need.for_rounds));
  const bool has_tried = situation.limits.wary || has_paused_;
  demand.measures_past_cap = situation.flow.cap.known() && !situation.could_fit(situation.flow.cap) && !has_tried;
  const bool holds_idle = demand.hold == Hold::kIdle && situation.flow.has_reservation;
  demand.watches_queue =
      situation.flow.round_sent && may_pause && (queues_are_in_the_way(situation) || (holds_idle && !situation.fits()));
  if (!holds_idle) link_idle_since_ = situation.now;
  // An idle hold only makes the queue short. If it is short between two holds, that moment may not come again.
  const bool short_anyway = demand.hold == Hold::kIdle && may_pause && demand.reservation_ticket == 0 &&
                            situation.flow.own_queue == Duration::zero();
  const bool ready = converged && (!heavy || short_anyway || reservation_is_ready(situation, demand.hold));

  watch_for_stall(situation, converged);
  watch_for_livelock(situation, demand, actions);
  if (!too_far_for_any_pause(situation)) {
    too_far_since_.reset();
  } else if (!too_far_since_) {
    too_far_since_ = situation.now;
  }
  const uint32_t calming = calming_.advance(situation, gaps_.open(), first_round_out_,
                                            situation.limits.lost_earlier + guest_lost(), actions);
  // A throttle that was lifted for a wait comes back only with the reservation that was given up for it.
  const bool awaits_link = throttle_.percent() == 0 && need.for_rounds && !situation.flow.has_reservation;
  const uint32_t throttle = std::max(awaits_link ? 0 : rounds_.throttle(), calming);
  if (throttle > 0 && !armed) awaits_arming_since_ = situation.now;
  awaits_arming() ? throttle_.interrupt(situation, actions) : throttle_.set(situation, throttle, actions);
  demand.watches_destination = throttle_.percent() > 0;
  demand.lead = situation.devices.lead(situation.now);
  return ready;
}

// An operator may allow more while the attempt runs. A throttle that was of no use then deserves another try.
void Convergence::follow_limits(const Situation& situation) {
  const Limits before = std::exchange(last_limits_, situation.limits);
  const bool ceiling_rose = situation.limits.max_throttle_percent > before.max_throttle_percent;
  if (ceiling_rose) calming_.on_ceiling_raised(situation);
  if (ceiling_rose || situation.limits.pause_budget > before.pause_budget) rounds_.on_limits_raised();
}

void Convergence::watch_throttle(const Situation& situation, bool is_wanted) {
  const std::optional<Rounds::Result>& round = rounds_.last_failure();
  throttle_.observe(situation, round ? round->rate() : Rate{}, round ? round->left : Bytes{}, is_wanted);
  if (throttle_.take_interruption()) rounds_.on_throttle_interrupted();
}

// If that takes long, other VMs may need the link, and what was seen of the regrowths goes out of date.
void Convergence::stand_by(Time since, const Situation& situation, Demand& demand, Actions& actions) {
  idle(situation, actions);
  if (situation.now - since < kUsualWait) return;
  reserver_.advance(situation, {}, demand, actions);
  if (throttle_.must_wait(situation)) return start_over_after_silence();
  calming_ = {};
  detector_ = {};
}

void Convergence::await_link(Time since, const Situation& situation, Actions& actions) {
  watch_throttle(situation, /*is_wanted=*/false);
  idle(situation, actions);
  if (situation.now - since >= kUsualWait) start_over_after_silence();
}

// No gap can be seen while the destination is silent, so the lack of one then says nothing of the devices.
void Convergence::start_over_after_silence() {
  calming_.start_over_after_silence();
  detector_ = {};
  gaps_ = {};
}

bool Convergence::reservation_is_ready(const Situation& situation, Hold hold) const {
  if (hold == Hold::kIdle) return situation.now - link_idle_since_ > 2 * situation.flow.round_trip;
  return hold == Hold::kMeasure ? situation.flow.reservation_measured : situation.flow.has_reservation;
}

// Throttling cannot help while nothing is sent, and the time is no evidence of a stall.
void Convergence::idle(const Situation& situation, Actions& actions) {
  detector_.observe(situation, /*excused=*/true);
  if (throttle_.percent() > 0) rounds_.on_throttle_lifted(situation);
  throttle_.interrupt(situation, actions);
}

void Convergence::watch_for_stall(const Situation& situation, bool converged) {
  const Flow& flow = situation.flow;
  // A device whose batches pile up can keep the first round from ever ending, though the link is idle.
  first_round_out_ |= flow.round > 1 || flow.round_sent || !(flow.has_work || flow.read_is_overdue);
  // With nothing left to do, it is waiting for the store or for its turn.
  if (converged && gaps_.open()) detector_ = {};
  const bool needs_the_link = !first_round_out_ || (flow.held_back && !rounds_.link_is_no_remedy());
  detector_.observe(situation, needs_the_link || !situation.could_fit());
}

// Work that has stopped falling is a stall only if something keeps bringing it back, and nothing is left to try.
bool Convergence::stalled(const Situation& situation) const {
  // A throttle may bring a new low even when it is of no use. That is no reason to wait for another.
  const bool stuck = detector_.stuck(situation) || (calming_.useless() && situation.past_half_time());
  if (!stuck || awaits_arming()) return false;
  const bool hope = calming_.promising() || may_just_make_it(situation);
  return (gaps_.have_ceased(situation) && detector_.churning() && !hope) || situation.cannot_be_made_to_fit();
}

// A storm may yet pass, so the verdict waits for half time. With a long deadline, an operator should hear of it long
// before that, and other VMs should go first meanwhile. It has its usual share again in time to be judged fairly.
void Convergence::watch_for_livelock(const Situation& situation, Demand& demand, Actions& actions) {
  constexpr Duration kWorthAWord = 20s;
  constexpr Duration kTimeToJudge = 1min;
  const Duration patience = std::max(kWorthAWord, 3 * situation.devices.longest_regrowth_load());
  const bool devices = detector_.churning() && gaps_.time_without() >= patience && !calming_.promising();
  const bool guest = rounds_.link_is_no_remedy() && !situation.fits();
  const bool likely = detector_.stagnant() >= kWorthAWord && (devices || guest);
  if (!std::exchange(livelock_is_likely_, likely) && likely) {
    actions.note("livelock_likely", explain_stall(situation).failure().detail());
  }
  const Duration to_judge = std::max(kTimeToJudge, situation.limits.deadline / 8);
  if (likely && situation.age + to_judge < situation.half_time()) {
    demand.urgency = Urgency::kFlooding;
  } else if (demand.urgency == Urgency::kFlooding) {
    demand.urgency = Urgency::kLaterRound;
  }
}

// The guest may lose no more, though what it has lost was no fair trial, and a fair one might have moved it. Devices
// that regrow under a throttle would do so on any path. Rounds go on after a throttle, so the last one shows what the
// path carries by now: more than the throttle had if a fault has passed, and no more if it is slower for good.
bool Convergence::throttle_was_wasted(const Situation& situation) const {
  const Limits& limits = situation.limits;
  const bool was_interrupted = throttle_.was_interrupted() || limits.lost_earlier > Duration::zero();
  if (!limits.throttle_is_spent || rounds_.throttling_failed()) return false;
  const Duration most = limits.allowance_for_throttling() + limits.pause_budget;
  if (!situation.cannot_be_made_to_fit())
    return was_interrupted && throttle_.regrowths_while_on() == 0 && situation.devices.longest_regrowth_load() < most;
  const std::optional<Rounds::Result>& round = rounds_.last_failure();
  const Rate rate = round ? round->rate() : situation.flow.pause_rate;
  // A short round after a rest may exceed a cap, which a throttle's rounds could not.
  const Rate lasting = situation.flow.cap.known() ? std::min(rate, situation.flow.cap) : rate;
  if (!was_interrupted && !(round && throttle_.had_less_than(lasting))) return false;
  return std::max(rate.time_for(situation.copyable()), situation.devices.time_to_load_dirty()) < most;
}

std::optional<cluster::Ending> Convergence::verdict(const Situation& situation) const {
  if (auto refusal = refuse_slow_devices(situation)) return refusal;
  // A new link's first round trips may have met a queue, so the distance must have stood for a while.
  const bool too_far = too_far_since_ && situation.now - *too_far_since_ >= situation.limits.deadline / 8;
  if ((too_far && situation.past_half_time()) || reserver_.nothing_could_fit(situation))
    return explain_pause_budget(situation);
  if (stalled(situation)) return explain_stall(situation);
  if (situation.age < last_moment(situation.limits)) return std::nullopt;
  if (reserver_.has_misfit() && !situation.could_fit(reserver_.pause_rate(situation)))
    return explain_pause_budget(situation);
  return explain_deadline(situation);
}

}  // namespace baton::migration
