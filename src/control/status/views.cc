// Hosts, VMs and migrations as the API shows them, with what each is waiting for in plain words.
#include "control/status/views.h"

#include <fmt/ranges.h>

#include "control/bandwidth/bandwidth.h"
#include "control/condition/blockers.h"
#include "control/hosts/unrecorded.h"
#include "control/migrations/course.h"
#include "control/migrations/group_repair.h"
#include "control/migrations/recovery.h"
#include "control/migrations/schedule.h"
#include "control/requests/calls.h"
#include "control/requests/etags.h"
#include "control/status/drain_rules.h"
#include "control/status/reboot_safety.h"
#include "hypervisor/backends.h"
#include "migration/ownership/generations.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

std::string waiting_for_host(const std::string& host, std::string_view action) {
  return fmt::format("waiting for host {0} to {1}; if it is powered off for good, `baton host fence {0}`", host,
                     action);
}

std::string wait_to_recover(const Vm& vm, const Context& context, const Placement& placement) {
  const Wish wish = wish_to_recover(vm.record, context);
  return fmt::format("waiting for room on another host, since {} is fenced{}", vm.owner->name,
                     placement.choose(wish).host ? "" : ": " + placement.explain(wish).detail());
}

std::string wait_to_separate(const Vm& vm, const Context& context) {
  const Vm* rival = rival_beside(vm, context);
  if (!rival) return "";
  return fmt::format("waiting to be separated from VM {} of group {}, which is {} too", rival->name,
                     vm.record.policy().group(),
                     rival->owner == vm.owner ? "on host " + vm.owner->name : "in rack " + vm.owner->spec().rack());
}

// No attempt is opened to a host that has yet to clean up after another.
std::string wait_for_cleanup(const Migration& migration, const Vm& vm, const Fleet& fleet, const Placement& placement) {
  for (const cluster::Leftover& leftover : vm.record.leftovers()) {
    const Host* host = fleet.host(leftover.host());
    if (!host || !host->up()) continue;
    const Wish wish = Wish::to_migrate(vm, fleet);
    const bool is_only_destination =
        migration.record.pinned()
            ? host->name == migration.stored().destination()
            : !placement.choose(wish).host && placement.consider(*host, wish.need).reason == v1::REASON_NONE;
    if (is_only_destination) return fmt::format("waiting for host {} to clean up after an earlier attempt", host->name);
  }
  return "";
}

// A migration's percentage never falls, so after a lost attempt it is ahead of the work.
std::string describe_attempt(const v1::Progress& progress, uint32_t attempts, double percent_shown) {
  if (attempts < 2 || progress.total_bytes() == 0) return progress.waiting_for();
  const double percent =
      std::max(0.0, 100 * (1 - Bytes{progress.left_bytes()}.real() / Bytes{progress.total_bytes()}.real()));
  if (percent + 1 > percent_shown) return progress.waiting_for();
  return fmt::format("it began again, and attempt {} is {:.0f}% done: {}", attempts, percent, progress.waiting_for());
}

std::string wait_for_shutdown(const std::string& destination) {
  return fmt::format("waiting for the VM to shut down, so that it can start on {}", destination);
}

}  // namespace

v1::Host::State Views::state_of(const Host& host) {
  if (host.retired()) return v1::Host::REMOVED;
  return host.record.fenced() ? v1::Host::FENCED : host.up() ? v1::Host::UP : v1::Host::UNREACHABLE;
}

v1::Host Views::of(const Host& host) const {
  v1::Host view;
  *view.mutable_spec() = host.spec();
  *view.mutable_link() = bandwidth_of(fleet_.link_capacity(host), fleet_.host_cap(host));
  view.set_state(state_of(host));
  view.set_fence_is_from_backup(view.state() == v1::Host::FENCED && !host.accounted_for);
  view.set_run(host.record.run());
  if (host.record.has_storage()) *view.mutable_storage() = host.record.storage();
  view.set_etag(etag_of(host, context_));
  view.set_cordoned(host.cordoned());
  for (const Cordon* cordon : host.cordons) *view.add_cordons() = cordon->stored();
  view.set_why_not_safe(why_not_safe_to_reboot(host, context_, reports_));
  view.set_safe_to_reboot(view.why_not_safe().empty());
  view.set_vms(host.owned);
  if (const auto* agent = reports_.refused_agent(host.name)) view.set_refused_agent(agent->why());
  view.set_reserved_slots(host.vms.size() - host.owned);
  const Resources used = fleet_.used_on(host);
  view.set_used_memory_bytes(used.memory_bytes);
  for (const auto& [model, count] : used.of_model) (*view.mutable_used_devices())[model] = count;
  view.set_avoided(placement_.failures().is_avoided(host));
  view.set_last_failure(placement_.failures().describe_last(host));
  return view;
}

