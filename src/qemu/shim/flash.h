// Spares the storage those writes of UEFI's variables that change nothing.
//
// QEMU writes and syncs a sector for each byte that the firmware programs. To compact its store OVMF programs some
// 800,000, nearly all as they already are, and a boot would take many minutes (journal/cloud-images.md).
#pragma once

#include <sys/types.h>

namespace baton::qemu {

// A descriptor of that file.
inline constexpr const char* kFlashVariable = "BATON_SHIM_FLASH";

bool is_flash(int fd);
// If so, the write must be left out, as the sync that follows it will be. Any other is counted as a change.
bool leaves_flash_as_it_is(int fd, const void* bytes, size_t size, off64_t offset);
void on_failed_write_of_flash();

}  // namespace baton::qemu
