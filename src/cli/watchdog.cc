// Finds descendants by their parents in /proc, and knows that none is left when there is no child to wait for.
#include "cli/watchdog.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>
#include <thread>
#include <vector>

#include "base/descriptor.h"
#include "cli/end_of_work.h"
#include "cli/tethers.h"

namespace baton::cli {
namespace {

namespace fs = std::filesystem;
using Cause = CommandEnd::Cause;

constexpr Duration kLongestRest = 1s;
constexpr int kCannotExecute = 127;

// Parents come before their children, so that no script sees one step die and goes on to the next.
std::vector<pid_t> descendants() {
  std::map<pid_t, std::vector<pid_t>> children;
  std::error_code error;
  for (fs::directory_iterator entry("/proc", error); entry != end(entry); entry.increment(error)) {
    pid_t process = 0;
    if (!absl::SimpleAtoi(entry->path().filename().native(), &process)) continue;
    std::string status;
    std::getline(std::ifstream(entry->path() / "stat"), status, '\0');
    char state = 0;
    pid_t parent = 0;
    if (std::istringstream(status.substr(status.rfind(')') + 1)) >> state >> parent)
      children[parent].push_back(process);
  }
  std::vector<pid_t> found = std::exchange(children[::getpid()], {});
  for (size_t next = 0; next < found.size(); ++next) {
    for (const pid_t child : std::exchange(children[found[next]], {})) found.push_back(child);
  }
  return found;
}

bool has_children() {
  pid_t reaped = 1;
  while (reaped > 0) reaped = ::waitpid(-1, nullptr, WNOHANG | __WALL);
  return reaped == 0;
}

// One that cannot be killed, as under sudo, is waited for.
void end_descendants() {
  bool has_said_so = false;
  for (Duration rest = 1ms; has_children(); rest = std::min(2 * rest, kLongestRest)) {
    for (const pid_t process : descendants()) {
      if (::kill(process, SIGKILL) == 0 || errno != EPERM || std::exchange(has_said_so, true)) continue;
      std::fprintf(stderr, "baton: waiting for process %d, which the command started as another user\n", process);
    }
    std::this_thread::sleep_for(rest);
  }
}

// False if the worker has hung up, or the time has passed. A lease runs on while this machine is suspended, and so does
// the timer.
bool take_deadline(const Descriptor& timer) {
  Time deadline;
  if (::recv(kWatchdogSocket, &deadline, sizeof deadline, 0) != sizeof deadline) return false;
  const Duration left = deadline - Time::clock::now();
  const itimerspec after{.it_value = {.tv_sec = left / 1s, .tv_nsec = (left % 1s).count()}};
  return left > 0s && ::timerfd_settime(timer.get(), 0, &after, nullptr) == 0;
}

// It leads a session, so that its `kill 0` reaches neither of its guards, and so that it has no terminal. Any process
// that read one would be stopped, and nothing would ever continue it.
[[noreturn]] void become_shell(char** arguments, const Tethers& tethers) {
  ::close(tethers.requests());
  if (::setsid() < 0) ::_exit(kCannotExecute);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::close(kWatchdogSocket);
  sigset_t none;
  sigemptyset(&none);
  ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
  ::execv("/bin/sh", arguments);
  ::_exit(kCannotExecute);
}

CommandEnd await_shell(pid_t shell, const Descriptor& timer, const Descriptor& signals, Tethers& tethers) {
  std::array<pollfd, 4> events{{{timer.get(), POLLIN, 0},
                                {kWatchdogSocket, POLLIN, 0},
                                {signals.get(), POLLIN, 0},
                                {tethers.requests(), POLLIN, 0}}};
  while (::poll(events.data(), events.size(), -1) > 0 && events[0].revents == 0) {
    if (events[1].revents != 0 && !take_deadline(timer)) break;
    if (events[3].revents != 0) tethers.serve();
    signalfd_siginfo signal{};
    std::ignore = ::read(signals.get(), &signal, sizeof signal);
    int status = 0;
    for (pid_t child = 0; (child = ::waitpid(-1, &status, WNOHANG)) > 0;) {
      if (child == shell) return {Cause::kExited, status};
    }
  }
  return {Cause::kTimeIsUp};
}

// Work that may outlast its lease holds its host until it has ended, and so needs no tethers.
CommandEnd run_shell(char** arguments, bool may_outlast_lease) {
  // Another pid namespace's /proc would name the wrong processes.
  std::error_code error;
  if (fs::read_symlink("/proc/self", error) != std::to_string(::getpid())) return {Cause::kNeverRan, ESRCH};
  sigset_t child_ended;
  sigemptyset(&child_ended);
  sigaddset(&child_ended, SIGCHLD);
  const Descriptor signals{::signalfd(-1, &child_ended, SFD_CLOEXEC | SFD_NONBLOCK)};
  const Descriptor timer{::timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)};
  if (!signals || !timer || ::prctl(PR_SET_CHILD_SUBREAPER, 1) != 0) return {Cause::kNeverRan, errno};
  Tethers tethers;
  if (!may_outlast_lease && !tethers.begin()) return {Cause::kNeverRan, errno};
  if (!take_deadline(timer)) return {Cause::kTimeIsUp};
  const pid_t shell = ::fork();
  if (shell < 0) return {Cause::kNeverRan, errno};
  if (shell == 0) become_shell(arguments, tethers);
  const CommandEnd end = await_shell(shell, timer, signals, tethers);
  ::kill(-shell, SIGKILL);
  return end;
}

// Leaves only the shell's arguments.
std::vector<std::string> take_end_of_work_words(char** arguments) {
  std::vector<std::string> words;
  for (size_t next = 0; arguments[next]; ++next) {
    if (next >= kShellArguments) words.emplace_back(std::exchange(arguments[next], nullptr));
  }
  return words;
}

// In a process of its own, so that neither the worker nor a reader of its output waits for a controller.
void tell_controllers(const std::vector<std::string>& words) {
  if (words.empty() || ::fork() != 0) return;
  ::close(kWatchdogSocket);
  const Descriptor nowhere{::open("/dev/null", O_WRONLY | O_CLOEXEC)};
  for (const int output : {STDOUT_FILENO, STDERR_FILENO}) ::dup2(nowhere.get(), output);
  say_that_work_has_ended(words);
}

}  // namespace

int run_watchdog(char** arguments) {
  const std::vector<std::string> words = take_end_of_work_words(arguments);
  const pid_t backstop = ::getpid();
  ::prctl(PR_SET_NAME, kWatchdogName.data());
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  std::signal(SIGCHLD, SIG_DFL);
  const pid_t watchdog = ::fork();
  if (watchdog > 0) {
    ::waitpid(watchdog, nullptr, WUNTRACED);
    end_descendants();
    tell_controllers(words);
    return 0;
  }
  ::setpgid(0, 0);
  const CommandEnd end = watchdog < 0 ? CommandEnd{Cause::kNeverRan, errno} : run_shell(arguments, !words.empty());
  end_descendants();
  ::send(kWatchdogSocket, &end, sizeof end, MSG_NOSIGNAL);
  if (::getppid() != backstop) tell_controllers(words);
  return 0;
}

}  // namespace baton::cli
