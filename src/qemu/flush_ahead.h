// QEMU flushes a guest's disks as it stops it, and no watchdog can cut that short. So they are flushed again and again
// during an attempt, which leaves the pause little to write, and shows how long that will take.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/units.h"
#include "qemu/machine/flush_errors.h"
#include "qemu/machine/image_file.h"

namespace baton::qemu {

// Of one disk.
struct FlushTimes {
  // What QEMU's flush would take now. It is hypervisor::kUnknownTime before the first, and while one is overdue.
  Duration expected(Time now) const;

  // What the last would have taken QEMU, and when the one under way began.
  std::optional<Duration> last;
  Time began = kNever;
};

// The storage may hang, so a thread flushes, and is left behind once it is no longer wanted.
class FlushAhead {
 public:
  // Throws std::system_error.
  FlushAhead(const std::shared_ptr<const std::vector<ImageFile>>& images, FlushErrors::Report report_error);

  // While it is held, it begins no flush.
  void hold(bool held);
  // Whether a flush of one of those disks may yet report an error.
  bool is_flushing(const std::vector<bool>& disks) const;

  // The sum for those of the guest's disks.
  Duration expected(const std::vector<bool>& disks) const;

 private:
  struct Shared;

  const std::shared_ptr<Shared> shared_;
};

}  // namespace baton::qemu
