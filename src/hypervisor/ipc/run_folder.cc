// Locks, sockets and their removal.
#include "hypervisor/ipc/run_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>
#include <sstream>

#include "base/system_error.h"

namespace baton::hypervisor {
namespace {

constexpr const char* kLockFile = "lock";
constexpr int kBacklog = 64;

// A socket's path may have only 107 bytes, so this reaches the folder through a descriptor.
class SocketAddress {
 public:
  SocketAddress(const std::filesystem::path& folder, const char* socket)
      : folder_(::open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)) {
    std::snprintf(address_.sun_path, sizeof address_.sun_path, "/proc/self/fd/%d/%s", folder_.get(), socket);
  }

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address_); }

 private:
  Descriptor folder_;
  sockaddr_un address_{.sun_family = AF_UNIX};
};

Descriptor new_socket() {
  return Descriptor{::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
}

}  // namespace

void make_private_folder(const std::filesystem::path& path) {
  std::filesystem::create_directories(path);
  std::filesystem::permissions(path, std::filesystem::perms::owner_all);
}

Descriptor RunFolder::try_lock() const {
  Descriptor lock{::open((path_ / kLockFile).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)};
  if (!lock || ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) return {};
  return lock;
}

bool RunFolder::is_locked() const {
  const Descriptor lock{::open((path_ / kLockFile).c_str(), O_RDONLY | O_CLOEXEC)};
  return lock && ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

bool RunFolder::has_lock_file() const {
  return ::access((path_ / kLockFile).c_str(), F_OK) == 0;
}

bool RunFolder::is_lock_file(const struct stat& file) const {
  struct stat lock = {};
  return ::stat((path_ / kLockFile).c_str(), &lock) == 0 && lock.st_dev == file.st_dev && lock.st_ino == file.st_ino;
}

bool RunFolder::try_remove() const {
  const Descriptor lock = try_lock();
  if (!lock && has_lock_file()) return false;
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
  return true;
}

void RunFolder::note_own_pid(int lock) {
  const std::string line = std::to_string(::getpid()) + '\n';
  if (::pwrite(lock, line.data(), line.size(), 0) < 0) throw_system_error("cannot write to the VM's lock file");
}

std::optional<pid_t> RunFolder::noted_pid() const {
  pid_t pid = 0;
  std::ifstream(path_ / kLockFile) >> pid;
  return pid > 0 ? std::optional(pid) : std::nullopt;
}

void RunFolder::write_note(const std::string& name, const std::string& bytes) const {
  const std::filesystem::path note = path_ / name;
  const std::filesystem::path draft = path_ / (name + ".new");
  const bool written = !bytes.empty() && (std::ofstream(draft) << bytes).flush();
  if (!written || ::rename(draft.c_str(), note.c_str()) != 0) ::unlink(note.c_str());
}

std::string RunFolder::read_note(const std::string& name) const {
  return (std::ostringstream() << std::ifstream(path_ / name).rdbuf()).str();
}

Descriptor RunFolder::listen(const char* socket) const {
  ::unlink((path_ / socket).c_str());
  Descriptor listener = new_socket();
  if (!listener || ::bind(listener.get(), SocketAddress(path_, socket).get(), sizeof(sockaddr_un)) != 0 ||
      ::listen(listener.get(), kBacklog) != 0) {
    throw_system_error("cannot listen on " + (path_ / socket).string());
  }
  return listener;
}

Descriptor RunFolder::connect(const char* socket) const {
  Descriptor connection = new_socket();
  if (::connect(connection.get(), SocketAddress(path_, socket).get(), sizeof(sockaddr_un)) != 0) return {};
  return connection;
}

}  // namespace baton::hypervisor
