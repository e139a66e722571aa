// Forks QEMU, and keeps the end of what it says.
#include "qemu/process/launch.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "base/cpu/cores.h"
#include "base/system_error.h"
#include "base/units.h"
#include "hypervisor/ipc/channel.h"
#include "hypervisor/ipc/spawn.h"
#include "qemu/process/diverted_syncs.h"

namespace baton::qemu {
namespace {

constexpr const char* kProgram = "qemu-system-x86_64";
// A VM's record keeps 400 bytes of the reason why it could not start.
constexpr size_t kErrorsKept = 300;
constexpr size_t kRecentErrors = 16 << 10;
constexpr int kCannotExecute = 127;

std::string advice_to_install() {
  return fmt::format("cannot run {}; install QEMU 10", kProgram);
}

std::filesystem::path find_qemu() {
  const char* folders = std::getenv("PATH");
  for (const auto folder : absl::StrSplit(folders ? folders : "/bin:/usr/bin", ':')) {
    std::filesystem::path program = std::filesystem::path(std::string(folder)) / kProgram;
    if (::access(program.c_str(), X_OK) == 0) return program;
  }
  throw std::runtime_error(advice_to_install());
}

std::vector<std::string> environment_with(const std::map<std::string, std::string>& changes) {
  std::vector<std::string> variables;
  for (char** variable = environ; *variable; ++variable) {
    if (!changes.contains({*variable, std::strcspn(*variable, "=")})) variables.emplace_back(*variable);
  }
  for (const auto& [name, value] : changes) variables.push_back(fmt::format("{}={}", name, value));
  return variables;
}

std::vector<char*> null_terminated(std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
  return pointers;
}

// The agent's hard limit may be infinite, for the guests that need it. No QEMU keeps that.
rlimit limit_on_pinning(uint64_t needed) {
  rlimit own{};
  BATON_CHECK(::getrlimit(RLIMIT_MEMLOCK, &own) == 0);
  if (needed > own.rlim_max) {
    throw std::runtime_error(fmt::format(
        "its VFIO devices may pin {}, and the agent's limit is {}; set LimitMEMLOCK=8M:infinity in the agent's unit",
        to_string(Bytes{needed}), to_string(Bytes{own.rlim_max})));
  }
  const rlim_t most = needed > 0 ? needed : own.rlim_cur;
  return {most, most};
}

[[noreturn]] void become_qemu(pid_t parent, const char* program, const std::vector<char*>& argv,
                              const std::vector<char*>& envp, const std::vector<int>& inherited, int errors,
                              int handover, Confinement& confinement) {
  // A guest must never run without its watchdog.
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) ::_exit(1);
  // If the agent exits while any process of the VM is stopped, the kernel sends them all SIGHUP. To ignore it would not
  // do, since QEMU installs a handler that exits.
  sigset_t hangup;
  ::sigemptyset(&hangup);
  ::sigaddset(&hangup, SIGHUP);
  ::pthread_sigmask(SIG_BLOCK, &hangup, nullptr);
  for (const int fd : {hypervisor::kChannelFd, hypervisor::kAgentListenerFd}) ::fcntl(fd, F_SETFD, FD_CLOEXEC);
  for (const int fd : inherited) ::fcntl(fd, F_SETFD, 0);
  ::dup2(errors, STDERR_FILENO);
  if (!confinement.enter() || !divert_syncs(handover)) {
    constexpr std::string_view kWhy = "the kernel refused to confine it; allow the agent seccomp and Landlock";
    ::send(errors, kWhy.data(), kWhy.size(), MSG_NOSIGNAL);
    ::_exit(1);
  }
  ::execve(program, argv.data(), envp.data());
  ::_exit(kCannotExecute);
}

}  // namespace

CommandLine bare_qemu(bool kvm) {
  CommandLine command{{kProgram, "-nodefaults", "-no-user-config", "-S"}};
  command.add("-display", "none");
  command.add("-sandbox", "on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny");
  // With a thread for each, an emulated vCPU may reach the wrong device, or crash QEMU, while another changes the
  // memory map (journal/bugs/emulated-vcpu-reaches-the-wrong-device.md).
  command.add("-accel", kvm ? "kvm" : "tcg,thread=single,tb-size=64");
  return command;
}

