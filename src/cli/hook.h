// Runs the operator's command for one host, and never for longer than the worker holds that host. A command that
// outlived its lease could reboot a host that another worker has already returned to service.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "base/units.h"

namespace baton::cli {

class Hook {
 public:
  struct Job {
    // For /bin/sh, which gets the host as $1 and $BATON_HOST, and the rollout as $BATON_ROLLOUT.
    std::string command;
    std::string rollout;
    std::string host;
    // As $BATON_CELL, unless it is empty.
    std::string cell;
    // If there are any, the watchdog calls say_that_work_has_ended() with them, whether or not the command ever ran.
    std::vector<std::string> end_of_work_words;
  };
  struct Outcome {
    // It was killed because its time was up, which says nothing about the host.
    bool expired = false;
    // Empty if it succeeded.
    std::string failure;
  };

  // Every process that the command starts is killed when it returns, at the deadline, or when this object or this
  // process ends in any way. Throws Error.
  explicit Hook(const Job& job);

  // The command starts once it has its first deadline.
  void extend(Time deadline);
  // As if the deadline had come.
  void end();
  // Empty until all of those processes have ended.
  const std::optional<Outcome>& outcome();

 private:
  pid_t watchdog_ = 0;
  Descriptor socket_;
  std::optional<Outcome> outcome_;
};

}  // namespace baton::cli
