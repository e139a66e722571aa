// Every checker, watching one world. What they find wrong is in the world's log.
#pragma once

#include "tests/simulator/clock_checker.h"
#include "tests/simulator/copy_checker.h"
#include "tests/simulator/drain_checker.h"
#include "tests/simulator/gate_checker.h"
#include "tests/simulator/generation_checker.h"
#include "tests/simulator/journal_checker.h"
#include "tests/simulator/migration_checker.h"
#include "tests/simulator/reboot_checker.h"
#include "tests/simulator/survival_checker.h"

namespace baton::simulator {

struct Checkers {
  explicit Checkers(World& world)
      : gates(world),
        copies(world),
        migrations(world),
        drains(world),
        survival(world),
        clocks(world),
        reboots(world),
        generations(world),
        journals(world) {}

  GateChecker gates;
  CopyChecker copies;
  MigrationChecker migrations;
  DrainChecker drains;
  SurvivalChecker survival;
  ClockChecker clocks;
  RebootChecker reboots;
  GenerationChecker generations;
  JournalChecker journals;
};

}  // namespace baton::simulator
