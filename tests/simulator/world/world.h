// A whole simulated fleet: hosts, controllers, a store and a network, all on one thread and one clock.
#pragma once

#include <deque>

#include "tests/simulator/world/host.h"
#include "tests/simulator/world/records.h"

namespace baton::simulator {

// The hosts of a fleet are numbered from 0.
std::string host_name(size_t number);

struct Fleet {
  struct HostPlan {
    Rate link;
    v1::Protocol protocol = v1::PROTOCOL_REUSABLE;
    uint32_t slots = 64;
    // Below `racks`. Hosts that name none are dealt out to the racks in turn.
    std::optional<uint32_t> rack;
    // 0 is no limit.
    Bytes memory;
    uint32_t devices_of_each_model = 0;
    uint32_t device_slots = 0;
    // The checkers know only the first, so it must get no VM.
    bool has_second_storage = false;
  };

  // They host devices of every model in `device_models`.
  std::vector<HostPlan> hosts;
  std::vector<std::string> device_models{"a1"};
  uint32_t racks = 1;
  // Of each rack. 0 is too wide to matter.
  Rate uplink;
  // Endless flows of tenants', each from the host of the first number to that of the second.
  std::vector<std::pair<size_t, size_t>> tenant_flows;
  uint32_t controllers = 1;
  // As in a large fleet.
  bool standby_streams = false;
  Network::Shape network;
  Duration store_latency = 1ms;
  transport::Tuning tuning;
  model::Options vms;
  uint64_t claims_per_deletion = storage::kClaimsPerDeletion;
};

class World {
 public:
  // Its machines start at once.
  World(const Fleet& fleet, uint64_t seed, Tracing tracing = {});

  Time now() const { return queue.now(); }
  void after(Duration delay, std::function<void()> task) { queue.at(now() + delay, std::move(task)); }
  // Runs the task now and then at that interval, for as long as it returns true.
  void repeat(std::function<Duration()> interval, std::function<bool()> task);
  Host& host(const HostName& name);
  // It is one of `hosts`, and is not staying away.
  bool is_present(const HostName& name) const;
  Host& pick_present_host();
  // docs/limits.md: the name of a host that is unknown goes to the first agent that asks.
  bool reserves_name_of(const Host& host) const;
  // False only for the last witness of a rollback. Any other is no witness from now on.
  bool may_lose_disk(const Host& host);

  // Both stop early if a promise is broken. `run_until` looks at `done` every few simulated milliseconds.
  void run_for(Duration time);
  bool run_until(const std::function<bool()>& done, Duration limit);
  // A hash of when every event so far happened.
  uint64_t fingerprint() const { return fingerprint_; }
  uint64_t events() const { return events_; }

  model::EventQueue queue;
  Random random;
  Log log;
  Witnesses witnesses;
  FaultHistory faults;
  Network network;
  MemoryStore store;
  Records records;
  SharedStorage::Files files;
  SharedStorage::Files second_files;
  // What each of the tenants' flows has delivered.
  std::vector<const Bytes*> tenant_bytes;
  // A rollback has yet to be noticed, and these voters could show it.
  std::set<HostName> rollback_witnesses;
  Directory<ControllerRun> controller_directory;
  // Needed once a host has a power device.
  PowerCalls power_calls;

 private:
  std::vector<Uplink> uplinks_;
  Directory<PeerLinks> host_directory_;
  uint64_t fingerprint_ = 0;
  uint64_t events_ = 0;

 public:
  // Last, so that they are destroyed before all that they use.
  std::deque<Controller> controllers;
  std::deque<Host> hosts;
};

}  // namespace baton::simulator
