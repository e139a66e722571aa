// Turns a host's request into one compare-and-swap, and its outcome into the reply.
#include "control/hosts/host_writes.h"

#include "control/hosts/labels.h"
#include "control/hosts/unrecorded.h"
#include "control/renaming/renaming.h"
#include "control/requests/validation.h"
#include "control/state/keys.h"
#include "hypervisor/backends.h"
#include "hypervisor/shutdown.h"
#include "migration/ownership/record.h"
#include "qemu/settings/levels.h"
#include "storage/storage_mark.h"

namespace baton::control {
namespace {

constexpr int kMostTries = 8;
constexpr int kInstancesKept = 8;
// A run takes its forerunner off the shared storage's list within moments, unless that storage is down.
constexpr int kEarlierRunsKept = 16;
// So that runs' numbers go on rising after a restore.
constexpr uint64_t kRunsForEachGeneration = 1'000'000'000'000;
constexpr uint64_t kLargestStepBetweenRuns = 1'000'000'000;

// A host that keeps trying must not fill the log.
constexpr Duration kNoteRefusalEvery = 1s;

store::Condition is_latest_run(const HostWrites::Author& author) {
  return {.key = keys::kRun + author.host.value, .value = std::to_string(author.run.value)};
}

// An operator may yet fence a run that the store has lost, so no other may get its number. Whatever was lost, a
// timeline has begun since, and a host's first run in a timeline therefore takes a random step.
uint64_t next_run(const cluster::HostRecord& record, Context& context) {
  const cluster::StorePosition& present = context.store.position();
  if (record.run_timeline() == present.timeline()) return record.run() + 1;
  return std::max(record.run(), kRunsForEachGeneration * present.earlier_generations_size()) + 1 +
         context.new_id() % kLargestStepBetweenRuns;
}

bool must_wait(const cluster::Change& change, const cluster::VmRecord& record, Revision revision,
               const Context& context) {
  if (change.kind() == cluster::Change::RECOVER) return may_not_start(record, revision, context);
  // A VM that moved to a host with no controller could confirm none of its guest's writes. The source will ask again.
  return change.kind() == cluster::Change::ARM &&
         context.fleet.unreachable_hosts().contains(record.attempt().destination());
}

// Nothing tells a late answer to a drain's order from a guest that switches itself off, except how late it is.
// The process that pressed the button knows that. The time of the report stands in for the word of any other.
bool has_switched_itself_off(const cluster::VmRecord& record, const cluster::Change& change, const Context& context) {
  const bool is_off = change.kind() == cluster::Change::POWERED_OFF || change.guest_powered_off();
  const bool was_left_running = record.power() == cluster::VmRecord::ON && record.running_run() != 0;
  if (!is_off || change.obeyed_button() || !was_left_running || !migration::is_asked_to_shut_down(record)) return false;
  return std::ranges::none_of(context.fleet.migrations_of_vm(record.name()), [&](const std::string& name) {
    const cluster::MigrationRecord& order = context.fleet.migration(name)->record;
    return order.ends_epoch() != 0 &&
           (!is_finished(order.migration()) ||
            context.clock.since(order.finished().cluster_ms()) < hypervisor::kLongestShutdown);
  });
}

// The host's QEMU may be upgraded while the guest runs, so this cannot be worked out later.
void note_levels_of_boot(cluster::VmRecord& record, const Host& host) {
  if (hypervisor::is_real_guest(record.spec()) &&
      std::ranges::count(host.spec().features(), qemu::kMakesLongQueues) > 0)
    (*record.mutable_arrival_levels()->mutable_needed())[qemu::kLoadsLongQueues] = 1;
}

// See storage/guest_mark.h. A guest of an earlier version is tied to its storage by its first mark.
bool note_mark(cluster::VmRecord& record, const HostName& host, const cluster::Change& change) {
  const cluster::GuestMark& mark = change.mark();
  const bool is_owners = host.is(record.owner()) && change.epoch() == record.epoch();
  if (!is_owners || !hypervisor::is_real_guest(record.spec()) || mark.count() <= record.mark().count()) return false;
  if (mark.number() > storage::kHighestMark) return false;
  *record.mutable_mark() = mark;
  record.mutable_mark()->DiscardUnknownFields();
  if (record.storage().empty() && is_valid_name(change.storage())) record.set_storage(change.storage());
  return true;
}

bool ends_shutdown(const cluster::VmRecord& record, const cluster::Change& change) {
  return migration::is_asked_to_shut_down(record) &&
         (change.kind() == cluster::Change::RECOVER || change.kind() == cluster::Change::POWERED_OFF);
}

// The transaction must have read the host's run.
std::optional<cluster::ControllerMessage> refusal(const HostWrites::Author& author, const store::Outcome& outcome) {
  const store::Entry* run = found(outcome, keys::kRun + author.host.value);
  if (run && run->value == std::to_string(author.run.value)) return std::nullopt;
  return superseded(run && run->value == keys::kFenced);
}

cluster::ControllerMessage append_reply(const std::string& vm, uint64_t epoch, bool owner, uint64_t length) {
  cluster::ControllerMessage message;
  message.mutable_append()->set_vm(vm);
  auto& appended = *message.mutable_append()->mutable_appended();
  appended.set_epoch(epoch);
  appended.set_owner(owner);
  appended.set_length(length);
  return message;
}

}  // namespace

bool may_not_start(const cluster::VmRecord& record, Revision revision, const Context& context) {
  return context.holds_start(record, revision) || !wait_to_start_adopted(record, context).empty();
}

cluster::RecordView record_view(const std::string& vm, const cluster::VmRecord* record, Revision revision,
                                const Context& context) {
  const ClusterClock& clock = context.clock;
  cluster::RecordView view;
  view.set_vm(vm);
  view.set_revision(revision);
  view.set_predates_restore(record && !context.is_current(*record));
  if (!record || view.predates_restore()) return view;
  *view.mutable_record() = *record;
  view.set_start_held(may_not_start(*record, revision, context));
  // The planner writes this into the record, but there may be none for a while.
  const Migration* migration = context.fleet.migration(record->attempt().migration());
  if (migration && context.fleet.is_dropped_by_its_drain(migration->stored())) {
    view.mutable_record()->mutable_attempt()->set_cancel(true);
  }
  view.set_pause_held(context.holds_pause(*record, revision));
  // A transaction can bring a new planner's record before the watch brings that planner's clock, which may be behind.
  if (record->has_attempt() && record->attempt().clock_generation() <= clock.generation()) {
    view.set_migration_age_ms(to_ms(clock.since(record->attempt().started_at())));
  }
  return view;
}

cluster::ControllerMessage superseded(bool fenced) {
  cluster::ControllerMessage message;
  message.mutable_superseded()->set_fenced(fenced);
  return message;
}

void HostWrites::set_levels(const Host& host, RunNumber run, const cluster::HostHeartbeat& heartbeat,
                            const Done& done) {
  cluster::HostRecord record = host.record;
  // One that is left out stays, since guests may still depend on it.
  for (const auto& [name, level] : heartbeat.levels()) (*record.mutable_spec()->mutable_levels())[name] = level;
  // The mirror's copy of a record from before a restore is not what the store holds.
  const bool may_write = host.accounted_for && run.is(record.run()) && !record.fenced();
  if (!may_write || !validate(record.spec()).ok()) return done(std::nullopt);
  store::Transaction transaction{.conditions = {context_.store.in_this_timeline()}};
  swap_in(transaction, keys::kHost + host.name, host.revision, record);
  context_.commit(std::move(transaction), [done](const store::Outcome&) { done(std::nullopt); });
}

void HostWrites::register_run(const cluster::Hello& hello, const Host* former, std::function<void()> done) {
  const std::string& name = hello.spec().name();
  const Host* host = context_.fleet.host(name);
  cluster::HostRecord record = host ? host->record : cluster::HostRecord{};
  *record.mutable_spec() = hello.spec();
  apply_label_changes(record);
  // An agent of 0.3.0 would never confirm it.
  if (hello.reports_storage() || record.has_storage())
    record.mutable_storage()->set_unconfirmed(hello.reports_storage());
  record.clear_machine();
  if (hello.has_machine()) *record.mutable_machine() = hello.machine();
  // A machine that joins may hold VMs which began under records that have been lost.
  if (record.fenced() || record.removed()) record.clear_generation();
  if (record.fenced()) record.set_fenced_run(record.run());
  const cluster::StorePosition& present = context_.store.position();
  if (record.run() != 0) record.add_earlier_runs(record.run());
  if (record.earlier_runs_size() > kEarlierRunsKept)
    record.mutable_earlier_runs()->erase(record.earlier_runs().begin());
  record.set_run(next_run(record, context_));
  if (hello.heeds_backed_up()) record.set_heeds_backed_up_run(record.run());
  if (!hello.reports_storage() && record.has_storage()) record.set_old_agent_run(record.run());
  record.set_run_timeline(present.timeline());
  if (record.fenced() || hello.seen().timeline() == 0) record.set_fresh_run(record.run());
  const bool holds_nothing = hello.has_processes() && hello.processes() == 0;
  const bool restored = !present.earlier_generations().empty();
  // A machine that has attached before may have VMs that its agent cannot find. So its first record stands for the run
  // that was lost, and the agent must show that it may follow that run, like any other.
  const bool stands_for_lost_run = !host && restored && hello.has_machine() && hello.seen().timeline() != 0;
  // One that joins with VMs, as after a rename, would look empty until it has listed them.
  const bool must_list = restored || ((!host || record.removed()) && hello.processes() > 0);
  if (!must_list || (holds_nothing && !stands_for_lost_run)) record.set_generation(present.generation());
  record.set_fenced(false);
  record.set_removed(false);
  date_changes(host ? host->record : cluster::HostRecord{}, record, context_.clock.now_ms());
  record.set_unreachable(false);
  if (!stands_for_lost_run) record.add_instances(hello.instance());
  if (record.instances_size() > kInstancesKept) record.mutable_instances()->erase(record.instances().begin());

  store::Transaction transaction{.conditions = {context_.store.in_this_timeline()},
                                 .puts = {{keys::kRun + name, std::to_string(record.run())}},
                                 .reads = {{keys::kHost + name}}};
  if (former) {
    inherit_settings(*former, record, transaction, context_);
    apply_label_changes(record);
  }
  swap_in(transaction, keys::kHost + name, host ? host->revision : 0, record);
  context_.commit(std::move(transaction), [done = std::move(done)](const store::Outcome&) { done(); });
}

// A VM that the mirror lacks is taken to have no devices. If that refuses an honest entry, its host repeats it.
bool HostWrites::may_journal(const Author& author, const std::string& vm, const journal::Entry& entry) {
  const Vm* known = context_.fleet.vm(vm);
  if (Journal::fits(entry, known ? known->record.spec() : v1::VmSpec::default_instance())) return true;
  if (context_.now() < next_refusal_note_) return false;
  next_refusal_note_ = context_.now() + kNoteRefusalEvery;
  context_.observer.on_note("host_over_limit", author.host.value,
                            "it would make the journal of VM " + vm + " too large");
  return false;
}

void HostWrites::change(Author author, cluster::ChangeRequest request, Done done) {
  if (!may_journal(author, request.vm(), request.change().arrival())) return done(std::nullopt);
  if (request.change().has_spec() && !validate(request.change().spec(), context_.options).ok())
    request.mutable_change()->clear_spec();
  const Vm* vm = context_.fleet.vm(request.vm());
  if (vm && could_soon_hand_over(vm->record, request.change())) return done(std::nullopt);
  try_change({std::move(author), std::move(request), std::move(done)},
             vm ? vm->record : cluster::VmRecord::default_instance(), vm ? vm->revision : 0);
}

void HostWrites::try_change(Change change, const cluster::VmRecord& record, Revision revision) {
  const std::string& vm = change.request.vm();
  const cluster::Change& wanted = change.request.change();
  const Author& author = change.author;
  store::Transaction transaction{.conditions = {is_latest_run(author)},
                                 .reads = {{keys::kRun + author.host.value}, {keys::kVm + vm}}};
  const bool current = context_.is_current(record);
  if (current && wanted.kind() == cluster::Change::RECOVER && author.host.is(record.owner())) {
    transaction.conditions.push_back(context_.store.in_this_timeline());
    Journal(record).on_recovery(transaction);
  }

  cluster::VmRecord after = record;
  if (current && migration::asks_to_remove(record, wanted) && migration::erasable(record, author.host)) {
    erase_vm(transaction, record, revision);
  } else if (current && !must_wait(wanted, record, revision, context_) && apply(after, author, wanted)) {
    if (wanted.kind() == cluster::Change::REFUSE) context_.doubt_refusal(record, after);
    if (wanted.kind() == cluster::Change::RECOVER && after.owner() != record.owner()) context_.renew_notice(after);
    swap_in(transaction, record, revision, after);
    if (wanted.kind() == cluster::Change::CLAIM) Journal(record).on_claim(transaction, wanted.arrival());
  } else {
    transaction.conditions.push_back({.key = keys::kVm + vm, .revision = revision});
  }
  context_.commit(std::move(transaction), [this, change = std::move(change)](const store::Outcome& outcome) mutable {
    on_change_outcome(std::move(change), outcome);
  });
}

// No VM changes hands just after a controller has started. One that a drain has shut down would start where it is, and
// be shut down again. So its host gets no answer until the voters have attended, and asks again.
bool HostWrites::could_soon_hand_over(const cluster::VmRecord& record, const cluster::Change& change) const {
  return ends_shutdown(record, change) && !migration::restart_destination(record).empty() &&
         context_.awaits_majority() && has_quorum_();
}

// A VM that has died on a cordoned host had better start elsewhere, than start there and have to move. Not so one that
// has a migration, which would then be reported completed though the VM had only been recovered.
bool HostWrites::apply(cluster::VmRecord& record, const Author& author, const cluster::Change& change) const {
  if (change.kind() == cluster::Change::MARKED) return note_mark(record, author.host, change);
  if (change.kind() == cluster::Change::POWERED_OFF) note_mark(record, author.host, change);
  if (has_switched_itself_off(record, change, context_)) migration::withdraw_restart(record);
  if (ends_shutdown(record, change) && context_.fleet.vm(record.name()) && next_owner_(record) &&
      migration::finish_shutdown(record, author.host, change))
    return true;
  const Vm* vm = change.kind() == cluster::Change::RECOVER ? context_.fleet.vm(record.name()) : nullptr;
  const bool is_sent_away = record.restart_elsewhere() && migration::is_to_restart(record);
  const bool should_leave = vm && (is_sent_away || vm->owner->cordoned()) && record.migration().empty();
  if (const Host* next = should_leave ? next_owner_(record) : nullptr) {
    const char* why =
        is_sent_away ? "an operator had it restarted elsewhere" : "its process ended while the host was cordoned";
    const bool leaves = next->name == migration::restart_destination(record)
                            ? migration::restart_elsewhere(record, author.host, change)
                            : migration::decline_restart(record, author.host, change, why);
    if (leaves) return true;
  }
  if (!migration::apply_change(record, author.host, author.run, change)) return false;
  if (vm) note_levels_of_boot(record, *context_.fleet.host(author.host.value));
  return true;
}

void HostWrites::on_change_outcome(Change change, const store::Outcome& outcome) {
  if (unknown(outcome)) return change.done(std::nullopt);
  if (auto refused = refusal(change.author, outcome)) return change.done(std::move(refused));
  const std::string& vm = change.request.vm();
  const store::Entry* entry = found(outcome, keys::kVm + vm);
  cluster::VmRecord record;
  if (entry) record.ParseFromString(entry->value);
  if (!committed(outcome)) {
    if (++change.tries == kMostTries) return change.done(std::nullopt);
    return try_change(std::move(change), record, entry ? entry->revision : 0);
  }

  cluster::ControllerMessage message;
  cluster::ChangeReply& reply = *message.mutable_change();
  *reply.mutable_change() = change.request.change();
  reply.mutable_change()->clear_ending();
  reply.mutable_change()->clear_arrival();
  reply.mutable_change()->clear_reason();
  *reply.mutable_view() =
      record_view(vm, entry ? &record : nullptr, entry ? entry->revision : outcome.revision, context_);
  const bool recovered = migration::recovered(record, change.author.host, change.author.run, reply.change());
  if (recovered && !Journal(record).add_recovered(outcome, reply)) {
    // A damaged member may have left out the last entries, and the VM could not tell. The host asks again.
    context_.observer.on_note("journal_cut_short", vm, "the store has served less of the journal than it holds");
    return change.done(std::nullopt);
  }
  change.done(std::move(message));
}

void HostWrites::append(Author author, const cluster::AppendRequest& request, Done done) {
  const journal::Entry& entry = request.append().entry();
  const Vm* vm = context_.fleet.vm(request.vm());
  const bool writes = entry.to() > entry.from();
  if (!vm) return done(append_reply(request.vm(), request.append().epoch(), false, 0));
  if (!writes || !may_journal(author, vm->name, entry)) return done(std::nullopt);
  // If the mirror is behind, the condition on the writer fails.
  Append append{.author = author,
                .vm = vm->name,
                .journal = Journal(vm->record),
                .writer = {context_.store.position().generation(), std::move(author.host), request.append().epoch()},
                .expected_length = entry.from(),
                .done = std::move(done)};
  store::Transaction transaction{.conditions = {is_latest_run(append.author)}};
  append.journal.append(transaction, append.writer, entry);
  auto on_outcome = [this, append = std::move(append), length = entry.to()](const store::Outcome& outcome) {
    if (unknown(outcome)) return append.done(std::nullopt);
    if (committed(outcome)) return append.done(append_reply(append.vm, append.writer.epoch, true, length));
    explain_refused_append(append);
  };
  context_.commit(std::move(transaction), std::move(on_outcome));
}

// A second transaction, so that the usual append reads nothing.
void HostWrites::explain_refused_append(Append append) {
  store::Transaction transaction{.reads = {{keys::kRun + append.author.host.value}}};
  append.journal.on_refusal(transaction);
  context_.commit(std::move(transaction), [append = std::move(append)](const store::Outcome& outcome) {
    if (unknown(outcome)) return append.done(std::nullopt);
    if (auto refused = refusal(append.author, outcome)) return append.done(std::move(refused));
    const auto answer = append.journal.explain_refusal(outcome, append.writer, append.expected_length);
    if (!answer) return append.done(std::nullopt);
    cluster::ControllerMessage reply;
    reply.mutable_append()->set_vm(append.vm);
    *reply.mutable_append()->mutable_appended() = *answer;
    append.done(std::move(reply));
  });
}

}  // namespace baton::control
