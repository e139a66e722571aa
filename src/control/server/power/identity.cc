// By ipmitool for IPMI, and by curl for Redfish. Neither is given a password as an argument.
#include "control/server/power/identity.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <nlohmann/json.hpp>

#include "control/power/agent_flags.h"
#include "control/power/agent_options.h"
#include "control/server/power/ipmitool.h"

namespace baton::control {
namespace {

constexpr size_t kUuidBytes = 16;

std::string value_of(const AgentOptions& options, const std::string& key, const std::string& otherwise = "") {
  return options.contains(key) ? options.at(key) : otherwise;
}

bool is_set(const AgentOptions& options, const std::string& key) {
  return flag_in(options, key).value_or(false);
}

std::string bytes_of(std::string uuid) {
  std::erase_if(uuid, [](char letter) { return letter == '-' || absl::ascii_isspace(letter); });
  if (uuid.size() != 2 * kUuidBytes || !std::ranges::all_of(uuid, absl::ascii_isxdigit))
    throw std::runtime_error("there is no UUID to compare. If you are sure of the device, mark it as trusted");
  return absl::HexStringToBytes(uuid);
}

std::string output_of(const ToolResult& result, const AgentOptions& options) {
  if (result.status != 0) throw std::runtime_error(result.complaint(options));
  return result.output;
}

bool ipmi_names(const std::string& uuid, const AgentOptions& options) {
  AgentOptions passed = options;
  const std::vector<std::string> variables = hide_ipmi_secrets(passed);
  std::vector<std::string> command{passed.at("ipmitool_path"), "-I", is_set(options, "lanplus") ? "lanplus" : "lan",
                                   "-R", "2"};
  const std::pair<const char*, const char*> flags[] = {
      {"ip", "-H"},   {"ipport", "-p"}, {"target", "-t"},  {"username", "-U"},
      {"auth", "-A"}, {"cipher", "-C"}, {"privlvl", "-L"}, {"ipmitool_timeout", "-N"}};
  for (const auto& [key, flag] : flags) {
    if (passed.contains(key)) command.insert(command.end(), {flag, passed.at(key)});
  }
  // Get System GUID.
  command.insert(command.end(), {"raw", "0x06", "0x37"});
  std::string guid = bytes_of(output_of(run_tool(command, "", variables), options));
  // BMCs send it in any of three byte orders: RFC 4122's, IPMI's, and SMBIOS's.
  if (guid == uuid || std::equal(guid.rbegin(), guid.rend(), uuid.begin())) return true;
  for (const auto& [from, to] : {std::pair{0, 4}, {4, 6}, {6, 8}}) std::reverse(guid.begin() + from, guid.begin() + to);
  return guid == uuid;
}

bool redfish_names(const std::string& uuid, const AgentOptions& options) {
  const std::string url =
      "https://" + options.at("ip") + ":" + value_of(options, "ipport", "443") + value_of(options, "systems_uri");
  std::vector<std::string> command{"curl", "--disable", "--silent", "--show-error", "--fail", "--globoff", "--max-time",
                                   "10",   "--config",  "-",        "--url",        url};
  if (is_set(options, "ssl_insecure")) command.emplace_back("--insecure");
  const std::string user = value_of(options, "username") + ":" + value_of(options, "password");
  const std::string config = "user = \"" + absl::StrReplaceAll(user, {{"\\", "\\\\"}, {"\"", "\\\""}}) + "\"\n";
  const auto system = nlohmann::json::parse(output_of(run_tool(command, config), options), nullptr, false);
  return bytes_of(system.contains("UUID") && system["UUID"].is_string() ? system["UUID"].get<std::string>() : "") ==
         uuid;
}

}  // namespace

bool belongs_to(const std::string& firmware_uuid, std::string_view agent, const AgentOptions& options) {
  if (agent == kIpmiAgent) return ipmi_names(bytes_of(firmware_uuid), options);
  if (agent == kRedfishAgent) return redfish_names(bytes_of(firmware_uuid), options);
  throw std::runtime_error("it cannot say whose it is");
}

}  // namespace baton::control
