// Talks to a guest on this machine, as its outside client would.
#pragma once

#include <filesystem>
#include <string>

#include "base/descriptor.h"
#include "base/units.h"

namespace baton::cli {

// Connects to that socket in a VM's folder, or throws an Error.
Descriptor dial(const std::filesystem::path& vm_dir, const char* name);

// Sends one line to the guest socket in `vm_dir`, and returns what follows "ok" in the answer. Throws Error.
std::string ask_guest(const std::filesystem::path& vm_dir, const std::string& request, Duration patience);

}  // namespace baton::cli
