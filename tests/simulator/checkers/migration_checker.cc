// Compares what the store says of each migration with what its hosts did, and when.
#include "tests/simulator/checkers/migration_checker.h"

#include "hypervisor/shape.h"
#include "migration/ownership/record.h"
#include "tests/simulator/actors/lost_quorum.h"

namespace baton::simulator {
namespace {

constexpr Duration kSweepEvery = 100ms;
// For cleaning up and reporting once the deadline has passed.
constexpr Duration kReportSlack = 2s;
constexpr Duration kTimeForAnEasyVm = 6s;
// Regrowths that follow one another's loads can take longer than that, and no service can overlap them.
constexpr Duration kTimeBesideLoading = 1s;
// Room may appear between a controller's finding none and the store's recording that.
constexpr Duration kTimeToHearOfRoom = 250ms;

Duration time_to_load_a_regrowth(const v1::DeviceGroup& group) {
  Bytes largest;
  for (const v1::Regrowth& regrowth : group.behaviour().regrow()) largest = std::max(largest, Bytes{regrowth.bytes()});
  const Rate rate{group.behaviour().load_bytes_per_s()};
  return from_seconds(group.behaviour().load_ms() / 1000) + (rate.known() ? rate.time_for(largest) : Duration{});
}

// A delay in the control plane, or a lack of other hosts, can bring these about.
bool may_follow_from_delay(v1::Reason reason) {
  return reason == v1::REASON_DEADLINE || reason == v1::REASON_NO_CAPACITY || reason == v1::REASON_INCOMPATIBLE;
}

bool is_full(const Records& records, const std::string& host, const VmName& newcomer) {
  const auto counts = [&](const cluster::VmRecord& vm) {
    return newcomer.is(vm.name()) || vm.owner() == host || vm.attempt().destination() == host;
  };
  return !records.excess_on(host, counts).empty();
}

// The hosts that a VM could be sent to, if they have a slot.
struct Prospects {
  int with_room = 0;
  int full = 0;
  // They have room, and may come back.
  int away = 0;
};

Prospects prospects_of(const World& world, const VmName& vm, const std::string& source) {
  const Records& records = world.records;
  Prospects prospects;
  for (const auto& [name, host] : records.hosts) {
    if (name == source || host.fenced() || records.is_cordoned(name)) continue;
    if (!world.is_present(HostName{name})) {
      prospects.away += !host.removed() && !is_full(records, name, vm) ? 1 : 0;
    } else if (is_full(records, name, vm)) {
      ++prospects.full;
    } else if (host.spec().protocol() == v1::PROTOCOL_REUSABLE) {
      ++prospects.with_room;
    }
  }
  return prospects;
}

}  // namespace

MigrationChecker::Counts& MigrationChecker::Counts::operator+=(const Counts& other) {
  finished += other.finished;
  completed += other.completed;
  with_faults += other.with_faults;
  with_own_faults += other.with_own_faults;
  return *this;
}

MigrationChecker::MigrationChecker(World& world) : world_(world) {
  world.witnesses.add(*this);
  world.repeat([] { return kSweepEvery; },
               [this] {
                 sweep();
                 return true;
               });
}

void MigrationChecker::on_stop(const Place& place, const model::Snapshot& /*state*/, AttemptNumber attempt) {
  // The copy has lost its claim, which is for the ClaimChecker to judge.
  if (attempt.value == 0) return;
  const v1::VmSpec& spec = world_.records.vms.at(place.vm.value).spec();
  pauses_[place.vm] = {attempt, world_.now(), hypervisor::stop_time(spec), hypervisor::resume_time(spec)};
  const std::string& name = attempts_.at({place.vm, attempt}).migration;
  const Migration& migration = migrations_.at(name);
  // The source keeps the deadline by itself, whatever becomes of the controllers. A VM process that was stopped may
  // obey an old order to pause, but no fault excuses a switchover in that pause.
  pauses_[place.vm].is_late = is_overdue(migration);
  if (is_overdue(migration) && !world_.faults.hit(place.host, *migration.started)) {
    world_.log.violate("promise 3", "{} paused its VM after its deadline of {}", name, to_string(migration.deadline));
  }
  const cluster::Attempt& recorded = world_.records.vms.at(place.vm.value).attempt();
  if (recorded.number() == attempt.value && recorded.state() == cluster::Attempt::OPEN) {
    world_.log.violate("rule 1", "{} paused before its record was armed", attempt_label(place.vm, attempt));
  }
}

void MigrationChecker::on_run(const Place& place, const model::Snapshot& /*state*/, std::string_view from) {
  const auto record = world_.records.vms.find(place.vm.value);
  if (record != world_.records.vms.end() && (from != "migration" && from != "resume")) {
    const auto migration = migrations_.find(record->second.migration());
    if (migration != migrations_.end()) migration->second.restarted_on = place.host;
  }
  const auto pause = pauses_.extract(place.vm);
  if (!pause) return;
  check_pause(place.vm, pause.mapped());
  if (from != "migration") return;
  Attempt& attempt = attempts_.at({place.vm, pause.mapped().attempt});
  attempt.ran = true;
  if (pause.mapped().is_late) world_.log.violate("promise 3", "{} moved its VM after its deadline", attempt.migration);
}

// A VM that is deleted while it is paused never runs again.
void MigrationChecker::on_exit(const Place& place, bool /*by_fault*/) {
  const auto record = world_.records.vms.find(place.vm.value);
  if (record == world_.records.vms.end() || record->second.deleting()) pauses_.erase(place.vm);
}

void MigrationChecker::on_declare(const Place& place, uint32_t device, uint64_t /*generation*/) {
  const auto record = world_.records.vms.find(place.vm.value);
  if (record == world_.records.vms.end() || !record->second.has_attempt()) return;
  Migration& migration = migrations_.at(record->second.attempt().migration());
  const Time from = std::max(world_.now(), migration.loading_until);
  const Time until = world_.now() + time_to_load_a_regrowth(*hypervisor::devices_of(record->second.spec()).at(device));
  migration.loading_until = std::max(from, until);
  migration.loading += migration.loading_until - from;
}

void MigrationChecker::on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) {
  if (migration::is_down_after_failed_start(before) && before.owner() != after.owner() && !after.migration().empty()) {
    migrations_[after.migration()].moved_while_down = true;
  }
  note_who_is_cornered();
  if (!after.has_attempt()) return;
  const cluster::Attempt& recorded = after.attempt();
  const AttemptNumber number{recorded.number()};
  const auto [attempt, is_new] =
      attempts_.try_emplace({VmName{after.name()}, number},
                            Attempt{recorded.migration(), HostName{after.owner()}, HostName{recorded.destination()}});
  if (is_new) {
    Migration& migration = migrations_[recorded.migration()];
    migration.attempts.push_back(number);
    migration.loading = {};
  }
  attempt->second.budget = std::max(attempt->second.budget, from_ms(recorded.settings().pause_budget_ms()));
}

