// Who gets the next place under the fleet's limit on migrations, and what counts toward a drain's own.
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using testing::ElementsAre;
using testing::SizeIs;
using testing::StartsWith;

class FleetLimitTest : public Rig {
 protected:
  void start(uint32_t limit) {
    start_controller({.fleet_limit = limit});
    for (const char* name : {"a", "b", "c", "to"}) add_host(name);
  }
  // Completes one migration at a time, at moments that fall everywhere between the planner's regular looks.
  std::vector<std::string> order_of_moves() {
    std::vector<std::string> order;
    for (; !open_attempts().empty(); wait(370ms)) complete(order.emplace_back(open_attempts()[0].name()));
    return order;
  }
};

TEST_F(FleetLimitTest, AnEmergencyDrainTakesEveryPlaceThatItCanUse) {
  start(1);
  add_vms(4, "a");
  add_vms(4, "b");
  for (const char* vm : {"a-vm2", "a-vm0", "a-vm3", "a-vm1"}) migrate(vm, "destination: 'to'");
  start_drain("selector { hosts: 'b' } limits { parallel: 1 } overrides { emergency: true }");
  const auto drained = StartsWith("b-");
  EXPECT_THAT(order_of_moves(), ElementsAre("a-vm2", drained, drained, drained, drained, "a-vm0", "a-vm3", "a-vm1"));
}

TEST_F(FleetLimitTest, ADrainStandsBetweenTheMigrationsOfHigherAndLowerPriority) {
  start(1);
  add_vms(4, "a");
  add_vms(2, "b");
  migrate("a-vm0", "destination: 'to'");
  migrate("a-vm1", "destination: 'to' priority: -1");
  start_drain("selector { hosts: 'b' }");
  migrate("a-vm2", "priority: 1");
  migrate("a-vm3", "priority: 2");
  EXPECT_THAT(order_of_moves(), ElementsAre("a-vm0", "a-vm3", "a-vm2", StartsWith("b-"), StartsWith("b-"), "a-vm1"));
}

TEST_F(FleetLimitTest, ADrainKeepsNoPlaceThatItCannotUse) {
  start(2);
  add_vms(1, "a");
  add_vms(3, "b");
  add_vms(1, "c");
  start_drain("selector { hosts: 'b' } limits { parallel: 1 } overrides { emergency: true }");
  migrate("a-vm0", "destination: 'to'");
  wait(1s);
  ASSERT_TRUE(record("a-vm0").has_attempt());
  start_drain("selector { hosts: 'c' }");
  complete("a-vm0");
  wait(1s);
  EXPECT_TRUE(record("c-vm0").has_attempt());
}

TEST_F(FleetLimitTest, AnUndrainedHostsMigrationCountsTowardItsDrainUntilItHasEnded) {
  start(10);
  for (const char* name : {"a", "b"}) add_vms(1, name);
  start_drain("selector { hosts: ['a', 'b'] } limits { parallel: 1 }");
  const cluster::VmRecord first = open_attempts().at(0);
  call(&Api::undrain_hosts, "selector { hosts: '" + first.owner() + "' }").value();
  wait(1s);
  ASSERT_THAT(open_attempts(), SizeIs(1));
  fail(first.name(), v1::REASON_CANCELLED, /*retry=*/false);
  wait(1s);
  EXPECT_NE(open_attempts().at(0).name(), first.name());
}

}  // namespace
}  // namespace baton::control
