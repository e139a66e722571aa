// What --exec does: takes a rollout's ready hosts, runs a command for each, and reports how that went. It keeps no
// state of its own, so any number may run, and any may die.
#pragma once

#include "cli/commands/context.h"

namespace baton::cli {

struct WorkerFlags {
  std::string command;
  // The most hosts that this worker holds at once.
  uint32_t parallel = 64;
  Duration lease = 2min;
};

// The workers of one command, each for a cell of a zone, as one of them sees the others.
class Crew {
 public:
  virtual ~Crew() = default;

  // Those whose commands run. One that only waits to be reported must not keep another cell from working.
  virtual void on_holding(size_t hosts) = 0;
  // If so, one more host counts as held until the next on_holding().
  virtual bool may_take() = 0;
  // A report frees a place, which must not be filled if hosts of another cell have died meanwhile.
  virtual void before_reports() = 0;
  // As last read. It has only its name if the cell has never answered.
  virtual v1::Rollout rollout() = 0;
  // Asked while the worker holds no host.
  virtual bool may_leave(bool has_nothing_to_wait_for) = 0;
};

// MACHINE:PID.
std::string worker_name();

// Returns once it holds no host, and the rollout is over, has halted, or can begin no host.
void work(Context& context, const std::string& rollout, const WorkerFlags& flags, Crew* crew = nullptr);

}  // namespace baton::cli
