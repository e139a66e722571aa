// System calls about a file that other hosts use too: asking past this host's cache, and QEMU's locks.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <optional>

#include "base/descriptor.h"

namespace baton::storage {

// NFS keeps what it has learned for as long as a minute. It drops that when it sees that the file has changed, and this
// has it ask. If that fails, so does what comes next.
inline void forget_contents(const Descriptor& file) {
  struct statx status {};
  ::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_MTIME | STATX_SIZE, &status);
}

inline void forget_absent_names(const Descriptor& folder) {
  forget_contents(folder);
}

inline void forget_absent_names_beside(const std::filesystem::path& file) {
  forget_absent_names(Descriptor{::open(file.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)});
}

// Of a regular file. Empty, with errno set, if there is none or the storage does not say.
inline std::optional<uint64_t> fresh_size(const Descriptor& folder, const std::filesystem::path& name, int flags) {
  struct statx status {};
  // A safe answer rests on this call too, so its failure counts.
  if (::statx(folder.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_MTIME | STATX_SIZE, &status) != 0 ||
      ::statx(folder.get(), name.c_str(), flags | AT_STATX_FORCE_SYNC, STATX_TYPE | STATX_SIZE, &status) != 0)
    return std::nullopt;
  if (S_ISREG(status.stx_mode)) return status.stx_size;
  errno = EINVAL;
  return std::nullopt;
}

// A QEMU that may write an image has a shared lock on this byte, and others look for it: see its block/file-posix.c.
inline struct flock writers_byte(short type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = 101, .l_len = 1, .l_pid = 0};
}

// These two return false, with errno set, if they fail.
inline bool lock_as_qemu_does(const Descriptor& file) {
  const struct flock lock = writers_byte(F_RDLCK);
  return ::fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

inline bool unlock(const Descriptor& file) {
  const struct flock lock = writers_byte(F_UNLCK);
  return ::fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

// Through another descriptor. Empty, with errno set, if the storage does not say.
inline std::optional<bool> is_locked_by_a_writer(const Descriptor& file) {
  struct flock lock = writers_byte(F_WRLCK);
  if (::fcntl(file.get(), F_OFD_GETLK, &lock) != 0) return std::nullopt;
  return lock.l_type != F_UNLCK;
}

}  // namespace baton::storage
