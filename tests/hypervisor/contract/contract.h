// Every kind of VM process keeps the handover rules by itself, however late or dead its agent is.
// A new backend adds a DrivenHost, and instantiates these tests as contract_test.cc does.
#pragma once

#include <gmock/gmock.h>

#include "tests/hypervisor/contract/mover.h"

namespace baton::contract {

using ::testing::ElementsAre;
using vm::Event;

template <typename Kind>
class Contract : public ::testing::Test {
 protected:
  void SetUp() override {
    if (const std::string obstacle = Kind::obstacle(); !obstacle.empty()) GTEST_SKIP() << obstacle;
  }

  // Boots `spec` on the source, and begins to move it.
  Mover begin() {
    source.start(spec);
    return retry(1);
  }
  Mover retry(uint64_t attempt) { return {world, source, destination, spec, attempt}; }

  typename Kind::World world;
  typename Kind::Host source{world, "old"};
  typename Kind::Host destination{world, "new"};
  v1::VmSpec spec = Kind::spec();
};

TYPED_TEST_SUITE_P(Contract);

TYPED_TEST_P(Contract, AnUndonePauseCarriesOnWithTheSameStreams) {
  Mover mover = this->begin();
  mover.load_initial_state();
  mover.pause();
  EXPECT_FALSE(this->source.facts().running);
  this->source.send(1, "resume {}");
  EXPECT_FALSE(this->source.await(Event::kResumed).resumed().attempt_over());
  EXPECT_TRUE(this->source.facts().running);

  mover.complete();
  EXPECT_TRUE(this->destination.facts().running);
  EXPECT_TRUE(this->destination.matches_reference(this->spec));
}

TYPED_TEST_P(Contract, TheWatchdogResumesAVmWhoseAgentSaysNothing) {
  DrivenHost& source = this->source;
  this->begin();
  // It says `paused` only if all of the VM has stopped before the watchdog fires.
  source.send(1, "pause { budget_us: 30000 }");
  EXPECT_FALSE(source.await(Event::kResumed).resumed().attempt_over());
  EXPECT_EQ(source.count_runs(), 2);
  source.send(1, "stop_copy {}");
  source.send(1, "query {}");
  source.await(Event::kDevices);
  EXPECT_EQ(source.count_switchovers(), 0);
  EXPECT_TRUE(source.facts().running);
}

TYPED_TEST_P(Contract, TheWatchdogKeepsBackATenthOfTheBudgetAndMore) {
  this->begin().load_initial_state();
  // Of 600 s, 60.015 s are kept back. With less, the VM would stay paused for longer than the test waits.
  const uint64_t early_us = to_us(539'955ms - TypeParam::kTimeToResume);
  const Time asked_at = this->world.now();
  this->source.send(1, "pause { budget_us: 600000000 early_us: " + std::to_string(early_us) + " }");
  this->source.await(Event::kResumed);
  EXPECT_GE(this->world.now() - asked_at, 30ms);
}

TYPED_TEST_P(Contract, TheWatchdogResumesAVmAtTheDeadlineHoweverLongItsBudget) {
  this->begin().load_initial_state();
  this->source.send(1, "pause { budget_us: 600000000 until_deadline_us: 30000 }");
  this->source.await(Event::kResumed);
  EXPECT_TRUE(this->source.facts().running);
}

TYPED_TEST_P(Contract, AThrottleLiftsItself) {
  if (!TypeParam::kThrottles) GTEST_SKIP() << "this backend cannot throttle";
  DrivenHost& source = this->source;
  this->begin();
  source.send(1, "throttle: 50");
  this->world.run_until([&] { return source.facts().throttle_percent == 50; });
  source.send(1, "throttle: 80 throttle_for_us: 50000");
  this->world.run_until([&] { return source.facts().throttle_percent == 0; });
  EXPECT_NE(source.facts().tracking, false);
}

TYPED_TEST_P(Contract, TheProcessTellsTheNextAgentWhatItsGuestHasLostInTheMigration) {
  if (!TypeParam::kThrottles) GTEST_SKIP() << "this backend cannot throttle";
  DrivenHost& source = this->source;
  source.start(this->spec);
  const auto lost_before = [&](uint64_t attempt, const std::string& migration) {
    source.send(attempt, "begin_precopy { migration: '" + migration + "' }");
    return from_us(source.await(Event::kPrecopying).guest_lost_us());
  };
  EXPECT_EQ(lost_before(1, "first"), 0ms);
  source.send(1, "throttle: 50");
  source.send(1, "query {}");
  source.await(Event::kDevices);
  this->world.run_for(200ms);
  source.lose_agent();
  source.start_agent();
  source.await(Event::kFound);
  const Duration throttled = lost_before(2, "first");
  EXPECT_GE(throttled, 90ms);

  source.send(2, "pause { budget_us: 100000 }");
  source.await(Event::kResumed);
  const Duration paused = lost_before(3, "first") - throttled;
  EXPECT_GE(paused, 40ms);
  EXPECT_LE(paused, 101ms);
  EXPECT_EQ(lost_before(4, "second"), 0ms);
}

TYPED_TEST_P(Contract, ItResumesRatherThanGiveUpWithTooLittleBudgetLeft) {
  Mover mover = this->begin();
  mover.give_up(mover.prepare(), kAmpleBudget);
  EXPECT_TRUE(this->source.await(Event::kResumed).resumed().attempt_over());
  EXPECT_NE(this->source.facts().tracking, true);
  EXPECT_TRUE(this->source.matches_reference(this->spec));
}

TYPED_TEST_P(Contract, ItResumesRatherThanGiveUpToAnotherSeal) {
  Mover mover = this->begin();
  peer::Seal seal = mover.prepare();
  seal.set_digest(seal.digest() + 1);
  mover.give_up(seal);
  EXPECT_TRUE(this->source.await(Event::kResumed).resumed().attempt_over());
}

TYPED_TEST_P(Contract, ItResumesRatherThanGiveUpToTheSealOfAnEarlierPause) {
  const peer::Seal seal = this->begin().prepare();
  this->destination.crash();
  Mover mover = this->retry(2);
  mover.pause();
  mover.give_up(seal);
  EXPECT_FALSE(this->source.await(Event::kResumed).resumed().attempt_over());
  EXPECT_FALSE(this->source.take(Event::kGaveUp));
}

TYPED_TEST_P(Contract, ARenouncedAttemptCannotBeGivenUpToOrBegunAgain) {
  DrivenHost& source = this->source;
  Mover mover = this->begin();
  const peer::Seal seal = mover.prepare();
  source.send(1, "renounce {}");
  mover.give_up(seal);
  source.send(2, "renounce {}");
  source.send(2, "begin_precopy {}");
  source.send(1, "renounce {}");
  for (const uint64_t attempt : {1, 2, 1}) EXPECT_EQ(source.await(Event::kRenounced).attempt(), attempt);
  EXPECT_FALSE(source.take(Event::kGaveUp));
  EXPECT_FALSE(source.take(Event::kPrecopying));
  EXPECT_TRUE(source.facts().running);
  EXPECT_NE(source.facts().tracking, true);

  source.send(0, "describe {}");
  EXPECT_EQ(source.await(Event::kDescribed).described().newest_attempt(), 2);
}

TYPED_TEST_P(Contract, OnceItHasGivenUpOnlyReinstatingResumesIt) {
  DrivenHost& source = this->source;
  Mover mover = this->begin();
  mover.give_up(mover.prepare());
  source.await(Event::kGaveUp);
  source.send(1, "resume {}");
  source.send(2, "begin_precopy {}");
  source.send(1, "renounce {}");
  EXPECT_EQ(source.await(Event::kGaveUp).attempt(), 1);

  source.lose_agent();
  EXPECT_THAT(source.start_agent(), ElementsAre(kVm));
  const vm::Standing found = source.await(Event::kFound).found();
  EXPECT_EQ(found.gave_up_to(), 1);
  EXPECT_GT(found.paused_for_us(), 0);
  EXPECT_FALSE(source.facts().running);

  source.send(1, "reinstate {}");
  EXPECT_EQ(source.await(Event::kRunning).running().gave_up_to(), 0);
  EXPECT_TRUE(source.matches_reference(this->spec));
  this->destination.crash();
  this->retry(2).complete();
  EXPECT_TRUE(this->destination.matches_reference(this->spec));
}

TYPED_TEST_P(Contract, ADestinationExitsRatherThanRunAnotherSeal) {
  Mover mover = this->begin();
  peer::Seal seal = mover.prepare();
  seal.set_step(seal.step() + 1);
  mover.grant(seal);
  EXPECT_TRUE(this->destination.await(Event::kFailed).corrupt());
  this->destination.await_exit();
  EXPECT_EQ(this->destination.count_runs(), 0);
  EXPECT_EQ(this->source.count_runs(), 1);
}

TYPED_TEST_P(Contract, ADestinationExitsRatherThanRunWhatItHasNotVerified) {
  Mover mover = this->begin();
  mover.pause();
  mover.grant(mover.stop_copy().seal());
  this->destination.await_exit();
  EXPECT_EQ(this->destination.count_runs(), 0);
}

TYPED_TEST_P(Contract, WithoutAnAgentAPausedSourceResumes) {
  DrivenHost& source = this->source;
  Mover mover = this->begin();
  const peer::Seal seal = mover.prepare();
  source.lose_agent();
  this->world.run_until([&] { return source.count_runs() == 2; });

  source.start_agent();
  EXPECT_EQ(source.await(Event::kFound).found().gave_up_to(), 0);
  mover.give_up(seal);
  source.send(1, "renounce {}");
  source.await(Event::kRenounced);
  EXPECT_TRUE(source.facts().running);
  EXPECT_TRUE(source.matches_reference(this->spec));
}

TYPED_TEST_P(Contract, WithoutAnAgentADestinationThatHasNotRunExits) {
  this->begin().prepare();
  this->destination.lose_agent();
  this->destination.start_agent();
  this->destination.await_exit();
  EXPECT_FALSE(this->destination.take(Event::kFound));
  EXPECT_EQ(this->destination.count_runs(), 0);
}

TYPED_TEST_P(Contract, ADestinationObeysAGrantThatOutlivedItsAgent) {
  Mover mover = this->begin();
  mover.grant(mover.prepare());
  this->destination.lose_agent();
  this->destination.start_agent();
  const vm::Standing found = this->destination.await(Event::kFound).found();
  EXPECT_EQ(found.arrived_by(), 1);
  EXPECT_EQ(found.epoch(), 2);
}

REGISTER_TYPED_TEST_SUITE_P(Contract, AnUndonePauseCarriesOnWithTheSameStreams,
                            TheWatchdogResumesAVmWhoseAgentSaysNothing, TheWatchdogKeepsBackATenthOfTheBudgetAndMore,
                            TheWatchdogResumesAVmAtTheDeadlineHoweverLongItsBudget, AThrottleLiftsItself,
                            TheProcessTellsTheNextAgentWhatItsGuestHasLostInTheMigration,
                            ItResumesRatherThanGiveUpWithTooLittleBudgetLeft, ItResumesRatherThanGiveUpToAnotherSeal,
                            ItResumesRatherThanGiveUpToTheSealOfAnEarlierPause,
                            ARenouncedAttemptCannotBeGivenUpToOrBegunAgain, OnceItHasGivenUpOnlyReinstatingResumesIt,
                            ADestinationExitsRatherThanRunAnotherSeal,
                            ADestinationExitsRatherThanRunWhatItHasNotVerified, WithoutAnAgentAPausedSourceResumes,
                            WithoutAnAgentADestinationThatHasNotRunExits, ADestinationObeysAGrantThatOutlivedItsAgent);

}  // namespace baton::contract
