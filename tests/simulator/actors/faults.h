// Everything that can go wrong in a simulated fleet, and how each thing is put right.
#pragma once

#include <span>

#include "tests/simulator/actors/operator.h"

namespace baton::simulator {

// Where a fault strikes. Each kind uses what it needs of this.
struct Target {
  World& world;
  Operator& people;
  Host& host;
  // The other end of one of the host's migrations, if it has any.
  Host& peer;
  VmName vm;
  Controller& controller;
};

struct FaultKind {
  // It calls `healed` once the fault is over, which may take a while.
  using Undo = std::function<void(std::function<void()> healed)>;
  // kNothing excuses nothing.
  enum class Hits { kHost, kHostAndPeer, kControlPlane, kHostAndControlPlane, kNothing };

  const char* name;
  Hits hits;
  Undo (*strike)(const Target& target);
};

std::span<const FaultKind> fault_kinds();

}  // namespace baton::simulator
