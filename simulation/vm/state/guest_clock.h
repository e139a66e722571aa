// The guest's own time, which stands still while it is paused and runs slowly while it is throttled.
#pragma once

#include "base/units.h"

namespace baton::sim {

// A throttle takes its share evenly, which is the limit of taking it in ever smaller slices.
class GuestClock {
 public:
  // One tick moves it on by at most `longest_leap`. A guest that asks for more writes than its host can make
  // then runs slowly, rather than falling ever further behind.
  explicit GuestClock(Duration longest_leap) : longest_leap_(longest_leap) {}

  Duration time() const { return time_; }
  uint64_t step() const;
  Duration longest_leap() const { return longest_leap_; }
  bool running() const { return running_; }
  uint32_t throttle_percent() const { return throttle_percent_; }
  // When it will show this time, if nothing changes.
  Time when(Duration time) const;

  void set_step(uint64_t step);
  // It does not move past `limit`.
  void tick(Time now, Duration limit = Duration::max());
  void start(Time now);
  // These two take effect as of the last tick.
  void stop() { running_ = false; }
  void throttle(uint32_t percent);

  // What throttling has cost since the last take_lost().
  Duration lost() const { return lost_; }
  Duration take_lost();

 private:
  double speed() const { return 1 - throttle_percent_ / 100.0; }

  const Duration longest_leap_;
  Duration time_{};
  Time ticked_;
  bool running_ = false;
  uint32_t throttle_percent_ = 0;
  Duration lost_{};
};

}  // namespace baton::sim
