// Which blocks a guest writes, and at which steps. It is a function of the spec alone.
#pragma once

#include <functional>

#include "base/units.h"
#include "simulation/model/rhythm.h"
#include "simulation/vm/base/region.h"

namespace baton::sim {

// The guest time that one step stands for.
inline constexpr Duration kStep = 1ms;
// About 35 years. A message that names a later step is damaged.
inline constexpr uint64_t kLastStep = uint64_t{1} << 40;

class WritePattern {
 public:
  // Writes go to `targets`, by a Zipf law with the exponent `skew`; 0 is evenly.
  WritePattern(const RegionShape& region, Run targets, double bytes_per_s, double skew, model::Rhythm rhythm = {});

  // The blocks' size times the writes in a second, while the guest is busy.
  Rate rate() const { return rate_; }

  // Makes the writes that take a region from one step to a later one, and calls on_written(block) after each.
  void play(const Region& region, uint64_t from, uint64_t to, const std::function<void(uint64_t)>& on_written) const;

 private:
  uint64_t writes_by(uint64_t step) const;
  uint64_t target_of(uint64_t write) const;

  uint64_t key_;
  Run targets_;
  model::Rhythm rhythm_;
  Rate rate_;
  double writes_a_step_;
  // For the inverse of the continuous Zipf law, over ranks from 0.5 to the number of targets plus 0.5.
  double power_;
  double lowest_;
  double highest_;
};

}  // namespace baton::sim
