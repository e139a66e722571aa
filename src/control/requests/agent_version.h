// Which agents a controller serves: those from 0.3.0 up to its own minor version.
#pragma once

#include <absl/status/status.h>

#include "baton/cluster.pb.h"

namespace baton::control {

// `own` is the controller's version, such as "0.4.0". A refusal is FAILED_PRECONDITION, and says what to upgrade.
absl::Status check_agent_version(const cluster::Hello& hello, const std::string& own);

}  // namespace baton::control
