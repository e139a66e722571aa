// ipmitool takes the password from its environment with -E, and the Kg key with -K.
#include "control/server/power/ipmitool.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>

namespace baton::control {
namespace {

constexpr const char* kAsked = "BATON_AS_IPMITOOL";

// Empty if it is not hexadecimal, or has a zero byte, which no variable can hold. ipmitool pads a key with zeros.
std::string key_for_environment(const std::string& hexadecimal) {
  if (hexadecimal.size() % 2 != 0 || !std::ranges::all_of(hexadecimal, absl::ascii_isxdigit)) return {};
  std::string key = absl::HexStringToBytes(hexadecimal);
  key.erase(key.find_last_not_of('\0') + 1);
  return key.find('\0') == std::string::npos ? key : "";
}

}  // namespace

bool runs_ipmitool(std::string_view agent) {
  constexpr auto kAgents = std::to_array<std::string_view>(
      {"fence_idrac", "fence_ilo3", "fence_ilo4", "fence_ilo5", "fence_imm", "fence_ipmilan", "fence_ipmilanplus"});
  return std::ranges::count(kAgents, agent) > 0;
}

std::vector<std::string> hide_ipmi_secrets(AgentOptions& options) {
  // Unlike the program's own path, this has no space in it, and outlasts an upgrade.
  options["ipmitool_path"] = std::filesystem::canonical("/proc/self") / "exe";
  std::vector<std::string> variables{std::string(kAsked) + "=1", "IPMI_PASSWORD=" + options["password"]};
  options.erase("password");
  const auto hexadecimal = options.find("hexadecimal_kg");
  const std::string key = hexadecimal == options.end() ? "" : key_for_environment(hexadecimal->second);
  if (key.empty()) return variables;
  variables.push_back("IPMI_KGKEY=" + key);
  options.erase(hexadecimal);
  return variables;
}

void become_ipmitool_if_asked(std::span<char*> arguments) {
  if (::secure_getenv(kAsked) == nullptr) return;
  std::vector<const char*> command{"ipmitool", "-E"};
  if (::secure_getenv("IPMI_KGKEY") != nullptr) command.push_back("-K");
  for (size_t next = 1; next < arguments.size(); ++next) {
    // An agent that has no password passes an empty one.
    if (std::string_view(arguments[next]) == "-P") {
      ++next;
    } else {
      command.push_back(arguments[next]);
    }
  }
  command.push_back(nullptr);
  ::execvp(command[0], const_cast<char**>(command.data()));
  std::perror("the controller cannot run ipmitool");
  std::_Exit(1);
}

}  // namespace baton::control
