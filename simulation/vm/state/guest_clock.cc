// Converts between the host's time and the guest's.
#include "simulation/vm/state/guest_clock.h"

#include <utility>

#include "simulation/vm/base/write_pattern.h"

namespace baton::sim {

uint64_t GuestClock::step() const {
  return time_ / kStep;
}

Time GuestClock::when(Duration time) const {
  // The microsecond covers rounding, so that a tick at that moment reaches `time`.
  return running_ ? ticked_ + scaled(time - time_, 1 / speed()) + 1us : kNever;
}

void GuestClock::set_step(uint64_t step) {
  time_ = kStep * step;
}

void GuestClock::tick(Time now, Duration limit) {
  if (!running_) return;
  const Duration elapsed = now - std::exchange(ticked_, now);
  const Duration lost = scaled(elapsed, 1 - speed());
  lost_ += lost;
  time_ += std::min({elapsed - lost, longest_leap_, std::max(limit, time_) - time_});
}

void GuestClock::start(Time now) {
  ticked_ = now;
  running_ = true;
}

void GuestClock::throttle(uint32_t percent) {
  throttle_percent_ = std::min(percent, 99U);
}

Duration GuestClock::take_lost() {
  return std::exchange(lost_, {});
}

}  // namespace baton::sim
