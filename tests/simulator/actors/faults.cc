// The kinds of fault: those of docs/workloads.md, and some that real processes cannot be given on demand.
#include "tests/simulator/actors/faults.h"

#include <array>

#include "hypervisor/device_limits.h"

namespace baton::simulator {
namespace {

using Undo = FaultKind::Undo;
using Hits = FaultKind::Hits;

Undo undone_by(std::function<void()> undo) {
  return [undo = std::move(undo)](const std::function<void()>& healed) {
    undo();
    healed();
  };
}

Undo over_at_once() {
  return undone_by([] {});
}

// In force for as long as the count is above zero.
Undo counted(int& count) {
  ++count;
  return undone_by([&count] { --count; });
}

Undo held(const std::vector<Executor*>& executors) {
  for (Executor* executor : executors) executor->hold();
  return undone_by([executors] {
    for (Executor* executor : executors) executor->release();
  });
}

using Ways = std::vector<std::pair<Node*, Node*>>;

Undo cut(Network& network, const Ways& ways) {
  for (const auto& [from, to] : ways) network.cut(*from, *to);
  return undone_by([&network, ways] {
    for (const auto& [from, to] : ways) network.heal(*from, *to);
  });
}

// Both ways, between the node and each of those machines.
template <typename Machines>
Ways around(Node& node, Machines& machines, Ways ways = {}) {
  for (auto& machine : machines) {
    ways.emplace_back(&node, &machine.node());
    ways.emplace_back(&machine.node(), &node);
  }
  return ways;
}

Undo restart_later(Host& host) {
  return undone_by([&host] { host.start_agent(); });
}

Undo kill(const Target& at) {
  at.host.stop_agent();
  return restart_later(at.host);
}

Undo crash(const Target& at) {
  at.host.crash(/*power_lost=*/false);
  return restart_later(at.host);
}

Undo power_loss(const Target& at) {
  at.host.crash(/*power_lost=*/true);
  return restart_later(at.host);
}

Undo empty_disk(const Target& at) {
  if (at.world.may_lose_disk(at.host)) at.host.wipe_disk();
  return crash(at);
}

// The host is fenced. Some time later a new machine may take its name, and must if it is one of the first two.
Undo destroy(const Target& at) {
  if (!at.world.may_lose_disk(at.host)) return power_loss(at);
  at.host.wipe_disk();
  at.host.crash(/*power_lost=*/true);
  at.host.replace_machine();
  return [at](const std::function<void()>& healed) {
    at.people.fence(at.host.name(), [at, healed] {
      const bool needed = &at.host == &at.world.hosts[0] || &at.host == &at.world.hosts[1];
      if (!needed && at.world.random.chance(0.1)) {
        at.host.retire();
        at.people.keep_fenced(at.host.name());
        return healed();
      }
      at.world.after(at.world.random.spread(10ms, 10s), [at, healed] { restart_later(at.host)(healed); });
    });
  };
}

Undo destroy_both(const Target& at) {
  const Undo first = destroy(at);
  const Undo second = destroy({at.world, at.people, at.peer, at.host, at.vm, at.controller});
  return [first, second](const std::function<void()>& healed) {
    const auto one_healed = [left = std::make_shared<int>(2), healed] {
      if (--*left == 0) healed();
    };
    first(one_healed);
    second(one_healed);
  };
}

Undo kill_vm(const Target& at) {
  at.host.kill_vm(at.vm);
  return over_at_once();
}

// Half of them last long enough to be noticed, however brief the other faults of the run are.
Undo hang_device(const Target& at) {
  Undo wake = undone_by(at.host.vms().hang_device(at.vm, at.world.random.bits()));
  if (at.world.random.chance(0.5)) return wake;
  return [at, wake](const std::function<void()>& healed) {
    at.world.after(2 * hypervisor::kDeviceHungAfter, [wake, healed] { wake(healed); });
  };
}

// A real agent dials again at once, unless its host is starved.
Undo close_channel(const Target& at) {
  const std::function<void()> redial = at.host.vms().close_channel(at.vm);
  if (at.world.random.chance(0.3)) return undone_by(redial);
  redial();
  return over_at_once();
}

// Which of its processes wakes first is up to the kernel.
Undo pause(const Target& at) {
  std::vector executors{&at.host.agent_executor(), &at.host.vm_executor()};
  if (at.world.random.chance(0.5)) std::swap(executors[0], executors[1]);
  return held(executors);
}

Undo pause_agent(const Target& at) {
  return held({&at.host.agent_executor()});
}

Undo pause_vms(const Target& at) {
  return held({&at.host.vm_executor()});
}

Undo cut_off(const Target& at) {
  return cut(at.world.network, around(at.host.node(), at.world.hosts, around(at.host.node(), at.world.controllers)));
}

Undo cut_peer(const Target& at) {
  return cut(at.world.network, {{&at.host.node(), &at.peer.node()}, {&at.peer.node(), &at.host.node()}});
}

Undo cut_one_way(const Target& at) {
  return cut(at.world.network, {{&at.host.node(), &at.peer.node()}});
}

Undo cut_from_controllers(const Target& at) {
  Ways ways = around(at.host.node(), at.world.controllers);
  if (at.world.random.chance(0.5)) std::erase_if(ways, [&](const auto&) { return at.world.random.chance(0.5); });
  return cut(at.world.network, ways);
}

Undo reset(const Target& at) {
  at.host.reset_connections();
  return over_at_once();
}

// Links break again and again, at either end, and often while an attempt is resuming on them.
Undo flap(const Target& at) {
  const auto flapping = std::make_shared<bool>(true);
  const Duration longest_gap = at.world.random.spread(20ms, 1s);
  at.world.repeat([at, longest_gap] { return at.world.random.spread(1ms, longest_gap); },
                  [at, flapping] {
                    if (*flapping) (at.world.random.chance(0.5) ? at.host : at.peer).reset_links();
                    return *flapping;
                  });
  return undone_by([flapping] { *flapping = false; });
}

// By a power of two, which can be undone exactly.
Undo slow_link(const Target& at) {
  double& rate = at.host.node().rate.bytes_per_s;
  constexpr double kSlowAlready = 2e6;
  const double factor = rate < kSlowAlready ? 1 : at.world.random.one_of({4, 16, 64});
  rate /= factor;
  // What was queued at the slow rate still leaves at that rate.
  return [at, &rate, factor](const std::function<void()>& healed) {
    rate *= factor;
    at.world.queue.at(std::max(at.host.node().sending_until, at.host.node().receiving_until), healed);
  };
}

Undo lose_packets(const Target& at) {
  at.host.node().loss += 0.125;
  return undone_by([at] { at.host.node().loss -= 0.125; });
}

// The attempt that it spoils may begin later, so that is noted as a fault of its own.
Undo corrupt(const Target& at) {
  at.host.corrupt_next_chunk([at] { at.world.faults.end(at.world.faults.begin(at.host.name()), at.world.now()); });
  return undone_by([at] { at.host.corrupt_next_chunk(nullptr); });
}

Undo garble_estimates(const Target& at) {
  return counted(at.host.garbling);
}

Undo run_out_of_memory(const Target& at) {
  return counted(at.host.short_of_memory);
}

// The VM's process dies, on a host that can start no other.
Undo fail_starts(const Target& at) {
  at.host.kill_vm(at.vm);
  return counted(at.host.broken);
}

Undo hang_mount(const Target& at) {
  return held({&at.host.storage().server()});
}

// For both ends of a migration.
Undo hang_storage(const Target& at) {
  return held({&at.host.storage().server(), &at.peer.storage().server()});
}

Undo storage_weather(const Target& at) {
  SharedStorage::Weather& weather = at.host.storage().weather;
  weather = {.latency = at.world.random.spread(1ms, 500ms), .unknown = at.world.random.one_of({0.0, 0.3, 0.7, 1.0})};
  return undone_by([&weather] { weather = {}; });
}

Undo clone_host(const Target& at) {
  if (at.world.reserves_name_of(at.host)) at.host.start_clone();
  return undone_by([at] { at.host.stop_clone(); });
}

Undo crash_controller(const Target& at) {
  at.controller.stop(/*power_lost=*/at.world.random.chance(0.5));
  return undone_by([at] { at.controller.start(); });
}

Undo pause_controller(const Target& at) {
  return held({&at.controller.executor()});
}

Undo cut_off_controller(const Target& at) {
  Node& node = at.controller.node();
  Ways ways = around(node, at.world.controllers);
  return cut(at.world.network, at.world.random.chance(0.7) ? around(node, at.world.hosts, ways) : ways);
}

Undo cut_controller_from_store(const Target& at) {
  at.controller.cut_from_store(true);
  return undone_by([at] { at.controller.cut_from_store(false); });
}

// Only a controller can read a wall clock: no port gives one to an agent or a VM.
Undo clock_step(const Target& at) {
  const Duration step = draw_clock_error(at.world.random);
  at.controller.wall_error += step;
  return undone_by([at, step] { at.controller.wall_error -= step; });
}

Undo store_outage(const Target& at) {
  at.world.store.set_down(true);
  return undone_by([at] { at.world.store.set_down(false); });
}

Undo control_plane_power_loss(const Target& at) {
  for (Controller& controller : at.world.controllers) controller.stop(/*power_lost=*/true);
  at.world.store.set_down(true);
  return undone_by([at] {
    at.world.store.set_down(false);
    for (Controller& controller : at.world.controllers) controller.start();
  });
}

Undo store_weather(const Target& at) {
  MemoryStore::Weather& weather = at.world.store.weather;
  const auto some = [&at] { return at.world.random.one_of({0.0, 0.05, 0.3}); };
  weather = {.latency = weather.latency,
             .lost_replies = some(),
             .lost_requests = some(),
             .late_requests = some(),
             .lagging = some()};
  return undone_by([&weather] { weather = {.latency = weather.latency}; });
}

// For a while every write is late. Then a process dies, and its writes land among those of its successor.
Undo orphan_writes(const Target& at) {
  MemoryStore::Weather& weather = at.world.store.weather;
  weather = {.latency = weather.latency, .late_requests = 1, .earliness = 300ms, .lateness = 2s};
  return [at, &weather](const std::function<void()>& healed) {
    weather = {.latency = weather.latency};
    at.world.random.one_of({kill_vm, kill_vm, kill, crash})(at)(healed);
  };
}

constexpr std::array kKinds = std::to_array<FaultKind>({
    {"kill", Hits::kHost, kill},
    {"crash", Hits::kHost, crash},
    {"power_loss", Hits::kHost, power_loss},
    {"empty_disk", Hits::kHost, empty_disk},
    {"destroy", Hits::kHost, destroy},
    {"destroy_both", Hits::kHostAndPeer, destroy_both},
    {"kill_vm", Hits::kHost, kill_vm},
    {"hang_device", Hits::kHost, hang_device},
    {"close_channel", Hits::kHost, close_channel},
    {"pause", Hits::kHost, pause},
    {"pause_agent", Hits::kHost, pause_agent},
    {"pause_vms", Hits::kHost, pause_vms},
    {"cut_off", Hits::kHost, cut_off},
    {"cut_peer", Hits::kHostAndPeer, cut_peer},
    {"cut_one_way", Hits::kHostAndPeer, cut_one_way},
    {"cut_from_controllers", Hits::kHost, cut_from_controllers},
    {"reset", Hits::kHost, reset},
    {"flap", Hits::kHostAndPeer, flap},
    {"slow_link", Hits::kHost, slow_link},
    {"lose_packets", Hits::kHost, lose_packets},
    {"corrupt", Hits::kHost, corrupt},
    {"garble_estimates", Hits::kHost, garble_estimates},
    {"run_out_of_memory", Hits::kHost, run_out_of_memory},
    {"fail_starts", Hits::kHost, fail_starts},
    {"hang_mount", Hits::kHost, hang_mount},
    {"hang_storage", Hits::kHostAndPeer, hang_storage},
    {"storage_weather", Hits::kHost, storage_weather},
    {"clone_host", Hits::kNothing, clone_host},
    {"orphan_writes", Hits::kHostAndControlPlane, orphan_writes},
    {"crash_controller", Hits::kControlPlane, crash_controller},
    {"pause_controller", Hits::kControlPlane, pause_controller},
    {"cut_off_controller", Hits::kControlPlane, cut_off_controller},
    {"cut_controller_from_store", Hits::kControlPlane, cut_controller_from_store},
    {"clock_step", Hits::kNothing, clock_step},
    {"store_outage", Hits::kControlPlane, store_outage},
    {"store_weather", Hits::kControlPlane, store_weather},
    {"control_plane_power_loss", Hits::kControlPlane, control_plane_power_loss},
});

}  // namespace

std::span<const FaultKind> fault_kinds() {
  return kKinds;
}

}  // namespace baton::simulator
