// One seed's run: a storm of requests and faults with every promise checked, then calm, in which all must settle.
#pragma once

#include "tests/simulator/checkers/migration_checker.h"

namespace baton::simulator {

struct TrialResult {
  std::optional<std::string> violation;
  MigrationChecker::Counts migrations;
  Coverage coverage;
  uint64_t events = 0;
  // The same on every run of the seed.
  uint64_t fingerprint = 0;
};

TrialResult run_trial(uint64_t seed, Tracing tracing = {});
// run_trial() plays the seeds that are multiples of this with mistakes to the store.
inline constexpr uint64_t kSeedsForEachMistake = 10;
TrialResult run_store_mistake_trial(uint64_t seed, Tracing tracing = {});
// These have seeds of their own.
TrialResult run_rollout_trial(uint64_t seed, Tracing tracing = {});
TrialResult run_steered_rollout_trial(uint64_t seed, Tracing tracing = {});
// So do these. Each is a trial of one of the three kinds above, whose scenario is with_last_resorts().
TrialResult run_last_resort_trial(uint64_t seed, Tracing tracing = {});
TrialResult run_store_mistake_trial_with_last_resorts(uint64_t seed, Tracing tracing);
TrialResult run_rollout_trial_with_last_resorts(uint64_t seed, Tracing tracing);

}  // namespace baton::simulator
