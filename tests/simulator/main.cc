// baton-simulate: runs many seeds in search of a broken promise, or replays one with a trace.
#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>

#include "tests/simulator/campaign.h"

namespace baton::simulator {
namespace {

int replay(const Campaign& campaign, uint64_t seed, bool messages) {
  const TrialResult result =
      campaign.trial(seed, {.out = &std::cout, .messages = messages, .ignored = campaign.ignored});
  std::cout << fmt::format("seed {}: {}; {} events, fingerprint {:016x}\n", seed,
                           result.violation.value_or("every promise held"), result.events, result.fingerprint);
  return result.violation ? 1 : 0;
}

int search(const Campaign& campaign, bool branches) {
  const CampaignResult result = run_campaign(campaign);
  for (const auto& [branch, count] : branches ? result.coverage : Coverage{}) fmt::print("{:10} {}\n", count, branch);
  fmt::print("seeds {} to {}: {} events, fingerprint {:016x}\n", campaign.first_seed,
             campaign.first_seed + result.seeds - 1, result.events, result.fingerprint);
  fmt::print("{} migrations: {} completed, {} met a fault, {} a fault of their own hosts\n", result.migrations.finished,
             result.migrations.completed, result.migrations.with_faults, result.migrations.with_own_faults);
  for (const auto& [seed, violation] : result.violations) fmt::print("seed {}: {}\n", seed, violation);
  fmt::print("{}\n", result.violations.empty() ? "every promise held" : "to see why, run baton-simulate --replay SEED");
  return result.violations.empty() ? 0 : 1;
}

}  // namespace
}  // namespace baton::simulator

int main(int argc, char** argv) {
  baton::simulator::Campaign campaign{.threads = std::thread::hardware_concurrency()};
  std::optional<uint64_t> seed;
  bool messages = false;
  bool branches = false;

  CLI::App app{"Runs Baton's agents and controllers against a seeded network, clock and store, with faults."};
  app.option_defaults()->always_capture_default();
  app.add_option("--migrations", campaign.migrations, "Go on until this many migrations have met a fault");
  app.add_option("--store-mistakes", campaign.store_mistakes, "Instead, run this many of the seeds that lose records");
  app.add_flag_callback(
      "--rollouts", [&] { campaign.trial = baton::simulator::run_rollout_trial; },
      "Run the trials of rollouts and policies. Give this to replay one, too");
  app.add_flag_callback(
      "--steered-rollouts", [&] { campaign.trial = baton::simulator::run_steered_rollout_trial; },
      "The same, while the limits keep changing and failed hosts are tried again");
  app.add_flag_callback(
      "--last-resorts", [&] { campaign.trial = baton::simulator::run_last_resort_trial; },
      "Run trials in which VMs get long pauses and restarts. Give this to replay one, too");
  app.add_option("--first-seed", campaign.first_seed, "Seeds count up from this");
  app.add_option("--most-failures", campaign.most_failures, "Stop once this many seeds have failed");
  app.add_option("--ignore", campaign.ignored, "Go on past findings of these kinds, to see what they lead to")
      ->check(CLI::IsMember({"listing", "claims"}));
  app.add_option("--threads", campaign.threads, "The result does not depend on it");
  app.add_flag("--branches", branches, "List the branches that were reached, and how often");
  auto* replay = app.add_option("--replay", seed, "Run this one seed, and print what happens");
  app.add_flag("--messages", messages, "Print every message too")->needs(replay);
  CLI11_PARSE(app, argc, argv);

  return seed ? baton::simulator::replay(campaign, *seed, messages) : baton::simulator::search(campaign, branches);
}
