// Sessions, by way of posix_spawn, /proc and pidfds.
#include "cli/local/processes.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/syscall.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <set>
#include <thread>

#include "base/descriptor.h"
#include "base/units.h"
#include "cli/error.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPoliteFor = 5s;
constexpr Duration kGiveUpAfter = 60s;

std::vector<pid_t> all_processes() {
  std::vector<pid_t> processes;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
    if (pid_t process = 0; absl::SimpleAtoi(entry.path().filename().string(), &process)) processes.push_back(process);
  }
  return processes;
}

// Checks again once it holds the process, so that a number that was reused meanwhile is never signalled.
void signal_member(const Session& session, pid_t process, int signal) {
  const Descriptor handle(static_cast<int>(::syscall(SYS_pidfd_open, process, 0)));
  if (handle && session.contains(process)) ::syscall(SYS_pidfd_send_signal, handle.get(), signal, nullptr, 0);
}

}  // namespace

bool Session::contains(pid_t process) const {
  std::error_code gone;
  return leader > 0 && ::getsid(process) == leader && fs::equivalent(fmt::format("/proc/{}/cwd", process), dir, gone);
}

Session start_session(std::vector<std::string> command, const fs::path& dir) {
  posix_spawn_file_actions_t files;
  posix_spawnattr_t attributes;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy = [&] {
    ::posix_spawn_file_actions_destroy(&files);
    ::posix_spawnattr_destroy(&attributes);
  };
  ::posix_spawn_file_actions_addchdir_np(&files, dir.c_str());
  ::posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, "log", O_WRONLY | O_CREAT | O_APPEND, 0600);
  ::posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  std::vector<char*> arguments(command.size() + 1, nullptr);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });
  Session session{.dir = dir};
  if (const int error = ::posix_spawn(&session.leader, arguments[0], &files, &attributes, arguments.data(), environ)) {
    throw Error(Exit::kFailed, fmt::format("cannot start {}: {}. Is all of Baton built or installed?", command.front(),
                                           std::strerror(error)));
  }
  return session;
}

std::optional<Session> find_session(const std::vector<std::string>& command, const fs::path& dir) {
  for (const pid_t process : all_processes()) {
    Session session{process, dir};
    if (!session.leader_runs()) continue;
    std::ifstream file(fmt::format("/proc/{}/cmdline", process));
    std::vector<std::string> words;
    for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
    if (words == command) return session;
  }
  return std::nullopt;
}

size_t end_sessions(const std::vector<Session>& sessions) {
  const Time began = std::chrono::steady_clock::now();
  std::set<pid_t> seen;
  for (;; std::this_thread::sleep_for(20ms)) {
    const Duration waited = std::chrono::steady_clock::now() - began;
    std::vector<pid_t> left;
    for (const pid_t process : all_processes()) {
      const auto session = std::ranges::find(sessions, ::getsid(process), &Session::leader);
      if (session == sessions.end() || !session->contains(process)) continue;
      left.push_back(process);
      if (seen.insert(process).second) signal_member(*session, process, SIGTERM);
      signal_member(*session, process, waited < kPoliteFor ? SIGCONT : SIGKILL);
    }
    if (left.empty()) return seen.size();
    if (waited > kGiveUpAfter) {
      throw Error(Exit::kFailed, fmt::format("processes {} survive SIGKILL; see what holds them in the kernel",
                                             fmt::join(left, ", ")));
    }
  }
}

}  // namespace baton::cli
