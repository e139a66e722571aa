// Runs another program, such as ovs-vsctl or qemu-img, and waits for it.
#pragma once

#include <string>
#include <vector>

namespace baton::qemu {

// Finds the first word on the PATH, and returns what it printed. If it fails, throws its last line of errors.
std::string run_tool(const std::vector<std::string>& words);

}  // namespace baton::qemu
