// Has the kernel kill all that this process starts, in any process group or session, when this process ends.
//
// A tether is a pipe whose ends only this process keeps. As the first of them closes, the kernel sends SIGKILL to the
// process group that owns the other. A seccomp filter holds each setsid() and setpgid() of a descendant until the group
// that it may create has one. See journal/ending-a-rollouts-command.md.
#pragma once

#include <sys/types.h>

#include <array>
#include <map>

#include "base/descriptor.h"

namespace baton::cli {

class Tethers {
 public:
  // Whether this process may install the filter. That takes CAP_SYS_ADMIN, or having given up new privileges.
  static bool are_possible();

  // For the calling thread's later children, each of which must close `requests()` and then start a session. Returns
  // false, with errno set, if it fails.
  bool begin();
  // Readable when `serve` is due. It is -1 before `begin`.
  int requests() const { return listener_.get(); }
  void serve();

 private:
  using Tether = std::array<Descriptor, 2>;

  bool tie(pid_t group);
  void untie(pid_t group);
  void untie_ended_groups();

  Descriptor listener_;
  std::map<pid_t, Tether> tethers_;
};

}  // namespace baton::cli
