// The fixture of the tests with real processes.
#pragma once

#include <gmock/gmock.h>

#include "tests/hypervisor/contract/mover.h"
#include "tests/simulated_vm/specs.h"
#include "tests/simulated_vm/test_host.h"

namespace baton::sim::testing {

using contract::Mover;

class TwoHosts : public ::testing::Test {
 protected:
  // Boots `spec` on the source, and begins to move it.
  Mover begin() {
    source.start(spec);
    return {world, source, destination, spec};
  }

  std::vector<nlohmann::json> events(const std::string& kind) const { return read_events(world.history, kind); }

  void await_events(const std::string& kind, size_t count) {
    world.run_until([&] { return events(kind).size() >= count; });
  }

  World world;
  TestHost source{world, "old"};
  TestHost destination{world, "new"};
  v1::VmSpec spec = busy_vm();
};

}  // namespace baton::sim::testing
