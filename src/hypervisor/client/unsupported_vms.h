// Finds the VM processes that an agent from before 0.3.0 began. They outlive upgrades, and this agent cannot run them.
//
// 0.2.0 and 0.3.0 give the same version, so a process is told by what its agent left: from 0.3.0 on, a kIdentityFile in
// its folder, and a first token that it remembers. Only one that lacks the file is asked for the token.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace baton::hypervisor {

// In order of name. No agent may be connected to them. It waits a few seconds for any that does not answer, and counts
// that as one.
std::vector<std::string> unsupported_vms(const std::filesystem::path& run_dir);

}  // namespace baton::hypervisor
