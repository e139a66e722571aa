// Reviews each VM that something has happened to, with one write in flight for each.
#include "control/migrations/planner.h"

#include "control/condition/condition.h"
#include "control/migrations/pacing.h"
#include "control/migrations/recovery.h"
#include "control/migrations/schedule.h"
#include "control/migrations/vm_policy.h"
#include "control/placement/booking.h"
#include "control/state/canonical_bytes.h"
#include "control/state/keys.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

constexpr size_t kReviewsInOneTurn = 200;
constexpr size_t kMostWritesInFlight = 4096;
constexpr Duration kLookAtReleasedEvery = 100ms;
// A look at a VM that is down frees its room for a moment, which can itself be news of it.
constexpr Duration kLookAfterNews = 10ms;
constexpr Duration kLookAtLimitEvery = 250ms;

// Its deadline is running, or it is down, and nothing moves until the planner has looked at it.
bool is_pressing(const Vm& vm, const Fleet& fleet) {
  if (!vm.owner->up() || !vm.record.start_failures().empty()) return true;
  if (vm.record.has_attempt()) {
    const Host* destination = fleet.host(vm.record.attempt().destination());
    return !destination || !destination->up() || destination->cordoned();
  }
  const Migration* migration = fleet.migration(vm.record.migration());
  return migration && migration->stored().state() != v1::Migration::QUEUED;
}

// A guest that keeps writing must not keep other migrations queued.
Bytes unsent_in_first_round(const Vm& vm, const Reports& reports) {
  const v1::Progress& progress = reports.of_migration(vm.record.attempt().migration()).progress;
  if (progress.attempt() != vm.record.attempt().number() || progress.phase() == v1::PHASE_SETUP) return vm.size;
  return std::min(Bytes{progress.left_bytes()}, vm.size - Bytes{progress.tally().sent_bytes()});
}

// It has completed, and no planner has seen its source's tally.
bool lacks_tally(const Migration& migration, const Fleet& fleet) {
  const v1::Migration& stored = migration.stored();
  const Vm* vm = fleet.vm(stored.vm());
  if (!vm || stored.state() != v1::Migration::COMPLETED || stored.attempts() == 0) return false;
  // Attempts' numbers come round again after a restore, and for a new VM of that name.
  if (migration.record.generation() != vm->record.generation() || stored.destination() != vm->record.owner())
    return false;
  if (migration.record.attempt() != vm->record.last_attempt() || vm->record.has_attempt()) return false;
  if (*fleet.migrations_of_vm(vm->name).rbegin() != migration.name && vm->record.migration().empty()) return false;
  const cluster::Ending& ending = vm->record.ending();
  return migration::has_leftover(vm->record, HostName{stored.source()}) ||
         (ending.has_tally() && !same(stored.tally(), combined(migration.record.earlier(), ending.tally())));
}

// Two planners may each try to end a migration. Its moment shows whose write went through.
std::string ending_of(const cluster::MigrationRecord& migration) {
  return migration.migration().name() + " " + canonical_bytes(migration.finished());
}

}  // namespace

void Planner::Queue::push(const std::string& vm) {
  if (members.insert(vm).second) order.push_back(vm);
}

std::string Planner::Queue::pop() {
  std::string vm = std::move(order.front());
  order.pop_front();
  members.erase(vm);
  return vm;
}

Planner::Planner(Context& context, const Membership& membership, const Reports& reports, Placement& placement,
                 RecoveryRoom& recovery_room, StorageProbes& probes, std::function<void(const Host&)> on_written)
    : context_(context),
      membership_(membership),
      reports_(reports),
      placement_(placement),
      recovery_room_(recovery_room),
      room_maker_(context, membership, placement),
      stalled_starts_(context, reports, placement, probes),
      on_written_(std::move(on_written)),
      alarm_(context.timers, [this] { work(); }),
      released_alarm_(context.timers, [this] { finish_released_migrations(); }) {
  context.fleet.add_listener(*this);
  recovery_room.on_news = [this](const Vm& vm) {
    if (membership_.planning() && !revisits_.contains(vm.name)) review_after(vm.name, kLookAfterNews);
  };
}

