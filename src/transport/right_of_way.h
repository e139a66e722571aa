// Lets the hosts that meet at a bottleneck take turns at having all of it, with no message between them.
//
// The queue is the signal. Ordinary traffic keeps it short, and backs off when it is not. A host that has the right
// of way keeps it long, which clears ordinary traffic away and tells other contenders to wait. As on a shared radio
// channel, a contender listens first, and goes after a random spell of quiet. Two may still collide: each then
// measures half the rate, one of them gives up first, and it hears the other when it listens again.
//
//   idle --> listening --> holding --(the attempt fails to use it)--> checking --> idle
#pragma once

#include "base/jitter.h"
#include "transport/tuning.h"

namespace baton::transport {

// The delays that each kind of traffic stays below, and the one that means that somebody has the right of way.
// All lie well within the 20 ms that a common switch can queue.
struct Ceilings {
  explicit constexpr Ceilings(Duration slack)
      : lightest(scaled(slack, 3.5)),
        ordinary(scaled(slack, 4.5)),
        taken(6 * slack),
        right_of_way(scaled(slack, 7.5)) {}
  Duration lightest;
  Duration ordinary;
  Duration taken;
  Duration right_of_way;
};

class RightOfWay {
 public:
  enum class State { kIdle, kListening, kHolding, kChecking };

  RightOfWay(Duration slack, uint64_t seed) : slack_(slack), jitter_(seed) {}

  // From kIdle. After `patience` it goes regardless, since a crowded path can sound taken for ever.
  void contend(Time now, Duration patience);
  // `used`: the attempt got what it needed, so the host's next contender may follow straight on.
  void release(Time now, bool used);
  // A ping on the contender's path met this much queueing. True if it shows that the last hold was uncontested.
  bool on_sample(Time now, Time pinged_at, Duration queueing);
  // True if a ping should be sent now.
  bool advance(Time now);

  State state() const { return state_; }
  Time since() const { return since_; }
  Time due() const { return state_ == State::kListening || state_ == State::kChecking ? ping_at_ : kNever; }

 private:
  void enter(State state, Time now);
  Duration longest_quiet() const;

  Duration slack_;
  Jitter jitter_;
  State state_ = State::kIdle;
  Time since_{};
  Time ping_at_{};
  // While listening.
  Duration quiet_needed_{};
  Time patience_ends_{};
  bool heard_another_ = false;
  int failures_ = 0;
  // An unbroken series of holds began then, and may go on until the other.
  Time series_began_{};
  Time follow_on_until_{};
};

}  // namespace baton::transport
