// Which of a drain's VMs leaves next, and how many are under way at once.
#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

TEST_F(DrainTest, AHostOpensMoreAttemptsOnlyAsItsBacklogFalls) {
  add_destinations(2, 2);
  add_vms(30, "a", vm_spec(10_MiB));
  start_drain(kOld);
  wait(1s);
  EXPECT_EQ(open_from("a"), 3);
  const std::string rate = " bytes_per_s: 10000000 ";
  report_backlog("a", "attempts: 3 unsent_attempts: 3 waiting_attempts: 1 unsent_bytes: 25000000" + rate);
  EXPECT_EQ(open_from("a"), 4);
  report_backlog("a", "attempts: 4 unsent_attempts: 4 waiting_attempts: 2 unsent_bytes: 30000000" + rate);
  EXPECT_EQ(open_from("a"), 4);
  // A second, and one and a half loads, at 10 MB/s is 55 MB.
  report_backlog(
      "a", "attempts: 4 unsent_attempts: 4 waiting_attempts: 2 unsent_bytes: 30000000 longest_load_ms: 3000" + rate);
  EXPECT_EQ(open_from("a"), 7);
  // An absurd rate at most doubles the pipeline.
  report_backlog("a",
                 "attempts: 7 unsent_attempts: 5 waiting_attempts: 3 unsent_bytes: 50000000 bytes_per_s: 9000000000");
  EXPECT_EQ(open_from("a"), 12);
}

TEST_F(DrainTest, AttemptsThatAreInDoubtHoldNoOtherVmBack) {
  add_destinations(2, 2);
  add_vms(30, "a", vm_spec(10_MiB));
  start_drain(kOld);
  wait(1s);
  const std::vector<cluster::VmRecord> first = open_attempts();
  for (const cluster::VmRecord& vm : first) {
    arm(vm.name());
    host("a").change(vm.name(), cluster::Change::ASK);
  }
  wait(1s);
  EXPECT_EQ(open_from("a"), 2 * first.size());
}

TEST_F(DrainTest, AHostThatIsSendingToAllItsAttemptsGetsTwiceAsMany) {
  add_destinations(2, 2);
  add_vms(12, "a", vm_spec(10_MiB));
  start_drain(kOld);
  report_backlog("a", "attempts: 3 unsent_attempts: 3 unsent_bytes: 25000000 bytes_per_s: 10000000");
  EXPECT_EQ(open_from("a"), 6);
}

TEST_F(DrainTest, VmsThatWouldOutwaitTheirDeadlineGoOneAtATime) {
  add_destinations(1, 2);
  add_vms(4, "a", vm_spec(1_GiB));
  start_drain(kOld);
  report_backlog("a", "attempts: 1 unsent_attempts: 1 unsent_bytes: 900000000 bytes_per_s: 15000000");
  EXPECT_EQ(open_from("a"), 1);
  report_backlog("a", "attempts: 1 unsent_attempts: 1 unsent_bytes: 5000000 bytes_per_s: 15000000");
  EXPECT_EQ(open_from("a"), 2);
}

TEST_F(DrainTest, OneVmOfEachKindIsTriedFirstAndThenThoseThatLoadSlowly) {
  add_host("n", {.rack = "new", .models = {"a1", "b2"}});
  add_vms(4, "a", vm_spec(8_MiB));
  for (const char* name : {"slow0", "slow1"}) add_vm(name, "a", vm_spec(1_MiB, "b2"));
  start_drain(kOld + "limits { parallel: 2 }");
  ASSERT_TRUE(record("slow0").has_attempt());
  report_progress("slow0", "", "longest_load_ms: 4000");
  wait(300ms);
  complete("slow0");
  EXPECT_TRUE(record("slow1").has_attempt());
}

TEST_F(DrainTest, UnderACapTheBusiestHostsBiggestVmGoesFirst) {
  add_destinations(1, 1);
  add_vms(3, "a", vm_spec(1_MiB));
  add_vms(2, "b", vm_spec(4_MiB));
  add_vm("big", "b", vm_spec(5_MiB));
  start_drain(kOld + "limits { parallel: 1 }");
  ASSERT_EQ(open_attempts().size(), 1);
  EXPECT_EQ(open_attempts()[0].name(), "big");
}

TEST_F(DrainTest, LimitsForEachHostAndRackHold) {
  add_destinations(1, 1);
  add_vms(8, "a");
  add_vms(2, "b");
  start_drain(kOld + "limits { per_host: 2 per_rack: 3 at_once: true }");
  wait(1s);
  EXPECT_EQ(open_from("a"), 2);
  EXPECT_EQ(open_from("b"), 1);
}

