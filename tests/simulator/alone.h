// One migration between two hosts, with no fault: for studies of convergence.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

struct Alone {
  v1::VmSpec spec;
  // VMs whose migrations start just before, over the same link.
  std::vector<v1::VmSpec> neighbours;
  Rate link;
  v1::Settings settings;
  v1::Protocol source = v1::PROTOCOL_REUSABLE;
  v1::Protocol destination = v1::PROTOCOL_REUSABLE;
  Network::Shape network;
  // A large VM needs coarse grains, or it makes a great many events.
  transport::Tuning tuning;
  uint64_t seed = 1;
  // It is held to all that a trial demands of an easy VM.
  bool easy = false;
};

struct AloneResult {
  // As the store has it in the end, with its times, its tally and any failure.
  v1::Migration migration;
  std::optional<std::string> violation;
  // As its guest saw them: the time that went to pauses and throttling, and the last pause.
  Duration guest_lost{};
  Duration last_pause{};
};

// Every promise is checked, as in a trial.
AloneResult migrate_alone(const Alone& alone, Tracing tracing = {});

}  // namespace baton::simulator
