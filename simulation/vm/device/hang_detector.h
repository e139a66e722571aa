// Tells a device that has hung from one that is merely slow to answer.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/units.h"

namespace baton::sim {

// Whether the kernel says that the process is running, or is waiting for a processor, for memory or for a disk.
bool is_at_work(pid_t pid);

struct Activity {
  // It sleeps uninterruptibly.
  bool blocked = false;
  // Since it started.
  Duration cpu_time{};
  // The part of that which the thread that answers has spent outside the kernel. In the kernel it may be looking for
  // memory, or spinning on a lock that a starved thread holds.
  Duration user_time{};
};
Activity activity_of(pid_t pid);

// Watches one wait for one reply. It counts samples and not elapsed time, so that the time in which the VM's own
// process could not run, on a host that was starved or paused, is not held against the device.
class HangDetector {
 public:
  // A device that waits for a processor or for the kernel may be slow only because its host is busy, so it gets far
  // longer (journal/hung-devices.md).
  static constexpr Duration kLongestWork = 30s;

  // `writes` is how much the guest has given the device to write.
  explicit HangDetector(Time asked_at, Bytes writes = {});

  // The reply may also have to wait until the device has rewritten this much of its state.
  void allow_rewriting(Bytes state);

  bool hung() const;
  // The latest sample found it doing nothing. It may yet wake, but waiting for it is of no use.
  bool inactive() const { return inactive_ > Duration::zero(); }
  // It spins, or stays blocked. That may yet end too, but no guest should wait for it. A device that only lacks a
  // processor is neither.
  bool stuck() const;
  // It is hung even if it is at work.
  bool overdue() const { return waited_ >= kLongestWork; }
  Time next_sample() const { return hung() ? kNever : next_sample_; }
  void on_sample(Time now, bool at_work, Activity activity = {});

 private:
  Time next_sample_;
  Duration waited_{};
  // Since the last sample that found it at work.
  Duration inactive_{};
  Duration blocked_{};
  // What the reply should need at most; and what it has had since the first sample.
  Duration cpu_allowed_;
  Duration cpu_used_{};
  std::optional<Duration> cpu_at_first_sample_;
  Duration cpu_for_rewriting_{};
  // Of Activity::user_time.
  Duration computed_{};
  std::optional<Duration> last_user_time_;
};

}  // namespace baton::sim