std::string Views::doubt_of(const Vm& vm) const {
  const bool asked = vm.record.attempt().state() == cluster::Attempt::ASKED;
  return waiting_for_host(asked ? vm.record.attempt().destination() : vm.record.owner(), "say whether it runs the VM");
}

bool Views::awaits_voters(const Vm& vm) const {
  if (!context_.holds_start(vm) || !vm.owner->up() || is_said_to_run(vm, reports_)) return false;
  return condition_of(vm) == Condition::kHeld || quorum_.awaited() > 0;
}

std::string Views::wait_after_restore(const Vm& vm) const {
  const bool is_missing = vm.record.missing_in() == context_.store.position().generation();
  if (vm.record.deleting()) {
    const std::string sign = sign_of_running_elsewhere(vm.record, context_);
    if (!sign.empty()) return "the store was restored, and the VM may have moved since the backup: " + sign;
  }
  for (const auto& [host, copy] : unrecorded_copies_of(vm.name, context_)) {
    if (still_counts(host, *copy, context_) && (is_missing || copy->silent())) return advice_on(host, *copy, context_);
  }
  for (const auto& [host, copy] : unrecorded_copies_of(vm.name, context_)) {
    if (vm.owner->up() || !awaits_owner(fleet_.hosts().at(host), *copy, context_)) continue;
    return fmt::format("{}; or to keep the copy that host {} says it runs, `baton vm adopt {} --on {}`",
                       waiting_for_host(vm.owner->name, "say that it lacks the VM"), host, vm.name, host);
  }
  if (!is_missing && vm.owner->up())
    return fmt::format("waiting for host {} to confirm that it runs the VM", vm.owner->name);
  if (!is_missing) return waiting_for_host(vm.owner->name, "say whether it runs the VM, since the store was restored");
  if (const absl::Status status = check_all_reported(/*for_a_name=*/false, context_); !status.ok()) {
    return fmt::format("no host has said that it runs the VM, and it may run on one that is away: {}",
                       std::string(status.message()));
  }
  if (migration::has_old_journal(vm.record)) {
    return fmt::format(
        "the shared storage shows that its journal lacks confirmed writes, so the store has been rolled back. Mount "
        "the store's right disks; or to start it without those writes, `baton vm recover {}`",
        vm.name);
  }
  return fmt::format(
      "the store was restored, and no host has said that it runs the VM. It may run on one that is away, "
      "or that joined after the backup. If it runs nowhere, `baton vm recover {}`{}",
      vm.name,
      migration::loses_last_resort(vm.record)
          ? ". Its --when-stuck may have been withdrawn since the backup, so set that again afterwards if you want it"
          : "");
}

