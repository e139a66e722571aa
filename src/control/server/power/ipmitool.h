// Keeps IPMI's secrets out of ipmitool's arguments, which every user of the machine can read.
//
// The fence agents would put them there. So they are given none, and run baton-power in the place of ipmitool.
#pragma once

#include <span>
#include <string_view>

#include "control/server/power/tool.h"

namespace baton::control {

bool runs_ipmitool(std::string_view agent);
// Sets `ipmitool_path`, and takes the secrets out. Returns the variables with which that program must be run.
std::vector<std::string> hide_ipmi_secrets(AgentOptions& options);
// If this process was run with those variables, it becomes ipmitool, and this does not return.
void become_ipmitool_if_asked(std::span<char*> arguments);

}  // namespace baton::control
