// An inotify descriptor with signal-driven I/O, whose signal is SIGKILL. Unlike SIGSTOP, that reaches every thread at
// once, and nobody can undo it.
#include "store/member/kernel/rename_guard.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <climits>
#include <csignal>

#include "base/system_error.h"

namespace baton::member {

RenameGuard::RenameGuard() : events_(::inotify_init1(IN_CLOEXEC)) {
  if (!events_ || ::fcntl(events_.get(), F_SETSIG, SIGKILL) != 0 ||
      ::fcntl(events_.get(), F_SETFL, O_ASYNC | O_NONBLOCK) != 0) {
    throw_system_error("cannot watch etcd's database (is fs.inotify.max_user_instances too low?)");
  }
}

// The process holds the descriptor too, so that the guard does not end before it does.
bool RenameGuard::aim_at_this_process() const {
  return ::fcntl(events_.get(), F_SETOWN, ::getpid()) == 0 && ::fcntl(events_.get(), F_SETFD, 0) == 0;
}

void RenameGuard::arm(const std::filesystem::path& directory) {
  if (::inotify_add_watch(events_.get(), directory.c_str(), IN_MOVED_TO) < 0) {
    throw_system_error("cannot watch " + directory.string() + " (is fs.inotify.max_user_watches too low?)");
  }
  armed_ = true;
}

const std::optional<std::string>& RenameGuard::tripped_by() {
  alignas(inotify_event) char event[sizeof(inotify_event) + NAME_MAX + 1] = {};
  // An event with no name says that the directory is gone.
  if (!tripped_by_ && ::read(events_.get(), event, sizeof event) > 0 &&
      reinterpret_cast<const inotify_event*>(event)->len > 0) {
    tripped_by_ = event + sizeof(inotify_event);
  }
  return tripped_by_;
}

}  // namespace baton::member
