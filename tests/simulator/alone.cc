// The smallest world in which a VM can move.
#include "tests/simulator/alone.h"

#include "tests/simulator/actors/operator.h"
#include "tests/simulator/checkers/checkers.h"

namespace baton::simulator {
namespace {

constexpr Duration kTimeToBoot = 10s;
// The checker of migrations objects long before this.
constexpr Duration kLongest = 24h;

// Holds one guest's own clock against the world's.
class GuestTimer final : public Witness {
 public:
  GuestTimer(World& world, VmName vm) : world_(world), vm_(std::move(vm)) { world.witnesses.add(*this); }

  void on_run(const Place& place, const model::Snapshot& /*state*/, std::string_view from) override {
    if (place.vm != vm_) return;
    if (from == "boot") booted_at_ = stopped_at_ = world_.now();
    last_pause_ = world_.now() - stopped_at_;
    host_ = place.host;
  }
  void on_stop(const Place& place, const model::Snapshot& /*state*/, AttemptNumber /*attempt*/) override {
    if (place.vm == vm_) stopped_at_ = world_.now();
  }

  Duration last_pause() const { return last_pause_; }
  Duration lost() const {
    const model::Process* process = world_.host(host_).vms().find(vm_);
    return process ? world_.now() - booted_at_ - from_us(process->snapshot().step) : Duration{};
  }

 private:
  World& world_;
  VmName vm_;
  HostName host_;
  Time booted_at_{};
  Time stopped_at_{};
  Duration last_pause_{};
};

Scenario scenario_of(const Alone& alone) {
  Scenario scenario{.fleet = {.hosts = {{alone.link, alone.source}, {alone.link, alone.destination}},
                              .network = alone.network,
                              .tuning = alone.tuning},
                    .settings = alone.settings};
  for (const v1::VmSpec& spec : alone.neighbours) {
    scenario.vms.push_back({VmName{fmt::format("neighbour-{}", scenario.vms.size())}, spec, host_name(0)});
  }
  scenario.vms.push_back({VmName{"vm"}, alone.spec, host_name(0)});
  for (const v1::DeviceGroup& group : alone.spec.devices()) {
    std::vector<std::string>& models = scenario.fleet.device_models;
    if (std::ranges::count(models, group.model()) == 0) models.push_back(group.model());
  }
  return scenario;
}

}  // namespace

AloneResult migrate_alone(const Alone& alone, Tracing tracing) {
  const Scenario scenario = scenario_of(alone);
  const VmName& vm = scenario.vms.back().name;
  World world(scenario.fleet, alone.seed, tracing);
  Checkers checkers(world);
  Operator people(world, scenario);
  GuestTimer timer(world, vm);
  if (alone.easy) checkers.migrations.expect_to_complete(vm);

  world.run_until([&] { return world.records.hosts.size() == 2; }, kTimeToBoot);
  people.keep_vms();
  for (const Scenario::Vm& each : scenario.vms) {
    world.run_until([&] { return checkers.copies.running_on(each.name).has_value(); }, kTimeToBoot);
  }
  for (const Scenario::Vm& each : scenario.vms) people.migrate(each.name);
  world.run_until([&] { return people.idle(); }, kTimeToBoot);
  const auto& recorded = world.records.migrations;
  const auto ours = std::ranges::find_if(recorded, [&](const auto& entry) { return vm.is(entry.second.vm()); });
  if (ours == recorded.end()) {
    return {.violation = world.log.violation().value_or("the VM or its migration was refused")};
  }

  world.run_until([&] { return is_finished(ours->second); }, kLongest);
  // The source's tally comes a moment later.
  world.run_for(1s);
  return {ours->second, world.log.violation(), timer.lost(), timer.last_pause()};
}

}  // namespace baton::simulator
