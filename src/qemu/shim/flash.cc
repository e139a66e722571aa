// QEMU syncs each write of that file before it makes the next, so what the page cache has is on the storage too.
#include "qemu/shim/flash.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <optional>

#include "qemu/shim/interposing.h"
#include "qemu/shim/shared_page.h"

namespace baton::qemu {
namespace {

using FileId = std::array<uint64_t, 3>;

// This asks the storage nothing.
std::optional<FileId> id_of(int fd) {
  struct statx status {};
  if (::statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) return std::nullopt;
  return FileId{status.stx_dev_major, status.stx_dev_minor, status.stx_ino};
}

// Set before QEMU has a second thread.
int flash = -1;
std::atomic<bool> has_left_out_a_write = false;
// What the guest has in its flash, so the file no longer tells whether a write changes that.
std::atomic<bool> differs_from_file = false;

__attribute__((constructor)) void find_flash() {
  if (const char* descriptor = std::getenv(kFlashVariable))
    flash = static_cast<int>(std::strtol(descriptor, nullptr, 10));
}

}  // namespace

bool is_flash(int fd) {
  const std::optional<FileId> id = flash < 0 ? std::nullopt : id_of(flash);
  return id && id == id_of(fd);
}

bool leaves_flash_as_it_is(int fd, const void* bytes, size_t size, off64_t offset) {
  std::array<char, 4096> present{};
  const bool is_same = size <= present.size() &&
                       ::pread64(fd, present.data(), size, offset) == static_cast<ssize_t>(size) &&
                       std::memcmp(present.data(), bytes, size) == 0;
  if (!is_same || differs_from_file) ++shared_page().changes_to_flash;
  return has_left_out_a_write = is_same;
}

void on_failed_write_of_flash() {
  differs_from_file = true;
}

}  // namespace baton::qemu

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's name is a reserved one.
EXPORTED int fdatasync(int fd) {
  using namespace baton::qemu;
  return is_flash(fd) && has_left_out_a_write.exchange(false) ? 0 : hidden<::fdatasync>("fdatasync")(fd);
}
