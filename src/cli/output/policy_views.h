// A VM's policy in words. Each is empty if there is nothing to say.
#pragma once

#include <string>

#include "baton/v1/api.pb.h"

namespace baton::cli {

std::string summary(const v1::VmPolicy& policy);
std::string summary(const v1::Overrides& overrides);
std::string summary(v1::MoveMethod method);
// For a dry run: the VMs that would need a last resort, and how many others might.
std::string last_resorts_of(const google::protobuf::RepeatedPtrField<v1::LastResort>& needed, uint32_t others);

}  // namespace baton::cli
