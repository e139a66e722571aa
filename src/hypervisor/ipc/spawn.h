// Starts a VM's processes, and says what each inherits.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace baton::hypervisor {

// The descriptors that baton-vm starts with: its channel, its name's lock, and the socket that later agents dial.
// Those of process_locks.h follow, and it must leave them open.
inline constexpr int kChannelFd = 3;
inline constexpr int kLockFd = 4;
inline constexpr int kAgentListenerFd = 5;

struct Program {
  std::filesystem::path path;
  std::vector<std::string> arguments;
  // They become 3, 4, and so on. It inherits no other but standard error.
  std::vector<int> descriptors;
  bool own_process_group = false;
};

// Throws std::system_error.
pid_t spawn(const Program& program);

}  // namespace baton::hypervisor
