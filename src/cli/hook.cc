// The watchdog is a process of its own, so that it also acts when the worker is stopped or killed.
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

namespace baton::cli {
namespace {

Error cannot_run(int error) {
  return {Exit::kFailed, "cannot run the command of --exec: " + std::system_category().message(error)};
}

// This is the child of a process with threads, so it makes only system calls.
[[noreturn]] void run_watchdog(int socket, Time deadline) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, nullptr);
  setpgid(0, 0);
  dup2(socket, STDIN_FILENO);
  closefrom(STDOUT_FILENO);
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN, .revents = 0};
  while (true) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Time::clock::now()).count();
    if (left <= 0 || poll(&input, 1, static_cast<int>(left)) <= 0) break;
    if (read(STDIN_FILENO, &deadline, sizeof deadline) != sizeof deadline) break;
  }
  // This tells the worker who killed the command.
  send(STDIN_FILENO, "!", 1, MSG_NOSIGNAL);
  kill(-getpid(), SIGKILL);
  _exit(1);
}

// Returns 0, or an error number.
int spawn_shell(const Hook::Job& job, pid_t group, pid_t& shell) {
  std::string host = "BATON_HOST=" + job.host;
  std::string rollout = "BATON_ROLLOUT=" + job.rollout;
  std::vector<char*> environment{host.data(), rollout.data()};
  for (char** variable = environ; *variable; ++variable) {
    const std::string_view text = *variable;
    if (!text.starts_with("BATON_HOST=") && !text.starts_with("BATON_ROLLOUT=")) environment.push_back(*variable);
  }
  environment.push_back(nullptr);
  std::string words[] = {"sh", "-c", job.command, "sh", job.host};
  std::vector<char*> arguments;
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&files, STDERR_FILENO, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  posix_spawnattr_setpgroup(&attributes, group);
  const int error = posix_spawn(&shell, "/bin/sh", &files, &attributes, arguments.data(), environment.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  return error;
}

}  // namespace

Hook::Hook(const Job& job, Time deadline) {
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) != 0) throw cannot_run(errno);
  socket_ = ends[0];
  watchdog_ = fork();
  if (watchdog_ == 0) run_watchdog(ends[1], deadline);
  const int error = watchdog_ < 0 || setpgid(watchdog_, watchdog_) != 0 ? errno : spawn_shell(job, watchdog_, shell_);
  close(ends[1]);
  if (error == 0) return;
  end_group();
  throw cannot_run(error);
}

void Hook::end_group() {
  close(socket_);
  if (watchdog_ <= 0) return;
  kill(-watchdog_, SIGKILL);
  waitpid(watchdog_, nullptr, 0);
  if (shell_ <= 0 || outcome_) return;
  // It may have left the group.
  kill(shell_, SIGKILL);
  waitpid(shell_, nullptr, 0);
}

void Hook::extend(Time deadline) {
  send(socket_, &deadline, sizeof deadline, MSG_NOSIGNAL | MSG_DONTWAIT);
}

const std::optional<Hook::Outcome>& Hook::outcome() {
  int status = 0;
  if (outcome_ || waitpid(shell_, &status, WNOHANG) != shell_) return outcome_;
  Outcome& outcome = outcome_.emplace(Outcome{});
  if (WIFSIGNALED(status)) {
    char word = 0;
    outcome.expired = recv(socket_, &word, 1, MSG_DONTWAIT) == 1;
    outcome.failure = fmt::format("the command was ended by signal {}", WTERMSIG(status));
  } else if (WEXITSTATUS(status) != 0) {
    outcome.failure = fmt::format("the command exited with status {}", WEXITSTATUS(status));
  }
  return outcome_;
}

}  // namespace baton::cli
