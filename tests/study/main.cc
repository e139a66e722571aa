// baton-study: does the service abort the migrations that it should, and only those? See journal/stall-detector.md.
#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>

#include "tests/study/ideal.h"
#include "tests/study/study.h"

namespace baton::study {
namespace {

int replay(uint64_t seed, Suite suite, bool messages) {
  const Outcome outcome = run_case(seed, suite, {.out = &std::cout, .messages = messages});
  const simulator::Alone alone = draw_case(seed, suite).alone;
  fmt::print("link {}, delay {}, {} neighbours; {}\n{}\n", to_string(alone.link), to_string(alone.network.delay),
             alone.neighbours.size(), alone.settings.ShortDebugString(), alone.spec.ShortDebugString());
  for (const double speed : {1.0, 1 - alone.settings.max_throttle_percent() / 100.0}) {
    const IdealRun ideal = run_ideal(alone, {.guest_speed = speed});
    fmt::print("ideal at a guest speed of {:.2f}: first pass {}, switchover {}\n", speed, to_string(ideal.first_pass),
               ideal.switchover ? to_string(*ideal.switchover) : "never");
  }
  fmt::print("{}\n", outcome.describe());
  return outcome.result.violation ? 1 : 0;
}

int run(const Study::Plan& plan) {
  const Study study(plan);
  bool promises_held = true;
  for (const Outcome& outcome : study.outcomes()) {
    promises_held = promises_held && !outcome.result.violation;
    const std::string_view fault = outcome.result.violation    ? "violation"
                                   : outcome.wrongly_aborted() ? "aborted"
                                   : outcome.missed()          ? "missed"
                                   : outcome.costly()          ? "costly"
                                                               : "";
    if (!fault.empty()) fmt::print("{}: {}\n", fault, outcome.describe());
  }
  fmt::print("\n{}", study.report());
  return promises_held && study.share_wrongly_aborted() <= 0.001 && study.share_missed() <= 0.01 ? 0 : 1;
}

}  // namespace
}  // namespace baton::study

int main(int argc, char** argv) {
  baton::study::Study::Plan plan{.threads = std::thread::hardware_concurrency()};
  std::optional<uint64_t> seed;
  bool messages = false;

  CLI::App app{"Runs generated schedules on the simulator, and compares each outcome with an oracle's."};
  app.option_defaults()->always_capture_default();
  app.add_option("--cases", plan.cases, "How many schedules to run");
  app.add_option("--first-seed", plan.first_seed, "Seeds count up from this");
  app.add_option("--threads", plan.threads, "The result does not depend on it");
  app.add_flag("--only-legacy", plan.only_legacy, "Run only the cases that have a legacy destination");
  using baton::study::Suite;
  const std::map<std::string, Suite> suites{
      {"usual", Suite::kUsual}, {"long-deadlines", Suite::kLongDeadlines}, {"phases", Suite::kPhases}};
  app.add_option("--suite", plan.suite, "Which schedules the seeds stand for")
      ->transform(CLI::CheckedTransformer(suites));
  auto* replay = app.add_option("--replay", seed, "Run this one seed, and print what happens");
  app.add_flag("--messages", messages, "Print every message too")->needs(replay);
  CLI11_PARSE(app, argc, argv);

  return seed ? baton::study::replay(*seed, plan.suite, messages) : baton::study::run(plan);
}
