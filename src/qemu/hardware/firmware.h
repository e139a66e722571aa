// OVMF that cannot find or write its variables keeps them in memory, and tells the guest that they are saved.
#pragma once

#include <cstdint>

#include "baton/v1/qemu.pb.h"

namespace baton::qemu {

// Throws, and says what to do, if a guest that booted with these would lose its variables. Any firmware but OVMF
// passes. `firmware` is a descriptor that can be read.
void require_fitting_firmware(const v1::QemuUefi& uefi, int firmware, uint64_t variables_bytes);

}  // namespace baton::qemu
