// Compares this machine with that of the host's last run, and words what stands in the way.
#include "host/restart_check.h"

#include <fmt/core.h>

#include <algorithm>

#include "hypervisor/process_scope.h"

namespace baton::host {
namespace {

using Strings = google::protobuf::RepeatedPtrField<std::string>;

Strings in_both(const Strings& ours, const Strings& theirs) {
  Strings common;
  for (const std::string& each : ours) {
    if (std::ranges::count(theirs, each) > 0) *common.Add() = each;
  }
  return common;
}

enum class Hardware { kSame, kDifferent, kUnknown };

// Some vendors give every board the same UUID, so a difference in either identifier outweighs a match in the other.
Hardware compare_hardware(const cluster::Machine& here, const cluster::Machine& earlier) {
  const bool have_uuids = !here.firmware_uuid().empty() && !earlier.firmware_uuid().empty();
  const bool have_macs = !here.mac_addresses().empty() && !earlier.mac_addresses().empty();
  if (have_uuids && here.firmware_uuid() != earlier.firmware_uuid()) return Hardware::kDifferent;
  if (have_macs && in_both(here.mac_addresses(), earlier.mac_addresses()).empty()) return Hardware::kDifferent;
  return have_uuids || have_macs ? Hardware::kSame : Hardware::kUnknown;
}

std::string ask_for_a_fence(const cluster::Challenge& challenge, std::string_view why) {
  return fmt::format(
      "{0}, so the VMs of run {1} may be running. If this is a clone, give it a name and a certificate of its own. If "
      "run {1} is powered off, fence it with `baton host fence --run {1}`",
      why, challenge.run());
}

}  // namespace

RestartCheck::RestartCheck(Machine& machine, uint32_t lock_id) : machine_(machine), here_(machine.describe()) {
  // Nothing says what scope the agent that left that id had.
  if (here_.lock_id() != 0) here_.clear_process_scope();
  // VMs keep the locks that they started with, so the id must outlast a lost store, and a change of the host's name.
  if (here_.lock_id() == 0) here_.set_lock_id(machine.kept_lock_id());
  if (here_.lock_id() == 0) here_.set_lock_id(lock_id);
  machine_.lock(here_.lock_id());
}

bool RestartCheck::needs_listed_runs(const cluster::Challenge& challenge) const {
  return challenge.has_machine() && challenge.machine().process_scope().empty() &&
         !machine_.describe().process_scope().empty();
}

std::string RestartCheck::scope_to_search(const cluster::Challenge& challenge) const {
  std::string scope = machine_.describe().process_scope();
  if (!needs_listed_runs(challenge)) return join_scopes(scope, challenge.machine().process_scope());
  // The run may not have reached the storage's list.
  bool is_up_to_date = false;
  for (const claims::Runs::Run& run : listed_runs_.open()) {
    is_up_to_date |= run.run() >= challenge.run();
    for (const cluster::Machine& machine : run.machines()) {
      if (machine.boot_id() == here_.boot_id()) scope = join_scopes(scope, machine.process_scope());
    }
  }
  return is_up_to_date ? scope : "";
}

void RestartCheck::examine(const cluster::Challenge& challenge) {
  // An answer that was sent may yet register this agent, so its lock must stay until the host's record has changed.
  if (answer_.revision() == challenge.revision() && obstacle().empty()) return;
  machine_.unlock();
  const uint32_t lock_id = challenge.has_machine() ? challenge.machine().lock_id() : here_.lock_id();
  here_ = machine_.describe();
  here_.set_lock_id(lock_id);
  answer_.set_revision(challenge.revision());
  answer_.set_obstacle(find_obstacle(challenge));
  listed_runs_.Clear();
  const bool proven = obstacle().empty() && challenge.has_machine() && !challenge.fenced();
  proven_run_ = RunNumber{proven ? challenge.run() : 0};
}

bool RestartCheck::has_taken_over(RunNumber run, const cluster::Machine& earlier) const {
  if (run == proven_run_ && earlier.lock_id() == here_.lock_id()) return true;
  const Hardware hardware = compare_hardware(here_, earlier);
  if (hardware == Hardware::kDifferent) return false;
  if (here_.boot_id() != earlier.boot_id()) return hardware == Hardware::kSame;
  if (in_both(here_.lock_files(), earlier.lock_files()).empty()) return false;
  const std::string scope = join_scopes(machine_.describe().process_scope(), earlier.process_scope());
  return count_others(earlier.lock_id(), scope) == 0;
}

size_t RestartCheck::count_others(uint32_t lock_id, const std::string& scope) const {
  return scope.empty() ? machine_.count_other_processes(lock_id)
                       : machine_.count_other_processes_in_scope(lock_id, scope);
}

void RestartCheck::on_welcome() {
  machine_.keep_lock_id(here_.lock_id());
  if (obstacle().empty()) return;
  answer_.Clear();
  machine_.lock(here_.lock_id());
}

std::string RestartCheck::find_obstacle(const cluster::Challenge& challenge) {
  const cluster::Machine& earlier = challenge.machine();
  const Hardware hardware = compare_hardware(here_, earlier);
  const bool same_kernel = hardware != Hardware::kDifferent && here_.boot_id() == earlier.boot_id();
  // Adopted VMs hold locks only on the earlier files, and new ones only on ours.
  const Strings common_files = same_kernel ? in_both(here_.lock_files(), earlier.lock_files()) : Strings{};
  if (!common_files.empty()) *here_.mutable_lock_files() = common_files;
  const std::string own_scope = here_.process_scope();
  const std::string scope = scope_to_search(challenge);
  const bool had_agents = same_kernel || machine_.describe().lock_id() != 0;
  if (had_agents) here_.set_process_scope(scope);

  // A run that described no machine left nothing to check.
  if (challenge.fenced() || !challenge.has_machine()) {
    // The next agent must be able to find the adopted VMs by the locks that they hold.
    if (machine_.has_vms_of_another_host(here_.lock_id())) {
      here_ = machine_.describe();
      here_.clear_process_scope();
    }
    machine_.lock(here_.lock_id());
    return {};
  }
  // The locks count after a reboot too, since a store that was restored may not know of a run in this boot.
  const bool rebooted = !same_kernel && hardware == Hardware::kSame;
  // But only /proc/locks shows them from one side of an isolated container to the other, and a sandbox may hide that.
  // So a host enters one only by a fence, and from then on a reboot is proof only if the store has lost no run.
  if (rebooted && earlier.isolated() && challenge.may_lack_later_run()) {
    return ask_for_a_fence(challenge, "the store may have lost a later run, whose locks a container would hide");
  }
  const bool was_outside = earlier.has_isolated() && !earlier.isolated();
  if ((rebooted || !common_files.empty()) && here_.isolated() && was_outside) {
    return ask_for_a_fence(challenge, "it is in a container whose locks a later agent might not see");
  }
  if (rebooted || !common_files.empty()) {
    if (machine_.has_vms_of_another_host(here_.lock_id()) && machine_.has_vms_of_another_host(kept_or_recorded())) {
      return challenge.may_lack_later_run()
                 ? fmt::format(
                       "its --run-dir holds the VMs of another host, or of a run that the store has lost. If the "
                       "directory is this host's, keep it, and fence the run that ended with `baton host fence --run "
                       "{}`. If not, correct the flag",
                       challenge.run())
                 : "its --run-dir holds the VMs of another host. Give it its own, and that host its directory back";
    }
    std::string obstacle = take_locks(scope);
    if (!obstacle.empty()) return obstacle;
    if (!scope.empty() || machine_.sees_into_containers()) {
      // Every lock that may be the host's has been counted, so it has no process but this agent and its VMs.
      if (scope != own_scope && machine_.vms_are_in_scope()) here_.set_process_scope(own_scope);
      return {};
    }
    if (!challenge.may_lack_later_run()) return {};
    machine_.unlock();
    return ask_for_a_fence(challenge, "the store may have lost a later run, and its sandbox hides /proc/locks");
  }
  if (same_kernel) return ask_for_a_fence(challenge, "it is in a container that cannot see the last run's locks");
  if (hardware == Hardware::kDifferent) return ask_for_a_fence(challenge, "it is on another machine");
  return ask_for_a_fence(challenge, "neither a firmware UUID nor a network card shows that it is on the same machine");
}

uint32_t RestartCheck::kept_or_recorded() const {
  return machine_.kept_lock_id() != 0 ? machine_.kept_lock_id() : here_.lock_id();
}

std::string RestartCheck::take_locks(const std::string& scope) {
  // A run that the store has lost may have had another id. The agent keeps that of its VMs, and both are searched.
  uint32_t other_id = kept_or_recorded();
  if (machine_.has_vms_of_another_host(here_.lock_id())) {
    const uint32_t recorded = here_.lock_id();
    here_.set_lock_id(std::exchange(other_id, recorded));
  }
  // The first look keeps an agent that is bound to fail from getting in another's way. The second catches one that
  // took its lock at the same time.
  size_t others = count_others(here_.lock_id(), scope) +
                  (other_id != here_.lock_id() ? machine_.count_other_processes(other_id) : 0);
  if (others == 0) {
    machine_.lock(here_.lock_id());
    others = count_others(here_.lock_id(), scope);
  }
  if (others == 0) return {};
  machine_.unlock();
  return fmt::format(
      "this machine still has processes of the host that its --run-dir does not lead to ({} of them). Stop this agent "
      "if "
      "the host has another. If not, give it the --run-dir that they were started with, or end them",
      others);
}

void RestartCheck::add_evidence(cluster::Hello& hello) const {
  *hello.mutable_machine() = here_;
  *hello.mutable_answer() = answer_;
}

}  // namespace baton::host
