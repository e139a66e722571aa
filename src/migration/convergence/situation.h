// Everything that a source's decisions rest on, at one instant, and the pause that it predicts from that.
#pragma once

#include "base/units.h"
#include "migration/convergence/device_watch.h"
#include "migration/flow.h"

namespace baton::migration {

// With a fifth to spare.
inline bool fits_budget(Duration pause, Duration budget) {
  return pause <= scaled(budget, 0.8);
}

struct Limits {
  Duration pause_budget{};
  Duration deadline{};
  uint32_t max_throttle_percent = 0;
  // An earlier attempt of this migration got as far as a pause, and was lost.
  bool wary = false;
  // What the guest lost in earlier attempts.
  Duration lost_earlier{};
  // All that it may lose in the migration, to pauses and throttling together.
  Duration allowance = Duration::max();
  // The operator allows throttling, but the guest has lost too much for any more. `max_throttle_percent` is then 0.
  bool throttle_is_spent = false;
  // The budget is for one long pause, which may include the wait for the devices' answers.
  bool long_pause = false;

  // The rest is kept for a whole pause, and a little for pauses that are undone.
  Duration allowance_for_throttling() const { return allowance - pause_budget - pause_budget / 3; }

  // Less than this is not worth a command.
  static constexpr Duration kLeastThrottling = 1ms;
};

struct Situation {
  Time now;
  // Since the migration left the queue.
  Duration age;
  const Limits& limits;
  const Flow& flow;
  const DeviceWatch& devices;
  // The devices are in no way holding the gate shut.
  bool answered = false;
  // Of whichever host is worse, as far as is known. See HostFacts::lateness.
  Duration lateness{};
  // In the whole migration so far.
  Duration guest_lost{};
  // Neither more of the link nor a throttle is left to make the rounds shrink.
  bool no_remedy_is_left = false;

  // What another round would send, and all that a pause begun now would.
  Bytes copyable() const { return flow.memory_left + devices.copyable(); }
  Bytes left() const { return copyable() + devices.stop_copy() + devices.unloaded(); }
  Duration time_to_send(Bytes bytes) const { return flow.pause_rate.time_for(bytes); }
  // How long another round would take, and whether the destination's devices are then slower than the link.
  Duration time_to_copy() const { return std::max(time_to_send(copyable()), devices.time_to_load_dirty()); }
  bool load_is_the_limit() const {
    return devices.time_to_load_dirty() > std::max(time_to_send(copyable()), brief_load());
  }
  bool few_rounds_remain(Duration until_age) const { return until_age - age < 10 * time_to_send(copyable()); }
  // A load that is too small a part of the budget to wait for.
  Duration brief_load() const { return limits.pause_budget / 30; }

  // The last bytes and the grant each travel one way, and `prepared` the other. A queue may lie all on the way
  // out, and so be met twice. Devices load their state while the rest is still being sent.
  Duration predict_pause(Duration transfer, Duration load) const {
    return std::max(transfer, load) + messaging_time() + devices.stop_time() + devices.resume_time();
  }
  // One on the way back is met only once. But the grant keeps a whole round trip in reserve, which must still fit.
  Duration messaging_time() const {
    const Duration not_met = std::min(flow.return_queue / 2, limits.pause_budget / 6);
    return 2 * flow.round_trip - flow.distance / 2 - not_met + kWakeUps;
  }
  Duration stop_and_resume() const { return devices.stop_time() + devices.resume_time() + kWakeUps; }
  Duration predicted_pause() const { return predict_pause(time_to_send(left()), devices.time_to_load_rest()); }
  Duration pause_with_flush() const { return predicted_pause() + devices.stop_delay(); }
  bool waits_for_flush() const { return devices.stop_delay() > 0s && fits() && !fits(pause_with_flush()); }
  // Once a prediction has been wrong, what more rounds could remove counts double, for as long as they could.
  Duration cautious_pause() const {
    const bool aims_lower = limits.wary && !limits.throttle_is_spent && !no_remedy_is_left;
    return predicted_pause() + (aims_lower ? time_to_copy() : Duration{});
  }
  // A pause that overruns is undone, and after stop-copy that costs the whole attempt. So leave slack.
  bool fits(Duration pause) const { return fits_budget(pause, limits.pause_budget); }
  bool fits() const { return fits(cautious_pause()); }
  bool cannot_be_made_to_fit() const { return no_remedy_is_left && !fits(); }
  // With a reservation, whatever that turns out to be worth.
  bool sure_to_fit() const {
    return !limits.wary && fits(predict_pause(flow.sure_rate.time_for(left()), devices.time_to_load_rest()));
  }
  // No round can shrink what only a stopped device gives up.
  Duration least_pause(Rate rate) const {
    return predict_pause(rate.time_for(devices.stop_copy()), devices.time_to_load_final());
  }
  bool could_fit(Rate rate) const { return fits(least_pause(rate)); }
  bool could_fit() const { return could_fit(flow.pause_rate); }

  // On an ordinary share, a few pauses of this size at once would overrun.
  bool is_heavy(Bytes bytes) const {
    return flow.ordinary_rate.time_for(bytes) > limits.pause_budget / (limits.wary ? 8 : 4);
  }
  // A stop that has begun cannot be cut short, and a pause that reaches the deadline is undone.
  bool has_time_to_stop() const { return age + devices.stop_time() < limits.deadline && !is_too_late_for_long_pause(); }
  // That would cost the guest seconds for nothing, so the deadline gets the same slack as the budget.
  bool is_too_late_for_long_pause(Duration after = {}) const {
    const Duration time_left = limits.deadline - age - after;
    return limits.long_pause && time_left < limits.pause_budget && !fits_budget(pause_with_answers(), time_left);
  }
  bool waits_for_cap() const { return flow.largest_pause && left() > *flow.largest_pause; }
  // Memory that is sent now will not have to wait long for the devices.
  bool answers_are_near() const {
    const std::optional<Duration> wait = devices.expected_wait(now);
    return (wait && *wait <= 3 * time_to_send(copyable()) + 200ms) || can_wait_in_pause();
  }
  // A device that has stopped cannot regrow, so this needs no gap.
  bool can_wait_in_pause() const {
    return limits.long_pause && devices.expected_wait(now) && fits(pause_with_answers());
  }
  // It allows for one more regrowth as the pause begins.
  Duration pause_with_answers() const {
    const Duration wait = devices.expected_wait(now).value_or(Duration{});
    return predicted_pause() + wait + devices.longest_regrowth_load() + flow.round_trip;
  }

  // A livelock must be reported within half the deadline, and a storm that passes before then is not one.
  // So nothing is given up on sooner than just short of half.
  Duration half_time() const { return limits.deadline / 2 - std::min(scaled(limits.deadline, 0.03), kTimeToReport); }
  bool past_half_time() const { return age >= half_time(); }

  // For the processes of both hosts to pass the pause's messages on, when the hosts are idle.
  static constexpr Duration kWakeUps = 2ms;
  static constexpr Duration kTimeToReport = 1200ms;
};

}  // namespace baton::migration
