// What a controller checks of the simulation's settings: see control::Options::check_backend_settings.
#pragma once

#include <absl/status/status.h>

#include "baton/v1/spec.pb.h"

namespace baton::sim {

absl::Status validate_behaviours(const v1::VmSpec& spec);

}  // namespace baton::sim
