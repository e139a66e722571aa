// Whether a VM runs, and if not, why. Its state in the API, the counts of VMs that are down, and the planner all go by
// this one answer.
#pragma once

#include <span>
#include <string_view>

#include "control/hosts/reports.h"
#include "control/state/context.h"

namespace baton::control {

// A VM has the first that applies.
enum class Condition {
  kDeleting,
  // Its record predates a restore. Its owner is known not to run it; or has yet to say.
  kMissing,
  kNotFound,
  kStopped,
  // Its handover was armed, and its source is gone. It may have been granted, whether or not the source got to ask.
  kSourceLost,
  // Its source has given it up, and has asked whether the destination runs it.
  kInDoubt,
  kHostFenced,
  kHostUnreachable,
  // It may not start until more voters have attached: see quorum.h.
  kHeld,
  // Its owner has failed to start it; or another host has, and its owner has yet to try.
  kStartFailed,
  kStartingElsewhere,
  // Its process does not answer.
  kHung,
  // Its power was cut, and its host has yet to record that its process has ended.
  kStopping,
  kStarting,
  // Its process answers, but its guest waits for room on the storage; or has panicked, or cannot boot.
  kPaused,
  kHalted,
  // Without its claim it cannot resume after a failed handover, nor confirm a write.
  kUnclaimed,
  kRunning,
};

struct ConditionTraits {
  Condition condition;
  // RUNNING stands for MIGRATING too.
  v1::Vm::State state;
  // As in v1.Vm.down. Empty unless it should run and is not known to.
  std::string_view down = {};
  // Sound VMs are in this condition for a moment, so it is counted only once it has lasted.
  bool is_usual = false;
};

std::span<const ConditionTraits> all_conditions();
const ConditionTraits& traits_of(Condition condition);

Condition condition_of(const Vm& vm, const Context& context, const Reports& reports);
v1::Vm::State state_of(const Vm& vm, Condition condition);

// Nobody knows which of two hosts has it. That can be so of a VM that is being deleted, too.
bool is_in_doubt(const Vm& vm);
// By the present run of its owner.
bool is_said_to_run(const Vm& vm, const Reports& reports);
// A stopped guest has no state to send, so its host may be unreachable. The VMs of a fenced one are recovered instead.
bool can_leave_its_host(const Vm& vm);
// It is stopped, or rests after a failed start. So it has no state to send, and a migration only gives it another host.
bool has_no_process(const cluster::VmRecord& record);

}  // namespace baton::control
