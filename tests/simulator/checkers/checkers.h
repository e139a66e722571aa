// Every checker, watching one world. What they find wrong is in the world's log.
#pragma once

#include "tests/simulator/checkers/claim_checker.h"
#include "tests/simulator/checkers/clock_checker.h"
#include "tests/simulator/checkers/copy_checker.h"
#include "tests/simulator/checkers/drain_checker.h"
#include "tests/simulator/checkers/gate_checker.h"
#include "tests/simulator/checkers/generation_checker.h"
#include "tests/simulator/checkers/journal_checker.h"
#include "tests/simulator/checkers/migration_checker.h"
#include "tests/simulator/checkers/reboot_checker.h"
#include "tests/simulator/checkers/survival_checker.h"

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
        journals(world),
        claims(world) {}

  GateChecker gates;
  CopyChecker copies;
  MigrationChecker migrations;
  DrainChecker drains;
  SurvivalChecker survival;
  ClockChecker clocks;
  RebootChecker reboots;
  GenerationChecker generations;
  JournalChecker journals;
  ClaimChecker claims;
};

}  // namespace baton::simulator
