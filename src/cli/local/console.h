// Joins standard input and output to a real guest's serial port.
#pragma once

#include <filesystem>

#include "base/descriptor.h"

namespace baton::cli {

// Empty if the VM has no process there. Throws an Error if the user may not enter its folder.
Descriptor dial_console(const std::filesystem::path& vm_dir);

enum class ConsoleEnd { kByUser, kByGuest };

// A terminal passes every key on meanwhile, but for Ctrl+]. Any other input is passed on until it ends, and the guest
// has a second to answer once all of it has been taken.
ConsoleEnd attach_terminal(const Descriptor& console);

}  // namespace baton::cli
