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
  // How long a pause that began now would wait, for QEMU's flush and for the one under way. It is
  // hypervisor::kUnknownTime before the first, and while one is overdue.
  Duration expected(Time now) const;

  // What the last would have taken QEMU, and when the one under way began.
  std::optional<Duration> last;
  Time began = kNever;
  // What the last took with its open and close. A pause that meets the next may wait for all of that.
  Duration last_in_all{};
};

// The storage may hang, so a thread flushes, and is left behind once it is no longer wanted.
class FlushAhead {
 public:
  // Throws std::system_error.
  FlushAhead(const std::shared_ptr<const std::vector<ImageFile>>& images, std::vector<bool> chosen,
             FlushErrors::Report report_error);

  // It flushes only these. A flush of any other could do nothing but fail.
  void choose(std::vector<bool> disks);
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
