// How long QEMU's flush in a pause will take, going by the flushes that it has made ahead of it in this attempt.
#pragma once

#include "base/units.h"

namespace baton::qemu {

class FlushTimes {
 public:
  void on_began(Time now) { began_ = now; }
  // `had_writes`: it reached the storage. QEMU skips the flush of a disk that nothing has written since its last.
  void on_ended(Time now, bool had_writes);
  void on_failed(Time now);

  // When the next should begin.
  Time next_due() const { return next_due_; }
  // How long a pause that began now would wait, for the flush under way and for its own. It is
  // hypervisor::kUnknownTime before the first, after one that failed, and while one is overdue.
  Duration expected(Time now) const;
  // The flush under way has taken far longer than the last.
  bool is_overdue(Time now) const;
  // Every flush has failed for some seconds.
  bool keeps_failing() const;

 private:
  uint32_t ended_ = 0;
  Time began_ = kNever;
  Time next_due_ = Time::min();
  // What the latest that had writes took, and until when the guest is expected to write more.
  Duration cost_{};
  Time cost_holds_until_ = Time::min();
  Time failing_since_ = kNever;
};

}  // namespace baton::qemu
