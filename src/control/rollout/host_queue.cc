// Sorts a rack's waiting hosts once for each round of them, the emptiest first. The VMs of the first hosts move twice,
// and those hosts bring back the most room.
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
    std::ranges::stable_sort(round, {}, [](const Host* host) {
      return std::pair{host->taken.memory_bytes, host->owned};
    });
    std::ranges::reverse(round);
  }
  const Host& host = *round.back();
  round.pop_back();
  return host;
}

}  // namespace baton::control
