// When a guest that works in phases does its writing. VMs with bytes and without both follow it.
#pragma once

#include <algorithm>

#include "base/units.h"
#include "baton/v1/simulated.pb.h"

namespace baton::model {

// The guest and its devices write only in the first part of each period, and then faster, so that the average is the
// same. It is all whole numbers, since every host must find the same writes in a step.
class Rhythm {
 public:
  // Always busy.
  Rhythm() = default;
  explicit Rhythm(const v1::GuestBehaviour& guest)
      : period_(from_seconds(guest.period_ms() / 1000)),
        busy_(std::max(scaled(period_, guest.busy_share()), Duration{1})) {
    // Seeds such as 1, 2 and 3 are spread over the period too.
    constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
    offset_ = part_of(period_, guest.seed() * kGoldenRatio, UINT64_MAX);
  }

  // How long a guest that is always busy takes for the writes that this one has made by a time on its own clock.
  Duration work_by(Duration time) const {
    return steady() ? time : since_period(offset_ + time) - since_period(offset_);
  }
  // Its rate while it is busy, over its average.
  double peak() const { return steady() ? 1 : to_seconds(period_) / to_seconds(busy_); }

 private:
  bool steady() const { return busy_ >= period_; }

  static Duration part_of(Duration whole, uint64_t part, uint64_t all) {
    return Duration{static_cast<int64_t>(static_cast<__uint128_t>(whole.count()) * part / all)};
  }
  // Counted from the beginning of a period.
  Duration since_period(Duration time) const {
    const Duration into = time % period_;
    return time - into + part_of(period_, std::min(into, busy_).count(), busy_.count());
  }

  Duration period_{};
  Duration busy_{};
  Duration offset_{};
};

}  // namespace baton::model
