// The flags of `baton vm create` that describe a real guest.
#pragma once

#include <CLI/App.hpp>

#include "cli/local/vm_group.h"

namespace baton::cli {

// Any of them makes the backend "qemu", unless --backend says otherwise.
void add_real_guest_flags(CLI::App& create, v1::VmSpec& spec);
// The same and --memory, for a guest that has a spec already.
void add_flags_to_change_a_guest(CLI::App& command, v1::VmSpec& spec);
// As in v1.SetVmSpecRequest.fields: those that one such flag sets, named without its dashes; and those of all that were
// given.
std::set<std::string> fields_set_by(const std::string& flag);
std::set<std::string> fields_given_to(const CLI::App& command);
// What --nic takes.
v1::QemuNic parse_nic(const std::string& flag, const std::string& text);
// Once all flags are parsed. Throws an Error if they do not fit together.
void complete_real_guest(VmGroup& group);

}  // namespace baton::cli
