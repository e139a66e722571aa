// Which agents a controller serves: those from the first release up to its own minor version.
#pragma once

#include <absl/status/status.h>

#include "baton/cluster.pb.h"

namespace baton::control {

// `own` is the controller's version, such as "0.2.0". A refusal is FAILED_PRECONDITION, and says what to upgrade.
absl::Status check_agent_version(const cluster::Hello& hello, const std::string& own);
// An older agent ignores an order to restart a VM.
bool restarts_vms(const v1::HostSpec& host);

}  // namespace baton::control