void Planner::on_planner_changed() {
  const Fleet& fleet = context_.fleet;
  const bool takes_over = !std::exchange(was_planning_, membership_.planning());
  if (!membership_.planning()) {
    revisits_.clear();
    stalled_starts_.forget_all();
    ending_.clear();
    untallied_.clear();
    queued_line_.clear();
    drain_line_.clear();
    return;
  }
  for (const auto& name : fleet.unfinished_migrations()) on_migration(*fleet.migration(name));
  for (const auto& name : fleet.unstartable_vms()) review_soon(name);
  for (const auto& name : fleet.fenced_hosts()) on_host(*fleet.host(name));
  // No host will tidy a record that has no owner, or that is from before a restore.
  for (const auto& name : fleet.untidy_vms()) review_soon(name);
  if (!takes_over) return;
  for (const auto& [order, name] : fleet.finished_migrations()) {
    const Migration& migration = *fleet.migration(name);
    if (!lacks_tally(migration, fleet)) continue;
    untallied_[migration.stored().vm()] = name;
    review_soon(migration.stored().vm());
  }
}

void Planner::on_host(const Host& host) {
  // The first to be reviewed gets what room there is.
  std::vector<const Vm*> vms(host.vms.begin(), host.vms.end());
  std::ranges::stable_sort(vms, std::greater{}, [](const Vm* vm) { return vm->record.policy().priority(); });
  for (const Vm* vm : vms) {
    if (host.record.fenced() || !vm->record.migration().empty()) review_soon(vm->name);
  }
}

void Planner::on_obstacle(const std::string& name) {
  const Vm* vm = context_.fleet.vm(name);
  if (vm && !stalled_starts_.obstacle_to(*vm).empty()) review_soon(name);
}

void Planner::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision /*revision*/) {
  if (!released_.empty() && !before.leftovers().empty()) released_alarm_.ring_soon();
  stalled_starts_.forget(before.name());
  if (vm) return review_soon(vm->name);
  revisits_.erase(before.name());
  queued_line_.leave(before.name());
  if (const auto name = untallied_.extract(before.name())) {
    if (const Migration* migration = context_.fleet.migration(name.mapped())) count_with(nullptr, *migration);
  }
}

void Planner::on_migration(const Migration& migration) {
  if (is_finished(migration.stored()) && !ending_.empty()) {
    if (ending_.contains(ending_of(migration.record))) count_ending(migration.stored());
    ending_.erase(ending_.lower_bound(migration.name + " "), ending_.lower_bound(migration.name + "!"));
  }
  if (migration.record.released_vm() && released_.insert(migration.name).second) released_alarm_.ring_soon();
  review_soon(migration.stored().vm());
  if (migration.stored().state() != v1::Migration::RUNNING) review_first_in_line();
}

void Planner::on_drain(const Drain& drain) {
  if (!membership_.planning()) return;
  for (const auto& name : context_.fleet.migrations_of_drain(drain.name)) {
    const v1::Migration& migration = context_.fleet.migration(name)->stored();
    if (!is_finished(migration)) review_soon(migration.vm());
  }
  // It sets the urgency of every migration from its hosts.
  if (!drain.stored().overrides().emergency()) return;
  for (const auto& host : drain.hosts) on_host(context_.fleet.hosts().at(host));
}

void Planner::review_soon(const std::string& name) {
  const Vm* vm = membership_.planning() ? context_.fleet.vm(name) : nullptr;
  if (!vm) return;
  if (vm->owner->record.fenced() && vm->record.attempt().state() == cluster::Attempt::OPEN) {
    lost_.emplace(-urgency_to_recover(vm->record), name);
  } else {
    (is_pressing(*vm, context_.fleet) ? pressing_ : routine_).push(name);
  }
  alarm_.ring_soon();
}

void Planner::review_after(const std::string& vm, Duration delay) {
  revisits_.try_emplace(vm, context_.timers, [this, vm] { review_soon(vm); }).first->second.ring_within(delay);
}

