// The processes that stand between a worker and its command, and end all that the command has started.
//
//   worker -- backstop -- watchdog -- /bin/sh -- ...
//
// Both are subreapers, so whatever the command starts stays below them, in any process group or session and however it
// forks. Either ends all of that before it exits, and they go on if the worker is stopped or killed. A
// process that they may not kill can outlast the lease, so the last of the two then has the controllers told. Where
// there can be none, the kernel ends all of it if both are killed (tethers.h).
#pragma once

#include <string_view>

#include "base/units.h"

namespace baton::cli {

// They are this same program, started under this name with the shell's arguments after it, and then any words for
// say_that_work_has_ended().
inline constexpr std::string_view kWatchdogName = "rollout-watchdog";
inline constexpr size_t kShellArguments = 5;
// A socket to the worker, on which each deadline comes as a Time. Once it has closed, both have exited.
inline constexpr int kWatchdogSocket = 3;

// What the watchdog says on that socket, unless it is killed.
struct CommandEnd {
  enum class Cause { kExited, kTimeIsUp, kNeverRan };
  Cause cause = Cause::kTimeIsUp;
  // The shell's status as waitpid() gives it, or the error that kept it from running.
  int code = 0;
};

int run_watchdog(char** arguments);

}  // namespace baton::cli
