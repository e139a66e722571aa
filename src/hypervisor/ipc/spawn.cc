// Wraps posix_spawn.
#include "hypervisor/ipc/spawn.h"

#include <fcntl.h>
#include <spawn.h>

#include <csignal>

#include "base/descriptor.h"
#include "base/system_error.h"

namespace baton::hypervisor {
namespace {

class FileActions {
 public:
  explicit FileActions(std::vector<int> descriptors) {
    const int end = kChannelFd + static_cast<int>(descriptors.size());
    // One that lies within the range is copied above it, so that placing another cannot overwrite it. The others are
    // not, since each close of a file with locks makes the kernel walk all of them (client/process_locks.h).
    for (int& descriptor : descriptors) {
      if (descriptor >= end) continue;
      descriptor = copies_.emplace_back(::fcntl(descriptor, F_DUPFD_CLOEXEC, end)).get();
      if (descriptor < 0) throw_system_error("out of descriptors");
    }
    ::posix_spawn_file_actions_init(&actions_);
    int place = kChannelFd;
    for (const int descriptor : descriptors) ::posix_spawn_file_actions_adddup2(&actions_, descriptor, place++);
    ::posix_spawn_file_actions_addclosefrom_np(&actions_, end);
    ::posix_spawn_file_actions_addopen(&actions_, STDIN_FILENO, "/dev/null", O_RDWR, 0);
    ::posix_spawn_file_actions_adddup2(&actions_, STDIN_FILENO, STDOUT_FILENO);
  }
  ~FileActions() { ::posix_spawn_file_actions_destroy(&actions_); }

  const posix_spawn_file_actions_t* get() const { return &actions_; }

 private:
  std::vector<Descriptor> copies_;
  posix_spawn_file_actions_t actions_{};
};

class Attributes {
 public:
  explicit Attributes(bool own_process_group) {
    sigset_t none;
    ::sigemptyset(&none);
    ::posix_spawnattr_init(&attributes_);
    ::posix_spawnattr_setsigmask(&attributes_, &none);
    ::posix_spawnattr_setflags(&attributes_, POSIX_SPAWN_SETSIGMASK | (own_process_group ? POSIX_SPAWN_SETPGROUP : 0));
  }
  ~Attributes() { ::posix_spawnattr_destroy(&attributes_); }

  const posix_spawnattr_t* get() const { return &attributes_; }

 private:
  posix_spawnattr_t attributes_{};
};

}  // namespace

pid_t spawn(const Program& program) {
  std::vector<char*> argv{const_cast<char*>(program.path.c_str())};
  for (const std::string& argument : program.arguments) argv.push_back(const_cast<char*>(argument.c_str()));
  argv.push_back(nullptr);

  const FileActions actions(program.descriptors);
  const Attributes attributes(program.own_process_group);
  pid_t pid = 0;
  if (const int code = ::posix_spawn(&pid, argv[0], actions.get(), attributes.get(), argv.data(), environ); code != 0) {
    throw_system_error("cannot start " + program.path.string(), code);
  }
  return pid;
}

}  // namespace baton::hypervisor
