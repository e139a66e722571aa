// Open bugs in which a controller must act before it can know which of two cases it has. Each test names its entry in
// journal/bugs, and expects the wrong outcome of the case that loses.
#include <gtest/gtest-spi.h>

#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

const std::string kHostB = "selector { hosts: 'b' } ";

// A VM is on its way to "b", and would have nowhere to go from there. A dry run has just said so.
class ArrivalAfterADryRun : public DrainTest {
 protected:
  void SetUp() override {
    DrainTest::SetUp();
    add_vm("vm", "a");
    call(&Api::cordon_hosts, "selector { hosts: 'a' } reason: 'test'").value();
    migrate("vm", "destination: 'b'");
    foretold = call(&Api::start_drain, kHostB + "dry_run: true").value().vms_blocked();
  }

  uint32_t blocked_in_the_drain() {
    const std::string name = start_drain(kHostB);
    wait(5s);
    return drain(name).vms_blocked();
  }

  uint32_t foretold = 0;
};

TEST_F(ArrivalAfterADryRun, TheDryRunWasRightIfTheVmLandsFirst) {
  complete("vm");
  EXPECT_EQ(blocked_in_the_drain(), foretold);
}

// dry-run-fails-where-the-drain-would-finish.md
TEST_F(ArrivalAfterADryRun, TheDryRunWasRightIfTheDrainBeginsFirst) {
  const uint32_t blocked = blocked_in_the_drain();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(blocked, foretold), "foretold");
}

// late-attempt-lands-on-a-cordoned-host.md
TEST_F(DrainTest, ACordonKeepsOffAVmThatHasNoTimeToStartAgain) {
  add_destinations(1, 1);
  add_vm("vm", "a");
  migrate("vm", "settings { deadline_ms: 10000 }");
  const std::string cordoned = record("vm").attempt().destination();
  wait(3s);
  call(&Api::cordon_hosts, "selector { hosts: '" + cordoned + "' } reason: 'test'").value();
  wait(1s);
  complete_all();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(record("vm").owner(), cordoned), "cordoned");
}

// attaching-hosts-hide-a-dead-one.md
TEST_F(DrainTest, ADeadHostIsMissedAsSoonWhileOthersKeepAttaching) {
  constexpr int kOthers = 100;
  for (int i = 0; i < kOthers; ++i) add_host(fmt::format("n{}", i), {.rack = "old"});
  wait(10s);
  const auto time_to_miss = [&](const std::string& name, bool others_restart) {
    const Time died = queue.now();
    host(name).go_silent();
    const auto is_up = [&] { return call(&Api::get_host, named(name)).value().state() == v1::Host::UP; };
    for (int i = 0; is_up() && queue.now() < died + 60s; ++i) {
      if (others_restart) host(fmt::format("n{}", i % kOthers)).restart();
      wait(10ms);
    }
    return queue.now() - died;
  };
  const Duration usual = time_to_miss("a", /*others_restart=*/false);
  const Duration in_a_crowd = time_to_miss("b", /*others_restart=*/true);
  EXPECT_LT(in_a_crowd, 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(in_a_crowd, 2 * usual), "in_a_crowd");
}

}  // namespace
}  // namespace baton::control
