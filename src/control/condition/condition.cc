// Reads only the VM's own records and reports, and the few voters.
#include "control/condition/condition.h"

#include "base/check.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

using enum Condition;

// In the order of the enum.
constexpr ConditionTraits kTraits[] = {
    {kDeleting, v1::Vm::DELETING},
    {kMissing, v1::Vm::MISSING, "not_found"},
    {kNotFound, v1::Vm::UNKNOWN, "not_found"},
    {kStopped, v1::Vm::STOPPED},
    {kSourceLost, v1::Vm::IN_DOUBT, "in_doubt"},
    {kInDoubt, v1::Vm::IN_DOUBT, "in_doubt", /*is_usual=*/true},
    {kHostFenced, v1::Vm::UNKNOWN, "host_fenced"},
    {kHostUnreachable, v1::Vm::UNKNOWN, "host_unreachable"},
    {kHeld, v1::Vm::UNKNOWN, "not_started", /*is_usual=*/true},
    {kStartFailed, v1::Vm::FAILED, "start_failed"},
    {kStartingElsewhere, v1::Vm::STARTING, "start_failed"},
    {kHung, v1::Vm::UNKNOWN, "hung"},
    {kStopping, v1::Vm::UNKNOWN},
    {kStarting, v1::Vm::STARTING, "not_started", /*is_usual=*/true},
    {kPaused, v1::Vm::PAUSED, "storage_full"},
    {kHalted, v1::Vm::HALTED, "halted"},
    {kUnclaimed, v1::Vm::RUNNING, "unclaimed", /*is_usual=*/true},
    {kRunning, v1::Vm::RUNNING},
};

bool is_being_deleted(const Vm& vm, const Fleet& fleet) {
  const Migration* moving = vm.record.migration().empty() ? nullptr : fleet.migration(vm.record.migration());
  return vm.record.deleting() || (moving && moving->record.deletes_vm());
}

// The voters witness a new owner within moments, if enough of them are up.
bool lacks_voters(const Context& context) {
  const Fleet& fleet = context.fleet;
  const auto& voters = fleet.quorum().voters();
  const auto up =
      std::ranges::count_if(voters, [&](const auto& name) { return fleet.host(name) && fleet.host(name)->up(); });
  return context.awaits_majority() || 2 * up < voters.size();
}

}  // namespace

std::span<const ConditionTraits> all_conditions() {
  return kTraits;
}

const ConditionTraits& traits_of(Condition condition) {
  const ConditionTraits& traits = kTraits[static_cast<size_t>(condition)];
  BATON_CHECK(traits.condition == condition);
  return traits;
}

Condition condition_of(const Vm& vm, const Context& context, const Reports& reports) {
  const cluster::VmRecord& record = vm.record;
  if (is_being_deleted(vm, context.fleet)) return kDeleting;
  if (!context.is_current(record))
    return record.missing_in() == context.store.position().generation() ? kMissing : kNotFound;
  if (migration::is_powered_off(record)) return kStopped;
  if (is_in_doubt(vm)) return vm.owner->up() ? kInDoubt : kSourceLost;
  if (vm.owner->record.fenced()) return kHostFenced;
  if (!vm.owner->up()) return kHostUnreachable;
  const bool runs = is_said_to_run(vm, reports);
  if (!runs && context.holds_start(vm) && lacks_voters(context)) return kHeld;
  if (!record.start_failures().empty())
    return migration::owners_start_failure(record) ? kStartFailed : kStartingElsewhere;
  if (reports.is_unresponsive(vm)) return kHung;
  if (!runs) return record.power() == cluster::VmRecord::OFF ? kStopping : kStarting;
  if (const v1::Halt* halt = reports.halt_of(vm)) return halt->cause() == v1::Halt::STORAGE_FULL ? kPaused : kHalted;
  return reports.is_unclaimed_by_its_owner(vm) ? kUnclaimed : kRunning;
}

v1::Vm::State state_of(const Vm& vm, Condition condition) {
  const v1::Vm::State state = traits_of(condition).state;
  return state == v1::Vm::RUNNING && !vm.record.migration().empty() ? v1::Vm::MIGRATING : state;
}

bool is_in_doubt(const Vm& vm) {
  const cluster::Attempt::State state = vm.record.attempt().state();
  return state == cluster::Attempt::ASKED || (state == cluster::Attempt::ARMED && !vm.owner->up());
}

bool is_said_to_run(const Vm& vm, const Reports& reports) {
  if (vm.record.running_run() == vm.owner->record.run()) return true;
  // A host of another make says so only in a heartbeat.
  return !vm.owner->record.has_machine() && reports.of_vm(vm.name).epoch >= vm.record.epoch();
}

bool can_leave_its_host(const Vm& vm) {
  return vm.owner->up() || (migration::is_powered_off(vm.record) && !vm.owner->record.fenced());
}

bool has_no_process(const cluster::VmRecord& record) {
  return migration::is_powered_off(record) || migration::is_down_after_failed_start(record);
}

}  // namespace baton::control
