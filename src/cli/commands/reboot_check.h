// Asks, or waits, until hosts are safe to reboot.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/units.h"
#include "baton/v1/api.pb.h"

namespace baton::cli {

// Calls `look` until every host that it returns is safe, or for `patience` at most. Returns its last result.
std::vector<v1::Host> await_safe_to_reboot(const std::function<std::vector<v1::Host>()>& look, Duration patience);

bool all_safe_to_reboot(std::span<const v1::Host> hosts);

// How many are safe, and why each of the others is not.
std::string reboot_report(std::span<const v1::Host> hosts);

}  // namespace baton::cli
