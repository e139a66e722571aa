// Starts the command's watchdog (watchdog.h), and talks to it.
#include "cli/hook.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <system_error>
#include <vector>

#include "cli/error.h"
#include "cli/watchdog.h"

namespace baton::cli {
namespace {

Error cannot_run(int error) {
  const std::string why = error == ESRCH ? "/proc is not mounted" : std::system_category().message(error);
  return {Exit::kFailed, "cannot run the command of --exec: " + why};
}

// Returns 0, or an error number.
int spawn_watchdog(const Hook::Job& job, const Descriptor& socket, pid_t& watchdog) {
  std::string host = "BATON_HOST=" + job.host;
  std::string rollout = "BATON_ROLLOUT=" + job.rollout;
  std::vector<char*> environment{host.data(), rollout.data()};
  std::string cell = "BATON_CELL=" + job.cell;
  if (!job.cell.empty()) environment.push_back(cell.data());
  for (char** variable = environ; *variable; ++variable) {
    const std::string_view text = *variable;
    if (!job.cell.empty() && text.starts_with("BATON_CELL=")) continue;
    if (!text.starts_with("BATON_HOST=") && !text.starts_with("BATON_ROLLOUT=")) environment.push_back(*variable);
  }
  environment.push_back(nullptr);
  std::vector<std::string> words{std::string(kWatchdogName), "sh", "-c", job.command, "sh", job.host};
  words.insert(words.end(), job.end_of_work_words.begin(), job.end_of_work_words.end());
  std::vector<char*> arguments;
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, socket.get(), kWatchdogSocket);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&files, STDERR_FILENO, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, kWatchdogSocket + 1);
  // No signal that is meant for the worker, or for its group, may end it.
  sigset_t all;
  sigfillset(&all);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);
  posix_spawnattr_setsigmask(&attributes, &all);
  const int error = posix_spawn(&watchdog, "/proc/self/exe", &files, &attributes, arguments.data(), environment.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  return error;
}

Hook::Outcome outcome_of(const CommandEnd& end) {
  if (end.cause == CommandEnd::Cause::kTimeIsUp) return {.expired = true};
  if (end.cause == CommandEnd::Cause::kNeverRan) return {.failure = cannot_run(end.code).what()};
  if (WIFSIGNALED(end.code)) return {.failure = fmt::format("the command was ended by signal {}", WTERMSIG(end.code))};
  if (WEXITSTATUS(end.code) == 0) return {};
  return {.failure = fmt::format("the command exited with status {}", WEXITSTATUS(end.code))};
}

}  // namespace

Hook::Hook(const Job& job) {
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) != 0) throw cannot_run(errno);
  socket_ = Descriptor{ends[0]};
  const Descriptor theirs{ends[1]};
  if (const int error = spawn_watchdog(job, theirs, watchdog_); error != 0) throw cannot_run(error);
}

void Hook::extend(Time deadline) {
  send(socket_.get(), &deadline, sizeof deadline, MSG_NOSIGNAL | MSG_DONTWAIT);
}

void Hook::end() {
  shutdown(socket_.get(), SHUT_WR);
}

const std::optional<Hook::Outcome>& Hook::outcome() {
  pollfd closed{.fd = socket_.get(), .events = POLLRDHUP, .revents = 0};
  if (outcome_ || poll(&closed, 1, 0) <= 0) return outcome_;
  waitpid(watchdog_, nullptr, 0);
  CommandEnd end;
  ssize_t length = recv(socket_.get(), &end, sizeof end, 0);
  // That error comes first if the watchdog has left a deadline unread.
  if (length < 0 && errno == ECONNRESET) length = recv(socket_.get(), &end, sizeof end, 0);
  outcome_ = length == sizeof end ? outcome_of(end) : Outcome{.failure = "the command's watchdog was killed"};
  return outcome_;
}

}  // namespace baton::cli
