// An attempt whose precopy begins when much of its deadline has gone.
#include <gtest/gtest.h>

#include "tests/simulator/scenarios/stage.h"
#include "tests/support/text_format.h"

namespace baton::simulator {
namespace {

TEST(LateAttempt, IsGivenTimeToSeeAShortStormPass) {
  Scenario scenario{.fleet = {.racks = 2, .controllers = 1}};
  scenario.fleet.hosts.resize(2, {.link = Rate::of(10_MiB, 1s)});
  scenario.fleet.vms.launch_time = 3s;
  scenario.settings.set_deadline_ms(10'000);
  scenario.settings.set_max_throttle_percent(0);
  *scenario.add_vm(host_name(0), 4_KiB).spec.add_devices() = parse<v1::DeviceGroup>(R"(
      count: 1 model: "a1" initial_bytes: 4096 can_regrow: true
      behaviour { load_ms: 550 regrow { bytes: 4096 on: ACK_IN_FLIGHT chance: 1 times: 5 } })");
  Stage stage(scenario, /*seed=*/1);
  stage.people.migrate(vm_name(0));
  stage.world.run_for(10s);
  stage.expect_completed(1);
}

}  // namespace
}  // namespace baton::simulator
