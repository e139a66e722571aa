// Decides whether a new agent may take over from its host's last run.
//
// An agent takes a VM that it did not adopt to be dead: it starts the VM again, and settles its handover. So it must
// first know that each process of the last run has ended or is adopted. Any of these shows that:
//   - an operator has fenced the run;
//   - the hardware is the same, the kernel has booted again, and no container could hide a run that began since;
//   - the kernel is the same, and nothing else holds the locks that those processes took.
#pragma once

#include "host/ports.h"

namespace baton::host {

class RestartCheck {
 public:
  // `lock_id` is used only if this turns out to be the host's first agent.
  RestartCheck(Machine& machine, uint32_t lock_id);

  // Looks at the machine afresh, unless it has already met this challenge.
  void examine(const cluster::Challenge& challenge);
  // A store that has lost the host's record lets in even an agent that was refused, and so had given up its lock.
  void on_welcome();
  void add_evidence(cluster::Hello& hello) const;
  // Whether each process of that run has ended or is adopted, even if the store has lost the run. No fence counts.
  bool has_taken_over(RunNumber run, const cluster::Machine& earlier) const;
  const cluster::Machine& machine() const { return here_; }
  const std::string& boot_id() const { return here_.boot_id(); }
  // Empty unless the latest challenge could not be met.
  const std::string& obstacle() const { return answer_.obstacle(); }

 private:
  std::string find_obstacle(const cluster::Challenge& challenge);
  uint32_t kept_or_recorded() const;
  std::string take_locks(bool same_scope);
  size_t count_others(uint32_t lock_id, bool same_scope) const;

  Machine& machine_;
  // As the host's record is to hold it.
  cluster::Machine here_;
  cluster::ChallengeAnswer answer_;
  // The run of the latest challenge, if that was met without a fence.
  RunNumber proven_run_;
};

}  // namespace baton::host
