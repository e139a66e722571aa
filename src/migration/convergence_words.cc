// What an operator is told. Every abort says what was seen, with the figures, and what would help.
#include <fmt/core.h>

#include "migration/convergence.h"
#include "migration/ending.h"

namespace baton::migration {

cluster::Ending Convergence::explain_pause_budget(const Situation& situation) const {
  const Rate rate = seeker_.pause_rate(situation);
  const Bytes fixed = situation.devices.stop_copy();
  const Duration pause = situation.least_pause(rate);
  std::vector<uint32_t> largest;
  const auto& devices = situation.devices.all();
  for (uint32_t number = 0; number < devices.size(); ++number) {
    if (!fixed.none() && devices[number].stop_copy >= fixed / (2 * devices.size())) largest.push_back(number);
  }
  return blaming(
      failed_ending(v1::REASON_PAUSE_BUDGET, Retry::kUseless,
                    fmt::format("{} can be read only once the devices stop; at {}, with a round trip of {}, the pause "
                                "would take {}, and the budget is {}, less a fifth to spare",
                                to_string(fixed), to_string(rate), to_string(situation.flow.round_trip),
                                to_string(pause), to_string(situation.limits.pause_budget)),
                    fmt::format("allow a pause of {}, or use a faster link", to_string(scaled(pause, 1.5)))),
      largest);
}

cluster::Ending Convergence::explain_deadline(const Situation& situation) const {
  const std::string why = obstacle(situation);
  return blaming(failed_ending(v1::REASON_DEADLINE, Retry::kUseless,
                               fmt::format("time ran out after {}: {}", to_string(situation.age),
                                           why.empty() ? "it was ready, and waiting for the store or its turn" : why),
                               "allow a longer deadline, or run fewer migrations at once"),
                 situation.devices.waiting());
}

cluster::Ending Convergence::explain_stall(const Situation& situation) const {
  const bool tried = calming_.useless() || rounds_.throttling_failed();
  const std::string_view throttling = situation.limits.max_throttle_percent == 0 ? "throttling is not allowed"
                                      : tried                                    ? "slowing the guest did not help"
                                                                                 : "the allowed throttle is not enough";
  const auto regrowing = situation.devices.regrown_since(situation.now - detector_.stagnant());
  if (regrowing.empty() || rounds_.out_of_remedies(situation)) {
    return failed_ending(v1::REASON_STALLED, Retry::kUseless,
                         fmt::format("the guest dirties at least {} and the link carries {}, so {} is always left; {}",
                                     to_string(rounds_.dirty_rate()), to_string(situation.flow.pause_rate),
                                     to_string(situation.left()), throttling),
                         fmt::format("allow a pause of {} or more throttling, or use a faster link",
                                     to_string(scaled(situation.predicted_pause(), 1.5))));
  }
  const Duration interval =
      calming_.interval() > Duration::zero() ? calming_.interval() : situation.age / situation.devices.regrowths();
  const bool several = regrowing.size() > 1;
  return blaming(
      failed_ending(v1::REASON_STALLED, Retry::kUseless,
                    fmt::format("{} {} every {} and {} {} to load; {}", name_devices(regrowing),
                                several ? "regrow in turn" : "regrows", to_string(interval), several ? "take" : "takes",
                                to_string(situation.devices.longest_load(situation.now)), throttling),
                    "stop whatever keeps reconfiguring those devices, then migrate again"),
      regrowing);
}

std::string Convergence::obstacle(const Situation& situation) const {
  const std::string left = to_string(situation.left());
  if (const auto failing = situation.devices.unbelievable(); !failing.empty()) {
    return fmt::format("the last query of {} failed", name_devices(failing));
  }
  if (situation.flow.held_back) {
    return fmt::format("waiting for its share of the link, with {} left", left);
  }
  if (situation.flow.round <= 1 && !situation.flow.round_sent)
    return fmt::format("copying its state, with {} left", left);
  if (const auto waiting = situation.devices.waiting(); !waiting.empty()) {
    return fmt::format(
        "the destination is still loading initial state for {}; loads take up to {}, and there have "
        "been {} regrowths",
        name_devices(waiting), to_string(situation.devices.longest_load(situation.now)), situation.devices.regrowths());
  }
  if (situation.fits()) return {};
  return fmt::format("the {} that is left would take a pause of {}, and the budget is {}", left,
                     to_string(situation.predicted_pause()), to_string(situation.limits.pause_budget));
}

}  // namespace baton::migration
