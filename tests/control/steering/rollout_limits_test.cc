// Changing a rollout's limits while it runs, by an operator or for a zone.
#include "control/bandwidth/allocator.h"
#include "tests/control/rollout_rig.h"

namespace baton::control {
namespace {

using absl::StatusCode;
using testing::HasSubstr;
using testing::SizeIs;

class RolloutLimitsTest : public RolloutTest {
 protected:
  absl::StatusOr<v1::Rollout> update(const std::string& changes) {
    return call(&Api::update_rollout, named("r") + changes);
  }
  static std::string zone(int version, const std::string& id = "z") {
    return fmt::format(" zone {{ id: '{}' limit: 4 version: {} }} ", id, version);
  }
  double sum_of_caps() {
    double sum = 0;
    for (const RolloutHost& each : hosts_in("EMPTYING")) {
      EXPECT_GT(host(each.name()).allowance.cap_bytes_per_s(), 0) << each.name();
      sum += static_cast<double>(host(each.name()).allowance.cap_bytes_per_s());
    }
    return sum;
  }
};

TEST_F(RolloutLimitsTest, ACanaryWidens) {
  add_fleet(12, 2, 1);
  start("max_hosts: 1");
  work(4);
  EXPECT_EQ(most_out, 1);
  update("max_hosts: 4").value();
  work();
  EXPECT_THAT(maintained, SizeIs(12));
  EXPECT_EQ(most_out, 4);
}

TEST_F(RolloutLimitsTest, ALowerLimitTakesNoHostBackAndBeginsNoneUntilItIsMet) {
  add_fleet(8, 1, 0);
  start("max_hosts: 3");
  EXPECT_EQ(update("max_hosts: 1")->places_taken(), 3);
  for (const int left : {2, 1, 1}) {
    report(take()).value();
    wait(2s);
    EXPECT_EQ(stored_under(keys::kCordon), left);
  }
}

TEST_F(RolloutLimitsTest, TheAnswerCountsAHostThatWasBegunWhileItsControllerLagged) {
  add_fleet(3, 1, 0);
  const auto select = [this](const std::string& host) {
    call(&Api::set_host_labels, "selector { hosts: '" + host + "' } set { key: 'wave' value: '1' }").value();
  };
  select("h0");
  call(&Api::start_rollout, "name: 'r' selector { labels { key: 'wave' value: '1' } } limits { max_hosts: 3 }").value();
  wait(2s);
  asked = &planner();
  Node& lagging = other_than(planner());
  const auto request = parse<v1::UpdateRolloutRequest>(named("r") + "max_hosts: 1" + etag_of_cluster());
  lagging.store->set_lag(900ms);
  wait(1s);
  uint32_t held = 0;
  lagging.controller.api().update_rollout(caller, request,
                                          [&](const auto& answer) { held = answer.value().places_taken(); });
  wait(10ms);
  select("h1");
  wait(5s);
  ASSERT_EQ(stored_under(keys::kCordon), 2);
  EXPECT_EQ(held, 2);
}

TEST_F(RolloutLimitsTest, ItSaysWhenItWaitsForADrainThatAnOperatorHasPaused) {
  add_fleet(3, 1, 1);
  start("max_hosts: 1");
  EXPECT_EQ(shown().waiting_for(), "");
  const std::string drain = call(&Api::list_drains, "")->drains(0).name();
  call(&Api::pause_drain, named(drain)).value();
  EXPECT_THAT(shown().waiting_for(), testing::HasSubstr("resume drain " + drain));
}

TEST_F(RolloutLimitsTest, NoHostIsBegunOnceALimitOfZeroIsConfirmed) {
  add_fleet(40, 1, 0);
  call(&Api::start_rollout, kAll + zone(0) + "limits { max_hosts: 0 }").value();
  asked = &other_than(planner());
  store.weather = {.lagging = 0.5};
  for (int round = 0; round < 20; ++round) {
    const std::string etag = etag_of_cluster();
    update(fmt::format("max_hosts: {}", round + 1) + zone(2 * round + 1) + etag).value();
    wait(round * 3ms);
    const uint32_t held = update("max_hosts: 0" + zone(2 * round + 2) + etag)->places_taken();
    wait(2s);
    EXPECT_EQ(stored_under(keys::kCordon), held);
  }
}

TEST_F(RolloutLimitsTest, AHigherNumberOfFailuresEndsAHaltAndALowerOneBeginsIt) {
  add_fleet(4, 1, 0);
  start("max_hosts: 1");
  report(take(), "FAILED").value();
  EXPECT_EQ(shown().failures(), 1);
  EXPECT_EQ(update("max_failures: 2")->state(), v1::Rollout::RUNNING);
  EXPECT_EQ(update("max_failures: 1")->state(), v1::Rollout::HALTED);
}

TEST_F(RolloutLimitsTest, RepairingTheFailedHostsEndsNoHalt) {
  add_fleet(6, 1, 0);
  start("max_hosts: 2");
  const std::array taken{take(), take()};
  for (const Taken& each : taken) {
    report(each, "FAILED").value();
    call(&Api::report_rollout_host, "rollout: 'r' state: DONE host: '" + each.host() + "'").value();
  }
  wait(5s);
  EXPECT_EQ(shown().state(), v1::Rollout::HALTED);
  EXPECT_EQ(stored_under(keys::kCordon), 0);
  EXPECT_EQ(update("max_failures: 2")->state(), v1::Rollout::HALTED);
  EXPECT_EQ(call(&Api::resume_rollout, named("r"))->failures(), 0);
  work();
  EXPECT_EQ(shown().state(), v1::Rollout::FINISHED);
}

TEST_F(RolloutLimitsTest, AChangeIsRefusedWhereAStartWouldBe) {
  add_fleet(10, 2, 0);
  start("max_hosts: 4 max_per_rack: 2");
  EXPECT_THAT(update("max_hosts: 1"), Fails(StatusCode::kInvalidArgument));
  EXPECT_THAT(update("max_per_rack: 5"), Fails(StatusCode::kInvalidArgument));
  EXPECT_THAT(update("reserve_percent: 91"), Fails(StatusCode::kFailedPrecondition));
  // The four hosts that are out will bring their room back.
  ASSERT_EQ(shown().places_taken(), 4);
  EXPECT_TRUE(update("max_hosts: 1 max_per_rack: 1 reserve_percent: 89").ok());
}

TEST_F(RolloutLimitsTest, ALowerReserveLetsItGoOn) {
  add_fleet(10, 1, 2);
  start("max_hosts: 10 reserve_percent: 35");
  EXPECT_EQ(shown().places_taken(), 1);
  update("reserve_percent: 15").value();
  wait(2s);
  EXPECT_EQ(shown().places_taken(), 3);
}

TEST_F(RolloutLimitsTest, ItsFirstCommandStillCarriesOnAndUndoesNothing) {
  add_fleet(4, 1, 0);
  start("max_hosts: 1");
  update("max_hosts: 2").value();
  update("max_hosts: 3").value();
  for (const char* limits : {"max_hosts: 1", "max_hosts: 3"}) start(limits);
  EXPECT_EQ(shown().limits().max_hosts(), 3);
  EXPECT_THAT(call(&Api::start_rollout, kAll + "limits { max_hosts: 4 }"), Fails(StatusCode::kAlreadyExists));
}

TEST_F(RolloutLimitsTest, ALateRequestUndoesNoNewerOne) {
  add_fleet(4, 1, 0);
  start("max_hosts: 2");
  const std::string before = etag_of_cluster();
  update("max_hosts: 1").value();
  EXPECT_THAT(update("max_hosts: 4" + before), Fails(StatusCode::kFailedPrecondition));
  EXPECT_EQ(update("max_failures: 4" + before)->limits().max_hosts(), 1);
}

TEST_F(RolloutLimitsTest, BadLimitsChangeNothing) {
  add_fleet(2, 1, 0);
  start("max_hosts: 1");
  for (const char* changes : {"", "max_hosts: 0", "max_hosts: 10001", "reserve_percent: 100", "cap_bytes_per_s: 1",
                              "command_time_limit_ms: 18446744073709551615", "zone {}"}) {
    EXPECT_THAT(update(changes), Fails(StatusCode::kInvalidArgument)) << changes;
  }
  call(&Api::cancel_rollout, named("r")).value();
  EXPECT_THAT(update("max_hosts: 2"), Fails(StatusCode::kFailedPrecondition));
}

TEST_F(RolloutLimitsTest, ItsHostsShareItsCapHoweverManyAreEmptying) {
  add_fleet(12, 1, 1);
  start("max_hosts: 2 cap_bytes_per_s: 60000000");
  EXPECT_NEAR(sum_of_caps(), payload_of(Rate{60e6}).bytes_per_s, 10);
  update("max_hosts: 4").value();
  wait(2s);
  ASSERT_THAT(hosts_in("EMPTYING"), SizeIs(4));
  EXPECT_NEAR(sum_of_caps(), payload_of(Rate{60e6}).bytes_per_s, 10);

  for (const RolloutHost& each : hosts_in("EMPTYING"))
    host(each.name()).traffic = parse<cluster::Traffic>("bytes_per_s: 15000000 limit: CAP");
  wait(2s);
  update("cap_bytes_per_s: 20000000").value();
  wait(60ms);
  EXPECT_LE(sum_of_caps(), 20e6);
  update("cap_bytes_per_s: 0").value();
  wait(2s);
  EXPECT_EQ(host("h0").allowance.cap_bytes_per_s(), 0);
}

TEST_F(RolloutLimitsTest, AWorkerHearsOfANewTimeLimitWhenItRenews) {
  add_fleet(2, 1, 0);
  start("max_hosts: 1 command_time_limit_ms: 1000");
  const Taken taken = take();
  EXPECT_EQ(taken.rollout().limits().command_time_limit_ms(), 1000);
  update("command_time_limit_ms: 5000").value();
  EXPECT_EQ(call(&Api::renew_rollout_lease, lease_of(taken))->command_time_limit_ms(), 5000);
}

TEST_F(RolloutLimitsTest, AHaltFromOutsideLastsUntilALaterResume) {
  add_fleet(4, 1, 0);
  start("max_hosts: 1");
  const std::string before = etag_of_cluster();
  EXPECT_THAT(update("halt_reason: 'cell b has failures'")->waiting_for(), HasSubstr("cell b has failures"));
  EXPECT_EQ(take().host(), "");
  EXPECT_THAT(call(&Api::resume_rollout, named("r") + before), Fails(StatusCode::kFailedPrecondition));
  const std::string while_halted = etag_of_cluster();
  EXPECT_EQ(call(&Api::resume_rollout, named("r"))->halt_reason(), "");
  EXPECT_THAT(update("halt_reason: 'late'" + while_halted), Fails(StatusCode::kFailedPrecondition));
  call(&Api::pause_rollout, named("r")).value();
  EXPECT_EQ(update("halt_reason: 'paused'")->state(), v1::Rollout::PAUSED);
}

TEST_F(RolloutLimitsTest, ACellsShareChangesOnlyByItsNextVersion) {
  add_fleet(4, 1, 0);
  const std::string request = kAll + zone(0) + "limits { max_hosts: 0 max_per_rack: 3 }";
  call(&Api::start_rollout, request).value();
  wait(2s);
  EXPECT_EQ(shown().counts().pending(), 4);
  EXPECT_THAT(update("max_hosts: 2"), Fails(StatusCode::kFailedPrecondition));
  for (const std::string& wrong : {zone(0), zone(2), zone(1, "other")})
    EXPECT_THAT(update("max_hosts: 2" + wrong), Fails(StatusCode::kAborted));
  EXPECT_EQ(update("max_hosts: 2" + zone(1))->zone().version(), 1);
  wait(2s);
  EXPECT_EQ(call(&Api::start_rollout, request)->places_taken(), 2);
  call(&Api::cancel_rollout, named("r")).value();
  EXPECT_EQ(update("max_hosts: 0" + zone(2))->state(), v1::Rollout::CANCELLED);
}

}  // namespace
}  // namespace baton::control
