// Every checker, watching one world. What they find wrong is in the world's log.
#pragma once

#include "tests/simulator/checkers/claim_checker.h"
#include "tests/simulator/checkers/clock_checker.h"
#include "tests/simulator/checkers/copy_checker.h"
#include "tests/simulator/checkers/drain_checker.h"
#include "tests/simulator/checkers/gate_checker.h"
#include "tests/simulator/checkers/generation_checker.h"
#include "tests/simulator/checkers/journal_checker.h"
#include "tests/simulator/checkers/last_resort_checker.h"
#include "tests/simulator/checkers/migration_checker.h"
#include "tests/simulator/checkers/reboot_checker.h"
#include "tests/simulator/checkers/survival_checker.h"

namespace baton::simulator {

struct Checkers {
  explicit Checkers(World& world)
      : last_resorts(world,
                     [this](const Place& place) {
                       copies.allow_to_end(place);
                       survival.allow_to_end(place);
                     }),
        gates(world),
        copies(world),
        migrations(world),
        drains(world),
        survival(world),
        clocks(world),
        reboots(world),
        generations(world),
        journals(world),
        claims(world) {}

  LastResortChecker last_resorts;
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
