// Hosts that collide let go at random times, and one whose rate is rising holds on. So one of them is left.
#include "migration/convergence/reserver.h"

namespace baton::migration {
namespace {

// Long enough to measure a reservation and get a turn to pause.
constexpr Duration kShortestWait = 120ms;
constexpr uint32_t kMisfitsToBeSure = 4;
constexpr uint32_t kMostDoublings = 4;
// Enough to try every step of the throttle.
constexpr uint64_t kRoundsToReachALow = 5;
// Where bandwidth is scarce, an attempt whose pause cannot fit has a reservation for at most a quarter of the time.
constexpr int kRestOverHold = 3;

// Under a cap or beside other traffic. The long queues there also make each hold last a second or more.
bool bandwidth_is_scarce(const Flow& flow) {
  return flow.constraint == Constraint::kCap || flow.constraint == Constraint::kOtherTraffic;
}

// A measurement takes some milliseconds of the link's time, and a cap far below the link's rate spreads those out.
// Until then the pause's rate is a guess, which is low for a path that has carried little.
bool cap_delays_measuring(const Situation& situation, const Demand& demand) {
  const Flow& flow = situation.flow;
  return flow.has_reservation && demand.hold == Hold::kMeasure && !flow.reservation_measured &&
         flow.constraint == Constraint::kCap && situation.could_fit(std::max(flow.pause_rate, flow.best_rate));
}

}  // namespace

void Reserver::advance(const Situation& situation, const Need& need, Demand& demand, Actions& actions) {
  if (!situation.flow.has_reservation) unreserved_at_ = situation.now;
  const bool in_vain = !cap_delays_measuring(situation, demand) && waited_in_vain(situation, need.sending);
  if (situation.could_fit() && (in_vain || situation.flow.reservation_measured)) alike_misfits_ = 0;
  if (in_vain) {
    // An idle hold measures nothing. What spoiled it is a queue that others keep, and that may soon be gone.
    const bool misfit = !situation.could_fit() && demand.hold != Hold::kIdle;
    if (misfit) count_misfit(situation);
    // Each costs every other migration of the rack its bandwidth, so they grow rarer while they are of no use.
    const Duration rest = 2 * kShortestWait * (1 << std::min(unused_++, kMostDoublings));
    not_before_ = situation.now + std::min(rest, std::max(2 * kShortestWait, situation.limits.deadline / 10));
    if (misfit && bandwidth_is_scarce(situation.flow)) {
      const Duration held = situation.now - unreserved_at_;
      const Duration longer = std::min(kRestOverHold * held, situation.limits.deadline / 4);
      not_before_ = std::max(not_before_, situation.now + longer);
    }
    actions.note("reservation_unused");
  }

  // Whether the pause could ever fit is worth knowing early. Otherwise, only ask when the gate could open.
  const std::optional<Duration> wait = situation.devices.expected_wait(situation.now);
  const bool gap_is_near = need.gaps_are_short && wait && *wait <= kShortestWait;
  const bool timely = situation.devices.waiting().empty() || gap_is_near || situation.can_wait_in_pause() ||
                      !situation.could_fit(pause_rate(situation));
  const bool kept =
      demand.reservation_ticket != 0 && (need.sending || (need.for_pause && situation.answers_are_near()));
  const bool wanted = need.for_rounds || (need.for_pause && timely) || kept;
  if (!wanted || need.round_failed || situation.now < not_before_) {
    demand.reservation_ticket = 0;
  } else if (demand.reservation_ticket == 0) {
    demand.reservation_ticket = ++tickets_;
    demand.patience = situation.limits.deadline / 10;
    actions.note("reservation_requested");
  }
}

// Rounds that reach no new low, or that wait for a device, could starve others for ever.
bool Reserver::gains(const Situation& situation) {
  if (!low_ || situation.left().real() < 0.9 * low_->left.real()) {
    low_ = Low{situation.left(), situation.now};
    return true;
  }
  return !situation.fits() && situation.now - low_->at < situation.time_to_send(low_->left * kRoundsToReachALow);
}

bool Reserver::waited_in_vain(const Situation& situation, bool sending) {
  if (!situation.flow.has_reservation) low_.reset();
  if (!situation.flow.has_reservation || (gains(situation) && sending)) {
    wait_.reset();
    return false;
  }
  // The round trip is not measured during a hold, so one that a pause of the peer has inflated stays so.
  const Duration shortest = kShortestWait + 8 * std::min(situation.flow.round_trip, situation.limits.pause_budget / 4);
  if (!wait_) wait_ = Wait{situation.now + shortest + jitter_.below(2 * shortest)};
  if (situation.flow.reservation_measured && situation.flow.pause_rate.bytes_per_s > 1.2 * wait_->rate.bytes_per_s) {
    wait_->rate = situation.flow.pause_rate;
    wait_->ends_at = std::max(wait_->ends_at, situation.now + shortest / 2);
  }
  if (situation.now < wait_->ends_at) return false;
  wait_.reset();
  return true;
}

void Reserver::count_misfit(const Situation& situation) {
  const double ratio = situation.flow.pause_rate.bytes_per_s / std::max(best_misfit_.bytes_per_s, 1.0);
  best_misfit_ = std::max(best_misfit_, situation.flow.pause_rate);
  ++misfits_;
  if (ratio > 1.15) alike_misfits_ = 0;
  if (ratio > 0.85) ++alike_misfits_;
}

// Between holds the flow's rate is only a guess, and a hopeful one where the destination is slower than this host.
Rate Reserver::pause_rate(const Situation& situation) const {
  return alike_misfits_ > 0 ? std::min(best_misfit_, situation.flow.pause_rate) : situation.flow.pause_rate;
}

bool Reserver::nothing_could_fit(const Situation& situation) const {
  const Flow& flow = situation.flow;
  if (alike_misfits_ < kMisfitsToBeSure || flow.has_reservation) return false;
  // While others have a reservation too, it may only be a matter of waiting for them.
  const Rate at_best = std::max(best_misfit_, flow.best_rate);
  const bool always_alone = flow.reservations_granted + 1 >= misfits_;
  if (always_alone && !situation.fits(at_best.time_for(situation.devices.stop_copy()) / 2)) return true;
  const bool mostly_alone = 2 * flow.reservations_granted > misfits_;
  return situation.past_half_time() && !situation.could_fit(mostly_alone ? best_misfit_ : at_best);
}

}  // namespace baton::migration
