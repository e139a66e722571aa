// Its input and output are files in memory, so nothing waits on a pipe.
#include "control/server/power/tool.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <filesystem>
#include <ranges>

#include "base/descriptor.h"
#include "base/system_error.h"
#include "control/power/agent_options.h"

namespace baton::control {
namespace {

constexpr size_t kMostOutput = 256 << 10;
constexpr size_t kLongestComplaint = 200;

Descriptor file_with(const std::string& text) {
  Descriptor file{::memfd_create("baton-power", MFD_CLOEXEC)};
  if (!file || ::pwrite(file.get(), text.data(), text.size(), 0) != std::ssize(text))
    throw_system_error("cannot make a file in memory");
  return file;
}

std::string text_of(const Descriptor& file) {
  std::string text(std::clamp<off_t>(::lseek(file.get(), 0, SEEK_END), 0, kMostOutput), '\0');
  text.resize(std::max<ssize_t>(::pread(file.get(), text.data(), text.size(), 0), 0));
  return text;
}

std::vector<char*> pointers_to(const std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(), [](const auto& word) { return const_cast<char*>(word.c_str()); });
  return pointers;
}

// A tool may quote or escape a secret, which leaves its runs of letters and digits as they are.
bool may_reveal(absl::string_view line, std::string secret) {
  if (!secret.empty() && absl::StrContains(line, secret)) return true;
  std::ranges::replace_if(
      secret, [](char letter) { return !absl::ascii_isalnum(letter); }, ' ');
  const std::vector<std::string> runs = absl::StrSplit(secret, ' ', absl::SkipEmpty());
  return !runs.empty() && absl::StrContains(line, std::ranges::max(runs, {}, &std::string::size));
}

}  // namespace

std::string ToolResult::complaint(const AgentOptions& options) const {
  const std::vector<std::string> lines = absl::StrSplit(output + '\n' + errors, '\n', absl::SkipWhitespace());
  for (std::string line : lines | std::views::reverse) {
    const auto is_revealed = [&](std::string_view key) {
      const auto secret = options.find(std::string(key));
      return secret != options.end() && may_reveal(line, secret->second);
    };
    if (line.find("Please use '-h' for usage") != std::string::npos || std::ranges::any_of(kSecretOptions, is_revealed))
      continue;
    // What comes before is the time of day.
    constexpr std::string_view kLevel = "ERROR: ";
    if (const size_t level = line.find(kLevel); level != std::string::npos) line.erase(0, level + kLevel.size());
    std::erase_if(line, [](char letter) { return !absl::ascii_isprint(letter); });
    return line.substr(0, kLongestComplaint);
  }
  return "it ended with status " + std::to_string(status);
}

std::string own_program() {
  return std::filesystem::canonical("/proc/self") / "exe";
}

ToolResult run_tool(const std::vector<std::string>& command, const std::string& input,
                    std::vector<std::string> variables) {
  const char* const path = ::secure_getenv("PATH");
  variables.push_back(std::string("PATH=") + (path != nullptr ? path : "/usr/bin:/bin"));
  variables.emplace_back("LC_ALL=C.UTF-8");
  const std::array files{file_with(input), file_with(""), file_with("")};
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  for (int place = 0; place < std::ssize(files); ++place)
    ::posix_spawn_file_actions_adddup2(&actions, files[place].get(), place);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, files.size());
  pid_t process = 0;
  const int error = ::posix_spawnp(&process, command[0].c_str(), &actions, nullptr, pointers_to(command).data(),
                                   pointers_to(variables).data());
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw_system_error("the controller cannot run " + command[0], error);
  int status = 0;
  if (TEMP_FAILURE_RETRY(::waitpid(process, &status, 0)) != process) throw_system_error("lost " + command[0]);
  return {WIFEXITED(status) ? WEXITSTATUS(status) : -1, text_of(files[1]), text_of(files[2])};
}

}  // namespace baton::control
