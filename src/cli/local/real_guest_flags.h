// The flags of `baton vm create` that describe a real guest.
#pragma once

#include <CLI/App.hpp>

#include "cli/local/vm_group.h"

namespace baton::cli {

// Any of them makes the backend "qemu", unless --backend says otherwise.
void add_real_guest_flags(CLI::App& create, v1::VmSpec& spec);
// Once all flags are parsed. Throws an Error if they do not fit together.
void complete_real_guest(VmGroup& group);

}  // namespace baton::cli