void Planner::work() {
  for (size_t done = 0; writing_.size() < kMostWritesInFlight; ++done) {
    Queue& queue = pressing_.order.empty() ? routine_ : pressing_;
    const bool lost_are_due = !lost_.empty() && -lost_.begin()->first >= priority_awaited() &&
                              restarting_.size() < restart_window_.size(context_.now());
    if (queue.order.empty() && !lost_are_due) return lost_.empty() ? void() : alarm_.ring_within(kLookAtLimitEvery);
    if (done == kReviewsInOneTurn) return alarm_.ring_soon();
    // Thousands may be looking for room in vain, so they get only every other review.
    const bool takes_lost = lost_are_due && (queue.order.empty() || done % 2 == 0);
    const std::string name = takes_lost ? lost_.extract(lost_.begin()).value().second : queue.pop();
    const Vm* vm = context_.fleet.vm(name);
    if (vm && membership_.planning() && !is_writing(name)) review(*vm);
  }
}

size_t Planner::free_places() const {
  const size_t limit = context_.options.fleet_limit;
  return limit - std::min(limit, context_.fleet.running_migrations() + starting_.size());
}

bool Planner::may_start() const {
  const size_t in_flight = writing_.size() - restarting_.size();
  return in_flight < std::min(window_.size(context_.now()), kMostWritesInFlight / 2) && free_places() > 0;
}

// It is last among its equals, so that a single migration need not wait for a whole drain.
void Planner::keep_places(const std::string& drain, int32_t urgency, size_t places) {
  drain_line_.enter(drain, {urgency, UINT64_MAX}, places);
}

void Planner::stop_keeping_places(const std::string& drain) {
  if (drain_line_.leave(drain)) review_first_in_line();
}

void Planner::review_first_in_line() {
  for (const std::string& vm : queued_line_.first(free_places())) review_soon(vm);
}

bool Planner::may_leave_queue(const Vm& vm, const v1::Migration& migration) {
  const cluster::MigrationRecord& record = context_.fleet.migration(migration.name())->record;
  const LimitLine::Position position{urgency_of(migration, context_.fleet), record.created().order()};
  if (queued_line_.left_for(position, drain_line_.left_for(position, free_places())) > 0)
    return source_has_time_for(vm, migration);
  if (wait_for_schedule(vm, record, context_) == 0s && can_leave_its_host(vm)) {
    queued_line_.enter(vm.name, position);
    review_after(vm.name, kLookAtLimitEvery);
  }
  return false;
}

// A source serves its attempts by priority and then by deadline, so those that come later are not in the way.
bool Planner::source_has_time_for(const Vm& vm, const v1::Migration& migration) const {
  // One with no process has no state to send.
  if (has_no_process(vm.record)) return true;
  const Host& source = *vm.owner;
  const uint64_t due_ms = context_.clock.now_ms() + migration.settings().deadline_ms();
  const int32_t urgency = urgency_of(migration, context_.fleet);
  Bytes ahead;
  for (const Vm* other : source.vms) {
    const cluster::Attempt& attempt = other->record.attempt();
    if (other->owner != &source || attempt.state() == cluster::Attempt::ASKED) continue;
    if (!other->record.has_attempt()) {
      if (starting_.contains(other->name)) ahead += other->size;
    } else if (std::pair{-attempt.priority(), attempt.started_at() + attempt.settings().deadline_ms()} <=
               std::pair{-urgency, due_ms}) {
      ahead += unsent_in_first_round(*other, reports_);
    }
  }
  const Duration deadline = from_ms(migration.settings().deadline_ms());
  return can_meet_deadline(vm.size, ahead, reports_.link_rate(source.name), deadline);
}

bool Planner::redirect(const Vm& vm) {
  if (!membership_.planning() || is_writing(vm.name)) return false;
  review(vm, true);
  return true;
}

