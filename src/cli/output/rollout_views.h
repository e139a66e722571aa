// Rollouts as text, for people.
#pragma once

#include <span>
#include <string>

#include "baton/v1/api.pb.h"

namespace baton::cli {

bool is_over(const v1::Rollout& rollout);

std::string table(std::span<const v1::Rollout> rollouts);
std::string table(std::span<const v1::RolloutHost> hosts);
std::string details(const v1::Rollout& rollout);
// Where a rollout stands, or what a dry run found, with the hosts that need an operator.
std::string outcome(const v1::Rollout& rollout);
// For a host that has just been reported.
std::string outcome(const v1::RolloutHost& host);
std::string limits_of(const v1::Rollout& rollout);

}  // namespace baton::cli
