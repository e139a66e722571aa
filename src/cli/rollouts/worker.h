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

// MACHINE:PID.
std::string worker_name();

// Returns once it holds no host, and the rollout is over, has halted, or can begin no host.
void work(Context& context, const std::string& rollout, const WorkerFlags& flags);

}  // namespace baton::cli
