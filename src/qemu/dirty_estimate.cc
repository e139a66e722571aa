// Measures the rate between the beginnings of passes.
#include "qemu/dirty_estimate.h"

namespace baton::qemu {
namespace {

// Over less, a guest's few hottest pages would pass for its rate.
constexpr Duration kShortestSample = 20ms;
// An idle guest may have woken. With this, one that has been parked for long gets another round before its pause.
constexpr Bytes kLeastPerSecond = 2_MiB;
// That guess grows no further while a pass is being read, or it would hide all the progress of a slow one.
constexpr Duration kLongestGuessInAPass = 8s;

}  // namespace

void DirtyEstimate::on_counters(const Counters& counters) {
  remaining_ = counters.remaining;
  const Bytes found = counters.sent + counters.remaining;
  if (found_at_ != kNever) {
    if (counters.pass_began - found_at_ < kShortestSample) return;
    rate_ = Rate::of(found - found_, counters.pass_began - found_at_);
  }
  found_ = found;
  found_at_ = counters.pass_began;
}

void DirtyEstimate::on_read(Bytes bytes, Time now) {
  remaining_ -= bytes;
  read_at_ = now;
}

Bytes DirtyEstimate::at(Time now, Time pass_began) const {
  const Duration unseen = std::max(now - pass_began, Duration::zero());
  const Duration guessed = std::min(unseen, now - read_at_ + kLongestGuessInAPass);
  const Bytes written = std::max(rate_.in(unseen), Rate::of(kLeastPerSecond, 1s).in(guessed));
  return std::max(remaining_, std::min(remaining_ + written, memory_));
}

}  // namespace baton::qemu
