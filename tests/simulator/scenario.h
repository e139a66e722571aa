// What a seed stands for: a fleet, its VMs, and how long and how hard they are tried.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

// The VMs of a scenario are numbered from 0.
VmName vm_name(size_t number);

struct Scenario {
  struct Vm {
    VmName name;
    v1::VmSpec spec;
    // Empty: the service chooses.
    std::string first_host;
    // It can move between any two hosts, with time to spare.
    bool easy = false;
    // The mean gap between its client's writes; absent if it has no client.
    std::optional<Duration> write_every;
    v1::VmPolicy policy;
  };

  // An idle one, with no devices.
  Vm& add_vm(std::string first_host, Bytes memory);

  Fleet fleet;
  std::vector<Vm> vms;
  v1::Settings settings;
  // Not 0: operators now and then cap a host, a rack or a drain at this or more, or lift the cap.
  Rate lowest_cap;
  // The last few of the fleet's hosts, which stay away for much of a trial. See absences.h.
  size_t spare_hosts = 0;
  bool has_liar = false;
  bool has_last_resorts = false;
  // For how long operators ask for things, and faults strike.
  Duration storm{};
  Duration request_every{};
};

// `unreliable`: the chance of spare hosts, and that of a liar.
Scenario draw_scenario(uint64_t seed, double unreliable);
// Makes many of its VMs unable to move live, and has most of all VMs allow a long pause or a restart.
Scenario with_last_resorts(Scenario scenario, uint64_t seed);
void draw_last_resort(Random& random, v1::VmPolicy& policy);

}  // namespace baton::simulator
