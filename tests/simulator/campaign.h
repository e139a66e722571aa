// Many trials, on many threads.
#pragma once

#include "tests/simulator/trial.h"

namespace baton::simulator {

struct Campaign {
  uint64_t first_seed = 1;
  // It ends once this many migrations have met a fault, or this many seeds have failed.
  uint64_t migrations = 20'000;
  // Not 0: instead it runs only seeds with mistakes to the store, and ends after this many.
  uint64_t store_mistakes = 0;
  size_t most_failures = 10;
  // See Tracing.
  std::vector<std::string> ignored;
  unsigned threads = 1;
  TrialResult (*trial)(uint64_t seed, Tracing tracing) = run_trial;
};

// It covers an unbroken range of seeds, and is the same however many threads there were.
struct CampaignResult {
  uint64_t seeds = 0;
  MigrationChecker::Counts migrations;
  Coverage coverage;
  uint64_t events = 0;
  uint64_t fingerprint = 0;
  // By seed.
  std::map<uint64_t, std::string> violations;
};

// If a trial crashes the process, its seed is printed first.
CampaignResult run_campaign(const Campaign& campaign);

}  // namespace baton::simulator
