// Finds the first migration that could still do what the store now forbids.
#include "control/orders/pending.h"

#include <fmt/core.h>

#include "control/migrations/course.h"
#include "control/migrations/vm_policy.h"
#include "control/placement/need.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

using cluster::Attempt;

// A source reads the record as it arms an attempt, and so cannot miss a cancel that came before that.
bool may_hand_over(const cluster::VmRecord& vm) {
  const Attempt& attempt = vm.attempt();
  return vm.has_attempt() && !attempt.has_aborted() && !(attempt.state() == Attempt::OPEN && attempt.cancel());
}

std::string for_the_planner(const std::string& migration) {
  return fmt::format("the planner has yet to get to migration {}", migration);
}

std::string for_its_hosts(const Vm& vm, const Fleet& fleet) {
  const Attempt& attempt = vm.record.attempt();
  if (attempt.state() == Attempt::OPEN) return for_the_planner(attempt.migration());
  const bool is_asked = attempt.state() == Attempt::ASKED;
  const std::string& name = is_asked ? attempt.destination() : vm.record.owner();
  const Host* host = fleet.host(name);
  return fmt::format("host {} has yet to {} VM {}{}", name,
                     is_asked ? "say whether it runs" : "confirm it, and may still hand over", vm.name,
                     host && host->up() ? "" : "; that host is unreachable, so bring it back, or fence it");
}

// Once the source has asked, it has done all that it will. So it is too late for a cancel, and no limit applies.
std::string awaited_to_stop(const Migration& migration, const Fleet& fleet) {
  const Vm* vm = fleet.vm(migration.stored().vm());
  if (!vm || vm->record.migration() != migration.name || migration.record.restarts()) return "";
  if (vm->record.has_attempt()) {
    const bool may_act = may_hand_over(vm->record) && vm->record.attempt().state() != Attempt::ASKED;
    return may_act ? for_its_hosts(*vm, fleet) : "";
  }
  if (migration.stored().state() == v1::Migration::CLEANING_UP) return "";
  // If the VM has moved after all, the answer must show that.
  const bool has_arrived = vm->record.owner() == migration.stored().destination();
  return migration.record.cancel() && !has_arrived ? "" : for_the_planner(migration.name);
}

std::string awaited_to_tighten(const Vm& vm, const Fleet& fleet) {
  const Attempt& attempt = vm.record.attempt();
  const bool is_unheard = attempt.state() == Attempt::ARMED && attempt.tightenings_heard() < attempt.tightenings();
  return is_unheard && may_hand_over(vm.record) ? for_its_hosts(vm, fleet) : "";
}

// `is_meant` is given a migration's drain and its source. Nothing records which drain a move that makes room was for,
// so for one of those it is given no drain, and the host of the VM that was to get the room.
std::string awaited_of_dropped_migrations(const Fleet& fleet, auto is_meant) {
  for (const std::string& name : fleet.unfinished_migrations()) {
    const Migration& migration = *fleet.migration(name);
    const v1::Migration& stored = migration.stored();
    const Vm* waiting = fleet.vm(stored.makes_room_for());
    const bool is_dropped = fleet.is_dropped_by_its_drain(stored) && is_meant(stored.drain(), stored.source());
    const bool is_in_vain =
        waiting && !seeks_a_host(*waiting, fleet, /*if_paused=*/true) && is_meant("", waiting->record.owner());
    if (!is_dropped && !is_in_vain) continue;
    if (std::string awaited = awaited_to_stop(migration, fleet); !awaited.empty()) return awaited;
  }
  return "";
}

// `is_barred` is given an attempt's source and its destination.
std::string awaited_of_attempts(const Names& hosts, const Fleet& fleet, auto is_barred) {
  for (const std::string& name : hosts) {
    const Host* host = fleet.host(name);
    if (!host) continue;
    for (const Vm* vm : host->vms) {
      const Host* destination = may_hand_over(vm->record) ? fleet.host(vm->record.attempt().destination()) : nullptr;
      if (destination && is_barred(*vm->owner, *destination)) return for_its_hosts(*vm, fleet);
    }
  }
  return "";
}

}  // namespace

std::string awaited_of_migration(const std::string& name, const Fleet& fleet) {
  const Migration* migration = fleet.migration(name);
  if (!migration) return "";
  if (migration->record.cancel()) return awaited_to_stop(*migration, fleet);
  const Vm* vm = fleet.vm(migration->stored().vm());
  return vm && vm->record.migration() == name ? awaited_to_tighten(*vm, fleet) : "";
}

std::string awaited_of_policy(const Vm& vm, const Fleet& fleet) {
  const Migration* migration = fleet.migration(vm.record.migration());
  if (migration && is_withdrawn(migration->stored(), vm.record.policy())) return awaited_to_stop(*migration, fleet);
  return awaited_to_tighten(vm, fleet);
}

std::string awaited_of_drains(const Names& drains, const Fleet& fleet, const Names& undrained) {
  Names hosts = undrained;
  for (const std::string& name : drains) {
    if (const Drain* drain = fleet.drain(name)) hosts.insert(drain->hosts.begin(), drain->hosts.end());
  }
  if (hosts.empty() && drains.empty()) return "";
  return awaited_of_dropped_migrations(fleet, [&](const std::string& drain, const std::string& host) {
    return drain.empty() ? hosts.contains(host) : drains.contains(drain) || undrained.contains(host);
  });
}

std::string awaited_of_rollout(const std::string& name, const Fleet& fleet) {
  const Rollout* rollout = fleet.rollout(name);
  if (!rollout || rollout->stored().state() != v1::Rollout::CANCELLED) return "";
  for (const std::string& host : rollout->hosts_in[v1::RolloutHost::EMPTYING]) {
    const cluster::RolloutStepRecord& step = rollout->step(host).record;
    if (step.lease().empty() && fleet.unfinished_drains().contains(step.drain()))
      return fmt::format("the planner has yet to cancel the drain of host {}", host);
  }
  // A step no longer names its drain once that is cancelled.
  return awaited_of_dropped_migrations(
      fleet, [&](const std::string& /*drain*/, const std::string& host) { return rollout->steps.contains(host); });
}

std::string awaited_of_cordon(const std::string& name, const Fleet& fleet) {
  const Cordon* cordon = fleet.cordon(name);
  if (!cordon) return "";
  for (const std::string& host : cordon->hosts) {
    for (const Vm* vm : fleet.hosts().at(host).vms) {
      // Its host's controller hands it over once it has shut down, and may not have seen the cordon.
      const bool restarts_here =
          migration::is_asked_to_shut_down(vm->record) && migration::restart_destination(vm->record) == host;
      if (restarts_here) return for_the_planner(vm->record.migration());
    }
  }
  return awaited_of_attempts(cordon->hosts, fleet, [&](const Host& /*source*/, const Host& destination) {
    return cordon->hosts.contains(destination.name);
  });
}

std::string awaited_of_labels(const Names& hosts, const Fleet& fleet) {
  const auto is_by_label = [](const Cordon* cordon) { return !cordon->record.selector().labels().empty(); };
  return awaited_of_attempts(hosts, fleet, [&](const Host& source, const Host& destination) {
    return pool_label(source.spec()) != pool_label(destination.spec()) ||
           (hosts.contains(destination.name) && std::ranges::any_of(destination.cordons, is_by_label));
  });
}

}  // namespace baton::control
