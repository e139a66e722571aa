// The smallest world in which a VM can move.
#include "tests/simulator/alone.h"

#include "tests/simulator/copy_checker.h"
#include "tests/simulator/gate_checker.h"
#include "tests/simulator/migration_checker.h"
#include "tests/simulator/operator.h"

namespace baton::simulator {
namespace {

constexpr Duration kTimeToBoot = 10s;
// The checker of migrations objects long before this.
constexpr Duration kLongest = 24h;

Scenario scenario_of(const Alone& alone) {
  Scenario scenario{.fleet = {.hosts = {{alone.link, alone.source}, {alone.link, alone.destination}},
                              .network = alone.network,
                              .tuning = alone.tuning},
                    .vms = {{.name = VmName{"vm"}, .spec = alone.spec, .first_host = "host-0"}},
                    .settings = alone.settings};
  for (const v1::DeviceGroup& group : alone.spec.devices()) {
    std::vector<std::string>& models = scenario.fleet.device_models;
    if (std::ranges::count(models, group.model()) == 0) models.push_back(group.model());
  }
  return scenario;
}

}  // namespace

AloneResult migrate_alone(const Alone& alone, Tracing tracing) {
  const Scenario scenario = scenario_of(alone);
  const VmName& vm = scenario.vms.front().name;
  World world(scenario.fleet, alone.seed, tracing);
  GateChecker gates(world);
  CopyChecker copies(world);
  MigrationChecker migrations(world);
  Operator people(world, scenario);
  const auto& recorded = world.records.migrations;

  world.run_until([&] { return world.records.hosts.size() == 2; }, kTimeToBoot);
  people.keep_vms();
  world.run_until([&] { return copies.running_on(vm).has_value(); }, kTimeToBoot);
  people.migrate(vm);
  world.run_until([&] { return people.idle(); }, kTimeToBoot);
  if (recorded.empty()) return {.violation = world.log.violation().value_or("the VM or its migration was refused")};

  world.run_until([&] { return is_finished(recorded.begin()->second); }, kLongest);
  // The source's tally comes a moment later.
  world.run_for(1s);
  return {recorded.begin()->second, world.log.violation()};
}

}  // namespace baton::simulator