void MigrationChecker::on_migration(const v1::Migration& before, const v1::Migration& after) {
  Migration& migration = migrations_[after.name()];
  migration.vm = VmName{after.vm()};
  migration.deadline = std::max(migration.deadline, from_ms(after.settings().deadline_ms()));
  if (!migration.started && after.state() != v1::Migration::QUEUED) migration.started = world_.now();
  // An easy VM is not promised to move within its owner's limits, or a deadline that is meant to be missed.
  const bool is_hurried = !after.drain().empty() && after.settings().deadline_ms() < to_ms(fair_deadline_);
  migration.retuned |= after.method() == v1::METHOD_LONG_PAUSE || is_hurried;
  if (!before.name().empty() && before.settings().SerializeAsString() != after.settings().SerializeAsString()) {
    migration.retuned = true;
    if (before.state() == v1::Migration::CLEANING_UP || is_finished(before)) {
      world_.log.violate("promise 4", "{} accepted new settings after it had begun to clean up", after.name());
    }
  }
  note_if_cornered(after, migration);
  if (before.state() <= v1::Migration::RUNNING && after.state() > v1::Migration::RUNNING) {
    migration.ended_cornered = world_.now() - kTimeToHearOfRoom < migration.cornered_until;
  }
  if (is_finished(before)) {
    if (after.state() != before.state()) world_.log.violate("promise 6", "{} changed its outcome", after.name());
  } else if (is_finished(after)) {
    unfinished_.erase(after.name());
    check_finished(after, migration);
  } else {
    unfinished_.insert(after.name());
  }
}

