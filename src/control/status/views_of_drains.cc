// A drain as the API shows it: its counts, its blockers, and how long it has left.
#include <fmt/core.h>

#include "control/condition/blockers.h"
#include "control/hosts/unrecorded.h"
#include "control/migrations/recovery.h"
#include "control/migrations/schedule.h"
#include "control/migrations/vm_policy.h"
#include "control/status/drain_forecast.h"
#include "control/status/drain_rules.h"
#include "control/status/feasibility.h"
#include "control/status/views.h"
#include "migration/guest_loss.h"
#include "migration/ownership/record.h"
#include "migration/warnings.h"

namespace baton::control {
namespace {

constexpr int kMostBlockers = 1000;
// By default, etcd takes 1.5 MiB in one write.
constexpr Bytes kLargestRecord = 1_MiB;
constexpr Bytes kLargestView = 3_MiB;
// So that 100 always means FINISHED.
constexpr double kMostPercentUnfinished = 99.9;
// Counting a host takes about a twentieth of this.
constexpr Duration kFreshForEachHost = 200us;
// A drain this young may not have been planned yet.
constexpr Duration kGettingStarted = 1s;

void add_blocker(v1::Drain& view, const std::string& vm, const Host& host, const v1::Failure& failure) {
  view.set_vms_blocked(view.vms_blocked() + 1);
  if (view.blockers_size() == kMostBlockers) return;
  auto& blocker = *view.add_blockers();
  blocker.set_vm(vm);
  blocker.set_host(host.name);
  *blocker.mutable_failure() = failure;
}

// Hosts word the failures, and a gRPC client takes 4 MiB at most. The counts stay whole.
void shorten(v1::Drain& view) {
  while (!view.last_resorts().empty() && Bytes{view.ByteSizeLong()} > kLargestView) {
    view.mutable_last_resorts()->DeleteSubrange(view.last_resorts_size() / 2, (view.last_resorts_size() + 1) / 2);
  }
  while (!view.blockers().empty() && Bytes{view.ByteSizeLong()} > kLargestView) {
    view.mutable_blockers()->DeleteSubrange(view.blockers_size() / 2, (view.blockers_size() + 1) / 2);
  }
}

// A VM that has no record cannot migrate, and a drain that leaves it behind has not emptied its host. A paused copy of
// a VM that has left is not a VM, though the host is not safe to reboot until an operator has ended it.
void count_unrecorded_vms(v1::Drain& view, const Host& host, const Context& context) {
  for (const cluster::Copy& copy : unrecorded_on(host, context)) {
    if (is_superseded(host.name, copy, context)) continue;
    v1::Failure failure;
    failure.set_reason(v1::REASON_INCOMPATIBLE);
    failure.set_detail("the host holds it, but the records do not account for it");
    failure.set_advice(advice_on(host.name, copy, context) + "; then drain again");
    view.set_vms_total(view.vms_total() + 1);
    add_blocker(view, copy.vm(), host, failure);
  }
}

// The VMs from elsewhere that a drain of these hosts may have to move on. Its cordon would turn some of them back, but
// any can pause before that.
Names landing_on(const Names& hosts, const Fleet& fleet) {
  Names vms;
  for (const std::string& name : hosts) {
    for (const Vm* vm : fleet.host(name)->vms) {
      if (vm->record.attempt().destination() == name && !hosts.contains(vm->owner->name)) vms.insert(vm->name);
    }
  }
  return vms;
}

v1::Failure voters_are_away(const Quorum& quorum) {
  v1::Failure failure;
  failure.set_reason(v1::REASON_DEADLINE);
  failure.set_detail("no VM moves without a majority of hosts " + quorum.describe_voters());
  failure.set_advice("see \"Hosts are awaited\" in the runbook");
  return failure;
}

v1::Failure outlasted_limit(const Vm& vm) {
  v1::Failure failure;
  failure.set_reason(v1::REASON_DEADLINE);
  failure.set_detail("the drain's time limit passed before " + (vm.record.migration().empty()
                                                                    ? "its host had ended it"
                                                                    : "the end of migration " + vm.record.migration()));
  failure.set_advice(fmt::format("see `baton vm show {}`, and drain again", vm.name));
  return failure;
}

// Hosts word the failures, and a drain whose record the store refuses could never end. The counts stay whole.
void shorten(cluster::DrainRecord& record) {
  v1::Drain& view = *record.mutable_drain();
  while (!view.blockers().empty() && Bytes{record.ByteSizeLong()} > kLargestRecord) {
    view.mutable_blockers()->DeleteSubrange(view.blockers_size() / 2, (view.blockers_size() + 1) / 2);
  }
}

Bytes on_the_wire(const v1::Tally& tally) {
  return Bytes{tally.sent_bytes()} - Bytes{tally.saved_bytes()};
}

// An attempt that was lost leaves all of the VM to send.
void count_progress(const Vm& vm, const v1::Progress& progress, DrainForecast::Work& work, DrainForecast& forecast) {
  ++work.moving;
  if (progress.attempt() != vm.record.attempt().number() || progress.total_bytes() == 0) {
    work.left += vm.size;
    return;
  }
  Bytes unsent{progress.left_bytes()};
  Duration loading_for{};
  for (const v1::DeviceProgress& device : progress.devices()) {
    unsent -= Bytes{device.unloaded_bytes()};
    loading_for = std::max(loading_for, from_us(device.loading_for_us()));
    work.longest_finished_load = std::max(work.longest_finished_load, from_us(device.load_us()));
  }
  unsent = std::min(unsent, vm.size);
  work.left += unsent;
  work.loading += loading_for > Duration::zero() ? 1 : 0;
  work.loading_for = std::max(work.loading_for, loading_for);
  forecast.add_progress(vm.size - unsent, on_the_wire(progress.tally()));
}

bool is_stuck(const Vm& vm, const v1::Progress& progress) {
  return progress.attempt() == vm.record.attempt().number() &&
         (progress.path_is_blocked() || progress.waiting_for().starts_with(migration::kProbablyLivelocked));
}

// The migrations that may yet take a VM from these hosts of the drain.
std::vector<std::string> running_from(const Names& hosts, const Drain& drain, const Fleet& fleet) {
  std::vector<std::string> names;
  for (const std::string& source : hosts) {
    if (!drain.hosts.contains(source)) continue;
    for (const std::string& name : fleet.migrations_of_host(source)) {
      const v1::Migration& migration = fleet.migration(name)->stored();
      if (migration.state() != v1::Migration::RUNNING || migration.source() != source) continue;
      // One that has reached another of the drain's hosts is counted there.
      const Vm* vm = fleet.vm(migration.vm());
      if (vm && (vm->owner->name == source || !drain.hosts.contains(vm->owner->name))) names.push_back(name);
    }
  }
  return names;
}

bool has_landed_on(const Names& hosts, const Migration& migration, const Fleet& fleet) {
  const v1::Migration& stored = migration.stored();
  if (!hosts.contains(stored.destination())) return false;
  if (is_finished(stored)) return has_moved(stored);
  const Vm* vm = fleet.vm(stored.vm());
  return vm && vm->owner->name == stored.destination();
}

// One that is on its way here will have to leave again.
bool is_arriving(const Vm& vm, const Host& host, const Drain& drain) {
  const bool restarts_here =
      migration::is_asked_to_shut_down(vm.record) && migration::restart_destination(vm.record) == host.name;
  return (vm.record.attempt().destination() == host.name || restarts_here) && !drain.hosts.contains(vm.owner->name);
}

// For a dry run.
void add_last_resort(v1::Drain& view, const Vm& vm, const Host& host, const v1::Failure& failure) {
  const v1::MoveMethod method = last_resort_of(vm.record.policy());
  count_last_resort(view, method);
  if (view.last_resorts_size() == kMostBlockers) return;
  v1::LastResort& entry = *view.add_last_resorts();
  entry.set_vm(vm.name);
  entry.set_host(host.name);
  entry.set_method(method);
  *entry.mutable_failure() = failure;
}

// The slowest host sets the time.
void allow_for(v1::Drain& view, Bytes left, Rate rate) {
  if (!rate.known() || left.none()) return;
  view.set_seconds_to_copy(std::max(view.seconds_to_copy(), to_seconds(rate.time_for(left))));
}

}  // namespace

struct Views::Census {
  v1::Drain view;
  DrainForecast forecast;
  const Host* unreachable = nullptr;
  const Vm* not_found = nullptr;
  const Vm* deleting = nullptr;
  const Vm* queued = nullptr;
  const Vm* without_room = nullptr;
  // It is moving, and its source says that waiting is unlikely to help.
  const Vm* stuck = nullptr;
  // The soonest of those that wait for their notice or their window.
  const Vm* not_due = nullptr;
  Duration due_in{};
  // The sum over the migrations that are under way.
  double percent_moving = 0;
};

void Views::count_host(const Host& host, const Drain& drain, Census& census) const {
  v1::Drain& view = census.view;
  count_unrecorded_vms(view, host, context_);
  if (fleet_.unaccounted_hosts().contains(host.name)) census.unreachable = &host;
  for (const cluster::Copy& copy : unrecorded_on(host, context_)) {
    if (awaits_owner(host, copy, context_)) census.not_found = fleet_.vm(copy.vm());
  }
  if (host.owned == 0 && unrecorded_on(host, context_).empty()) view.set_hosts_emptied(view.hosts_emptied() + 1);
  DrainForecast::Work work;
  for (const Vm* vm : host.vms) {
    // If it comes from a host that was undrained meanwhile, it is in that host's count until it lands.
    if (is_arriving(*vm, host, drain) &&
        std::ranges::count(drain.record.undrained_migrations(), vm->record.migration()) == 0)
      view.set_vms_total(view.vms_total() + 1);
    if (vm->owner != &host) continue;
    if (!host.up()) census.unreachable = &host;
    if (!context_.is_current(vm->record)) census.not_found = vm;
    if (vm->record.deleting()) {
      census.deleting = vm;
      continue;
    }
    view.set_vms_total(view.vms_total() + 1);
    if (!vm->record.migration().empty()) {
      view.set_vms_moving(view.vms_moving() + 1);
      if (const Host* to = fleet_.host(vm->record.attempt().destination())) census.forecast.add_destination(*to);
      const Reports::OfMigration& report = reports_.of_migration(vm->record.migration());
      count_progress(*vm, report.progress, work, census.forecast);
      if (is_stuck(*vm, report.progress)) census.stuck = vm;
      work.reported_at = std::max(work.reported_at, report.heard_at);
      census.percent_moving += report.percent_done;
    } else if (const Standing standing = standing_of(*vm, drain, context_, placement_); standing.blocked_by) {
      add_blocker(view, vm->name, host, *standing.blocked_by);
      if (awaits_room(drain, standing)) census.without_room = vm;
    } else {
      const Duration wait = wait_for_schedule(*vm, drain, standing, context_);
      if (wait == 0s) census.queued = vm;
      if (wait > 0s && (!census.not_due || wait < census.due_in)) {
        census.not_due = vm;
        census.due_in = wait;
      }
      ++work.queued;
      work.left += vm->size;
    }
  }
  census.forecast.add_host(host, work);

  for (const auto& name : fleet_.migrations_of_host(host.name)) {
    const v1::Migration& migration = fleet_.migration(name)->stored();
    const Vm* vm = fleet_.vm(migration.vm());
    const bool completed = has_moved(migration);
    if (migration.source() != host.name || (is_finished(migration) && !completed)) continue;
    if (fleet_.migration(name)->record.released_vm()) continue;
    if (completed && fleet_.migration(name)->record.finished().order() < drain.record.created().order()) continue;
    // Its source's tally comes a moment after it has completed.
    const bool is_tallied = migration.tally().sent_bytes() > fleet_.migration(name)->record.earlier().sent_bytes();
    if (completed && vm && is_tallied) census.forecast.add_progress(vm->size, on_the_wire(migration.tally()));
    // One that is still on any of the drain's hosts has been counted there.
    if (vm && drain.hosts.contains(vm->record.owner())) continue;
    // One that landed on another of them is counted by its next move.
    if (completed && drain.hosts.contains(migration.destination())) continue;
    if (std::ranges::count(drain.record.undrained_arrivals(), name) > 0) continue;
    view.set_vms_total(view.vms_total() + 1);
    completed ? view.set_vms_moved(view.vms_moved() + 1) : view.set_vms_moving(view.vms_moving() + 1);
    if (completed) count_last_resort(view, migration.method());
    if (!completed) census.percent_moving += reports_.of_migration(name).percent_done;
  }
}

std::string Views::wait_of(const Drain& drain, const Census& census) const {
  const v1::Drain& view = census.view;
  if (view.state() == v1::Drain::PAUSED) {
    const bool restored = drain.record.generation() != context_.store.position().generation();
    return fmt::format("waiting for an operator{}: `baton drain resume {}`",
                       restored ? ", since the store lost records, in which the drain may have ended" : "", drain.name);
  }
  if (const Host* host = census.unreachable; host && host->record.fenced() && host->accounted_for) {
    const Vm& vm = **std::ranges::find(host->vms, host, &Vm::owner);
    return fmt::format("VM {}: {}", vm.name, of(vm).waiting_for());
  }
  if (census.unreachable) {
    return fmt::format("waiting for host {} to return, or to be fenced", census.unreachable->name);
  }
  if (census.not_found) return fmt::format("VM {}: {}", census.not_found->name, wait_after_restore(*census.not_found));
  if (census.deleting && view.vms_moving() == 0 && !census.queued) {
    return fmt::format("waiting for host {} to end VM {}", census.deleting->owner->name, census.deleting->name);
  }
  if (view.vms_moving() == 0 && !census.queued) {
    if (census.not_due) return "waiting: " + describe_wait(*census.not_due, census.due_in, context_);
    if (census.without_room) return fmt::format("waiting for room for VM {}", census.without_room->name);
  }
  if (const Vm* vm = census.stuck)
    return fmt::format("VM {}: {}", vm->name, reports_.of_migration(vm->record.migration()).progress.waiting_for());
  if (view.vms_moving() > 0 || view.vms_moved() + view.vms_blocked() == view.vms_total()) return "";
  if (view.zone().limit() > 0 && view.limits().parallel() == 0)
    return fmt::format("waiting for a share of the zone's limit, which `baton drain watch {}` passes on",
                       view.zone().id());
  if (fleet_.running_migrations() >= context_.options.fleet_limit) {
    return "waiting for other migrations: the fleet is at its limit";
  }
  if (context_.clock.since(drain.record.created().cluster_ms()) < kGettingStarted) return "";
  for (const std::string& name : drain.hosts) {
    const Host& host = fleet_.hosts().at(name);
    if (host.owned > 0 && host.up() && reports_.awaits_clock_of(host)) {
      return fmt::format("waiting for a heartbeat of host {} that takes under a second to reach the planner", name);
    }
  }
  if (census.queued) {
    if (const auto blocker = awaited_blocker(*census.queued, context_, reports_))
      return fmt::format("VM {}: {}", census.queued->name, blocker->failure.detail());
    if (std::string wait = wait_for_room(*census.queued); !wait.empty()) return wait;
  }
  for (const std::string& name : fleet_.unfinished_migrations()) {
    const v1::Migration& aside = fleet_.migration(name)->stored();
    const Vm* vm = fleet_.vm(aside.makes_room_for());
    if (!vm || !drain.hosts.contains(vm->record.owner())) continue;
    return fmt::format("waiting for {} to leave host {}, to make room for {}", aside.vm(), aside.source(), vm->name);
  }
  if (!census.queued) return "waiting for a VM that is on its way to one of its hosts";
  const Vm& vm = *census.queued;
  if (standing_of(vm, drain, context_, placement_).retry_at > context_.clock.now_ms())
    return fmt::format("waiting to try VM {} again", vm.name);
  if (placement_.choose(Wish::to_migrate(vm, fleet_)).host)
    return fmt::format("waiting for the planner to get to VM {}, for which there is room", vm.name);
  return fmt::format("waiting for a destination with room for VM {}", vm.name);
}

void Views::find_most_guest_loss(const Drain& drain, v1::Drain& view) const {
  std::map<std::string_view, Duration> losses;
  for (const auto& name : fleet_.migrations_of_drain(drain.name)) {
    const Migration& migration = *fleet_.migration(name);
    const Duration lost = losses[migration.stored().vm()] +=
        migration::guest_loss(tally_of(migration), migration.stored());
    if (to_us(lost) <= view.most_guest_loss_us()) continue;
    view.set_most_guest_loss_us(to_us(lost));
    view.set_most_guest_loss_vm(migration.stored().vm());
  }
}

const v1::Drain& Views::recount(const Drain& drain) const {
  Census census{.view = drain.stored(), .forecast = {context_, reports_, drain}};
  census.view.set_vms_total(drain.record.undrained_vms_total());
  census.view.set_vms_moved(drain.record.undrained_vms_moved());
  census.view.set_hosts_emptied(0);
  for (const std::string& name : drain.record.undrained_migrations()) {
    const Migration* migration = fleet_.migration(name);
    if (!migration) continue;
    // Its VM is then counted on the host that it came to.
    if (has_landed_on(drain.hosts, *migration, fleet_) ||
        std::ranges::count(drain.record.undrained_arrivals(), name) > 0) {
      census.view.set_vms_total(std::max(census.view.vms_total(), 1U) - 1);
    } else if (has_moved(migration->stored())) {
      census.view.set_vms_moved(census.view.vms_moved() + 1);
      count_last_resort(census.view, migration->stored().method());
    }
  }
  for (const auto& host : drain.hosts) count_host(fleet_.hosts().at(host), drain, census);
  if (shown_.size() > 2 * fleet_.drains().size()) {
    std::erase_if(shown_, [this](const auto& each) { return !fleet_.drain(each.first); });
  }
  Shown& shown = shown_[drain.name];
  const double percent =
      (100.0 * census.view.vms_moved() + census.percent_moving) / std::max(census.view.vms_total(), 1U);
  census.view.set_percent_done(std::clamp(percent, fleet_.percent_done(drain.name), kMostPercentUnfinished));
  if (only_planner_hears_traffic(context_) && fleet_.planner().value != context_.options.name) {
    reports_.add_planners_forecast(census.view);
  } else {
    census.forecast.write_to(census.view);
  }
  if (census.not_due || census.without_room) census.view.clear_seconds_left();
  // Its rate is then low for a cause that `waiting_for` gives.
  if (census.stuck && census.view.bottleneck().kind() == v1::Bottleneck::UNKNOWN) census.view.clear_bottleneck();
  find_most_guest_loss(drain, census.view);
  shorten(census.view);
  census.view.set_waiting_for(wait_of(drain, census));
  shown = {std::move(census.view), drain.revision, context_.now() + kFreshForEachHost * std::ssize(drain.hosts)};
  return shown.view;
}

const v1::Drain& Views::recent_count(const Drain& drain) const {
  const Shown* shown = find(shown_, drain.name);
  return shown && shown->revision == drain.revision && context_.now() < shown->stale_at ? shown->view : recount(drain);
}

v1::Drain Views::of(const Drain& drain) const {
  v1::Drain view = is_over(drain.stored()) ? with_last_migrations(drain.record, fleet_).drain() : recent_count(drain);
  view.set_percent_done(std::max(drain.stored().percent_done(), fleet_.percent_done(drain.name)));
  return view;
}

cluster::DrainRecord Views::last_record(const Drain& drain) const {
  cluster::DrainRecord record = drain.record;
  v1::Drain& view = *record.mutable_drain() = recount(drain);
  *record.mutable_finished() = context_.moment();
  view.set_finished_at(label_after(view.created_at(), record.created(), record.finished()));
  for (const std::string& name : running_from(drain.hosts, drain, fleet_)) record.add_last_migrations(name);
  for (const std::string& name : drain.record.undrained_migrations()) {
    if (fleet_.unfinished_migrations().contains(name)) record.add_last_migrations(name);
  }
  view.set_vms_moving(0);
  view.clear_seconds_left();
  view.clear_bottleneck();
  view.clear_waiting_for();
  shorten(record);
  return record;
}

cluster::DrainRecord Views::completed(const Drain& drain) const {
  cluster::DrainRecord record = last_record(drain);
  v1::Drain& view = *record.mutable_drain();
  const bool all_moved = view.vms_moved() == view.vms_total();
  view.set_state(all_moved ? v1::Drain::FINISHED : v1::Drain::INCOMPLETE);
  if (all_moved) view.set_percent_done(100);
  return record;
}

cluster::DrainRecord Views::cut_short(const Drain& drain) const {
  cluster::DrainRecord record = last_record(drain);
  v1::Drain& view = *record.mutable_drain();
  view.set_state(v1::Drain::INCOMPLETE);
  // The idle VMs are among the blockers already.
  for (const std::string& name : drain.hosts) {
    const Host& host = fleet_.hosts().at(name);
    for (const Vm* vm : host.vms) {
      const bool may_return = vm->record.fallback() == name && !drain.hosts.contains(vm->owner->name);
      if (vm->owner != &host && !may_return && !is_arriving(*vm, host, drain)) continue;
      if (vm->record.deleting()) view.set_vms_total(view.vms_total() + 1);
      if (vm->record.deleting() || !vm->record.migration().empty())
        add_blocker(view, vm->name, host, outlasted_limit(*vm));
    }
  }
  shorten(record);
  return record;
}

Duration Views::standstill_of(const Drain& drain) const {
  uint64_t moved_at = drain.record.created().cluster_ms();
  for (const auto& name : fleet_.migrations_of_drain(drain.name)) {
    const Migration& migration = *fleet_.migration(name);
    if (has_moved(migration.stored())) moved_at = std::max(moved_at, migration.record.finished().cluster_ms());
  }
  std::optional<Duration> longest_due;
  for (const std::string& name : drain.hosts) {
    for (const Vm* vm : fleet_.hosts().at(name).vms) {
      if (vm->owner->name != name) continue;
      const Standing standing =
          vm->record.migration().empty() ? standing_of(*vm, drain, context_, placement_) : Standing{};
      if (standing.blocked_by && !awaits_room(drain, standing)) continue;
      const bool is_due = wait_for_schedule(*vm, drain, standing, context_) == 0s;
      longest_due = std::max(longest_due.value_or(0s), is_due ? time_due(*vm, drain, context_) : 0s);
      if (longest_due >= context_.clock.since(moved_at)) return context_.clock.since(moved_at);
    }
  }
  return longest_due.value_or(context_.clock.since(moved_at));
}

cluster::DrainRecord Views::cancelled(const Drain& drain) const {
  cluster::DrainRecord record = last_record(drain);
  record.mutable_drain()->set_state(v1::Drain::CANCELLED);
  return record;
}

cluster::DrainRecord Views::without_hosts(const Drain& drain, const Names& undrained) const {
  Census census{.view = drain.stored(), .forecast = {context_, reports_, drain}};
  cluster::DrainRecord record = drain.record;
  record.clear_hosts();
  for (const auto& host : drain.hosts) {
    undrained.contains(host) ? count_host(fleet_.hosts().at(host), drain, census) : record.add_hosts(host);
  }
  record.mutable_drain()->set_hosts(record.hosts_size());
  record.mutable_drain()->set_hosts_undrained(record.drain().hosts_undrained() + drain.hosts.size() -
                                              record.hosts_size());
  record.set_undrained_vms_total(record.undrained_vms_total() + census.view.vms_total());
  record.set_undrained_vms_moved(record.undrained_vms_moved() + census.view.vms_moved());
  // The census began with these two as they were stored, and so does every later one.
  record.mutable_drain()->set_vms_restarted(census.view.vms_restarted());
  record.mutable_drain()->set_vms_paused_long(census.view.vms_paused_long());
  for (const std::string& name : running_from(undrained, drain, fleet_)) record.add_undrained_migrations(name);
  Names leaving;
  std::ranges::set_intersection(drain.hosts, undrained, std::inserter(leaving, leaving.end()));
  const auto note_if_arrived = [&](const std::string& name) {
    const Migration* migration = fleet_.migration(name);
    if (!migration || !has_landed_on(leaving, *migration, fleet_)) return;
    if (!is_finished(migration->stored()) || migration->record.finished().order() >= drain.record.created().order())
      record.add_undrained_arrivals(name);
  };
  std::ranges::for_each(drain.record.undrained_migrations(), note_if_arrived);
  for (const std::string& host : record.hosts()) {
    for (const auto& name : fleet_.migrations_of_host(host)) {
      if (fleet_.migration(name)->stored().source() == host) note_if_arrived(name);
    }
  }
  return record;
}

Names Views::destinations_in_rehearsal(const Names& hosts) const {
  return placement_.rehearse(hosts, landing_on(hosts, fleet_)).counted_on;
}

v1::Drain Views::rehearsal(v1::Drain drain, const Names& hosts, Feasibility& feasibility) const {
  const Names landing = landing_on(hosts, fleet_);
  drain.set_vms_total(landing.size());
  drain.set_state(v1::Drain::DRY_RUN);
  const auto for_all = quorum_.is_lost() ? std::optional{voters_are_away(quorum_)} : std::nullopt;
  Names not_emptied;
  const auto add_foreseen = [&](const Vm& vm, const Host& host, v1::Failure failure) {
    if (landing.contains(vm.name) && !is_in_doubt(vm)) {
      *failure.mutable_detail() +=
          fmt::format(". That is once it has landed on host {}; a drain that begins before then may turn it back",
                      vm.record.attempt().destination());
    }
    add_blocker(drain, vm.name, host, failure);
    not_emptied.insert(host.name);
  };
  std::set<const Vm*> judged;
  const auto [unplaced, counted_on] = placement_.rehearse(hosts, landing);
  for (const auto& [vm, failure] : unplaced) {
    if (!can_leave_its_host(*vm) || !judged.insert(vm).second) continue;
    const bool has_way_out = !for_all && feasibility.has_way_around(failure, *vm, *vm->owner) &&
                             could_start_beyond(hosts, *vm, context_, placement_);
    has_way_out ? add_last_resort(drain, *vm, *vm->owner, failure) : add_foreseen(*vm, *vm->owner, failure);
  }
  for (const auto& [vm, failure] : feasibility.kept_by_storage(hosts, landing, counted_on, placement_)) {
    if (can_leave_its_host(*vm) && judged.insert(vm).second) add_foreseen(*vm, *vm->owner, failure);
  }
  for (const auto& name : hosts) {
    const Host& host = *fleet_.host(name);
    count_unrecorded_vms(drain, host, context_);
    Bytes bytes;
    for (const Vm* vm : host.vms) {
      if (vm->owner == &host) bytes += vm->size;
      // An attempt is withdrawn if it has lost a host before it was armed.
      const bool may_land = host.up() && landing.contains(vm->name) && (vm->owner->up() || is_in_doubt(*vm));
      if ((vm->owner != &host && !may_land) || !judged.insert(vm).second) continue;
      const auto obstacle = for_all && can_leave_its_host(*vm) ? for_all : feasibility.obstacle_to(*vm, host);
      const v1::Failure* failure = obstacle ? &*obstacle : feasibility.failure_to_converge(*vm);
      if (failure && !for_all && feasibility.has_way_around(*failure, *vm, host)) {
        add_last_resort(drain, *vm, host, *failure);
      } else if (obstacle) {
        add_foreseen(*vm, host, *obstacle);
      } else if (last_resort_of(vm->record.policy()) != v1::METHOD_LIVE) {
        drain.set_vms_allowing_last_resort(drain.vms_allowing_last_resort() + 1);
      }
    }
    if (!unrecorded_on(host, context_).empty()) not_emptied.insert(name);
    drain.set_vms_total(drain.vms_total() + host.owned);
    allow_for(drain, bytes, lower(reports_.link_rate(name), feasibility.rate_of(host)));
  }
  drain.set_hosts_emptied(std::ranges::count_if(hosts, [&](const auto& name) { return !not_emptied.contains(name); }));
  shorten(drain);
  return drain;
}

}  // namespace baton::control
