// The throttle goes straight to the operator's ceiling: the gap must last one load however slow the guest is, and
// the slowest guest gets there soonest.
#include "migration/convergence/calming.h"

namespace baton::migration {
namespace {

// Of the second that a guest may lose. The rest is for its pauses.
constexpr Duration kAllowance = 600ms;
// Fewer than this are not yet a pattern.
constexpr uint32_t kRegrowthsInAStorm = 3;
// Over fewer, the ready fraction is much too low, since it counts one load more than gaps.
constexpr int kCyclesInALongLook = 8;
constexpr double kNearlyStopped = 0.1;
// A little comes by chance even in a storm that never lets up, and is too little to work old batches off in.
constexpr double kAmpleReadyFraction = 0.45;

double slowest_speed(const Situation& situation) {
  return 1 - situation.limits.max_throttle_percent / 100.0;
}

bool is_affordable(const Situation& situation, Duration guest_lost) {
  const std::optional<Duration> wait = situation.devices.expected_wait(situation.now);
  return wait && guest_lost + scaled(*wait, 1 - slowest_speed(situation)) < kAllowance;
}

}  // namespace

uint32_t Calming::advance(const Situation& situation, bool in_gap, bool rest_is_sent, Duration guest_lost,
                          Actions& actions) {
  lately_.observe(situation.now, situation.devices);
  if (stage_ == Stage::kWatching) {
    watch(situation, in_gap, rest_is_sent, guest_lost, actions);
  } else if (stage_ == Stage::kTrying && !is_affordable(situation, guest_lost)) {
    stage_ = Stage::kWatching;
  } else if (stage_ == Stage::kThrottling && has_no_effect(situation)) {
    stage_ = Stage::kUseless;
    actions.note("calming_failed");
  }
  return stage_ == Stage::kTrying || stage_ == Stage::kThrottling ? situation.limits.max_throttle_percent : 0;
}

void Calming::watch(const Situation& situation, bool in_gap, bool rest_is_sent, Duration guest_lost, Actions& actions) {
  const DeviceWatch& devices = situation.devices;
  in_gap ? burst_.restart(situation.now, devices) : burst_.observe(situation.now, devices);
  // A device that waits for the link is not read, so its regrowths go unseen.
  if (burst_.count() == 0 || !rest_is_sent) lately_.restart(situation.now, devices);
  if (burst_.count() < kRegrowthsInAStorm) return;
  if (needs_a_long_look_ && burst_.length() < kCyclesInALongLook * burst_.cycle()) return;

  const std::optional<Duration> wait = devices.expected_wait(situation.now);
  const bool goes_on = burst_.lull() <= interval() / 2;
  if (!wait || !goes_on || !rest_is_sent || promising() || !could_help(situation)) return;
  const Duration patience = situation.limits.deadline / 16;
  // While the VM waited for the link there could be no gap, however seldom its devices regrew.
  const bool had_a_chance = lately_.length() >= std::min(burst_.cycle(), patience);
  const bool lasting = had_a_chance && burst_.length() >= std::max(2 * burst_.cycle(), patience);
  if (time_is_short(situation, *wait)) {
    stage_ = Stage::kThrottling;
    lately_.restart(situation.now, devices);
    actions.note("calming_began");
  } else if (!tried_ && lasting && situation.fits() && is_affordable(situation, guest_lost + kAllowance / 10)) {
    tried_ = true;
    stage_ = Stage::kTrying;
    actions.note("calming_tried");
  }
}

void Calming::on_ceiling_raised(const Situation& situation) {
  if (stage_ != Stage::kThrottling && stage_ != Stage::kUseless) return;
  stage_ = Stage::kThrottling;
  lately_.restart(situation.now, situation.devices);
}

bool Calming::promising() const {
  return lately_.ready_fraction() >= kAmpleReadyFraction;
}

Duration Calming::interval() const {
  return burst_.count() < kRegrowthsInAStorm ? Duration{} : burst_.interval();
}

// A mild throttle that cannot stretch any lull to the length of a load would only put off the storm's end.
bool Calming::could_help(const Situation& situation) const {
  const double speed = slowest_speed(situation);
  if (speed < kNearlyStopped) return true;
  const Duration stretched = scaled(std::max(burst_.longest_lull(), interval()), 1.25 / speed);
  return speed < 1 && std::ranges::any_of(situation.devices.all(), [&](const DeviceWatch::Device& device) {
           return device.regrowths > 0 && device.whole_load_time <= stretched;
         });
}

// A gap that the throttle opens comes once in a cycle, which the throttle may stretch.
Duration Calming::time_to_judge(const Situation& situation) const {
  const double speed = slowest_speed(situation);
  const Duration cycles = scaled(burst_.cycle(), speed < kNearlyStopped ? 1.5 : 1.5 / speed);
  return std::min(std::max(cycles, 4 * interval()), situation.limits.deadline / (speed < kNearlyStopped ? 8 : 5));
}

// Batches that have piled up are worked off more slowly while the guest still adds to them.
bool Calming::time_is_short(const Situation& situation, Duration wait) const {
  const Duration to_work_off = scaled(wait, 1 + slowest_speed(situation));
  return situation.age + std::max(to_work_off, time_to_judge(situation)) >= situation.half_time();
}

// The milder the throttle, the longer it takes to tell its effect from chance.
bool Calming::has_no_effect(const Situation& situation) const {
  const double speed = slowest_speed(situation);
  const Duration elapsed = lately_.length();
  if (scaled(elapsed, (1 - speed) * (1 - speed)) < std::max(burst_.cycle(), 4 * interval())) return false;
  const double share_of_storm = to_seconds(elapsed) / to_seconds(burst_.length());
  for (size_t device = 0; device < situation.devices.all().size(); ++device) {
    const double expected = burst_.count(device) * share_of_storm;
    if (lately_.count(device) < expected * (1 + speed) / 2) return false;
  }
  return true;
}

}  // namespace baton::migration