void MigrationChecker::note_who_is_cornered() {
  for (const std::string& name : unfinished_)
    note_if_cornered(world_.records.migrations.at(name), migrations_.at(name));
}

void MigrationChecker::note_if_cornered(const v1::Migration& report, Migration& migration) const {
  const Records& records = world_.records;
  const bool cornered =
      report.failure().reason() == v1::REASON_NO_CAPACITY && records.is_cordoned(report.destination()) &&
      (records.pinned.contains(report.name()) || prospects_of(world_, migration.vm, report.source()).with_room == 0);
  migration.cornered_until = cornered ? kNever : std::min(migration.cornered_until, world_.now());
}

void MigrationChecker::sweep() {
  for (const auto& [vm, pause] : pauses_) check_pause(vm, pause);
  for (const std::string& name : unfinished_) {
    check_deadline(name, migrations_.at(name));
    check_moving(name, migrations_.at(name));
  }
  // A host that acts on an old record could take an attempt up again after its migration has failed.
  for (Host& host : world_.hosts) {
    for (const auto& [vm, record] : world_.records.vms) {
      const model::Process* process = host.vms().find(VmName{vm});
      if (!process || process->attempt().value == 0) continue;
      const std::string& name = attempts_.at({VmName{vm}, process->attempt()}).migration;
      if (world_.records.migrations.at(name).state() == v1::Migration::FAILED) check_clean(name, migrations_.at(name));
    }
  }
}

void MigrationChecker::check_pause(const VmName& vm, const Pause& pause) {
  const Attempt& attempt = attempts_.at({vm, pause.attempt});
  // A pause lasts until the devices run again, and they can begin to resume only once they have stopped.
  const Duration length = std::max(world_.now() - pause.began, pause.stop_time) + pause.resume_time;
  if (length <= attempt.budget) return;
  if (world_.faults.hit(attempt.source, pause.began) || world_.faults.hit(attempt.destination, pause.began)) return;
  world_.log.violate("promise 5", "{} has paused for {} against a budget of {}", attempt_label(vm, pause.attempt),
                     to_string(length), to_string(attempt.budget));
}

bool MigrationChecker::is_overdue(const Migration& migration) const {
  return migration.started && world_.now() > *migration.started + migration.deadline + kReportSlack;
}

void MigrationChecker::check_deadline(const std::string& name, const Migration& migration) {
  if (is_overdue(migration) && !world_.faults.hit_anything(*migration.started)) {
    world_.log.violate("promise 3", "{} is unfinished after its deadline of {}", name, to_string(migration.deadline));
  }
}

// Between attempts, with no room on the host that it last tried, or on any other that it could try.
bool MigrationChecker::waits_for_a_slot(const std::string& name, const Migration& migration) const {
  const Records& records = world_.records;
  // A VM can be deleted while its migration waits for a dead destination to clean up.
  const auto record = records.vms.find(migration.vm.value);
  if (migration.attempts.empty() || record == records.vms.end() || record->second.has_attempt()) return false;
  const v1::Migration& report = records.migrations.at(name);
  const bool full = is_full(records, report.destination(), migration.vm);
  if (records.pinned.contains(name)) return full;
  const Prospects prospects = prospects_of(world_, migration.vm, report.source());
  return prospects.with_room == 0 &&
         (full || (records.is_cordoned(report.destination()) && prospects.full + prospects.away > 0));
}

// A lost wake-up would otherwise pass for a missed deadline, which any earlier fault excuses.
void MigrationChecker::check_moving(const std::string& name, Migration& migration) {
  if (waits_for_a_slot(name, migration)) migration.held_up_at = world_.now();
  if (!easy_.contains(migration.vm) || migration.retuned || !migration.started) return;
  // No service could give it the part of a cap that other VMs' state had to have.
  const Duration allowed = std::max(cap_usage_.time_that_leaves(kTimeForAnEasyVm, world_.records.migrations.at(name)),
                                    migration.loading + kTimeBesideLoading);
  const Time since = world_.now() - allowed;
  if (*migration.started > since || migration.held_up_at > since || world_.faults.hit_anything(since)) return;
  // Hosts that lost their disks may have been replaced long ago, but the quorum is lost until an operator mends it.
  if (quorum_is_lost(world_)) {
    migration.held_up_at = world_.now();
    return;
  }
  world_.log.violate("progress", "{} of {} is unfinished after {} with no fault", name, migration.vm.value,
                     to_string(allowed));
}

