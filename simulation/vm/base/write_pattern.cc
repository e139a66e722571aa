// Draws each write's block from its number.
#include "simulation/vm/base/write_pattern.h"

#include <cmath>
#include <vector>

#include "simulation/vm/base/random.h"

namespace baton::sim {
namespace {

// Far more than a core can write. It keeps every count of writes within 64 bits.
constexpr Rate kFastest = Rate::of(256_GiB, 1s);

// The law's formula divides by 1 - skew, and overflows if that is very negative.
double power_for(double skew) {
  constexpr double kNearZero = 1e-6;
  const double power = 1 - std::clamp(skew, 0.0, 50.0);
  return std::abs(power) < kNearZero ? kNearZero : power;
}

}  // namespace

WritePattern::WritePattern(const RegionShape& region, Run targets, double bytes_per_s, double skew,
                           model::Rhythm rhythm)
    : key_(key_for(region.key, Purpose::kWrites)),
      targets_(targets),
      rhythm_(rhythm),
      rate_(targets.count > 0 && bytes_per_s > 0 ? std::min(Rate{bytes_per_s * rhythm.peak()}, kFastest) : Rate{}),
      writes_a_step_(rate_.bytes_per_s / rhythm.peak() * to_seconds(kStep) / static_cast<double>(region.block_size)),
      power_(power_for(skew)),
      lowest_(std::pow(0.5, power_)),
      highest_(std::pow(static_cast<double>(targets.count) + 0.5, power_)) {}

uint64_t WritePattern::writes_by(uint64_t step) const {
  const Duration work = rhythm_.work_by(kStep * static_cast<int64_t>(step));
  const double steps = static_cast<double>(work / kStep) + to_seconds(work % kStep) / to_seconds(kStep);
  return static_cast<uint64_t>(steps * writes_a_step_);
}

uint64_t WritePattern::target_of(uint64_t write) const {
  if (power_ == 1) return draw(key_, write) % targets_.count;
  const double rank = std::pow(lowest_ + draw_fraction(key_, write) * (highest_ - lowest_), 1 / power_);
  return static_cast<uint64_t>(std::clamp(rank - 0.5, 0.0, static_cast<double>(targets_.count - 1)));
}

void WritePattern::play(const Region& region, uint64_t from, uint64_t to,
                        const std::function<void(uint64_t)>& on_written) const {
  const auto make = [&](uint64_t write, uint64_t target) {
    region.generate({targets_.first + target, 1}, write + 1);
    on_written(targets_.first + target);
  };
  const uint64_t begin = writes_by(from);
  const uint64_t end = std::max(writes_by(to), begin);
  if (end - begin <= targets_.count) {
    for (uint64_t write = begin; write < end; ++write) make(write, target_of(write));
    return;
  }
  // A replay. Only the last write to each block matters, so go backwards until every block has had its last.
  std::vector<bool> written(targets_.count);
  for (uint64_t write = end, left = targets_.count; write > begin && left > 0; --write) {
    const uint64_t target = target_of(write - 1);
    if (written[target]) continue;
    written[target] = true;
    --left;
    make(write - 1, target);
  }
}

}  // namespace baton::sim
