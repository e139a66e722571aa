// The flags of a VM's policy, and those that override one.
#pragma once

#include "cli/commands/flags.h"

namespace baton::cli {

void add_policy_flags(CLI::App& command, v1::VmPolicy& policy);
// --override-budget and --emergency. `overrides` is called only for a flag that is given.
void add_overrides(CLI::App& command, const std::function<v1::Overrides*()>& overrides);

}  // namespace baton::cli
