// A small run of the study. baton-study runs it in full.
#include "tests/study/study.h"

#include <gtest/gtest.h>

#include <thread>

#include "migration/allowance.h"

namespace baton::study {
namespace {

TEST(Study, HealthyMigrationsAreLeftAloneAndLivelocksAreReportedInTime) {
  const Study study({.cases = BATON_SANITIZED ? 44 : 2200, .threads = std::thread::hardware_concurrency()});
  for (const Outcome& outcome : study.outcomes()) {
    EXPECT_FALSE(outcome.result.violation) << outcome.describe();
    EXPECT_LE(outcome.result.guest_lost, migration::guest_allowance(outcome.result.migration.settings()))
        << outcome.describe();
  }
  if (BATON_SANITIZED) return;
  for (const Truth truth : {Truth::kConverges, Truth::kConvergesThrottled, Truth::kLivelock, Truth::kCannotPause}) {
    EXPECT_GE(std::ranges::count(study.outcomes(), truth, &Outcome::truth), 50) << name_of(truth);
  }
  // The targets are 0.1% and 1%. In a sample this small, that is two or three cases, so leave room for chance.
  EXPECT_LE(study.share_wrongly_aborted(), 0.003) << study.report();
  EXPECT_LE(study.share_missed(), 0.02) << study.report();
  EXPECT_LE(study.share_costly(), 0.02) << study.report();
}

TEST(Study, NoGuestLosesMoreThanItsAllowanceWhetherOrNotItMoves) {
  for (uint64_t seed = 1; seed <= (BATON_SANITIZED ? 10 : 100); ++seed) {
    const simulator::Alone alone = draw_case(seed).alone;
    const simulator::AloneResult result = migrate_alone(alone);
    EXPECT_EQ(result.violation, std::nullopt) << seed;
    EXPECT_LE(to_ms(result.guest_lost), std::max(1000U, 3 * alone.settings.pause_budget_ms())) << seed;
  }
}

}  // namespace
}  // namespace baton::study
