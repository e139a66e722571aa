// baton-drain-study: times simulated drains of drawn fleets against their floors, to compare two versions of a rule.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cmath>

#include "tests/simulator/scenarios/stage.h"

namespace baton::simulator {
namespace {

constexpr Duration kLimit = 150s;

struct Drawn {
  Scenario scenario;
  size_t sources = 0;
  bool at_once = false;
  // Not 0: that far into the floor, the link of a host that is in a migration becomes this many times slower.
  double fault_at = 0;
  double slowdown = 1;
  // Not 0: all agents are stopped for this part of the time, in spells of about that length.
  double stopped_part = 0;
  Duration spell{};
};

struct Outcome {
  double over_floor = 0;
  uint32_t attempts_lost = 0;
  size_t unmoved = 0;
  Duration longest_pause{};
  double sent_over_state = 0;
};

class Dice {
 public:
  explicit Dice(uint64_t seed) : random_(seed) {}
  size_t count(size_t least, size_t most) { return least + random_.below(most - least + 1); }
  // Log-uniform.
  double number(double least, double most) {
    return least * std::pow(most / least, static_cast<double>(random_.below(1000)) / 1000);
  }
  bool chance(double of) { return random_.chance(of); }

 private:
  Random random_;
};

Bytes mib(double count) {
  return 4_KiB * static_cast<uint64_t>(std::ceil(count * 256));
}

void add_devices(v1::VmSpec& spec, Dice& dice, double state_mib, double load_s) {
  v1::DeviceGroup& devices = *spec.add_devices();
  devices.set_count(4);
  devices.set_model("a1");
  devices.set_initial_bytes(mib(state_mib / 40).count());
  devices.set_state_bytes(mib(state_mib / 4).count());
  devices.set_final_bytes(mib(state_mib / 400).count());
  devices.mutable_behaviour()->set_load_ms(dice.number(50, 120));
  devices.mutable_behaviour()->set_dirty_bytes_per_s(mib(state_mib / 4).real() / 100);
  if (load_s > 0) devices.mutable_behaviour()->set_bulk_load_bytes_per_s(mib(state_mib / 4).real() / load_s);
  devices.set_can_regrow(true);
}

Drawn draw(const std::string& shape, uint64_t seed) {
  Dice dice(seed);
  const bool few = shape == "devices" || (shape.starts_with("slow") && dice.chance(0.5));
  Drawn drawn{.sources = few ? dice.count(1, 2) : dice.count(1, 10), .at_once = dice.chance(0.5)};
  Fleet& fleet = drawn.scenario.fleet;
  const Rate link{mib(dice.number(10, 60)).real()};
  const auto racks = static_cast<uint32_t>(dice.count(1, 3));
  fleet.racks = racks + 2;
  fleet.hosts.resize(drawn.sources, {.link = link, .slots = 256, .rack = 0});
  for (size_t i = dice.count(2, drawn.sources + 4); i > 0; --i)
    fleet.hosts.push_back({.link = link, .slots = 256, .rack = 1 + i % racks});
  if (shape == "uneven") {
    const Rate thin{link.bytes_per_s / dice.number(2, 10)};
    fleet.hosts.resize(fleet.hosts.size() + dice.count(1, 4), {.link = thin, .slots = 256, .rack = racks + 1});
  } else if (shape == "tenants" || dice.chance(0.5)) {
    fleet.uplink = {link.bytes_per_s * dice.number(1, 4)};
  }
  if (shape == "tenants") {
    for (size_t i = 0; i < drawn.sources; ++i) fleet.tenant_flows.emplace_back(i, fleet.hosts.size() - 1 - i % 2);
  }
  fleet.network.queue = from_seconds(dice.number(0.002, 0.04));
  fleet.network.delay = from_seconds(dice.number(0.00005, shape == "far" ? 0.02 : 0.002));
  if (shape.starts_with("slow")) {
    drawn.fault_at = dice.number(0.15, 0.8);
    drawn.slowdown = dice.number(5, shape == "slow-source" ? 10 : 60);
  }
  if (shape == "starved") {
    drawn.stopped_part = dice.number(0.2, 0.7);
    drawn.spell = from_seconds(dice.number(0.003, 0.03));
  }

  const double seconds = dice.number(3, 8);
  const size_t each = shape == "devices" ? dice.count(2, 8) : few ? dice.count(1, 3) : dice.count(3, 12);
  const double device_share = shape == "devices" ? dice.number(0.15, 0.8) : 0.4;
  const double load_s = shape == "devices" ? seconds * dice.number(0.4, 0.95) : 0;
  for (size_t i = 0; i < each * drawn.sources; ++i) {
    const double size = link.bytes_per_s * seconds / (1 << 20) / static_cast<double>(each) * dice.number(0.7, 1.4);
    const size_t source = std::min(i % drawn.sources, dice.chance(0.2) ? dice.count(0, drawn.sources) : SIZE_MAX);
    v1::VmSpec& spec = drawn.scenario.add_vm(host_name(source), mib(size * (1 - device_share))).spec;
    const double dirty = link.bytes_per_s * (shape == "busy" ? dice.number(0.005, 0.15) : 0.003);
    spec.mutable_behaviour()->set_dirty_bytes_per_s(dirty);
    spec.mutable_behaviour()->set_hot_fraction(0.3);
    add_devices(spec, dice, size * device_share, load_s);
  }
  return drawn;
}

// As the workloads' floor, but for the devices' time, which counts in full.
Duration floor_of(const Drawn& drawn, Bytes& all) {
  const Fleet& fleet = drawn.scenario.fleet;
  std::map<std::string, Bytes> by_source;
  Duration floor{};
  for (const Scenario::Vm& vm : drawn.scenario.vms) {
    const v1::DeviceGroup& devices = vm.spec.devices(0);
    const Bytes size{vm.spec.memory_bytes() + devices.count() * (devices.state_bytes() + devices.initial_bytes())};
    all += size;
    floor = std::max(floor, fleet.hosts[0].link.time_for(by_source[vm.first_host] += size));
    if (const Rate load{devices.behaviour().bulk_load_bytes_per_s()}; load.known())
      floor = std::max(floor, load.time_for(Bytes{devices.state_bytes()}));
  }
  std::map<uint32_t, Rate> by_rack;
  for (size_t i = drawn.sources; i < fleet.hosts.size(); ++i)
    by_rack[*fleet.hosts[i].rack].bytes_per_s += fleet.hosts[i].link.bytes_per_s;
  Rate into;
  for (const auto& [rack, links] : by_rack) into.bytes_per_s += lower(links, fleet.uplink).bytes_per_s;
  const double share = fleet.tenant_flows.empty() ? 1 : 0.5;
  return scaled(std::max(floor, lower(into, fleet.uplink).time_for(all)), 1 / share);
}

void slow_a_link(World& world, bool of_source, double slowdown) {
  for (const auto& [name, vm] : world.records.vms) {
    if (!vm.has_attempt()) continue;
    world.host(HostName{of_source ? vm.owner() : vm.attempt().destination()}).node().rate.bytes_per_s /= slowdown;
    return;
  }
}

// Every agent is stopped for a part of the time, in spells, as when its machine has too few processors.
void starve(World& world, Executor& agent, Duration spell, double part) {
  const auto draw = [&](Duration mean) { return scaled(mean, static_cast<double>(world.random.below(200) + 1) / 100); };
  const Duration running = draw(scaled(spell, (1 - part) / part));
  world.after(running, [&agent] { agent.hold(); });
  world.after(running + draw(spell), [&world, &agent, spell, part] {
    agent.release();
    starve(world, agent, spell, part);
  });
}

Outcome run(const std::string& shape, uint64_t seed) {
  const Drawn drawn = draw(shape, seed);
  Bytes state;
  const Duration floor = floor_of(drawn, state);
  Stage stage(drawn.scenario, seed);
  World& world = stage.world;
  v1::StartDrainRequest request;
  request.mutable_selector()->add_racks("rack-0");
  request.mutable_limits()->set_at_once(drawn.at_once);
  request.mutable_settings()->set_deadline_ms(to_ms(kLimit));
  const Time began = world.now();
  Client client(world, "drainer");
  client.change(&control::Api::start_drain, request);
  if (drawn.fault_at > 0)
    world.after(scaled(floor, drawn.fault_at), [&] { slow_a_link(world, shape == "slow-source", drawn.slowdown); });
  if (drawn.stopped_part > 0) {
    for (Host& host : world.hosts) starve(world, host.agent_executor(), drawn.spell, drawn.stopped_part);
  }
  const auto unmoved = [&] {
    return static_cast<size_t>(std::ranges::count_if(drawn.scenario.vms, [&](const Scenario::Vm& vm) {
      return world.records.vms.at(vm.name.value).owner() == vm.first_host;
    }));
  };
  world.run_until([&] { return unmoved() == 0; }, kLimit);
  Outcome outcome{.over_floor = to_seconds(world.now() - began) / to_seconds(floor), .unmoved = unmoved()};
  world.run_for(1s);
  for (const auto& [name, migration] : world.records.migrations) {
    outcome.attempts_lost += std::max(migration.attempts(), 1U) - 1;
    outcome.longest_pause = std::max(outcome.longest_pause, from_us(migration.tally().pause_us()));
    outcome.sent_over_state += Bytes{migration.tally().sent_bytes()}.real() / state.real();
  }
  return outcome;
}

void study(const std::string& shape, uint64_t first_seed, uint64_t seeds, bool each) {
  double logs = 0;
  double sent = 0;
  Outcome worst;
  Duration pauses{};
  size_t fleets_that_lost = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seeds; ++seed) {
    const Outcome outcome = run(shape, seed);
    if (each) fmt::print("  seed {}: {:.3f}, {} lost\n", seed, outcome.over_floor, outcome.attempts_lost);
    logs += std::log(outcome.over_floor);
    sent += outcome.sent_over_state;
    pauses += outcome.longest_pause;
    worst.over_floor = std::max(worst.over_floor, outcome.over_floor);
    worst.attempts_lost += outcome.attempts_lost;
    worst.unmoved += outcome.unmoved;
    fleets_that_lost += outcome.attempts_lost > 0;
  }
  const auto count = static_cast<double>(seeds);
  fmt::print("{:16} over floor {:.3f}, worst {:.2f}; sent {:.3f}; longest pause {:.1f} ms; {} lost in {}; {} unmoved\n",
             shape, std::exp(logs / count), worst.over_floor, sent / count, 1000 * to_seconds(pauses) / count,
             worst.attempts_lost, fleets_that_lost, worst.unmoved);
}

}  // namespace
}  // namespace baton::simulator

int main(int argc, char** argv) {
  const std::vector<std::string> known{"equal",   "uneven", "slow-destination", "slow-source", "busy", "devices",
                                       "tenants", "far",    "starved"};
  std::vector<std::string> shapes = known;
  uint64_t first_seed = 1;
  uint64_t seeds = 40;
  bool each = false;
  CLI::App app{"Prints, for each shape of fleet, means over its seeds."};
  app.add_option("shapes", shapes)->check(CLI::IsMember(known));
  app.add_option("--first-seed", first_seed);
  app.add_option("--seeds", seeds)->check(CLI::PositiveNumber);
  app.add_flag("--each", each, "Print every seed's result too");
  CLI11_PARSE(app, argc, argv);
  for (const std::string& shape : shapes) baton::simulator::study(shape, first_seed, seeds, each);
}
