// Tells whether two processes can compare readings of their monotonic clocks.
#pragma once

#include <cstdint>
#include <fstream>
#include <string>

namespace baton {

// The same for processes that share the clock, or 0 if unknown. A container may have an offset of its own.
inline uint64_t identify_steady_clock() {
  std::string boot;
  std::string offsets;
  std::getline(std::ifstream{"/proc/sys/kernel/random/boot_id"}, boot);
  std::getline(std::ifstream{"/proc/self/timens_offsets"}, offsets);
  return boot.empty() ? 0 : std::hash<std::string>{}(boot + offsets);
}

}  // namespace baton