// Such migrations are few, and their VMs may be gone, so they are looked at by the clock.
void Planner::finish_released_migrations() {
  const Fleet& fleet = context_.fleet;
  std::erase_if(released_, [&](const std::string& name) {
    return !membership_.planning() || !fleet.unfinished_migrations().contains(name);
  });
  if (!released_.empty()) released_alarm_.ring_within(kLookAtReleasedEvery);
  for (const std::string& name : released_) {
    const Migration& migration = *fleet.migration(name);
    if (fleet.caught_up() < migration.revision) continue;
    const Vm* vm = fleet.vm(migration.stored().vm());
    Course course{.vm = vm ? vm->record : cluster::VmRecord{}, .migration = migration.record};
    finish_if_clean(course, context_, reports_, placement_);
    if (!is_finished(course.migration->migration())) continue;
    store::Transaction transaction{.conditions = {membership_.term()}};
    swap_in(transaction, keys::kMigration + name, migration.revision, *course.migration);
    ending_.insert(ending_of(*course.migration));
    context_.commit(std::move(transaction), [this, failed = course.migration->migration()](const auto& outcome) {
      if (!committed(outcome)) return;
      context_.observer.on_note("migration_failed", failed.name() + " " + failed.vm(), failed.failure().detail());
    });
  }
}

void Planner::review(const Vm& vm, bool redirect) {
  const Fleet& fleet = context_.fleet;
  revisits_.erase(vm.name);
  queued_line_.leave(vm.name);
  count_late_tally(vm);
  const Migration* migration = fleet.migration(vm.record.migration());
  const bool at_rest = vm.record.migration().empty() && vm.record.start_failures().empty() && !vm.record.deleting() &&
                       stalled_starts_.obstacle_to(vm).empty();
  if (at_rest && fleet.fenced_hosts().empty() && context_.is_current(vm.record)) return;
  // The two records are written together, and the mirror may have only one of them yet.
  if (!vm.record.migration().empty()) {
    if (!migration || is_finished(migration->stored())) return;
    const uint64_t attempt = migration->record.attempt();
    if (vm.record.has_attempt() ? attempt != vm.record.last_attempt() : attempt > vm.record.last_attempt()) return;
  }

  const RecoveryRoom::Turn turn(recovery_room_, vm);
  Course course{.vm = vm.record, .redirect = redirect, .find_restart_host = find_restart_host};
  if (migration) course.migration = migration->record;
  const bool queued = migration && migration->stored().state() == v1::Migration::QUEUED;
  const bool may_start = queued && may_leave_queue(vm, migration->stored());
  advance_in_turn(vm, course, may_start);
  stalled_starts_.steer(vm, course);
  if (course.inspect) inspect(vm);
  if (course.clearing) room_maker_.begin(vm, course);
  // Thousands may lack room after a fence. They are told when there is some, and need not look.
  if (!migration && vm.owner->record.fenced() && recovery_room_.lacks_room(vm)) course.revisit.reset();
  // The others that wait there look again together, so that room which is freed goes by priority too.
  if (course.revisit > 0s && vm.owner->record.fenced())
    *course.revisit -= context_.now().time_since_epoch() % *course.revisit;
  if (course.revisit) review_after(vm.name, *course.revisit);
  if (!course.erase_vm && same(course.vm, vm.record) && (!migration || same(*course.migration, migration->record))) {
    return;
  }
  // Without the reads, a write that lost to a host's would lose again and again until the watch had caught up, which
  // is slowest when the store is busiest.
  store::Transaction transaction{.reads = {{keys::kVm + vm.name}}};
  if (migration) {
    swap_in(transaction, keys::kMigration + migration->name, migration->revision, *course.migration);
    transaction.reads.push_back({keys::kMigration + migration->name});
  }
  write(vm, std::move(course), std::move(transaction));
}

// A stopped guest of a lost host gets only the room that the VMs which are down would leave. The order of reviews
// does not see to that, since their hosts may not be fenced yet, or their writes may have failed.
void Planner::advance_in_turn(const Vm& vm, Course& course, bool may_start) {
  RecoveryRehearsal rehearsal(context_, placement_);
  const bool goes_last = !vm.owner->up() && !vm.record.deleting() && !should_run(vm.record);
  if (goes_last && placement_.choose(wish_to_recover(vm.record, context_)).host) {
    rehearsal.place_vms_of(context_.fleet.fenced_hosts());
    rehearsal.place_vms_of(context_.fleet.unreachable_hosts());
  }
  advance(course, context_, reports_, placement_, may_start);
}

