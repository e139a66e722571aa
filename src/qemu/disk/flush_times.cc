// The first flush has all that the guest has left unsynced, so only later ones say what a pause will find.
#include "qemu/disk/flush_times.h"

#include <algorithm>
#include <utility>

#include "hypervisor/backends.h"

namespace baton::qemu {
namespace {

constexpr Duration kLeastRest = 100ms;
constexpr Duration kOverdueAfter = 500ms;
// Less than the 5 s for which a flush must be too slow before a migration is refused, so that one alone never does it.
constexpr Duration kWritesAreRecentFor = 3s;
constexpr Duration kPassingFailure = 5s;
// So many follow each other closely, however slow they are.
constexpr uint32_t kFlushesToCatchUp = 3;

}  // namespace

void FlushTimes::on_ended(Time now, bool had_writes) {
  const Duration took = now - std::exchange(began_, kNever);
  failing_since_ = kNever;
  if (had_writes) {
    cost_ = took;
    cost_holds_until_ = ended_ == 0 ? now : now + kWritesAreRecentFor;
  } else if (now >= cost_holds_until_) {
    cost_ = {};
  }
  // A qcow2 disk serves no request during part of a flush, so slow ones must leave the guest most of the time.
  next_due_ = now + std::max(kLeastRest, ++ended_ < kFlushesToCatchUp ? 0s : 4 * took - 1s);
}

void FlushTimes::on_failed(Time now) {
  began_ = kNever;
  failing_since_ = std::min(failing_since_, now);
  next_due_ = now + kLeastRest;
}

Duration FlushTimes::expected(Time now) const {
  if (ended_ == 0 || failing_since_ != kNever || is_overdue(now)) return hypervisor::kUnknownTime;
  return began_ == kNever ? cost_ : cost_ + std::max(cost_, now - began_);
}

bool FlushTimes::is_overdue(Time now) const {
  return began_ != kNever && now - began_ > 2 * cost_ + kOverdueAfter;
}

bool FlushTimes::keeps_failing() const {
  return failing_since_ != kNever && next_due_ - failing_since_ > kPassingFailure;
}

}  // namespace baton::qemu
