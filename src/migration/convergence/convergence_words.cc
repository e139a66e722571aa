// What an operator is told. Every abort says what was seen, with the figures, and what would help.
#include <fmt/core.h>

#include "base/bit_rate.h"
#include "migration/convergence/convergence.h"
#include "migration/ending.h"
#include "migration/warnings.h"

namespace baton::migration {
namespace {

// It has state to send, and even with all that its host sends, that would take it past its deadline.
bool is_starved(const Situation& situation) {
  const Flow& flow = situation.flow;
  if (flow.constraint == Constraint::kNothing || !flow.host_rate.known()) return false;
  if (!(flow.has_work || flow.held_back) || (flow.round > 1 && situation.fits())) return false;
  return situation.age + flow.host_rate.time_for(situation.copyable()) > Convergence::last_moment(situation.limits);
}

std::string_view cause_of(Constraint constraint) {
  if (constraint == Constraint::kCap) return "an operator's cap";
  if (constraint == Constraint::kNetwork) return "the network or a lack of CPU";
  return "the network, which other traffic from that host shares,";
}

std::string_view remedy_for(Constraint constraint) {
  if (constraint == Constraint::kCap) return "raise the cap on its host, rack or drain";
  return constraint == Constraint::kNothing
             ? "use a faster link"
             : "use a faster link, or migrate when there is less other traffic and both hosts have CPU to spare";
}

std::string describe_starvation(const Situation& situation) {
  const Flow& flow = situation.flow;
  return fmt::format(
      "starved of bandwidth: it has had {} on average, and {} holds its host's migrations to {}, at "
      "which the {} that is left needs {}",
      format_rough_bit_rate(Rate::of(flow.sent - flow.saved, situation.age)), cause_of(flow.constraint),
      format_rough_bit_rate(flow.host_rate), to_string(situation.copyable()),
      to_string(flow.host_rate.time_for(situation.copyable())));
}

std::string describe_throttling(const Limits& limits, bool tried) {
  if (tried) return "slowing the guest did not help";
  if (limits.throttle_is_spent) {
    return fmt::format("the guest may lose {} in all, which allows no more throttling", to_string(limits.allowance));
  }
  return limits.max_throttle_percent == 0 ? "throttling is not allowed" : "the allowed throttle is not enough";
}

// A pause may exceed a cap, but no round does. One that came nowhere near it was held back by something else.
bool is_held_by_cap(const Flow& flow, const std::optional<Rounds::Result>& round) {
  constexpr double kNearACap = 0.7;
  if (!flow.cap.known()) return false;
  return round ? round->rate().bytes_per_s >= kNearACap * flow.cap.bytes_per_s : flow.cap < flow.pause_rate;
}

// The guest's rate is not known, since a page that it writes again counts once. A round's figures are.
std::string describe_rounds(const Situation& situation, const std::optional<Rounds::Result>& round) {
  const Flow& flow = situation.flow;
  std::string text = "the guest dirties its state as fast as it is sent";
  if (round) {
    text += fmt::format(": a round sent {} in {}, and left {}", to_string(round->sent), to_string(round->took),
                        to_string(round->left));
  }
  if (is_held_by_cap(flow, round)) {
    text += "; an operator's cap holds its host's migrations to " + to_string(flow.cap);
  } else if (flow.cap.known() && round) {
    text += fmt::format("; the network or a lack of CPU kept that below its host's cap of {}", to_string(flow.cap));
  }
  return text +
         fmt::format("; the {} that is left would take a pause of {}, and the budget is {}, less a fifth to spare",
                     to_string(situation.left()), to_string(situation.cautious_pause()),
                     to_string(situation.limits.pause_budget));
}

}  // namespace

std::optional<cluster::Ending> refuse_slow_devices(const Situation& situation) {
  const DeviceWatch& devices = situation.devices;
  // They are told to quiesce, to stop and to run. Not even a pause that is undone at once could keep a smaller budget.
  if (const Duration least = 3 * devices.time_to_reach(); !situation.fits(least)) {
    return failed_ending(
        v1::REASON_PAUSE_BUDGET, Retry::kUseless,
        fmt::format(
            "{} is set aside to have {} devices stop and run again, and the budget is {}, less a fifth to spare",
            to_string(least), devices.all().size(), to_string(situation.limits.pause_budget)),
        fmt::format("allow a pause of {}", to_string(4 * least)));
  }
  const auto load_of = [](const DeviceWatch::Device& device) {
    return device.bulk_load.settled() ? device.bulk_load.time_for(device.final_size) : Duration{};
  };
  Duration load{};
  for (const DeviceWatch::Device& device : devices.all()) load = std::max(load, load_of(device));
  const Duration pause = situation.stop_and_resume() + load;
  if (situation.fits(pause) || pause == Situation::kWakeUps) return std::nullopt;

  // A device is named if it takes at least half as long as the slowest in a step that is a real part of the pause.
  const auto matters = [&](Duration own, Duration slowest) { return 2 * own >= slowest && 8 * slowest >= pause; };
  std::vector<uint32_t> slow;
  for (uint32_t number = 0; const DeviceWatch::Device& device : devices.all()) {
    if (matters(device.stop_time, devices.stop_time()) || matters(device.resume_time, devices.resume_time()) ||
        matters(load_of(device), load)) {
      slow.push_back(number);
    }
    ++number;
  }
  const std::string loading = load > Duration::zero() ? to_string(load) + " to load their final state, " : "";
  return blaming(
      failed_ending(v1::REASON_PAUSE_BUDGET, Retry::kUseless,
                    fmt::format("the devices take {} to stop, {}and {} to run again, so the pause would take "
                                "at least {}, and the budget is {}, less a fifth to spare",
                                to_string(devices.stop_time()), loading, to_string(devices.resume_time()),
                                to_string(pause), to_string(situation.limits.pause_budget)),
                    fmt::format("allow a pause of {}", to_string(scaled(pause, 1.5)))),
      slow);
}

cluster::Ending Convergence::explain_pause_budget(const Situation& situation) const {
  const Rate rate = reserver_.pause_rate(situation);
  const Bytes fixed = situation.devices.stop_copy();
  const Duration pause = situation.least_pause(rate);
  std::vector<uint32_t> largest;
  const auto& devices = situation.devices.all();
  for (uint32_t number = 0; number < devices.size(); ++number) {
    if (!fixed.none() && devices[number].stop_copy >= fixed / (2 * devices.size())) largest.push_back(number);
  }
  const Duration own_time = situation.stop_and_resume() - Situation::kWakeUps + situation.devices.time_to_load_final();
  const std::string own = own_time < 1ms ? "" : fmt::format(" and {} of the devices' own time", to_string(own_time));
  const bool may_be_the_cap = situation.flow.cap.known() && rate.bytes_per_s < 2 * situation.flow.cap.bytes_per_s;
  const char* of_cap = may_be_the_cap ? "; or raise its host's cap, under which the link cannot be measured well" : "";
  return blaming(
      failed_ending(
          v1::REASON_PAUSE_BUDGET, Retry::kUseless,
          fmt::format("{} can be read only once the devices stop; at {}, with a round trip of {}{}, the pause "
                      "would take {}, and the budget is {}, less a fifth to spare",
                      to_string(fixed), to_string(rate), to_string(situation.flow.round_trip), own, to_string(pause),
                      to_string(situation.limits.pause_budget)),
          fmt::format("allow a pause of {}, or use a faster link{}", to_string(scaled(pause, 1.5)), of_cap)),
      largest);
}

cluster::Ending Convergence::explain_deadline(const Situation& situation) const {
  std::string why = obstacle(situation);
  if (why.empty() && situation.devices.stop_time() > situation.limits.deadline - last_moment(situation.limits)) {
    why = fmt::format("it could not pause while there was time for its devices to stop, which takes {}",
                      to_string(situation.devices.stop_time()));
  }
  const std::string advice = "allow a longer deadline, or run fewer migrations at once";
  return blaming(
      failed_ending(v1::REASON_DEADLINE, Retry::kUseless,
                    fmt::format("time ran out after {}: {}", to_string(situation.age),
                                why.empty() ? "it was ready, and waiting for the store or its turn" : why),
                    is_starved(situation) ? fmt::format("{}; or else {}", remedy_for(situation.flow.constraint), advice)
                                          : advice),
      situation.devices.waiting());
}

cluster::Ending Convergence::explain_stall(const Situation& situation) const {
  if (!throttle_was_wasted(situation)) {
    const bool tried = calming_.useless() || rounds_.throttling_failed();
    return describe_stall(situation, describe_throttling(situation.limits, tried));
  }
  cluster::Ending ending = describe_stall(
      situation, fmt::format("a fault or a wait interrupted its throttling, and it may lose only {} in all, so another "
                             "migration may succeed",
                             to_string(situation.limits.allowance)));
  ending.mutable_failure()->set_reason(v1::REASON_THROTTLE_WASTED);
  ending.mutable_failure()->set_advice(
      "migrate it again, as a drain does by itself; or allow a larger --max-guest-loss");
  return ending;
}

cluster::Ending Convergence::describe_stall(const Situation& situation, const std::string& throttling) const {
  const std::string_view more = situation.limits.throttle_is_spent ? "a larger --max-guest-loss" : "more throttling";
  if (situation.cannot_be_made_to_fit() && situation.load_is_the_limit()) {
    return failed_ending(
        v1::REASON_STALLED, Retry::kUseless,
        fmt::format("the guest rewrites device state as fast as the destination loads it, so {} of "
                    "loading is always left; {}",
                    to_string(situation.devices.time_to_load_dirty()), throttling),
        fmt::format("allow a pause of {} or {}", to_string(scaled(situation.predicted_pause(), 1.5)), more));
  }
  const auto regrowing = situation.devices.regrown_since(situation.now - detector_.stagnant());
  if (regrowing.empty() || situation.cannot_be_made_to_fit()) {
    const Flow& flow = situation.flow;
    const bool capped = is_held_by_cap(flow, rounds_.last_failure());
    const Constraint other = flow.constraint == Constraint::kCap ? Constraint::kNetwork : flow.constraint;
    return failed_ending(
        v1::REASON_STALLED, Retry::kUseless, describe_rounds(situation, rounds_.last_failure()) + "; " + throttling,
        fmt::format("allow a pause of {} or {}, or {}", to_string(scaled(situation.predicted_pause(), 1.5)), more,
                    remedy_for(capped ? Constraint::kCap : other)));
  }
  const Duration interval =
      calming_.interval() > Duration::zero() ? calming_.interval() : situation.age / situation.devices.regrowths();
  return blaming(
      failed_ending(v1::REASON_STALLED, Retry::kUseless,
                    fmt::format("{} {} every {}; {}; {}", name_devices(regrowing),
                                regrowing.size() > 1 ? "regrow in turn" : "regrows", to_string(interval),
                                situation.devices.describe_loads(situation.now), throttling),
                    fmt::format("stop whatever keeps reconfiguring those devices{}, then migrate again",
                                situation.limits.throttle_is_spent ? fmt::format(", or allow {}", more) : "")),
      regrowing);
}

std::string Convergence::obstacle(const Situation& situation) const {
  const std::string left = to_string(situation.left());
  if (const auto failing = situation.devices.unbelievable(); !failing.empty()) {
    return fmt::format("the last query of {} failed", name_devices(failing));
  }
  if ((situation.flow.read_is_overdue && !situation.flow.has_work) || rounds_.query_wait(situation.now) > 1s) {
    return fmt::format("the VM's process on the source has yet to answer, with {} left", left);
  }
  if (livelock_is_likely_) {
    const v1::Failure stall = explain_stall(situation).failure();
    return fmt::format("{}, with no progress for {}: {}{}{}", kProbablyLivelocked, to_string(detector_.stagnant()),
                       stall.detail(), kWhatWouldHelp, stall.advice());
  }
  if (rounds_.awaits_quiet_phase()) {
    return fmt::format("the guest writes faster than the link carries; waiting for it to rest, with {} left", left);
  }
  if (is_starved(situation)) return describe_starvation(situation);
  if (situation.flow.held_back) {
    return fmt::format("waiting for its share of the link, with {} left", left);
  }
  const auto waiting = situation.devices.waiting();
  if (situation.flow.round <= 1 && !situation.flow.round_sent && (situation.flow.has_work || waiting.empty())) {
    return fmt::format("copying its state, with {} left", left);
  }
  if (!waiting.empty()) {
    return fmt::format("the destination has yet to load initial state for {}; {}; there have been {} regrowths",
                       name_devices(waiting), situation.devices.describe_loads(situation.now),
                       situation.devices.regrowths());
  }
  if (const Duration backlog = situation.devices.time_to_load_backlog(); backlog > situation.brief_load()) {
    return fmt::format("the destination's devices need {} to load what they have been sent", to_string(backlog));
  }
  if (situation.waits_for_cap()) return "its host has yet to make up for an earlier pause that exceeded a cap";
  if (situation.fits() && situation.is_too_late_for_long_pause()) {
    return fmt::format("too little of its deadline is left for a pause of {}",
                       to_string(situation.pause_with_answers()));
  }
  if (situation.fits()) return {};
  return fmt::format("the {} that is left would take a pause of {}, and the budget is {}", left,
                     to_string(situation.predicted_pause()), to_string(situation.limits.pause_budget));
}

}  // namespace baton::migration
