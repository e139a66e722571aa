// The tools take secrets from a file named snmp.conf. Here that is a link to their standard input, which is in memory.
#include "control/server/power/snmp_tools.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>

#include "base/system_error.h"
#include "control/server/power/snmp_states.h"

namespace baton::control {
namespace {

constexpr const char* kSettings = "BATON_SNMP_CONF";
constexpr const char* kAgent = "BATON_SNMP_AGENT";
constexpr std::string_view kPlaceholder = "hidden-by-baton";

ToolResult run_with_settings(const std::vector<std::string>& command, const std::string& settings) {
  // A controller's unit makes /tmp read-only.
  std::string folder = "/dev/shm/baton-power.XXXXXX";
  if (::mkdtemp(folder.data()) == nullptr) throw_system_error("cannot make a folder in /dev/shm");
  ToolResult result;
  try {
    std::filesystem::create_symlink("/proc/self/fd/0", folder + "/snmp.conf");
    result = run_tool(command, settings, {"SNMPCONFPATH=/etc/snmp:" + folder});
  } catch (const std::exception& error) {
    result.errors = error.what();
  }
  std::filesystem::remove_all(folder);
  return result;
}

}  // namespace

bool runs_snmp_tools(std::string_view agent) {
  constexpr auto kOthers = std::to_array<std::string_view>(
      {"fence_emerson", "fence_ibmblade", "fence_intelmodular", "fence_ipdu", "fence_lindypdu"});
  return agent.ends_with("_snmp") || std::ranges::count(kOthers, agent) > 0;
}

std::vector<std::string> hide_snmp_secrets(std::string_view agent, AgentOptions& options) {
  for (const std::string tool : {"snmpget", "snmpset", "snmpwalk"})
    options[tool + "_path"] = own_program() + " " + tool;
  const std::pair<const char*, const char*> names[] = {
      {"community", "defCommunity"}, {"password", "defAuthPassphrase"}, {"snmp_priv_passwd", "defPrivPassphrase"}};
  std::string variable = std::string(kSettings) + "=";
  for (const auto& [option, setting] : names) {
    const auto secret = options.find(option);
    if (secret == options.end()) continue;
    const std::string escaped = absl::StrReplaceAll(secret->second, {{"\\", "\\\\"}, {"\"", "\\\""}});
    variable.append(setting).append(" \"").append(escaped).append("\"\n");
    secret->second = kPlaceholder;
  }
  return {variable, std::string(kAgent).append("=").append(agent)};
}

void run_snmp_tool_if_asked(std::span<char*> arguments) try {
  const char* const settings = ::secure_getenv(kSettings);
  const char* const agent = ::secure_getenv(kAgent);
  if (settings == nullptr || agent == nullptr || arguments.size() < 2) return;
  std::vector<std::string> command{arguments[1]};
  for (const char* argument : arguments.subspan(2)) {
    if (argument == kPlaceholder && command.size() > 1) {
      command.pop_back();
    } else {
      command.emplace_back(argument);
    }
  }
  const ToolResult result = run_with_settings(command, settings);
  if (result.status == 0 && command.front() == "snmpget") require_known_state(agent, command.back(), result.output);
  // The agents take the last line for the answer.
  std::fputs((result.errors + result.output).c_str(), stdout);
  std::fflush(stdout);
  std::_Exit(result.status == 0 ? 0 : 1);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  std::_Exit(1);
}

}  // namespace baton::control
