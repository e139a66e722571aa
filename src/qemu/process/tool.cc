// Its output goes to files in memory, so there is no pipe to keep empty.
#include "qemu/process/tool.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <fstream>

#include "base/descriptor.h"
#include "base/system_error.h"
#include "hypervisor/ipc/spawn.h"

namespace baton::qemu {
namespace {

std::string text_in(const Descriptor& file) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/self/fd/{}", file.get())), text, '\0');
  absl::StripAsciiWhitespace(&text);
  return text;
}

}  // namespace

std::string run_tool(const std::vector<std::string>& words) {
  const Descriptor output{::memfd_create("output", MFD_CLOEXEC)};
  const Descriptor errors{::memfd_create("errors", MFD_CLOEXEC)};
  if (!output || !errors) throw_system_error("cannot run " + words.front());
  hypervisor::Program shell{.path = "/bin/sh",
                            .arguments = {"-c", R"(exec "$@" >&3 2>&4)", "sh"},
                            .descriptors = {output.get(), errors.get()}};
  shell.arguments.insert(shell.arguments.end(), words.begin(), words.end());
  const pid_t pid = hypervisor::spawn(shell);
  int status = -1;
  while (::waitpid(pid, &status, 0) < 0 && errno == EINTR) continue;
  if (status == 0) return text_in(output);
  const std::string said = text_in(errors);
  throw std::runtime_error(said.empty() ? words.front() + " has failed" : said.substr(said.rfind('\n') + 1));
}

}  // namespace baton::qemu
