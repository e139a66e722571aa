// Keeps SNMP's secrets out of the arguments of snmpget, snmpset and snmpwalk.
//
// The fence agents are given a placeholder for each secret, and run those tools through baton-power. So it also sees
// what the device says, and fails a reading that the agent would mistake for "off".
#pragma once

#include <span>
#include <string_view>

#include "control/server/power/tool.h"

namespace baton::control {

bool runs_snmp_tools(std::string_view agent);
// Sets the tools' paths, and replaces the secrets. Returns the variables with which the agent must be run.
std::vector<std::string> hide_snmp_secrets(std::string_view agent, AgentOptions& options);
// If this process was run with those variables, it runs the tool that its first argument names, and exits.
void run_snmp_tool_if_asked(std::span<char*> arguments);

}  // namespace baton::control
