// Notices that an attempt's initial state regrows faster than it is sent, so that its part of a cap gains it nothing.
//
// It then gives most of that part to others, and so falls further behind whether or not it could have caught up. That
// is no evidence. So the finding lapses, and is made again only once the attempt has its whole part back.
#pragma once

#include "base/units.h"

namespace baton::transport {

class LosingGround {
 public:
  // `pending`: the initial state that is unsent just after it. So peaks are compared with peaks.
  void on_regrowth(Time now, Bytes pending) {
    if (now < yields_until_ + kTimeToGetItsPartBack) return;
    if (regrowths_ == 0 || pending < at_first_) {
      began_ = now;
      at_first_ = pending;
      regrowths_ = 0;
    }
    if (++regrowths_ <= kRegrowthsToJudge || now - began_ < kTimeToJudge) return;
    yields_until_ = now + kYieldsFor;
    regrowths_ = 0;
  }
  void on_caught_up() { *this = {}; }

  bool yields(Time now) const { return now < yields_until_; }

 private:
  // Fewer, or in less time, may be one burst.
  static constexpr uint32_t kRegrowthsToJudge = 8;
  static constexpr Duration kTimeToJudge = 1s;
  // The most that a wrong finding costs.
  static constexpr Duration kYieldsFor = 8s;
  // A heartbeat to the controller, and under a drain's cap a round of gossip with the planner.
  static constexpr Duration kTimeToGetItsPartBack = 2s;

  Time began_{};
  Bytes at_first_;
  uint32_t regrowths_ = 0;
  Time yields_until_ = Time::min();
};

}  // namespace baton::transport
