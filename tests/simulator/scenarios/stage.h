// Where a test plays a scenario by hand: the fleet has booted, its VMs run, and every promise is checked.
// Nothing else happens until the test asks for it.
#pragma once

#include "tests/simulator/actors/operator.h"
#include "tests/simulator/checkers/checkers.h"

namespace baton::simulator {

class Stage {
 public:
  Stage(Scenario to_play, uint64_t seed);

  // Returns early if a promise is broken.
  void run_until_migrations_finish(Duration limit);
  // Fails the test unless no promise was broken, and there were `count` migrations, which all completed.
  void expect_completed(size_t count) const;

  // A change to its settings applies to the migrations that start afterwards.
  Scenario scenario;
  World world;
  Checkers checkers{world};
  Operator people{world, scenario};
};

}  // namespace baton::simulator
