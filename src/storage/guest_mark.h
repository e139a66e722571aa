// A real guest's mark tells the folder that has its writes from every other with the same id.
//
// The mark is the size of a file of the guest's own, beside the disks. The guest's host raises it before each boot and
// after each stop, and the VM's record then has the new size. So a copy that was made before either has a shorter file.
// One that is made in between has another file, and until the stop the record also has the inode of the right one.
// A snapshot keeps that inode, and is told by the storage's mark (storage_mark.h). See journal/each-guests-own-mark.md.
#pragma once

#include <functional>
#include <optional>

#include "baton/record.pb.h"
#include "storage/registry.h"

namespace baton::storage {

bool has_writable_disk(const v1::VmSpec& spec);

struct MarkCheck {
  // Why the guest must not boot from the folder, or why that is not known. Empty if it may.
  std::string error;
  // The sizes of the guest's file, and of kAcceptedName.
  uint64_t count = 0;
  uint64_t accepted = 0;
};

// Compares the guest's record, and its storage's recorded mark, with the folder that is mounted now. It never calls
// `done` before it returns.
void check_marks(Registry& registry, const cluster::VmRecord& guest, std::function<void(MarkCheck)> done);

// Raises one guest's mark, in a folder that passes that check and no other.
class GuestMarker {
 public:
  enum class Need {
    kNothing,
    // The guest is about to boot, or runs.
    kOpen,
    // Its process has ended, and no other is to start.
    kClose,
  };

  GuestMarker(Registry& registry, VmName vm) : registry_(registry), vm_(std::move(vm)) {}

  // Raises the mark once for each need and epoch. Call after any event, and at the time that it returns.
  Time advance(Time now, Need need, const cluster::VmRecord& guest);
  // False if the guest has no mark, or the controller would not record it.
  bool applies_to(const cluster::VmRecord& guest) const;
  // Whether the record has what was raised for the present need.
  bool is_recorded_in(const cluster::VmRecord& guest) const { return raised_ && !is_news_to(guest); }
  bool is_news_to(const cluster::VmRecord& guest) const { return raised_ && raised_->count() > guest.mark().count(); }
  // Adds what was raised for the present need, if anything was.
  void add_to(cluster::Change& change) const;
  // Why the last try failed. Empty if none has.
  const std::string& error() const { return error_; }
  // The first try has not ended, though it should have long ago.
  bool is_overdue(Time now) const { return !raised_ && now >= overdue_at_; }

 private:
  void on_checked(const MarkCheck& found, const cluster::GuestMark& recorded);
  void on_extended(const Result& result, cluster::GuestMark mark);
  void fail(std::string error);
  // Returns a callback that drops the answer to an earlier need.
  template <typename Handler>
  auto then(Handler handler);

  Registry& registry_;
  const VmName vm_;
  Need need_ = Need::kNothing;
  uint64_t lineage_ = 0;
  uint64_t epoch_ = 0;
  // Rises with each change of those three.
  uint64_t question_ = 0;
  bool calling_ = false;
  Time overdue_at_ = kNever;
  std::optional<cluster::GuestMark> raised_;
  std::string error_;
  // A guest may run for weeks beside a folder that is refused.
  Retry retry_{/*longest=*/30s};
  Lifetime lifetime_;
};

}  // namespace baton::storage
