// Takes part in QEMU's locking (block/file-posix.c), and looks through this machine's processes for one that does not.
#include "cli/libvirt/users.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <glob.h>
#include <sys/stat.h>

#include <memory>
#include <span>

#include "base/system_error.h"
#include "cli/error.h"

namespace baton::cli::libvirt {
namespace {

namespace fs = std::filesystem;

// A QEMU holds a shared lock on the first while it writes an image, and on the second while no other may.
constexpr off_t kByteOfWriters = 101;
constexpr off_t kByteAgainstWriters = 201;
// No QEMU looks at this one.
constexpr off_t kByteOfImports = 0;

// Empty if there is none. Only links are read, since another's file may be on a mount that hangs.
std::string process_writing(const fs::path& path) {
  glob_t found{};
  ::glob("/proc/[0-9]*/fd/*", GLOB_NOSORT, nullptr, &found);
  const std::unique_ptr<glob_t, decltype(&::globfree)> owner(&found, ::globfree);
  for (const fs::path link : std::span(found.gl_pathv, found.gl_pathc)) {
    std::error_code gone;
    if (fs::read_symlink(link, gone) != path) continue;
    if ((fs::symlink_status(link, gone).permissions() & fs::perms::owner_write) != fs::perms::none && !gone)
      return link.parent_path().parent_path().filename();
  }
  return "";
}

}  // namespace

Descriptor keep_writers_off(const fs::path& path, bool is_to_be_written) {
  Descriptor file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  if (!file) throw_system_error("cannot read " + path.string());
  flock ours{.l_type = F_RDLCK, .l_start = kByteAgainstWriters, .l_len = 1};
  flock theirs =
      is_to_be_written ? flock{.l_type = F_WRLCK} : flock{.l_type = F_WRLCK, .l_start = kByteOfWriters, .l_len = 1};
  const bool is_held = ::fcntl(file.get(), F_OFD_SETLK, &ours) == 0;
  if ((!is_held && errno != EAGAIN && errno != EACCES) || ::fcntl(file.get(), F_OFD_GETLK, &theirs) != 0)
    throw_system_error("cannot tell whether " + path.string() + " is in use, since its locks do not work");
  const std::string process = process_writing(path);
  if (is_held && theirs.l_type == F_UNLCK && process.empty()) return file;
  throw Error(Exit::kRefused, fmt::format("{} is in use{}; shut its domain down first", path.string(),
                                          process.empty() ? "" : " by process " + process));
}

Descriptor reserve_for_import(const fs::path& path) {
  Descriptor file{::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)};
  flock ours{.l_type = F_RDLCK, .l_start = kByteOfImports, .l_len = 1};
  return file && ::fcntl(file.get(), F_OFD_SETLK, &ours) == 0 ? std::move(file) : Descriptor{};
}

bool is_reserved_by_another(const Descriptor& file) {
  flock theirs{.l_type = F_WRLCK, .l_start = kByteOfImports, .l_len = 1};
  return ::fcntl(file.get(), F_OFD_GETLK, &theirs) != 0 || theirs.l_type != F_UNLCK;
}

}  // namespace baton::cli::libvirt
