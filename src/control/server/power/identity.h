// Asks a BMC which machine it belongs to. The fence agents cannot.
#pragma once

#include "control/server/power/tool.h"

namespace baton::control {

// Throws std::runtime_error if the device does not say.
bool belongs_to(const std::string& firmware_uuid, std::string_view agent, const AgentOptions& options);

}  // namespace baton::control
