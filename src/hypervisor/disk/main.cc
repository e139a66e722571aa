// baton-disk: uses a host's data disk, or the guests' storage, for an agent or a VM, one call at a time.
// hypervisor/disk/disk.h says why.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/prctl.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <string>

#include "base/descriptor.h"
#include "base/version.h"
#include "hypervisor/disk/disk_calls.h"
#include "hypervisor/ipc/spawn.h"
#include "storage/folder/storage_calls.h"

namespace baton::hypervisor {
namespace {

namespace fs = std::filesystem;

// Each method returns false, with errno set, if it fails.
class Server {
 public:
  bool carry_out(const DiskCall& call, const std::string& given, std::string& result) {
    const auto offset = static_cast<off_t>(call.offset);
    switch (call.kind) {
      case DiskCall::kLock:
        return lock(given, offset, /*is_long=*/call.number != 0);
      case DiskCall::kRelease:
        release();
        return true;
      case DiskCall::kOpen:
        return open(given, static_cast<int>(call.number));
      case DiskCall::kRead:
        result.resize(call.number);
        return read(offset, result);
      case DiskCall::kWrite:
        return write(offset, given);
      case DiskCall::kTruncate:
        return ::ftruncate(file_.get(), offset) == 0;
      case DiskCall::kSyncData:
        return ::fdatasync(file_.get()) == 0;
      case DiskCall::kSync:
        return ::fsync(file_.get()) == 0;
      case DiskCall::kDropCache:
        ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
        return true;
      case DiskCall::kRename:
        return ::renameat2(AT_FDCWD, given.c_str(), AT_FDCWD, &given[given.find('\0') + 1], call.number) == 0;
      case DiskCall::kRemove:
        return ::unlink(given.c_str()) == 0;
      case DiskCall::kMakeFolder:
        return make_folder(given);
      case DiskCall::kList:
        return list(given, result);
      case DiskCall::kReplace:
        return lock_and_replace(given, offset, static_cast<Replacement>(call.number));
      case DiskCall::kStorageCreate:
      case DiskCall::kStorageRead:
      case DiskCall::kStorageReadNewest:
      case DiskCall::kStorageLookFor:
      case DiskCall::kStorageOverwrite:
      case DiskCall::kStoragePublish:
      case DiskCall::kStorageWriteDraft:
      case DiskCall::kStorageDiscard:
      case DiskCall::kStorageRehearse:
      case DiskCall::kStorageLookForLock:
      case DiskCall::kStorageExamineMount:
      case DiskCall::kStorageExtend:
      case DiskCall::kStorageReadNewestClaim:
      case DiskCall::kStorageCreateClaim:
      case DiskCall::kStorageDeleteClaims:
        result = storage::serve_call(call, given);
        return true;
    }
    errno = ENOSYS;
    return false;
  }

 private:
  // A full disk may have no room for the file of locks. Its whole folder is then locked, which keeps out all others.
  bool lock(const fs::path& path, off_t byte, bool is_long) {
    lock_ = {};
    folder_ = Descriptor{::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY)};
    lock_ = Descriptor{::open(path.c_str(), O_WRONLY | O_CREAT, 0600)};
    if (!lock_) return !is_long && (errno == ENOSPC || errno == EDQUOT) && ::flock(folder_.get(), LOCK_EX) == 0;
    ::flock(folder_.get(), LOCK_SH);
    struct flock range = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
    return ::fcntl(lock_.get(), F_SETLKW, &range) == 0;
  }

  void release() {
    const int error = errno;
    file_ = {};
    lock_ = {};
    folder_ = {};
    errno = error;
  }

  bool open(const std::string& path, int flags) {
    file_ = {};
    file_ = Descriptor{::open(path.c_str(), flags, 0600)};
    return static_cast<bool>(file_);
  }

  bool lock_and_replace(const std::string& given, off_t byte, Replacement how) {
    const std::string locks = given.substr(0, given.find('\0'));
    const std::string path = &given[locks.size() + 1];
    const std::string_view bytes = std::string_view(given).substr(locks.size() + path.size() + 2);
    const bool done = lock(locks, byte, /*is_long=*/false) && replace(path, bytes, how);
    release();
    return done;
  }

  bool replace(const std::string& path, std::string_view bytes, Replacement how) {
    const std::string draft = path + ".draft";
    const bool sync = how == Replacement::kSyncedExchange;
    if (!overwrite(draft, bytes) || (sync && ::fdatasync(file_.get()) != 0)) return false;
    const bool exchanged = how != Replacement::kNewFile &&
                           ::renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) == 0;
    if (!exchanged && ::rename(draft.c_str(), path.c_str()) != 0) return false;
    if (!sync) return true;
    if (::fsync(folder_.get()) != 0) return false;
    if (!exchanged) overwrite(draft, bytes);
    return true;
  }

  bool overwrite(const std::string& path, std::string_view bytes) {
    return open(path, O_WRONLY | O_CREAT) && write(0, bytes) && ::ftruncate(file_.get(), std::ssize(bytes)) == 0;
  }

  bool read(off_t offset, std::string& bytes) const {
    const ssize_t count = ::pread(file_.get(), bytes.data(), bytes.size(), offset);
    bytes.resize(std::max<ssize_t>(count, 0));
    return count >= 0;
  }

  bool write(off_t offset, std::string_view bytes) const {
    while (!bytes.empty()) {
      const ssize_t written = ::pwrite(file_.get(), bytes.data(), bytes.size(), offset);
      if (written <= 0) return false;
      bytes.remove_prefix(written);
      offset += written;
    }
    return true;
  }

  static bool make_folder(const fs::path& path) {
    std::error_code error;
    fs::create_directories(path, error);
    if (fs::is_directory(path, error)) fs::permissions(path, fs::perms::owner_all, error);
    errno = error.value();
    return !error;
  }

  static bool list(const fs::path& folder, std::string& names) {
    std::error_code error;
    for (fs::directory_iterator file(folder, error), end; file != end; file.increment(error)) {
      if (std::error_code ignored; file->is_regular_file(ignored)) names += file->path().filename().string() + '\0';
    }
    errno = error.value();
    return !error;
  }

  Descriptor folder_;
  Descriptor lock_;
  Descriptor file_;
};

void serve() {
  Server server;
  std::string given;
  std::string result;
  for (DiskCall call; receive_all(kChannelFd, &call, sizeof call);) {
    given.resize(call.size);
    if (!receive_all(kChannelFd, given.data(), given.size())) return;
    result.clear();
    errno = EIO;
    DiskAnswer answer;
    if (!server.carry_out(call, given, result)) answer.error = errno;
    answer.size = result.size();
    if (!send_with_head(kChannelFd, answer, result)) return;
  }
}

}  // namespace
}  // namespace baton::hypervisor

int main(int argc, char** argv) {
  baton::answer_version_flag("baton-disk", argc, argv);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  // An agent that is asked to stop, along with all its processes, still has its last position to write.
  for (const int signal : {SIGHUP, SIGINT, SIGTERM, SIGXFSZ}) std::signal(signal, SIG_IGN);
  baton::hypervisor::serve();
  if (errno == EBADF || errno == ENOTSOCK) {
    std::fputs("baton-disk is a part of a host, which baton-host starts. See `baton-host --help`.\n", stderr);
    return 2;
  }
  // It may be killed at any moment from now on, which a sanitizer's check for leaks would report.
  std::_Exit(0);
}
