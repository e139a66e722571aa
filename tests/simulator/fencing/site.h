// A simulated fleet whose hosts have power devices, and one VM each to begin with.
#pragma once

#include <gmock/gmock.h>

#include "tests/simulator/actors/faults.h"
#include "tests/simulator/fencing/power_grid.h"
#include "tests/simulator/scenarios/stage.h"
#include "tests/support/text_format.h"

namespace baton::simulator {

inline Scenario fleet_of(size_t hosts, uint32_t racks = 1, uint32_t slots = 8) {
  Scenario scenario;
  scenario.fleet.hosts.resize(hosts, {.link = Rate::of(100_MiB, 1s), .slots = slots});
  scenario.fleet.racks = racks;
  scenario.fleet.controllers = 2;
  for (size_t i = 0; i < hosts; ++i) scenario.add_vm(host_name(i), 1_MiB).write_every = 5s;
  return scenario;
}

template <typename Response>
absl::StatusOr<Response> await(World& world, auto start) {
  const auto answer = std::make_shared<std::optional<absl::StatusOr<Response>>>();
  start(control::Reply<Response>([answer](absl::StatusOr<Response> response) { *answer = std::move(response); }));
  world.run_until([&] { return answer->has_value(); }, 60s);
  return answer->value_or(absl::DeadlineExceededError("no answer"));
}

struct Site : Stage {
  static constexpr Duration kWait = 15s;

  explicit Site(Scenario to_play, const std::string& policy = "", uint64_t seed = 1) : Stage(std::move(to_play), seed) {
    auto settings = parse<v1::FencingPolicy>(policy);
    if (!settings.has_wait_ms()) settings.set_wait_ms(to_ms(kWait));
    grid.install(settings);
  }
  ~Site() { EXPECT_EQ(world.log.violation(), std::nullopt); }

  // Returns its undoing.
  std::function<void()> strike(std::string_view fault, size_t host = 0) {
    const FaultKind& kind = *std::ranges::find(fault_kinds(), fault, &FaultKind::name);
    Host& target = world.hosts[host];
    Host& peer = world.hosts[(host + 1) % world.hosts.size()];
    const bool hits_host = kind.hits != FaultKind::Hits::kControlPlane;
    const size_t number = world.faults.begin(hits_host ? target.name() : FaultHistory::kControlPlane);
    world.log.trace("fault", "{} strikes {}", kind.name, target.name().value);
    return [this, number, undo = kind.strike({world, people, target, peer, vm_name(host), planner()})] {
      undo([this, number] { world.faults.end(number, world.now()); });
    };
  }

  Controller& planner() {
    const auto plans = [](Controller& each) { return each.run() && each.run()->core().stats().planner; };
    const auto found = std::ranges::find_if(world.controllers, plans);
    return found == world.controllers.end() ? world.controllers[0] : *found;
  }

  // Both wait for the answer.
  template <typename Response>
  Response get(void (control::Api::*method)(v1::GetRequest, control::Reply<Response>), const std::string& name) {
    return await<Response>(world, [&](auto reply) { client.get(method, name, reply); }).value_or(Response{});
  }
  template <typename Request, typename Response>
  absl::Status change(void (control::Api::*method)(const control::Caller&, Request, control::Reply<Response>),
                      const std::string& request) {
    return await<Response>(world, [&](auto reply) { client.change(method, parse<Request>(request), reply); }).status();
  }

  const cluster::HostRecord& record(size_t host) const { return world.records.hosts.at(host_name(host)); }
  v1::HostPower::Hold hold_on(size_t host) { return get(&control::Api::get_host, host_name(host)).power().hold(); }
  // Whether the VM that began on that host runs on another.
  bool has_moved(size_t vm) const {
    const auto host = checkers.copies.running_on(vm_name(vm));
    return host && *host != HostName{scenario.vms[vm].first_host};
  }
  bool moves_within(size_t vm, Duration limit) {
    return world.run_until([&] { return has_moved(vm); }, limit);
  }

  PowerGrid grid{world};
  Client client{world, "site"};
};

inline void expect_held(Site& site, size_t host, v1::HostPower::Hold hold) {
  site.world.run_for(4 * Site::kWait);
  EXPECT_EQ(v1::HostPower::Hold_Name(site.hold_on(host)), v1::HostPower::Hold_Name(hold));
  EXPECT_EQ(std::ranges::count(site.grid.cuts_sent, host_name(host)), 0);
  EXPECT_FALSE(site.record(host).fenced());
}

}  // namespace baton::simulator