bool Planner::start(const Vm& vm, const Drain& drain, v1::MoveMethod method) {
  if (is_writing(vm.name) || !vm.record.migration().empty() || !can_leave_its_host(vm)) return false;
  if (!context_.is_current(vm.record)) return false;
  const v1::Drain& asked = drain.stored();
  Course course{.vm = vm.record,
                .migration = new_migration(context_, vm, asked.settings(), asked.overrides(), method),
                .find_restart_host = find_restart_host};
  v1::Migration& migration = *course.migration->mutable_migration();
  migration.set_drain(drain.name);
  course.vm.set_migration(migration.name());
  const RecoveryRoom::Turn turn(recovery_room_, vm);
  advance(course, context_, reports_, placement_, true);
  if (course.clearing) room_maker_.begin(vm, course);
  if (migration.state() == v1::Migration::QUEUED) return false;
  if (course.vm.has_attempt()) course.vm.mutable_attempt()->set_rank(starting_from(*vm.owner).size());

  store::Transaction transaction{.conditions = {{.key = keys::kDrain + drain.name, .revision = drain.revision}}};
  swap_in(transaction, keys::kMigration + migration.name(), 0, *course.migration);
  write(vm, std::move(course), std::move(transaction));
  return true;
}

void Planner::write(const Vm& vm, Course course, store::Transaction transaction) {
  transaction.conditions.push_back(membership_.term());
  if (course.placed) {
    keep_off_unseen_cordons(transaction, *course.placed, context_.fleet);
    // A write that is held until the next timeline would use up part of a deadline that it has already dated.
    transaction.conditions.push_back(context_.store.in_this_timeline());
    book_to_place(transaction, *course.placed, placement_.has_room_for_two_vms(*course.placed), context_);
    keep_apart(transaction, vm.record.policy(), *course.placed, context_.fleet);
  }
  if (course.placed && course.vm.has_attempt()) {
    // A label that has put them in two pools may have been confirmed already.
    for (const Host* host : {vm.owner, course.placed})
      transaction.conditions.push_back({.key = keys::kHost + host->name, .revision = host->revision});
  }
  for (const auto& host : course.fenced) transaction.conditions.push_back({keys::kRun + host, keys::kFenced});
  if (course.erase_vm) {
    erase_vm(transaction, vm.record, vm.revision);
  } else if (same(course.vm, vm.record)) {
    transaction.conditions.push_back({.key = keys::kVm + vm.name, .revision = vm.revision});
  } else {
    swap_in(transaction, vm.record, vm.revision, course.vm);
  }

  const bool opens = course.placed && course.vm.has_attempt();
  Doubt doubt{vm.name, course.vm.migration(), vm.revision};
  if (course.placed)
    doubt.hold =
        placement_.hold(vm.name, *course.placed, vm.resources, opens ? vm.size : Bytes{}, opens ? vm.owner : nullptr);
  const bool is_new = course.migration && vm.record.migration().empty();
  const bool restarts = (course.placed && course.migration && course.migration->restarts()) ||
                        (is_new && course.migration->migration().method() == v1::METHOD_RESTART);
  if (restarts || (opens && course.migration->migration().attempts() == 1)) {
    starting_[vm.name] = vm.owner->name;
    starting_by_source_.set(vm.owner->name, vm.name, true);
  }
  if (course.migration && is_finished(course.migration->migration())) ending_.insert(ending_of(*course.migration));
  writing_.insert(vm.name);
  const bool is_lost = vm.owner->record.fenced();
  if (is_lost) restarting_.insert(vm.name);
  const size_t in_flight = is_lost ? restarting_.size() : writing_.size() - restarting_.size();
  context_.commit(std::move(transaction), [this, doubt, sent = context_.now(), is_lost, in_flight,
                                           course = std::move(course)](const store::Outcome& outcome) {
    (is_lost ? restart_window_ : window_).on_answer(context_.now(), context_.now() - sent, in_flight);
    if (course.placed && unknown(outcome)) return rule_out(doubt);
    placement_.release(doubt.hold);
    on_outcome(doubt.vm, course, outcome);
  });
}

