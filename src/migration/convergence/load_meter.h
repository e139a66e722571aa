// Estimates how fast one device on the destination loads bulk and final state, from the totals that it reports.
#pragma once

#include "base/units.h"

namespace baton::migration {

// The estimate is the best rate of any sample. A busy host only ever makes a sample slower, and a VM must not be
// refused for that; the watchdog covers a device that is slower in the pause than it was before.
class LoadMeter {
 public:
  void on_totals(Bytes loaded, Duration busy) {
    if (busy - busy_ < kShortestSample || loaded <= loaded_) return;
    best_ = std::max(best_, Rate::of(loaded - loaded_, busy - busy_));
    loaded_ = loaded;
    busy_ = busy;
    ++samples_;
  }

  // Zero until there is an estimate.
  Duration time_for(Bytes bytes) const { return has_estimate() ? best_.time_for(bytes) : Duration{}; }
  bool has_estimate() const { return samples_ >= kSamplesToEstimate; }
  Rate rate() const { return best_; }
  // Whether the estimate is good enough to refuse a migration on.
  bool settled() const { return samples_ >= kSamplesToSettle; }

 private:
  // Shorter loads are added up, since the report's microseconds would distort them.
  static constexpr Duration kShortestSample = 1ms;
  // A single sample may have been interrupted by the scheduler, and a few in a row on a starved host.
  static constexpr uint64_t kSamplesToEstimate = 2;
  static constexpr uint64_t kSamplesToSettle = 4;

  Bytes loaded_;
  Duration busy_{};
  Rate best_;
  uint64_t samples_ = 0;
};

}  // namespace baton::migration
