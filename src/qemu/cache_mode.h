// Gives the disks of a guest that has arrived the write cache mode that the guest believes them to have.
//
// A guest that has turned a cache off sends no flushes. QEMU's stream has that setting, in the disk's configuration
// space, but QEMU applies it only when that space is written. So a byte of it is written here, as if by the guest. This
// needs nothing of the source, and cannot miss a change that the guest made just before its pause.
#pragma once

#include "qemu/machine/disks.h"

namespace baton::qemu {

// Once QEMU has loaded the guest, and before that runs. It is done when the monitor is idle. The monitor throws if it
// cannot be done.
void restore_cache_modes(const Disks& disks, Monitor& monitor);

}  // namespace baton::qemu
