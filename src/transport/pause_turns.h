// Lets only as many VMs pause toward this host at once as its link carries in a moment. The rest wait in order.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace baton::transport {

// Whether a pause that needs the link for `wanted` may join those that need it for `taken` in all.
constexpr bool pause_has_room(Duration taken, Duration wanted, Duration slack) {
  return taken == Duration::zero() || taken + wanted <= 8 * slack;
}

class PauseTurns {
 public:
  explicit PauseTurns(Duration slack) : slack_(slack) {}

  // A repeat with the same number changes nothing.
  void wish(const VmName& vm, uint64_t number, Duration transfer) {
    const auto known = std::ranges::find(queue_, vm, &Turn::vm);
    if (known != queue_.end() && known->number == number) return;
    drop(vm);
    queue_.push_back({vm, number, std::max<Duration>(transfer, 1ns)});
  }

  void drop(const VmName& vm) {
    std::erase_if(queue_, [&](const Turn& turn) { return turn.vm == vm; });
  }

  // The VMs whose turn has come since the last call.
  std::vector<VmName> grant() {
    std::vector<VmName> granted;
    Duration taken{};
    for (Turn& turn : queue_) {
      if (!turn.granted && !pause_has_room(taken, turn.transfer, slack_)) break;
      if (!std::exchange(turn.granted, true)) granted.push_back(turn.vm);
      taken += turn.transfer;
    }
    return granted;
  }

  std::vector<VmName> granted() const {
    std::vector<VmName> granted;
    for (const Turn& turn : queue_) {
      if (turn.granted) granted.push_back(turn.vm);
    }
    return granted;
  }

 private:
  struct Turn {
    VmName vm;
    uint64_t number = 0;
    Duration transfer{};
    bool granted = false;
  };

  Duration slack_;
  // At most one for each of the host's slots.
  std::vector<Turn> queue_;
};

}  // namespace baton::transport
