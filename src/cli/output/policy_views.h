// A VM's policy in words. Each is empty if there is nothing to say.
#pragma once

#include <string>

#include "baton/v1/policy.pb.h"

namespace baton::cli {

std::string summary(const v1::VmPolicy& policy);
std::string summary(const v1::Overrides& overrides);

}  // namespace baton::cli
