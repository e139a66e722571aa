// The parent takes the listener with the calls that it needs for each sync, so a host that forbids those fails at once.
#include "qemu/process/diverted_syncs.h"

#include <linux/filter.h>
#include <linux/kcmp.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>

#include "base/system_error.h"

namespace baton::qemu {
namespace {

bool receive(int socket, int& number) {
  for (pollfd readable{.fd = socket, .events = POLLIN}; ::poll(&readable, 1, -1) < 0 && errno == EINTR;) continue;
  return ::recv(socket, &number, sizeof number, 0) == sizeof number;
}

bool send(int socket, int number) {
  return ::send(socket, &number, sizeof number, MSG_NOSIGNAL) == sizeof number;
}

}  // namespace

// The confinement's filter has refused the calls of other architectures.
bool divert_syncs(int socket) {
  std::array<sock_filter, 4> filter{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                     BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fdatasync, 0, 1),
                                     BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
                                     BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{.len = filter.size(), .filter = filter.data()};
  const auto install = [&](unsigned long flags) {
    return static_cast<int>(
        ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER | flags, &program));
  };
  // From Linux 5.19, no signal can make QEMU miss an answer.
  int listener = install(SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV);
  if (listener < 0 && errno == EINVAL) listener = install(0);
  return listener >= 0 && send(socket, listener) && receive(socket, listener);
}

Descriptor take_diverted_syncs(pid_t child, int socket) {
  int theirs = -1;
  if (!receive(socket, theirs)) return {};
  const Descriptor process{static_cast<int>(::syscall(SYS_pidfd_open, child, 0))};
  Descriptor listener{process ? static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), theirs, 0)) : -1};
  if (!listener || ::syscall(SYS_kcmp, ::getpid(), child, KCMP_FILE, listener.get(), theirs) != 0) {
    throw_system_error("cannot follow QEMU's syncs; allow the agent pidfd_getfd and kcmp on its own children");
  }
  send(socket, theirs);
  return listener;
}

}  // namespace baton::qemu
