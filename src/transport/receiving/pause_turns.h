// Lets only as many VMs pause toward this host at once as its link carries in a moment. The rest wait in line.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace baton::transport {

// For how long the pauses that are under way need a link.
class PauseLoad {
 public:
  // `stop_time` is how long its devices take to stop. It sends nothing until then.
  void add(Duration transfer, Duration paused_for, Duration stop_time) {
    pauses_.push_back({transfer, paused_for, stop_time});
  }

  // Whether a pause that has its turn now is over by then.
  static bool ends_within(Duration time, Duration budget) { return kLongestWaitToBegin + budget < time; }

  // A long pause is mostly a wait for its devices. Another may pass it if that one will be over before they have
  // stopped, or if the long one's bytes would hardly delay it.
  bool has_room(Duration wanted, Duration budget, Duration slack) const {
    Duration brisk{};
    Duration lingering{};
    for (const Pause& pause : pauses_) {
      if (ends_within(pause.stop_time - pause.paused_for, budget)) continue;
      (pause.paused_for < kLongPause ? brisk : lingering) += pause.transfer;
    }
    const Duration taken = brisk + (lingering <= budget / 8 ? Duration{} : lingering);
    return taken == Duration::zero() || taken + wanted <= 8 * slack;
  }

 private:
  struct Pause {
    Duration transfer{};
    Duration paused_for{};
    Duration stop_time{};
  };

  static constexpr Duration kLongPause = 1s;
  // From a turn to its pause. The destination may hold a turn back twice, for 400 ms each.
  static constexpr Duration kLongestWaitToBegin = 1s;

  std::vector<Pause> pauses_;
};

// Pauses that ask for quiet one after another would leave the host's other sources no time to send. So once they have
// had much of it, no turn is given for a while. A rest is twice as long as what is owed.
class QuietShare {
 public:
  // `silencing`: from now on, a source that may have something to send is kept quiet.
  void advance(Time now, bool silencing) {
    const Duration elapsed = now - std::exchange(counted_to_, now);
    const Duration change = silencing_ ? cost_of(spell_ + elapsed) - cost_of(spell_) : -elapsed / (resting_ ? 2 : 1);
    spell_ = std::exchange(silencing_, silencing) && silencing ? spell_ + elapsed : Duration{};
    owed_ = std::clamp(owed_ + change, Duration::zero(), kMostOwed);
    resting_ = owed_ > (resting_ ? Duration::zero() : kMostOwed / 2);
  }
  bool resting() const { return resting_; }

 private:
  static constexpr Duration kMostOwed = 1s;
  static constexpr Duration kShortSpell = 300ms;

  // A source loses more than the spell itself, since it must then fill its path again. That matters if spells are
  // short.
  static Duration cost_of(Duration spell) { return std::clamp(kShortSpell, spell, 2 * spell); }

  Time counted_to_{};
  bool silencing_ = false;
  Duration spell_{};
  Duration owed_{};
  bool resting_ = false;
};

class PauseTurns {
 public:
  explicit PauseTurns(Duration slack) : slack_(slack) {}

  // A repeat with the same number changes nothing.
  void wish(const VmName& vm, uint64_t number, Duration transfer, Duration budget, Duration stop_time = {}) {
    const auto known = std::ranges::find(queue_, vm, &Turn::vm);
    if (known != queue_.end() && known->number == number) return;
    drop(vm);
    queue_.push_back({vm, number, std::max<Duration>(transfer, 1ns), budget, stop_time});
  }

  void drop(const VmName& vm) {
    std::erase_if(queue_, [&](const Turn& turn) { return turn.vm == vm; });
  }

  // The VMs whose turn has come since the last call. One may pass those that wait if it would be over before their
  // devices had stopped. It then neither meets their bytes nor delays their turns.
  std::vector<VmName> grant(Time now) {
    std::vector<VmName> granted;
    PauseLoad load;
    Duration shortest_stop_ahead = Duration::max();
    for (Turn& turn : queue_) {
      if (turn.granted_at == kNever) {
        if (!PauseLoad::ends_within(shortest_stop_ahead, turn.budget) ||
            !load.has_room(turn.transfer, turn.budget, slack_)) {
          shortest_stop_ahead = std::min(shortest_stop_ahead, turn.stop_time);
          continue;
        }
        turn.granted_at = now;
        granted.push_back(turn.vm);
      }
      load.add(turn.transfer, now - turn.granted_at, turn.stop_time);
    }
    return granted;
  }

 private:
  struct Turn {
    VmName vm;
    uint64_t number = 0;
    Duration transfer{};
    Duration budget{};
    Duration stop_time{};
    Time granted_at = kNever;
  };

  Duration slack_;
  // At most one for each of the host's slots.
  std::vector<Turn> queue_;
};

}  // namespace baton::transport
