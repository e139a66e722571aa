// Sorts a rack's waiting hosts once for each round of them.
#include "control/rollout/host_queue.h"

namespace baton::control {

const std::string& HostQueue::next_rack(const Rollout& rollout) {
  const auto& racks = rollout.waiting_by_rack;
  const auto next = racks.upper_bound(rack_);
  return rack_ = (next == racks.end() ? racks.begin() : next)->first;
}

const Host& HostQueue::next_host(const Rollout& rollout, const Fleet& fleet) {
  const Names& waiting = rollout.waiting_by_rack.at(rack_);
  std::vector<const Host*>& round = round_by_rack_[rack_];
  while (!round.empty() && !waiting.contains(round.back()->name)) round.pop_back();
  if (round.empty()) {
    for (const std::string& name : waiting) round.push_back(&fleet.hosts().at(name));
    const std::string order = std::getenv("BATON_ORDER") ? std::getenv("BATON_ORDER") : "name";
    const auto load = [](const Host* host) { return std::pair{host->owned, host->taken.memory_bytes}; };
    const auto size = [](const Host* host) { return std::pair{host->taken.memory_bytes, host->owned}; };
    if (order == "fewest") std::ranges::stable_sort(round, {}, load);
    if (order == "smallest") std::ranges::stable_sort(round, {}, size);
    if (order == "largest") std::ranges::stable_sort(round, std::greater{}, size);
    std::ranges::reverse(round);
  }
  const Host& host = *round.back();
  round.pop_back();
  return host;
}

}  // namespace baton::control
