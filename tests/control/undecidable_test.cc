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
    const v1::Drain dry_run = call(&Api::start_drain, kHostB + "dry_run: true").value();
    foretold = dry_run.vms_blocked();
    EXPECT_THAT(dry_run.blockers(0).failure().detail(), testing::HasSubstr("once it has landed on host b"));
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

}  // namespace
}  // namespace baton::control
