// Decides whether a new agent may take over from its host's last run.
//
// An agent takes a VM that it did not adopt to be dead: it starts the VM again, and settles its handover. So it must
// first know that each process of the last run has ended or is adopted. Any of these shows that:
//   - an operator has fenced the run;
//   - the hardware is the same, the kernel has booted again, and no container could hide a run that began since;
//   - the kernel is the same, and nothing else holds the locks that those processes took.
#pragma once

#include "baton/claims.pb.h"
#include "host/ports.h"

namespace baton::host {

class RestartCheck {
 public:
  // `lock_id` is used only if this turns out to be the host's first agent.
  RestartCheck(Machine& machine, uint32_t lock_id);

  // Any account can take a lock, so only those of the host's users should count. A store that may have lost a run
  // cannot say who those are, but the shared storage lists every run that has started a VM.
  bool needs_listed_runs(const cluster::Challenge& challenge) const;
  // They count for the next examination only.
  void on_listed_runs(claims::Runs runs) { listed_runs_ = std::move(runs); }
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
  std::string scope_to_search(const cluster::Challenge& challenge) const;
  // With an empty scope, every lock counts.
  std::string take_locks(const std::string& scope);
  size_t count_others(uint32_t lock_id, const std::string& scope) const;

  Machine& machine_;
  // As the host's record is to hold it.
  cluster::Machine here_;
  cluster::ChallengeAnswer answer_;
  claims::Runs listed_runs_;
  // The run of the latest challenge, if that was met without a fence.
  RunNumber proven_run_;
};

}  // namespace baton::host
