// Memory that baton-qemu shares with the shim, for what either must see at once and without waiting for the other.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace baton::qemu {

// The descriptor of a file that holds one.
inline constexpr const char* kSharedPageVariable = "BATON_SHIM_PAGE";

struct SharedPage {
  // Descriptors that share a count can only make a sound disk look as if it had writes to lose.
  std::atomic<uint32_t>& writes_in_flight(int fd) { return writes[static_cast<unsigned>(fd) % writes.size()]; }

  // The shim has this page, and keeps these counts.
  std::atomic<bool> is_kept;
  // Whether or not the storage took them.
  std::atomic<uint64_t> changes_to_flash;
  std::array<std::atomic<uint32_t>, 1000> writes;

  // From baton-qemu: QEMU has a guest to lose.
  std::atomic<bool> has_run;
};

// In the shim. It is one of its own if baton-qemu has given it none.
SharedPage& shared_page();

}  // namespace baton::qemu
