// Trying a rollout's failed host again.
#include "control/state/timelines.h"
#include "tests/control/rollout_rig.h"

namespace baton::control {
namespace {

using absl::StatusCode;
using testing::HasSubstr;
using testing::SizeIs;

class RetryTest : public RolloutTest {
 protected:
  absl::StatusOr<RolloutHost> retry(const std::string& host) {
    return call(&Api::report_rollout_host, "rollout: 'r' retry: true host: '" + host + "'");
  }
  std::string fail_a_host() {
    std::string name = report(take(), "FAILED")->name();
    wait(2s);
    return name;
  }
  bool is_cordoned(const std::string& name) { return call(&Api::get_host, named(name))->cordoned(); }
};

TEST_F(RetryTest, ItWaitsForAPlaceInTheWindowAndThenGoesFirst) {
  add_fleet(4, 1, 0);
  start("max_hosts: 1 max_failures: 2");
  const std::string failed = fail_a_host();
  EXPECT_TRUE(retry(failed)->awaits_retry());
  wait(2s);
  EXPECT_THAT(hosts_in("READY"), SizeIs(1));
  report(take()).value();
  wait(2s);
  EXPECT_TRUE(is_cordoned(failed));
  const Taken again = take();
  EXPECT_EQ(again.host(), failed);
  report(again).value();
  work();
  EXPECT_EQ(shown().state(), v1::Rollout::FINISHED);
}

TEST_F(RetryTest, ItDoesNotEndAHalt) {
  add_fleet(4, 1, 0);
  start("max_hosts: 1");
  const std::string failed = fail_a_host();
  retry(failed).value();
  wait(2s);
  EXPECT_EQ(shown().state(), v1::Rollout::HALTED);
  call(&Api::resume_rollout, named("r")).value();
  wait(2s);
  EXPECT_EQ(take().host(), failed);
}

TEST_F(RetryTest, AnIncompleteRolloutRunsAgainUnlessAnotherDoes) {
  add_fleet(3, 1, 0);
  start("max_hosts: 1 max_failures: 2");
  const std::string failed = fail_a_host();
  work();
  ASSERT_EQ(shown().state(), v1::Rollout::INCOMPLETE);
  call(&Api::start_rollout, "name: 'other' all_hosts: true limits { max_hosts: 1 }").value();
  EXPECT_THAT(retry(failed), Fails(StatusCode::kFailedPrecondition));
  call(&Api::cancel_rollout, named("other")).value();
  wait(2s);
  retry(failed).value();
  work();
  EXPECT_THAT(maintained, SizeIs(3));
  EXPECT_EQ(shown().state(), v1::Rollout::FINISHED);
}

TEST_F(RetryTest, CancellingDoesNotReturnAHostThatIsTriedAgainToService) {
  add_fleet(1, 1, 0);
  start("max_hosts: 1 max_failures: 2");
  retry(fail_a_host()).value();
  wait(2s);
  ASSERT_THAT(hosts_in("READY"), SizeIs(1));
  call(&Api::cancel_rollout, named("r")).value();
  wait(2s);
  EXPECT_TRUE(is_cordoned("h0"));
}

TEST_F(RetryTest, AHostThatIsDownTakesNoPlaceAndAFailureCallsItsRetryOff) {
  add_fleet(3, 1, 0);
  start("max_hosts: 1 max_failures: 2");
  const std::string failed = fail_a_host();
  host(failed).go_silent();
  wait(15s);
  retry(failed).value();
  work(20);
  EXPECT_THAT(maintained, SizeIs(2));
  EXPECT_THAT(shown().waiting_for(), HasSubstr(failed + " to be safe to reboot"));
  call(&Api::report_rollout_host, "rollout: 'r' state: FAILED host: '" + failed + "'").value();
  wait(2s);
  EXPECT_EQ(shown().state(), v1::Rollout::INCOMPLETE);
}

TEST_F(RetryTest, AHostThatNoWorkerHasHadIsEmptiedAgain) {
  add_fleet(3, 1, 1);
  start("max_hosts: 1 max_failures: 2");
  call(&Api::report_rollout_host, "rollout: 'r' host: 'h2' state: FAILED").value();
  retry("h2").value();
  work();
  EXPECT_THAT(maintained, SizeIs(3));
}

TEST_F(RetryTest, AHostBringsTheLeaseOfItsRetryBackToABackupThatHasItAsFailed) {
  add_fleet(1, 1, 0);
  start("max_hosts: 1");
  fail_a_host();
  const store::Entry failed = store.entries().at(keys::kRolloutStep + "r/h0");
  retry("h0").value();
  call(&Api::resume_rollout, named("r")).value();
  wait(2s);
  const Taken again = take();
  wait(2s);

  for (Node& node : nodes) node.kill();
  store.write({.puts = {{keys::kRolloutStep + "r/h0", failed.value}}});
  const store::Entry entry = store.entries().at(keys::kCluster);
  store.write(begin_timeline(without_generation(parse_cluster_record(entry)), entry.revision, entry.revision));
  start_controller();
  wait(8s);
  // It stops once it has begun a generation.
  nodes.back().kill();
  asked = &start_controller();
  wait(20s);
  EXPECT_TRUE(call(&Api::renew_rollout_lease, lease_of(again)).ok());
}

TEST_F(RetryTest, OnlyAFailedHostOfARolloutThatWasNotCancelledIsTriedAgain) {
  add_fleet(2, 1, 0);
  start("max_hosts: 1");
  const std::string failed = fail_a_host();
  EXPECT_THAT(retry("h1"), Fails(StatusCode::kFailedPrecondition));
  call(&Api::cancel_rollout, named("r")).value();
  EXPECT_THAT(retry(failed), Fails(StatusCode::kFailedPrecondition));
}

}  // namespace
}  // namespace baton::control
