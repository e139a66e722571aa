// Builds a fleet, and runs its clock.
#include "tests/simulator/world/world.h"

#include "base/check.h"

namespace baton::simulator {
namespace {

constexpr Duration kLookEvery = 20ms;
// A healthy run has far fewer.
constexpr uint64_t kMostEvents = 50'000'000;

size_t rack_of(const Fleet& fleet, size_t host) {
  return fleet.hosts[host].rack.value_or(host % fleet.racks);
}

host::Options agent_options(const Fleet& fleet, size_t number) {
  host::Options options{.tuning = fleet.tuning, .claims_per_deletion = fleet.claims_per_deletion};
  options.spec.set_name(host_name(number));
  options.spec.set_rack(fmt::format("rack-{}", rack_of(fleet, number)));
  options.spec.set_peer_address(options.spec.name());
  options.spec.set_vm_slots(fleet.hosts[number].slots);
  options.spec.set_memory_bytes(fleet.hosts[number].memory.count());
  options.spec.set_device_slots(fleet.hosts[number].device_slots);
  if (const uint32_t count = fleet.hosts[number].devices_of_each_model; count > 0) {
    for (const std::string& model : fleet.device_models) (*options.spec.mutable_device_counts())[model] = count;
  }
  options.spec.set_version("0.3.0");
  options.spec.set_protocol(fleet.hosts[number].protocol);
  options.spec.mutable_device_models()->Assign(fleet.device_models.begin(), fleet.device_models.end());
  for (uint32_t i = 0; i < fleet.controllers; ++i) options.controllers.push_back(fmt::format("ctl-{}", i));
  return options;
}

}  // namespace

std::string host_name(size_t number) {
  return fmt::format("host-{}", number);
}

World::World(const Fleet& fleet, uint64_t seed, Tracing tracing)
    : random(seed),
      log(queue, tracing),
      network(queue, fleet.network, random.bits()),
      store(queue, random.bits()),
      records(store, witnesses, log) {
  store.create_cluster();
  files[storage::kClusterIdFile] = second_files[storage::kClusterIdFile] = MemoryStore::kCluster.value;
  store.weather.latency = fleet.store_latency;
  for (uint32_t i = 0; i < fleet.controllers; ++i) {
    const ControllerSurroundings around{queue, network,     controller_directory, store,
                                        log,   power_calls, fleet.standby_streams};
    controllers.emplace_back(around, fmt::format("ctl-{}", i), random.bits()).start();
  }
  for (size_t i = 0; i < fleet.hosts.size(); ++i) {
    const Host::Surroundings around{queue,
                                    network,
                                    host_directory_,
                                    controller_directory,
                                    witnesses,
                                    faults,
                                    log,
                                    fleet.hosts[i].has_second_storage ? second_files : files};
    hosts.emplace_back(around, agent_options(fleet, i), fleet.vms, fleet.hosts[i].link, random.bits()).start_agent();
  }
  if (fleet.uplink.known()) uplinks_.resize(fleet.racks, Uplink{fleet.uplink});
  for (size_t i = 0; i < hosts.size() && !uplinks_.empty(); ++i) hosts[i].node().uplink = &uplinks_[rack_of(fleet, i)];
  for (const auto& [from, to] : fleet.tenant_flows) {
    tenant_bytes.push_back(&network.add_tenant_flow(hosts.at(from).node(), hosts.at(to).node()));
  }
}

void World::repeat(std::function<Duration()> interval, std::function<bool()> task) {
  if (!task()) return;
  const Duration delay = interval();
  after(delay, [this, interval = std::move(interval), task = std::move(task)]() mutable {
    repeat(std::move(interval), std::move(task));
  });
}

Host& World::host(const HostName& name) {
  const auto found = std::ranges::find(hosts, name, &Host::name);
  BATON_CHECK(found != hosts.end());
  return *found;
}

bool World::is_present(const HostName& name) const {
  const auto found = std::ranges::find(hosts, name, &Host::name);
  return found != hosts.end() && !found->away();
}

Host& World::pick_present_host() {
  Host& host = random.pick(hosts);
  return host.away() ? pick_present_host() : host;
}

bool World::reserves_name_of(const Host& host) const {
  return records.hosts.contains(host.name().value);
}

bool World::may_lose_disk(const Host& host) {
  if (rollback_witnesses.size() == 1 && rollback_witnesses.contains(host.name())) return false;
  rollback_witnesses.erase(host.name());
  return true;
}

void World::run_for(Duration time) {
  const Time limit = now() + time;
  while (!log.violation() && queue.run_one(limit)) {
    fingerprint_ = model::mix(fingerprint_, static_cast<uint64_t>(now().time_since_epoch().count()));
    if (++events_ == kMostEvents) log.violate("progress", "something is spinning: {} events have run", events_);
  }
  if (!log.violation()) queue.run_until(limit);
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  for (const Time end = now() + limit; !log.violation() && !done(); run_for(kLookEvery)) {
    if (now() >= end) return false;
  }
  return !log.violation();
}

}  // namespace baton::simulator
