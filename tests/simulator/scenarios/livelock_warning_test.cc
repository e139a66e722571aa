// With a long deadline, a livelock is reported long before the migration is given up on.
#include <gmock/gmock.h>

#include "tests/simulator/scenarios/stage.h"
#include "tests/support/text_format.h"

namespace baton::simulator {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr Rate kLink = Rate::of(10_MiB, 1s);
// Each regrows before the other has loaded.
constexpr const char* kLivelocked = R"(
    memory_bytes: 1000000
    devices { count: 2 model: "a1" initial_bytes: 400000 can_regrow: true
              behaviour { load_ms: 300
                          regrow { bytes: 400000 chance: 1 every_ms: 400 stagger_ms: 200 device_driven: true } } })";

class LivelockWarning : public testing::Test {
 protected:
  void start(const std::string& spec) {
    Scenario scenario{.fleet = {.racks = 1}};
    scenario.fleet.hosts.resize(2, {.link = kLink});
    scenario.settings.set_deadline_ms(to_ms(30min));
    scenario.add_vm(host_name(0), {}).spec = parse<v1::VmSpec>(spec);
    scenario.add_vm(host_name(0), 100_MiB);
    stage.emplace(scenario, /*seed=*/1);
    client.emplace(stage->world, "tester");
    stage->people.migrate(vm_name(0));
    stage->world.run_for(1s);
    name = stage->world.records.migrations.begin()->first;
  }

  v1::Migration view_after(Duration time) {
    stage->world.run_for(time);
    v1::Migration view;
    client->get(&control::Api::get_migration, name,
                [&](const absl::StatusOr<v1::Migration>& answer) { view = answer.value(); });
    stage->world.run_until([&] { return client->unanswered() == 0; }, 10s);
    EXPECT_EQ(stage->world.log.violation(), std::nullopt);
    return view;
  }

  std::optional<Stage> stage;
  std::optional<Client> client;
  std::string name;
};

TEST_F(LivelockWarning, NamesTheDevicesWithinAMinuteAndLeavesTheLinkToOthers) {
  start(kLivelocked);
  const v1::Migration view = view_after(40s);
  EXPECT_EQ(view.state(), v1::Migration::RUNNING);
  EXPECT_THAT(view.waiting_for(), testing::AllOf(HasSubstr("probably livelocked"), HasSubstr("devices 0")));

  stage->people.migrate(vm_name(1));
  stage->world.run_for(scaled(kLink.time_for(100_MiB), 1.15));
  EXPECT_EQ(stage->world.records.vms.at(vm_name(1).value).owner(), host_name(1));

  EXPECT_EQ(view_after(15min).failure().reason(), v1::REASON_STALLED);
}

TEST_F(LivelockWarning, DoesNotKeepAVmFromMovingOnceItsStormHasPassed) {
  std::string spec = kLivelocked;
  start(spec.insert(spec.find("chance"), "times: 150 "));
  EXPECT_THAT(view_after(40s).waiting_for(), HasSubstr("probably livelocked"));
  EXPECT_EQ(view_after(30s).state(), v1::Migration::COMPLETED);
}

TEST_F(LivelockWarning, IsGivenForAGuestThatOutwritesItsLink) {
  start("memory_bytes: 30000000 behaviour { hot_fraction: 0.8 dirty_bytes_per_s: 1e11 }");
  EXPECT_THAT(view_after(90s).waiting_for(), testing::AllOf(HasSubstr("probably livelocked"), HasSubstr("dirties"),
                                                            HasSubstr("What would help: allow a pause of")));
}

TEST_F(LivelockWarning, IsNotGivenForALongCopyOrASlowLoad) {
  start(
      R"(memory_bytes: 600000000 devices { count: 1 model: "a1" initial_bytes: 1000 behaviour { load_ms: 150000 } })");
  for (int look = 0; look < 14; ++look) EXPECT_THAT(view_after(10s).waiting_for(), Not(HasSubstr("livelock")));
  EXPECT_EQ(view_after(80s).state(), v1::Migration::COMPLETED);
}

}  // namespace
}  // namespace baton::simulator
