// When a real guest's mark is raised, and what waits for that: see storage/guest_mark.h.
#include <fmt/core.h>

#include "migration/ownership/custody.h"
#include "migration/ownership/record.h"

namespace baton::migration {

using Need = storage::GuestMarker::Need;

namespace {

// Such a guest has no writes to lose, and is marked as soon as it runs. So a start that fails leaves no file behind.
bool has_never_run(const cluster::VmRecord& record) {
  return record.started_epoch() == 0 && !record.has_backed_up() && !record.has_mark();
}

}  // namespace

Need Custody::mark_needed(const Wish& wish) const {
  if (!marker_.applies_to(record()) || !host_.name.is(record().owner())) return Need::kNothing;
  // With the claim, and no lock left on the disks, no earlier process can still be writing.
  if (next_start_) return claim_.may_start() && !has_never_run(record()) ? Need::kOpen : Need::kNothing;
  if (wish && wish->kind() == Change::POWERED_OFF) return Need::kClose;
  // The rest makes up for a boot or a stop that went unmarked, as under an earlier version or while the storage hung.
  const bool is_open = record().mark().is_open();
  if (at_rest()) return !is_open && host_.run.is(record().running_run()) ? Need::kOpen : Need::kNothing;
  const bool is_stopped = !has_process() && is_powered_off(record()) && !record().deleting();
  return is_stopped && (is_open || record().mark().inode() != 0) ? Need::kClose : Need::kNothing;
}

// Once the guest may write, its record must already tell this folder from any copy.
bool Custody::awaits_mark() const {
  if (next_start_ && has_never_run(record())) return false;
  return marker_.applies_to(record()) && !marker_.is_recorded_in(record());
}

Time Custody::advance_mark(Time now, Wish& wish) {
  const Need need = mark_needed(wish);
  const Time due = marker_.advance(now, need, record());
  const bool is_starting = next_start_ && need == Need::kOpen;
  mark_obstacle_.Clear();
  if (is_starting && marker_.is_overdue(now))
    mark_obstacle_ = storage::storage_obstacle(fmt::format("it does not answer host {}", host_.name.value));
  const bool is_news = marker_.is_news_to(record());
  const bool has_failed = !is_news && !marker_.error().empty();
  if (is_starting && has_failed) {
    trouble_ = marker_.error();
    give_back_ = GiveBack::kAtOnce;
    record_never_ran(0);
    return now;
  }
  if (wish && wish->kind() == Change::POWERED_OFF && need == Need::kClose) {
    // The storage may be copied as soon as the guest is shown as stopped. But a stop must not depend on the storage.
    if (!is_news && !has_failed && !marker_.is_overdue(now) && awaits_mark()) wish.reset();
    if (wish) marker_.add_to(*wish);
  } else if (!wish && is_news) {
    wish = change(Change::MARKED, 0);
    wish->set_epoch(record().epoch());
    marker_.add_to(*wish);
  }
  return due;
}

}  // namespace baton::migration
