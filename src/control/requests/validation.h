// Checks what clients and hosts send, before anything is looked up. Every refusal is INVALID_ARGUMENT.
#pragma once

#include <absl/status/status.h>

#include "baton/v1/api.pb.h"
#include "control/state/options.h"

namespace baton::control {

inline constexpr Duration kLongestDeadline = std::chrono::days{7};

// `what` is "VM", "host" and so on.
absl::Status validate_name(std::string_view what, const std::string& name);
// A capacity or a cap, for which 0 means none.
absl::Status validate_rate(std::string_view field, uint64_t bytes_per_s);
absl::Status validate(const v1::Bandwidth& bandwidth);
absl::Status validate(const v1::HostSpec& spec);
absl::Status validate(const v1::VmSpec& spec, const Options& options);
absl::Status validate(const v1::Settings& settings);
absl::Status validate(const v1::HostSelector& selector);

// `settings`, with a default in each field that it lacks.
// All but the deadline, whose default is each VM's own: see migrations/default_deadline.h.
v1::Settings with_defaults(const v1::Settings& settings);

}  // namespace baton::control
