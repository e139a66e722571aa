// A new group always has the id of its first process, which is the caller or one of its children.
#include "cli/tethers.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>
#include <limits>
#include <string>

namespace baton::cli {
namespace {

// It refuses nothing, so it need not tell one architecture's calls from another's.
Descriptor install_filter() {
  std::array<sock_filter, 5> steps{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_setsid, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_setpgid, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
  }};
  sock_fprog filter{.len = steps.size(), .filter = steps.data()};
  return Descriptor{
      static_cast<int>(::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter))};
}

// 0 if that thread has gone.
pid_t id_in_status(pid_t thread, std::string_view field) {
  std::ifstream status("/proc/" + std::to_string(thread) + "/status");
  pid_t id = 0;
  for (std::string word; status >> word && !(word == field && status >> id);)
    status.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  return id;
}

bool exists(pid_t process_or_group) {
  return ::kill(process_or_group, 0) == 0 || errno != ESRCH;
}

}  // namespace

// A filter ends with its thread.
bool Tethers::are_possible() {
  return std::async(std::launch::async, [] { return static_cast<bool>(install_filter()); }).get();
}

bool Tethers::begin() {
  listener_ = install_filter();
  return static_cast<bool>(listener_);
}

void Tethers::serve() {
  seccomp_notif call{};
  if (::ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) return;
  const pid_t caller = id_in_status(static_cast<pid_t>(call.pid), "Tgid:");
  const pid_t named = call.data.nr == SYS_setpgid ? static_cast<pid_t>(call.data.args[0]) : 0;
  const bool names_a_child = named > 0 && id_in_status(named, "PPid:") == caller;
  // Otherwise the caller has been interrupted or has ended, and its id may be another process's.
  if (::ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_ID_VALID, &call.id) != 0) return;

  untie_ended_groups();
  const bool is_tied = caller > 0 && tie(caller) && (!names_a_child || tie(named));
  seccomp_notif_resp answer{.id = call.id, .val = 0, .error = 0, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  if (!is_tied) answer = {.id = call.id, .val = 0, .error = -EPERM, .flags = 0};
  ::ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_SEND, &answer);
}

// The group need not exist yet. An earlier tether may be to an earlier process with the same id, so it is replaced.
bool Tethers::tie(pid_t group) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return false;
  Tether tether{Descriptor{ends[0]}, Descriptor{ends[1]}};
  for (const int end : ends) {
    if (::fcntl(end, F_SETOWN, -group) != 0) return errno == ESRCH;
  }
  for (const int end : ends) {
    ::fcntl(end, F_SETSIG, SIGKILL);
    ::fcntl(end, F_SETFL, O_ASYNC);
  }
  untie(group);
  tethers_.emplace(group, std::move(tether));
  return true;
}

void Tethers::untie(pid_t group) {
  const auto entry = tethers_.extract(group);
  if (!entry) return;
  for (const Descriptor& end : entry.mapped()) ::fcntl(end.get(), F_SETFL, 0);
}

void Tethers::untie_ended_groups() {
  for (auto next = tethers_.begin(); next != tethers_.end();) {
    const pid_t group = (next++)->first;
    if (!exists(group) && !exists(-group)) untie(group);
  }
}

}  // namespace baton::cli
