// QEMU flushes a guest's disks as it stops it, and no watchdog can cut that short. So they are flushed again and again
// during an attempt, which leaves the pause little to write, and shows how long that will take.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "base/units.h"
#include "qemu/machine/image_file.h"

namespace baton::qemu {

class FlushTimes {
 public:
  void on_begun(Time now) { began_ = now; }
  // `cost` is what QEMU would have taken.
  void on_ended(Time now, Duration cost);

  // What every flush has cost for some seconds; 0 until there have been that many.
  Duration lasting() const;
  // What one might cost beyond that just now.
  Duration delay(Time now) const;

 private:
  struct Flush {
    Time ended;
    Duration cost;
  };

  bool are_enough_from(size_t first) const;

  std::deque<Flush> recent_;
  // Of the one under way.
  Time began_ = kNever;
};

// The storage may hang, so a thread flushes, and is left behind once it is no longer wanted.
class FlushAhead {
 public:
  // Throws std::system_error.
  explicit FlushAhead(const std::shared_ptr<const std::vector<ImageFile>>& images);

  FlushTimes times() const;

 private:
  struct Shared;

  const std::shared_ptr<Shared> shared_;
};

}  // namespace baton::qemu