v1::Vm Views::of(const Vm& vm) const {
  v1::Vm view;
  view.set_name(vm.name);
  *view.mutable_spec() = vm.record.spec();
  const Condition condition = condition_of(vm);
  view.set_state(control::state_of(vm, condition));
  view.set_down(std::string(traits_of(condition).down));
  if (condition == Condition::kPaused || condition == Condition::kHalted) *view.mutable_halt() = *reports_.halt_of(vm);
  for (Blocker& blocker : blockers_of(vm, context_, reports_)) {
    if (blocker.effect != Blocker::kDelays && condition != Condition::kDeleting)
      *view.add_blockers() = std::move(blocker.failure);
  }
  view.set_host(vm.record.owner());
  view.set_storage(vm.owner->record.storage().id());
  view.set_epoch(vm.record.epoch());
  view.set_migration(vm.record.migration());
  if (!hypervisor::is_real_guest(vm.record.spec())) view.set_earlier_journals(vm.record.earlier_journals_size());
  view.set_etag(etag_of(vm, context_));
  if (vm.record.has_policy()) *view.mutable_policy() = vm.record.policy();
  const auto next_move_in = [&](const Drain& drain) {
    const Standing standing = standing_of(vm, drain, context_, placement_);
    return NextMove{wait_for_schedule(vm, drain, standing, context_), standing.method};
  };
  if (auto move = planned_move_of(vm, next_move_in, context_)) *view.mutable_planned_move() = *std::move(move);
  if (!context_.is_current(vm.record)) {
    view.set_waiting_for(wait_after_restore(vm));
  } else if (const cluster::ClaimObstacle* obstacle = reports_.claim_obstacle(vm)) {
    view.set_waiting_for(obstacle->why());
  } else if (is_in_doubt(vm)) {
    view.set_waiting_for(doubt_of(vm));
  } else if (awaits_voters(vm)) {
    view.set_waiting_for(fmt::format(
        "waiting for a majority of hosts {}, which would show a rollback of the store. Bring back those that "
        "are away, or fence and remove those that are gone; if none is, see \"Hosts are awaited\" in the "
        "runbook. Or, if the VM runs nowhere, `baton vm recover {}`",
        quorum_.describe_voters(), vm.name));
  } else if (vm.record.deleting() && !vm.record.leftovers().empty()) {
    view.set_waiting_for(waiting_for_host(vm.record.leftovers(0).host(), "drop its old copy"));
  } else if (vm.owner->record.fenced()) {
    const std::string rivals = wait_for_rival_copies(vm.record, context_);
    view.set_waiting_for(rivals.empty() ? wait_to_recover(vm, context_, placement_) : rivals);
  } else if (!vm.owner->up() && !vm.record.owner().empty()) {
    view.set_waiting_for(waiting_for_host(vm.owner->name, "return"));
    if (view.state() == v1::Vm::STOPPED)
      *view.mutable_waiting_for() += fmt::format(". Since it is stopped, `baton migrate {}` needs no fence", vm.name);
  } else if (std::string wait = wait_to_start_adopted(vm.record, context_); !wait.empty()) {
    view.set_waiting_for(std::move(wait));
  } else if (const std::string& to = migration::restart_destination(vm.record);
             !to.empty() && migration::is_asked_to_shut_down(vm.record)) {
    view.set_waiting_for(wait_for_shutdown(to));
  } else if (vm.record.power() == cluster::VmRecord::SHUT_DOWN && view.state() != v1::Vm::STOPPED) {
    view.set_waiting_for("waiting for its guest to shut down; `baton vm stop --force` cuts its power");
  } else if (!vm.record.start_failures().empty()) {
    view.set_waiting_for(migration::describe(*vm.record.start_failures().rbegin()));
  } else {
    // Once it runs or is stopped, that is of a process that has gone, or of an attempt that is over.
    if (!is_said_to_run(vm, reports_) && view.state() != v1::Vm::STOPPED)
      view.set_waiting_for(reports_.of_vm(vm.name).trouble);
    if (view.waiting_for().empty()) view.set_waiting_for(reports_.warning_on(vm));
    if (view.waiting_for().empty() && vm.record.power() == cluster::VmRecord::OFF && view.state() == v1::Vm::UNKNOWN)
      view.set_waiting_for(fmt::format("waiting for host {} to record that the VM has stopped", vm.owner->name));
    if (view.waiting_for().empty() && view.state() == v1::Vm::STARTING)
      view.set_waiting_for(fmt::format("waiting for host {} to say that it runs the VM", vm.owner->name));
    if (view.waiting_for().empty()) view.set_waiting_for(wait_to_separate(vm, context_));
  }
  return view;
}

v1::Vm Views::of_deleted_vm(const std::string& name) {
  v1::Vm view;
  view.set_name(name);
  view.set_state(v1::Vm::DELETING);
  return view;
}

v1::Vm Views::of_vm_in(const cluster::Receipt& receipt) const {
  const Vm* vm = vm_of(receipt, 0, fleet_);
  return vm ? of(*vm) : of_deleted_vm(receipt.names(0));
}

std::string Views::wait_for_room(const Vm& vm) const {
  const Host* absent = placement_.absent_host_for(Wish::to_migrate(vm, fleet_));
  if (!absent) return "";
  return fmt::format("waiting for host {}, which is unreachable, since no other has room for {}", absent->name,
                     vm.name);
}