Process::Process(CommandLine command) : names_(command.names) {
  Descriptor their_monitor;
  Descriptor their_errors;
  std::tie(monitor_, their_monitor) = hypervisor::socket_pair();
  std::tie(errors_, their_errors) = hypervisor::socket_pair();
  command.add("-chardev", "socket,id=qmp,fd=" + command.pass(their_monitor.get()));
  command.add("-mon", "qmp,mode=control");
  const std::vector<char*> argv = null_terminated(command.words);
  std::vector<std::string> environment = environment_with(command.environment);
  const std::vector<char*> envp = null_terminated(environment);

  const std::filesystem::path program = find_qemu();
  Confinement confinement(program, command.files);
  const rlimit pinning = limit_on_pinning(command.pinned_bytes);
  auto [handover, their_handover] = hypervisor::socket_pair();
  const pid_t parent = ::getpid();
  const cpu_set_t cores = guests_cores();
  pid_ = ::fork();
  if (pid_ < 0) throw_system_error("cannot start QEMU");
  if (pid_ == 0) {
    if (::setrlimit(RLIMIT_MEMLOCK, &pinning) != 0) ::_exit(1);
    ::sched_setaffinity(0, sizeof cores, &cores);
    become_qemu(parent, program.c_str(), argv, envp, command.descriptors, their_errors.get(), their_handover.get(),
                confinement);
  }
  their_handover = {};
  try {
    sync_calls_ = take_diverted_syncs(pid_, handover.get());
  } catch (const std::exception&) {
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
    throw;
  }
}

// It is not waited for, since its storage may hang.
Process::~Process() {
  if (pid_ != 0) ::kill(pid_, SIGKILL);
}

std::string Process::read_errors() {
  // All that has come, since the last line may say why QEMU has exited.
  int waiting = 0;
  ::ioctl(errors_.get(), FIONREAD, &waiting);
  std::string text(std::max(waiting, 1), '\0');
  const ssize_t length = errors_ ? ::recv(errors_.get(), text.data(), text.size(), MSG_DONTWAIT) : -1;
  if (length == 0) errors_ = {};
  text.resize(std::max<ssize_t>(length, 0));
  absl::StrReplaceAll(names_, &text);
  recent_errors_ += text;
  recent_errors_.erase(0, recent_errors_.size() - std::min(recent_errors_.size(), kRecentErrors));
  return text;
}

std::string Process::last_error() const {
  std::string line = recent_errors_.substr(0, recent_errors_.find_last_not_of('\n') + 1);
  // A line that begins without the program's name is a hint, which belongs to the one before.
  if (const size_t start = line.rfind(kProgram); start != std::string::npos)
    line.erase(0, start + std::strlen(kProgram));
  // This is an option that QEMU quotes before it says what is wrong with it.
  if (const size_t end = line.find("}: "); end != std::string::npos) line.erase(0, end + 1);
  line = line.substr(std::min(line.size(), line.find_first_not_of(": ")), kErrorsKept);
  std::ranges::replace_if(
      line, [](unsigned char letter) { return letter < ' ' || letter > '~'; }, ' ');
  return line;
}

std::string Process::describe_exit() {
  int status = 0;
  // Any thread that was being traced has to be reaped first. An agent's VMs are in other process groups.
  for (pid_t ended = 0; ended != pid_ && ended >= 0;) ended = ::waitpid(0, &status, __WALL);
  pid_ = 0;
  read_errors();
  if (WIFEXITED(status) && WEXITSTATUS(status) == kCannotExecute && recent_errors_.empty()) {
    return advice_to_install();
  }
  const std::string how = WIFSIGNALED(status) ? fmt::format("QEMU was ended by SIG{}", ::sigabbrev_np(WTERMSIG(status)))
                                              : "QEMU has exited";
  return last_error().empty() ? how : how + ": " + last_error();
}

}  // namespace baton::qemu
