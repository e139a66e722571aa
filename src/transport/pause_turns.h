// Lets only as many VMs pause toward this host at once as its link carries in a moment. The rest wait in order.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace baton::transport {

// For how long the pauses that are under way need a link.
class PauseLoad {
 public:
  void add(Duration transfer, Duration paused_for) { (paused_for < kLongPause ? brisk_ : lingering_) += transfer; }

  // A long pause with little to send is waiting for its devices. Others may pass it, if its bytes would hardly delay
  // them.
  bool has_room(Duration wanted, Duration budget, Duration slack) const {
    const Duration taken = brisk_ + (lingering_ <= budget / 8 ? Duration{} : lingering_);
    return taken == Duration::zero() || taken + wanted <= 8 * slack;
  }

 private:
  static constexpr Duration kLongPause = 1s;

  Duration brisk_{};
  Duration lingering_{};
};

class PauseTurns {
 public:
  explicit PauseTurns(Duration slack) : slack_(slack) {}

  // A repeat with the same number changes nothing.
  void wish(const VmName& vm, uint64_t number, Duration transfer, Duration budget) {
    const auto known = std::ranges::find(queue_, vm, &Turn::vm);
    if (known != queue_.end() && known->number == number) return;
    drop(vm);
    queue_.push_back({vm, number, std::max<Duration>(transfer, 1ns), budget});
  }

  void drop(const VmName& vm) {
    std::erase_if(queue_, [&](const Turn& turn) { return turn.vm == vm; });
  }

  // The VMs whose turn has come since the last call.
  std::vector<VmName> grant(Time now) {
    std::vector<VmName> granted;
    PauseLoad load;
    for (Turn& turn : queue_) {
      if (turn.granted_at == kNever) {
        if (!load.has_room(turn.transfer, turn.budget, slack_)) break;
        turn.granted_at = now;
        granted.push_back(turn.vm);
      }
      load.add(turn.transfer, now - turn.granted_at);
    }
    return granted;
  }

 private:
  struct Turn {
    VmName vm;
    uint64_t number = 0;
    Duration transfer{};
    Duration budget{};
    Time granted_at = kNever;
  };

  Duration slack_;
  // At most one for each of the host's slots.
  std::vector<Turn> queue_;
};

}  // namespace baton::transport