std::string Views::wait_of(const Migration& migration, const Vm& vm) const {
  if (!migration.record.released_vm()) {
    if (!context_.is_current(vm.record) || awaits_voters(vm)) return of(vm).waiting_for();
    if (const cluster::ClaimObstacle* obstacle = reports_.claim_obstacle(vm)) return obstacle->why();
    if (is_in_doubt(vm)) return doubt_of(vm);
  }
  const auto unclean = unclean_hosts(migration.record, vm.record);
  if (migration.stored().state() == v1::Migration::CLEANING_UP) {
    if (unclean.empty()) return "";
    return fmt::format("waiting for {} to clean up, or to be fenced", fmt::join(unclean, " and "));
  }
  if (!vm.owner->up()) return fmt::format("waiting for host {}, which is unreachable", vm.owner->name);
  if (vm.record.has_attempt() && migration.record.cancel())
    return "waiting for its hosts to stop, since it was cancelled";
  const std::string& to = migration.stored().destination();
  if ((vm.record.has_attempt() || migration.record.pinned()) && fleet_.unreachable_hosts().contains(to)) {
    return fmt::format("waiting for host {}, which is unreachable", to);
  }
  if (vm.record.has_attempt()) {
    const v1::Progress& progress = reports_.of_migration(migration.name).progress;
    if (progress.attempt() != vm.record.attempt().number()) return "waiting for its hosts to begin";
    return describe_attempt(progress, migration.stored().attempts(), fleet_.percent_done(migration.name));
  }
  if (migration.stored().state() == v1::Migration::QUEUED) {
    const Duration wait = wait_for_schedule(vm, migration.record, context_);
    if (wait > 0s) return "waiting: " + describe_wait(vm, wait, context_);
  }
  if (migration.record.ends_epoch() == vm.record.epoch()) return wait_for_shutdown(to);
  if (const auto blocker = awaited_blocker(vm, context_, reports_)) return blocker->failure.detail();
  if (migration.record.restarts()) return "waiting for the VM to boot";
  if (migration.stored().method() == v1::METHOD_RESTART) return "making sure that another host could start the VM";
  if (std::string wait = wait_for_cleanup(migration, vm, fleet_, placement_); !wait.empty()) return wait;
  if (std::string wait = migration.record.pinned() ? "" : wait_for_room(vm); !wait.empty()) return wait;
  if (migration.stored().attempts() > 0) return "waiting for its next attempt, and a destination with room";
  if (fleet_.running_migrations() >= context_.options.fleet_limit) {
    return fmt::format("waiting for one of the fleet's {} running migrations to end", fleet_.running_migrations());
  }
  return "waiting until its host has the bandwidth for it, and a destination has room";
}

v1::Tally Views::tally_of(const Migration& migration) const {
  const v1::Tally& stored = migration.stored().tally();
  const v1::Progress& progress = reports_.of_migration(migration.name).progress;
  v1::Tally tally = stored;
  // A source's tally is stored when its attempt is over. Until then its last report stands in.
  const bool reported = progress.has_tally() && progress.attempt() == migration.record.attempt();
  if (reported && stored.sent_bytes() <= migration.record.earlier().sent_bytes()) {
    tally = combined(migration.record.earlier(), progress.tally());
    tally.set_pause_us(std::max(tally.pause_us(), stored.pause_us()));
    tally.set_guest_lost_us(std::max(tally.guest_lost_us(), stored.guest_lost_us()));
  }
  // The destination completes a migration, and its figure stands in until the source's has come.
  if (tally.pause_us() == 0) tally.set_pause_us(migration.record.destination_pause_us());
  return tally;
}

v1::Migration Views::of(const Migration& migration) const {
  v1::Migration view = migration.stored();
  view.set_percent_done(std::max(view.percent_done(), fleet_.percent_done(migration.name)));
  if (const v1::Tally tally = tally_of(migration); tally.ByteSizeLong() > 0) *view.mutable_tally() = tally;
  const Vm* vm = fleet_.vm(view.vm());
  if (is_finished(view) || !vm) return view;
  view.set_in_doubt(is_in_doubt(*vm) && !migration.record.released_vm());
  view.set_waiting_for(wait_of(migration, *vm));
  return view;
}

}  // namespace baton::control
