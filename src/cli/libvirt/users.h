// Finds out whether something else is using a disk.
#pragma once

#include <filesystem>

#include "base/descriptor.h"

namespace baton::cli::libvirt {

// Keeps QEMU, on any host, from writing the file while the result is open. Throws an Error if something is writing it,
// or, if it is to be written, has any lock on it. The path must be canonical.
Descriptor keep_writers_off(const std::filesystem::path& path, bool is_to_be_written);

// Shows other imports, for as long as the descriptor is open, that this one means to use the file. It has none if the
// file cannot be opened or locked. Of two that reserve and then look, at least one sees the other.
Descriptor reserve_for_import(const std::filesystem::path& path);
bool is_reserved_by_another(const Descriptor& file);

}  // namespace baton::cli::libvirt
