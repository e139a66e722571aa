// A moment that recurs once a period, and that processes on different machines keep together without a common clock.
//
// One process tells another how long it is until the next. A message's delay can only make that moment seem later, so
// the earliest of the last few tellings is the best.
#pragma once

#include <deque>

#include "base/units.h"

namespace baton {

class SharedPeriod {
 public:
  explicit SharedPeriod(Duration period) : period_(period) {}

  void hear(Time now, Duration until_next) {
    heard_.push_back(now + until_next);
    if (heard_.size() > kTellingsKept) heard_.pop_front();
    Duration earliest{};
    for (const Time other : heard_)
      earliest = std::min(earliest, wrap(other - heard_.back() + period_ / 2) - period_ / 2);
    moment_ = heard_.back() + earliest;
  }

  // The first such moment that is not before `time`.
  Time next(Time time) const { return time + wrap(moment_ - time); }

 private:
  static constexpr size_t kTellingsKept = 5;

  Duration wrap(Duration duration) const { return (duration % period_ + period_) % period_; }

  Duration period_;
  std::deque<Time> heard_;
  Time moment_{};
};

// Between the fleet's round-trip probes (transport/scheduling/probes.h). Each costs a busy link a few milliseconds.
inline constexpr Duration kProbePeriod = 1s;

}  // namespace baton
