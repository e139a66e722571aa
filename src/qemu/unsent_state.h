// State of a guest's disks that QEMU's stream leaves out, and that nothing can restore on a destination. A guest that
// has any must not move.
//
// - A SCSI disk's write cache is on again after a move. A guest that has turned it off would send no flushes.
// - QEMU does not track writes to flash. UEFI's variables would arrive as they were when the attempt began, and the
//   destination would write that over their file.
#pragma once

#include "qemu/machine/disks.h"

namespace baton::qemu {

// Calls back with why the guest's SCSI disks keep it from moving, or with nothing; at once if it has none.
void ask_about_scsi_caches(const Disks& disks, Monitor& monitor, const Disks::Done& done);
inline constexpr const char* kRemedyForScsiCache =
    "turn that cache on in the guest, or stop the guest and give the disk ,writethrough";

// Follows one attempt after another.
class UnsentState {
 public:
  UnsentState(const Disks& disks, const SyncRelay& syncs, const SharedPage& page, Monitor& monitor)
      : disks_(disks), syncs_(syncs), page_(page), monitor_(monitor) {}

  // Call the first before QEMU is told to migrate. Call the second once it has been told to stop the guest, and before
  // it is told to go on, so that all is known by the time that its migration completes.
  void on_attempt();
  void on_switchover();

  // As in handover::Sender.
  std::string trouble() const;
  std::string remedy() const { return cache_trouble_.empty() ? "" : kRemedyForScsiCache; }

 private:
  void look_at_caches();
  uint64_t changes_to_flash() const;

  const Disks& disks_;
  const SyncRelay& syncs_;
  const SharedPage& page_;
  Monitor& monitor_;
  std::string cache_trouble_;
  uint64_t changes_before_ = 0;
};

}  // namespace baton::qemu