void MigrationChecker::check_finished(const v1::Migration& report, const Migration& migration) {
  const bool completed = report.state() == v1::Migration::COMPLETED;
  if (!migration.attempts.empty()) {
    counts_ += {.finished = 1,
                .completed = completed,
                .with_faults = world_.faults.hit_anything(*migration.started),
                .with_own_faults = own_hosts_hit(report, migration)};
  }
  if (report.state() == v1::Migration::RELOCATED) {
    if ((migration.moved_while_down || report.method() == v1::METHOD_RESTART) &&
        migration.restarted_on.is(report.destination())) {
      return world_.log.reach("checker", "moved by a restart");
    }
    return world_.log.violate("promise 4", "{} is relocated, but its VM was not down, or {} has not started it",
                              report.name(), report.destination());
  }
  if (!completed) {
    check_clean(report.name(), migration);
    return check_excused(report, migration);
  }
  const Attempt* last = migration.attempts.empty() ? nullptr : &attempts_.at({migration.vm, migration.attempts.back()});
  if (!last || !last->ran || !last->destination.is(report.destination())) {
    world_.log.violate("promise 4", "{} is complete, but {} has not run it", report.name(), report.destination());
  }
}

void MigrationChecker::check_clean(const std::string& name, const Migration& migration) {
  for (const AttemptNumber number : migration.attempts) {
    for (Host& host : world_.hosts) {
      const model::Process* process = host.vms().find(migration.vm);
      if (!host.holds(migration.vm, number) && !(process && process->attempt() == number)) continue;
      world_.log.violate("promise 4", "{} has failed, but {} still holds {}", name, host.name().value,
                         attempt_label(migration.vm, number));
    }
  }
}

void MigrationChecker::check_excused(const v1::Migration& report, const Migration& migration) {
  const v1::Failure& failure = report.failure();
  if (failure.reason() == v1::REASON_NONE || failure.detail().empty()) {
    return world_.log.violate("promise 3", "{} failed without saying why", report.name());
  }
  if (failure.reason() == v1::REASON_CANCELLED || own_hosts_hit(report, migration)) return;
  // One that runs out of time gives the reason of its last attempt, which a cut-off controller may have withdrawn.
  const bool timed_out = report.finished_at() >= report.started_at() + report.settings().deadline_ms();
  const bool withdrawn = failure.reason() == v1::REASON_PEER_LOST;
  if (timed_out && withdrawn && world_.faults.hit(FaultHistory::kControlPlane, *migration.started)) return;
  // Or the controllers may have been in trouble at the deadline, and so too late to follow an undone pause with a
  // retry.
  if (timed_out && failure.reason() == v1::REASON_PAUSE_BUDGET) {
    const Time due = *migration.started + migration.deadline;
    if (world_.faults.hit_between(FaultHistory::kControlPlane, due, due)) return;
  }
  if (failure.reason() == v1::REASON_NO_CAPACITY && migration.ended_cornered) return;

  const bool delayed = world_.faults.hit_anything(*migration.started) && may_follow_from_delay(failure.reason());
  const bool blames_a_fault = failure.reason() == v1::REASON_PEER_LOST || failure.reason() == v1::REASON_CHECKSUM ||
                              failure.reason() == v1::REASON_DEVICE;
  const bool was_easy = easy_.contains(migration.vm) && !migration.retuned && !migration.attempts.empty();
  if ((blames_a_fault && !migration.attempts.empty()) || (was_easy && !delayed)) {
    world_.log.violate("expectation", "{} of {} failed with no fault of its own: {} {}", report.name(), report.vm(),
                       v1::Reason_Name(failure.reason()), failure.detail());
  }
}

bool MigrationChecker::own_hosts_hit(const v1::Migration& report, const Migration& migration) const {
  const auto hit = [&](const HostName& host) { return world_.faults.hit(host, *migration.started); };
  return hit(HostName{report.source()}) || std::ranges::any_of(migration.attempts, [&](AttemptNumber number) {
           const Attempt& attempt = attempts_.at({migration.vm, number});
           return hit(attempt.source) || hit(attempt.destination);
         });
}

}  // namespace baton::simulator
