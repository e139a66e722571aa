// The course of one VM: what the planner should write next, given its record, its migration and its hosts.
// It is level-triggered, so a new planner carries on from the store alone.
//
//   QUEUED --> RUNNING ---------------------------> COMPLETED
//     |         |  ^ another attempt
//     |         v--+
//     +------> CLEANING_UP --(no leftovers)-------> FAILED
//
// One whose VM has no process, or that restarts it, ends as RELOCATED, in place of COMPLETED.
// One that is QUEUED or RUNNING when the store loses records ends as OUTCOME_LOST.
#pragma once

#include <functional>
#include <optional>

#include "control/placement/placement.h"
#include "control/state/context.h"

namespace baton::control {

// Where a VM could start again; or why nowhere. With neither, hosts have yet to answer.
struct RestartHost {
  const Host* host = nullptr;
  std::optional<v1::Failure> obstacle;
};

struct Course {
  cluster::VmRecord vm;
  // Its unfinished migration.
  std::optional<cluster::MigrationRecord> migration;
  // Its attempt should give way to one to a faster destination.
  bool redirect = false;
  // Asked before a migration has the VM shut down.
  std::function<RestartHost(const Vm&)> find_restart_host;

  // The rest are results.
  bool erase_vm = false;
  // The write holds only while these hosts are still fenced.
  std::vector<std::string> fenced;
  // The host on which it takes a slot.
  const Host* placed = nullptr;
  // It fits nowhere, and these moves would make room.
  std::optional<Clearing> clearing;
  // A destination could not take it, which may be the VM's own fault. Its owner should be asked.
  bool inspect = false;
  // It should be looked at again after this long, even if nothing changes.
  std::optional<Duration> revisit;
  // For the log.
  std::vector<std::pair<std::string_view, std::string>> notes;
};

// `may_start` is false while the fleet's limit keeps migrations in the queue.
void advance(Course& course, Context& context, const Reports& reports, const Placement& placement, bool may_start);
// For a migration that has released its VM. It changes nothing in the VM's record, which is empty if the VM is gone.
void finish_if_clean(Course& course, Context& context, const Reports& reports, const Placement& placement);

// Whether a migration, a fence or a drain would move it. `if_paused` is the answer for a drain that is paused.
bool seeks_a_host(const Vm& vm, const Fleet& fleet, bool if_paused);

cluster::MigrationRecord new_migration(Context& context, const Vm& vm, const v1::Settings& settings,
                                       const v1::Overrides& overrides = {}, v1::MoveMethod method = v1::METHOD_LIVE);
// Passes a migration's cancellation and settings on to its open attempt, or its order to shut down.
void brief_attempt(const cluster::MigrationRecord& migration, cluster::VmRecord& vm);
// The hosts that have yet to clean up after this migration.
std::vector<std::string> unclean_hosts(const cluster::MigrationRecord& migration, const cluster::VmRecord& vm);
// For a migration that may not throttle.
bool has_paused_guest(const v1::Tally& tally);
v1::Tally combined(const v1::Tally& earlier, const v1::Tally& latest);

// Whether another attempt might not end as the migration's latest did. Its hosts may have judged that one by settings
// that had already been loosened.
bool may_try_again(const cluster::MigrationRecord& migration, const cluster::Ending& ending);
// Whether any field that `change` has allows more than `before` did.
bool loosens(const v1::Settings& change, const v1::Settings& before);

}  // namespace baton::control
