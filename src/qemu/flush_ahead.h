// QEMU flushes a guest's disks as it stops it, and no watchdog can cut that short. So they are flushed again and again
// during an attempt, which leaves the pause little to write, and shows how long that will take.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/units.h"
#include "qemu/machine/disks.h"

namespace baton::qemu {

// Of one disk.
struct FlushTimes {
  // What QEMU's flush would take now. It is hypervisor::kUnknownTime before the first, and while one is overdue.
  Duration expected(Time now) const;

  // What the last would have taken QEMU, and when the one under way began.
  std::optional<Duration> last;
  Time began = kNever;
};

// The storage may hang, so threads flush, and are left behind once they are no longer wanted.
class FlushAhead {
 public:
  // Throws std::system_error.
  FlushAhead(const std::shared_ptr<const std::vector<ImageFile>>& images, const Disks& disks);

  // The sum for the guest's disks, if it writes to those again.
  Duration expected(const std::vector<bool>& disks) const;

 private:
  struct Rounds;

  // QEMU's flushes show what is left to write. Those of the files show what one more write would cost.
  std::shared_ptr<Rounds> by_qemu_;
  std::shared_ptr<Rounds> of_files_;
};

}  // namespace baton::qemu
