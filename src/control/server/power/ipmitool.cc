// ipmitool takes the password from its environment with -E, and the Kg key with -K.
#include "control/server/power/ipmitool.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <stdexcept>

namespace baton::control {
namespace {

constexpr const char* kAsked = "BATON_AS_IPMITOOL";

// No variable can hold a zero byte. ipmitool pads a key with zeros.
std::string key_for_environment(absl::string_view hexadecimal) {
  absl::ConsumePrefix(&hexadecimal, "0x");
  if (hexadecimal.size() % 2 != 0 || !std::ranges::all_of(hexadecimal, absl::ascii_isxdigit))
    throw std::runtime_error("its hexadecimal_kg is not an even number of hexadecimal digits");
  std::string key = absl::HexStringToBytes(hexadecimal);
  key.erase(key.find_last_not_of('\0') + 1);
  if (key.find('\0') != std::string::npos)
    throw std::runtime_error(
        "its hexadecimal_kg has a zero byte, so ipmitool would show it to every user; change the key");
  return key;
}

}  // namespace

bool runs_ipmitool(std::string_view agent) {
  constexpr auto kAgents = std::to_array<std::string_view>(
      {"fence_idrac", "fence_ilo3", "fence_ilo4", "fence_ilo5", "fence_imm", "fence_ipmilan", "fence_ipmilanplus"});
  return std::ranges::count(kAgents, agent) > 0;
}

std::vector<std::string> hide_ipmi_secrets(AgentOptions& options) {
  options["ipmitool_path"] = own_program();
  std::vector<std::string> variables{std::string(kAsked) + "=1", "IPMI_PASSWORD=" + options["password"]};
  options.erase("password");
  const auto hexadecimal = options.find("hexadecimal_kg");
  const std::string key = hexadecimal == options.end() ? "" : key_for_environment(hexadecimal->second);
  if (!key.empty()) variables.push_back("IPMI_KGKEY=" + key);
  options.erase("hexadecimal_kg");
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
