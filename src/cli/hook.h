// Runs the operator's command for one host, and never for longer than the worker holds that host. A command that
// outlived its lease could reboot a host that another worker has already returned to service.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/units.h"

namespace baton::cli {

class Hook {
 public:
  struct Job {
    // For /bin/sh, which gets the host as $1 and $BATON_HOST, and the rollout as $BATON_ROLLOUT.
    std::string command;
    std::string rollout;
    std::string host;
  };
  struct Outcome {
    // It was killed because its time was up, which says nothing about the host.
    bool expired = false;
    // Empty if it succeeded.
    std::string failure;
  };

  // The command's process group is killed at the deadline, or when this process ends in any way. Throws Error.
  Hook(const Job& job, Time deadline);
  Hook(const Hook&) = delete;
  Hook& operator=(const Hook&) = delete;
  // Kills what is left of the group.
  ~Hook() { end_group(); }

  void extend(Time deadline);
  // Empty while it runs.
  const std::optional<Outcome>& outcome();

 private:
  void end_group();

  // It leads the group, and hears each deadline on `socket_`.
  pid_t watchdog_ = 0;
  int socket_ = -1;
  pid_t shell_ = 0;
  std::optional<Outcome> outcome_;
};

}  // namespace baton::cli
