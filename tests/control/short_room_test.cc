// A drain with too little room: which hosts it empties, waiting for more, and its time limit.
#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

using testing::HasSubstr;

class ShortRoomTest : public DrainTest {
 protected:
  uint32_t vms_on(const std::string& host) { return call(&Api::get_host, named(host))->vms(); }
  void run_everything() {
    for (int i = 0; i < 4; ++i) complete_all();
  }
};

TEST_F(ShortRoomTest, ItEmptiesWholeHostsRatherThanPartOfEach) {
  add_host("c", {.rack = "old"});
  add_host("to", {.rack = "new", .slots = 8});
  add_vms(6, "a");
  add_vms(4, "b");
  add_vms(3, "c");
  const std::string name = start_drain(kOld);
  run_everything();
  EXPECT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
  EXPECT_EQ(vms_on("b") + vms_on("c"), 0);
  EXPECT_EQ(vms_on("a"), 5);
}

TEST_F(ShortRoomTest, AVmThatFitsNowhereHoldsUpNoOtherHost) {
  add_destinations(1, 1);
  add_vm("rare", "a", vm_spec(1_MiB, "b2"));
  add_vms(1, "a");
  add_vms(20, "b", vm_spec(1_GiB));
  start_drain(kOld);
  wait(1s);
  EXPECT_EQ(open_from("a"), 1);
  EXPECT_GE(open_from("b"), 1);
}

TEST_F(ShortRoomTest, ItCanWaitForRoom) {
  add_host("to", {.rack = "new", .slots = 1});
  add_vms(2, "a");
  const std::string name = start_drain(kOld + "limits { wait_for_room: true }");
  run_everything();
  wait(1min);
  EXPECT_EQ(drain(name).state(), v1::Drain::RUNNING);
  EXPECT_THAT(drain(name).waiting_for(), HasSubstr("waiting for room for VM a-vm"));
  add_destinations(1, 1);
  run_everything();
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
}

TEST_F(ShortRoomTest, AtItsTimeLimitItCancelsItsMigrationsAndListsWhatIsLeft) {
  add_destinations(1, 1);
  add_vms(3, "a");
  const std::string name = start_drain(kOld + "limits { parallel: 1 wait_for_room: true time_limit_ms: 10000 }");
  complete(open_attempts().at(0).name());
  wait(9s);
  const std::string moving = open_attempts().at(0).name();
  EXPECT_FALSE(record(moving).attempt().cancel());
  wait(2s);
  EXPECT_TRUE(record(moving).attempt().cancel());
  fail(moving, v1::REASON_CANCELLED, /*retry=*/false);
  wait(1s);
  const v1::Drain over = drain(name);
  EXPECT_EQ(over.state(), v1::Drain::INCOMPLETE);
  EXPECT_EQ(over.vms_moved(), 1);
  ASSERT_EQ(over.blockers_size(), 2);
  EXPECT_THAT(over.blockers(0).failure().detail(), HasSubstr("time limit"));
}

TEST_F(ShortRoomTest, ItsTimeLimitHoldsBesideAnothersMigrationWhichItCountsIfThatCompletes) {
  add_destinations(1, 1);
  add_vm("vm", "a");
  migrate("vm");
  const std::string name = start_drain(kOld + "limits { time_limit_ms: 2000 }");
  wait(3s);
  ASSERT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
  ASSERT_EQ(drain(name).blockers_size(), 1);
  EXPECT_FALSE(record("vm").attempt().cancel());
  complete("vm");
  wait(2s);
  EXPECT_EQ(drain(name).vms_moved(), 1);
  EXPECT_EQ(drain(name).vms_blocked() + drain(name).blockers_size(), 0);
}

TEST_F(ShortRoomTest, ItsTimeLimitHoldsThoughAHostNeverEndsItsMigration) {
  add_destinations(1, 1);
  add_vm("vm", "a");
  const std::string name = start_drain(kOld + "limits { time_limit_ms: 2000 }");
  wait(6s);
  ASSERT_TRUE(record("vm").attempt().cancel());
  EXPECT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
  EXPECT_EQ(drain(name).blockers_size(), 1);
  EXPECT_EQ(drain(name).vms_moving(), 1);
  EXPECT_EQ(drain(name).vms_blocked(), 0);
  fail("vm", v1::REASON_CANCELLED, /*retry=*/false);
  wait(2s);
  EXPECT_EQ(drain(name).vms_blocked(), 1);
}

TEST_F(ShortRoomTest, AtItsTimeLimitItIsIncompleteBesideADeletedVmThatStillRuns) {
  add_destinations(1, 1);
  add_vm("vm", "a");
  host("a").go_silent();
  call(&Api::delete_vm, named("vm")).value();
  const std::string name = start_drain(kOld + "limits { time_limit_ms: 2000 }");
  wait(3s);
  EXPECT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
  EXPECT_EQ(drain(name).vms_blocked(), 1);
}

TEST_F(ShortRoomTest, AtItsTimeLimitItListsAVmThatMayYetArrive) {
  add_host("from", {.rack = "new"});
  add_vm("vm", "from");
  migrate("vm", "destination: 'a'");
  arm("vm");
  const auto started = call(&Api::start_drain, kOld + "limits { time_limit_ms: 2000 }");
  const std::string name{started.status().GetPayload(kPending).value()};
  wait(6s);
  ASSERT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
  EXPECT_EQ(drain(name).blockers().at(0).vm(), "vm");
}

TEST_F(ShortRoomTest, ItsTimeLimitHoldsWhileItIsPaused) {
  add_host("to", {.rack = "new", .slots = 0});
  add_vms(1, "a");
  const std::string name = start_drain(kOld + "limits { wait_for_room: true time_limit_ms: 5000 }");
  call(&Api::pause_drain, named(name)).value();
  wait(6s);
  EXPECT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
}

}  // namespace
}  // namespace baton::control