// A placement of unknown outcome may yet commit, so it keeps its slot until the VM's record has moved on. Rewriting
// the record as it is sees to that, and the reads bring the mirror whatever did commit.
void Planner::rule_out(const Doubt& doubt) {
  store::Transaction transaction{.reads = {{keys::kVm + doubt.vm}, {keys::kMigration + doubt.migration}}};
  const Vm* vm = context_.fleet.vm(doubt.vm);
  if (vm && vm->revision == doubt.revision) swap_in(transaction, vm->record, vm->revision, vm->record);
  context_.commit(std::move(transaction), [this, doubt](const store::Outcome& outcome) {
    if (unknown(outcome) && membership_.planning()) return rule_out(doubt);
    placement_.release(doubt.hold);
    on_outcome(doubt.vm, {}, {});
  });
}

void Planner::on_outcome(const std::string& vm, const Course& course, const store::Outcome& outcome) {
  writing_.erase(vm);
  restarting_.erase(vm);
  if (const auto start = starting_.extract(vm)) starting_by_source_.set(start.mapped(), vm, false);
  // This very write may have given the VM another owner.
  if (const Vm* written = context_.fleet.vm(vm)) on_written_(*written->owner);
  alarm_.ring_soon();
  // After a conflict the watch brings what was missed, and with it a review. This is for when it does not.
  if (!committed(outcome)) return review_after(vm, unknown(outcome) ? 100ms : 10ms);
  review_soon(vm);

  const std::string subject = course.migration ? course.migration->migration().name() + " " + vm : vm;
  for (const auto& [event, detail] : course.notes) context_.observer.on_note(event, subject, detail);
}

void Planner::count_ending(const v1::Migration& migration) {
  if (migration.state() == v1::Migration::FAILED) context_.observer.on_migration_finished(migration);
  if (migration.state() == v1::Migration::COMPLETED) untallied_[migration.vm()] = migration.name();
}

// A migration completes when its destination claims the VM. The source's tally comes later, with its release.
void Planner::count_late_tally(const Vm& vm) {
  const std::string* name = find(untallied_, vm.name);
  if (!name) return;
  const Migration* migration = context_.fleet.migration(*name);
  const bool latest = migration && migration->record.attempt() == vm.record.last_attempt();
  if (latest && migration::has_leftover(vm.record, HostName{migration->stored().source()})) return;
  untallied_.erase(vm.name);
  if (migration)
    count_with(latest && vm.record.ending().has_tally() ? &vm.record.ending().tally() : nullptr, *migration);
}

// `tally` is the source's, or null if none will come.
void Planner::count_with(const v1::Tally* tally, const Migration& migration) {
  cluster::MigrationRecord record = migration.record;
  if (tally) {
    *record.mutable_migration()->mutable_tally() = combined(record.earlier(), *tally);
  } else if (const uint64_t pause = record.destination_pause_us(); pause > record.migration().tally().pause_us()) {
    record.mutable_migration()->mutable_tally()->set_pause_us(pause);
  }
  // With nothing to write, no later planner would take it up again.
  if (same(record, migration.record)) {
    if (!record.counted()) context_.observer.on_migration_finished(record.migration());
    return;
  }
  record.set_counted(true);
  store::Transaction transaction;
  swap_in(transaction, keys::kMigration + migration.name, migration.revision, record);
  // A planner that has been replaced may not know it yet. Of the two, only the one whose write goes through counts it.
  context_.commit(std::move(transaction), [this, finished = record.migration(),
                                           was_counted = migration.record.counted()](const store::Outcome& outcome) {
    if (was_counted) return;
    if (committed(outcome)) return context_.observer.on_migration_finished(finished);
    if (untallied_.emplace(finished.vm(), finished.name()).second) review_soon(finished.vm());
  });
}

}  // namespace baton::control
