// Tells the controllers that all of a command has ended, when its worker may no longer be there to do so.
#pragma once

#include <string>
#include <vector>

#include "cli/client.h"

namespace baton::cli {

// Whether a command of this process's could come to run as a user whose processes this one may not kill, or could
// outlive its watchdogs.
bool commands_may_be_unkillable();

// The arguments for say_that_work_has_ended(), which another process calls.
std::vector<std::string> end_of_work_words(const Access& access, const v1::RenewRolloutLeaseRequest& lease);
// It prints nothing. If no controller answers for long, the host waits for an operator, and the rollout says so.
void say_that_work_has_ended(const std::vector<std::string>& words);

}  // namespace baton::cli