TEST_F(DrainTest, ARetryDoesNotWaitBehindItsStartsAtASlowStore) {
  add_two_thousand_vms();
  add_vm("hurried", "n0");
  const std::string name = migrate("hurried", "settings { deadline_ms: 10000 }");
  store.weather.service = 3ms;
  start_drain(kAllAtOnce);
  fail("hurried", v1::REASON_PEER_LOST, /*retry=*/true);
  wait(2s);
  EXPECT_LT(open_attempts().size(), 1000);
  EXPECT_TRUE(record("hurried").has_attempt());
  EXPECT_EQ(migration(name).attempts(), 2);
  wait(6s);
  EXPECT_EQ(open_attempts().size(), 2001);
}

TEST_F(DrainTest, AQuickStoreIsGivenAllItsStartsWithinAFewRoundTrips) {
  add_two_thousand_vms();
  store.weather.latency = 20ms;
  start_drain(kAllAtOnce);
  wait(250ms);
  EXPECT_EQ(open_attempts().size(), 2000);
}

TEST_F(Rig, TheDrainWithTheHigherPriorityGetsTheFleetsNextTurn) {
  start_controller({.fleet_limit = 1});
  for (const char* name : {"a", "b", "c"}) add_host(name);
  add_vms(2, "a");
  add_vms(1, "b");
  start_drain("selector { hosts: 'a' }");
  start_drain("selector { hosts: 'b' } priority: 1");
  wait(200ms);
  ASSERT_EQ(open_attempts().at(0).owner(), "a");
  complete(open_attempts().at(0).name());
  EXPECT_EQ(open_attempts().at(0).owner(), "b");
}

class SharedCapTest : public DrainTest {
 protected:
  void SetUp() override {
    DrainTest::SetUp();
    add_destinations(1, 1);
    add_vm("late", "a");
    add_vm("other", "b");
  }
  void miss_deadlines(const std::string& vm, int times) {
    for (int i = 0; i < times; ++i) {
      ASSERT_TRUE(record(vm).has_attempt());
      fail(vm, v1::REASON_DEADLINE, /*retry=*/false);
      wait(2s);
    }
  }
  void expect_a_last_try(const std::string& name) {
    miss_deadlines("late", 2);
    EXPECT_EQ(open_from("a"), 0);
    EXPECT_EQ(drain(name).vms_blocked(), 0);
    complete("other");
    wait(1s);
    ASSERT_EQ(open_from("a"), 1);
    complete("late");
    wait(1s);
    EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
  }

  const std::string capped = kOld + "limits { at_once: true cap_bytes_per_s: 8000000 }";
};

TEST_F(SharedCapTest, AVmThatRanOutOfTimeUnderADrainsCapIsTriedOnceMoreWhenTheOthersHaveLeft) {
  expect_a_last_try(start_drain(capped));
}

TEST_F(SharedCapTest, AVmThatRanOutOfTimeUnderARacksCapIsTriedOnceMoreWhenTheOthersHaveLeft) {
  call(&Api::set_rack_bandwidth, "racks: 'old' bandwidth { cap_bytes_per_s: 8000000 }").value();
  expect_a_last_try(start_drain(kAllAtOnce));
}

TEST_F(SharedCapTest, VmsThatGoLastDoNotWaitForEachOtherAndAreThenBlocked) {
  const std::string name = start_drain(capped);
  miss_deadlines("late", 2);
  miss_deadlines("other", 2);
  ASSERT_EQ(open_attempts().size(), 2);
  miss_deadlines("late", 1);
  miss_deadlines("other", 1);
  EXPECT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
  EXPECT_EQ(drain(name).vms_blocked(), 2);
}

TEST_F(SharedCapTest, AVmThatGoesLastDoesNotWaitForAHostThatIsAway) {
  start_drain(capped);
  miss_deadlines("late", 2);
  host("b").go_silent();
  wait(20s);
  EXPECT_EQ(open_from("a"), 1);
}

TEST_F(SharedCapTest, WithNoCapAVmIsBlockedAfterTwoDeadlines) {
  const std::string name = start_drain(kAllAtOnce);
  miss_deadlines("late", 2);
  EXPECT_EQ(drain(name).vms_blocked(), 1);
}

}  // namespace
}  // namespace baton::control
