// The deadline of a migration that was given none.
#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

class DefaultDeadlineTest : public DrainTest {
 protected:
  void SetUp() override {
    DrainTest::SetUp();
    add_destinations(1, 1);
  }

  Duration deadline_of(const std::string& vm) const { return from_ms(record(vm).attempt().settings().deadline_ms()); }
  void report_sent(Bytes sent) {
    report_progress("vm", fmt::format("phase: PHASE_PRECOPY total_bytes: {} tally {{ sent_bytes: {} }}",
                                      (1_GiB).count(), sent.count()));
  }
};

TEST_F(DefaultDeadlineTest, IsEachVmsOwnInADrainAndGoesByADeclaredLink) {
  add_vm("small", "a", vm_spec(1_GiB));
  add_vm("large", "a", vm_spec(Bytes{100'000'000'000}));
  call(&Api::set_host_bandwidth, "selector { hosts: 'a' } bandwidth { capacity_bytes_per_s: 500000000 }").value();
  start_drain(kOld + "limits { at_once: true }");
  wait(1s);
  EXPECT_EQ(deadline_of("small"), 2min);
  EXPECT_NEAR(to_seconds(deadline_of("large")), 800, 2);
}

TEST_F(DefaultDeadlineTest, DoublesOnlyWhileTheFirstCopyMoves) {
  add_vm("vm", "a", vm_spec(1_GiB));
  migrate("vm");
  report_sent(100_MiB);
  wait(45s);
  EXPECT_NEAR(to_seconds(deadline_of("vm")), 240, 6);
  wait(45s);
  EXPECT_NEAR(to_seconds(deadline_of("vm")), 240, 6);
  report_sent(1_GiB);
  wait(5s);
  EXPECT_NEAR(to_seconds(deadline_of("vm")), 240, 6);
}

TEST_F(DefaultDeadlineTest, GivesWayToAnOperatorsForGood) {
  add_vm("vm", "a", vm_spec(1_GiB));
  const std::string name = migrate("vm");
  ASSERT_TRUE(call(&Api::update_migration, named(name) + "settings { deadline_ms: 90000 }").ok());
  report_sent(100_MiB);
  wait(45s);
  EXPECT_EQ(deadline_of("vm"), 90s);
}

TEST_F(DefaultDeadlineTest, FollowsAnAttemptThatIsArmed) {
  add_vm("vm", "a", vm_spec(1_GiB));
  migrate("vm");
  arm("vm");
  report_sent(100_MiB);
  wait(45s);
  EXPECT_NEAR(to_seconds(deadline_of("vm")), 240, 6);
}

TEST_F(DefaultDeadlineTest, FollowsALaterAttemptThoughAnEarlierOneSentEverything) {
  add_vm("vm", "a", vm_spec(1_GiB));
  migrate("vm");
  wait(30s);
  host("a").change("vm", cluster::Change::CLOSE,
                   parse<cluster::Ending>("retry: true tally { sent_bytes: 1100000000 }"));
  wait(1s);
  report_progress("vm", "total_bytes: 1073741824 tally { sent_bytes: 1000 } at_ms: 31000 first_copy_for_ms: 1000");
  wait(25s);
  EXPECT_EQ(deadline_of("vm"), 2min);
  wait(10s);
  EXPECT_NEAR(to_seconds(deadline_of("vm")), 360, 6);
}

}  // namespace
}  // namespace baton::control
