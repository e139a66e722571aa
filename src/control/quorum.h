// Rules out a rollback that nobody announced, without waiting for every host.
//
// A store that was rolled back looks valid, and a VM that is down by its records may be running elsewhere. A host that
// saw the lost writes shows that as it attaches. So if most hosts saw them, any majority includes one that does.
#pragma once

#include "control/gossiper.h"

namespace baton::control {

class Quorum {
 public:
  Quorum(Context& context, const Sessions& sessions, Gossiper& gossiper);

  void hear(const cluster::Attendance& attendance);
  // How many more hosts must attach.
  size_t awaited() const { return context_.awaits_majority() ? std::max<size_t>(awaited_, 1) : 0; }

 private:
  void count();

  Context& context_;
  const Sessions& sessions_;
  Gossiper& gossiper_;
  Alarm alarm_;
  // To any controller, in this timeline.
  Names attached_;
  size_t awaited_ = 0;
};

}  // namespace baton::control
