// Builds QEMU's command line, and forks.
#include "qemu/launch.h"

#include <fcntl.h>
#include <sys/prctl.h>

#include <csignal>

#include "base/system_error.h"
#include "hypervisor/ipc/channel.h"
#include "hypervisor/ipc/spawn.h"
#include "hypervisor/shape.h"

namespace baton::qemu {
namespace {

std::string image(const hypervisor::VmArguments& arguments, const std::string& name) {
  const std::filesystem::path folder = arguments.data_dir / "images";
  if (is_valid_name(name) && is_regular_file(folder / name)) return folder / name;
  throw std::runtime_error("there is no image \"" + name + "\"; name a file in " + folder.string());
}

}  // namespace

std::vector<std::string> command_line(const v1::VmSpec& spec, const hypervisor::VmArguments& arguments, bool incoming) {
  if (!spec.devices().empty()) throw std::runtime_error("the backend qemu cannot attach devices; leave them out");
  std::vector<std::string> words{"qemu-system-x86_64", "-nodefaults", "-no-user-config", "-S"};
  const auto add = [&](const char* flag, const std::string& value) { words.insert(words.end(), {flag, value}); };
  add("-display", "none");
  add("-accel", "tcg,tb-size=64");
  add("-machine", "q35");
  add("-m", std::to_string((hypervisor::kPage * hypervisor::page_count(spec)).count()) + "B");
  add("-serial", "file:" + (arguments.data_dir / (arguments.vm.value + ".console")).string());
  add("-kernel", image(arguments, spec.qemu().kernel()));
  if (!spec.qemu().initrd().empty()) add("-initrd", image(arguments, spec.qemu().initrd()));
  add("-append", spec.qemu().command_line());
  if (incoming) add("-incoming", "defer");
  return words;
}

Launched launch(std::vector<std::string> command) {
  auto [ours, theirs] = hypervisor::socket_pair();
  command.insert(command.end(),
                 {"-chardev", "socket,id=qmp,fd=" + std::to_string(theirs.get()), "-mon", "qmp,mode=control"});
  std::vector<char*> argv(command.size() + 1);
  std::ranges::transform(command, argv.begin(), [](std::string& word) { return word.data(); });

  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) throw_system_error("cannot start QEMU");
  if (child > 0) return {child, std::move(ours)};

  // A guest must never run without its watchdog.
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) ::_exit(1);
  for (const int fd : {hypervisor::kChannelFd, hypervisor::kAgentListenerFd}) ::close(fd);
  ::fcntl(theirs.get(), F_SETFD, 0);
  ::execvp(argv[0], argv.data());
  std::perror(argv[0]);
  ::_exit(1);
}

}  // namespace baton::qemu
