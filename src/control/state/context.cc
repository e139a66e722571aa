// Carries transactions to the store, and their results into the mirror.
#include "control/state/context.h"

#include <algorithm>

#include "control/state/journal.h"
#include "control/state/keys.h"
#include "migration/ownership/generations.h"

namespace baton::control {
namespace {

// A controller writes a few times a second even when it is idle.
constexpr Duration kHealthyWithin = 1500ms;
constexpr Duration kTimeToReopen = 250ms;

// What a transaction would change in the mirror.
store::Transaction mirrored_writes(const store::Transaction& transaction) {
  const auto mirrored = [](const auto& write) { return write.key.starts_with(keys::kMirrored); };
  store::Transaction writes;
  std::ranges::copy_if(transaction.puts, std::back_inserter(writes.puts), mirrored);
  std::ranges::copy_if(transaction.erases, std::back_inserter(writes.erases), mirrored);
  return writes;
}

}  // namespace

Context::Context(Options options, Ports ports)
    : options(std::move(options)),
      network(ports.network),
      observer(ports.observer),
      timers(ports.clock),
      store(this->options, ports.store, timers, observer),
      clock(fleet, timers, this->options.instance),
      random_(this->options.instance),
      moments_made_(random_()) {}

cluster::Moment Context::moment() const {
  cluster::Moment moment;
  moment.set_order(fleet.next_order(moments_made_++));
  const cluster::ClusterTime time = clock.now();
  moment.set_cluster_ms(time.cluster_ms());
  moment.set_clock_id(time.clock_id());
  return moment;
}

std::string Context::new_name(std::string_view prefix) const {
  return fmt::format("{}-{:016x}", prefix, moment().order());
}

Duration Context::jittered(Duration delay) {
  return delay / 2 + scaled(delay / 2, static_cast<double>(random_() % 1024) / 1024);
}

void Context::follow_store() {
  store.on_timeline([this] {
    fleet.set_generation(store.position().generation(), static_cast<Revision>(store.record().restored_at()));
  });
  store.set_is_confirmed([this] { return fleet.ready() && !awaits_majority(); });
  store.follow(keys::kMirrored, fleet);
}

void Context::commit(store::Transaction transaction, std::function<void(const store::Outcome&)> done) {
  add_events(transaction);
  auto on_outcome = [this, sent = now(), puts = !transaction.puts.empty(), writes = mirrored_writes(transaction),
                     done = std::move(done)](const store::Outcome& outcome) mutable {
    observer.on_transaction(outcome.kind, now() - sent);
    if (unknown(outcome)) return done(outcome);
    if (last_answer_at_ < now() - kHealthyWithin) open_from_ = now() + kTimeToReopen;
    time_open_ += std::max(now() - std::max(last_answer_at_, open_from_), Duration::zero());
    last_answer_at_ = now();
    // No host is let in until the store has been read, which takes seconds in a large fleet.
    if (!fleet.ready()) note_gap();
    if (sent >= newest_answer_.sent) newest_answer_ = {sent, outcome.revision};
    // A store that is full answers everything else.
    if (puts && !outcome.full && !healthy()) healthy_since_ = now();
    if (puts && !outcome.full) answered_ = std::max(answered_, sent);
    if (committed(outcome)) {
      for (const auto& erased : writes.erases) fleet.on_erase(erased.key, outcome.revision);
      for (auto& put : writes.puts) {
        put.revision = outcome.revision;
        fleet.absorb(put, outcome.revision);
      }
    }
    for (const auto& entry : outcome.entries) fleet.absorb(entry, outcome.revision);
    done(outcome);
  };
  store.commit(std::move(transaction), std::move(on_outcome));
}

bool Context::healthy() const {
  return answered_ > now() - kHealthyWithin;
}

Duration Context::healthy_for() const {
  return healthy() ? now() - healthy_since_ : Duration::zero();
}

bool Context::is_current(const cluster::VmRecord& record) const {
  return migration::is_current(record, store.position());
}

bool Context::is_witnessed(const cluster::VmRecord& record, Revision revision) const {
  const auto covers = [&](const cluster::QuorumRecord::OwnWitness& witness) {
    return witness.host() == host_to_run(record) && std::cmp_less_equal(revision, witness.revision());
  };
  return std::cmp_less_equal(revision, fleet.quorum().witnessed()) ||
         std::ranges::any_of(fleet.quorum().own_witnesses(), covers);
}

bool Context::holds_start(const cluster::VmRecord& record, Revision revision) const {
  if (record.newly_placed()) return awaits_majority() || !is_witnessed(record, revision);
  if (!awaits_majority() || record.timeline() == store.position().timeline()) return false;
  if (record.has_doubted_after() && record.doubted_after() == fleet.quorum().confirmed_timeline()) return true;
  // A VM leaves a run that has held it only by a migration or a false fence. If the store had lost the arming of that
  // migration, that run's agent would have shown the rollback as it attached.
  const Host* owner = fleet.host(record.owner());
  return !owner || (owner->record.run() != record.running_run() && owner->record.run() != record.epoch_run());
}

bool Context::holds_pause(const cluster::VmRecord& record, Revision revision) const {
  return record.attempt().state() == cluster::Attempt::ARMED && !is_witnessed(record, revision);
}

// The source need have heard nothing since it armed the attempt. The VM may have arrived, and moved on.
void Context::doubt_refusal(const cluster::VmRecord& before, cluster::VmRecord& after) const {
  const bool ended_armed = before.attempt().state() != cluster::Attempt::OPEN && !after.has_attempt();
  if (ended_armed && awaits_majority() && before.attempt().timeline() != store.position().timeline()) {
    after.set_doubted_after(fleet.quorum().confirmed_timeline());
  }
}

void Context::renew_notice(cluster::VmRecord& record) const {
  if (record.policy().notice_ms() != 0) record.set_notice_from(clock.now_ms());
}

const store::Entry* found(const store::Outcome& outcome, const std::string& key) {
  const auto entry = std::ranges::find(outcome.entries, key, &store::Entry::key);
  return entry == outcome.entries.end() ? nullptr : &*entry;
}

void swap_in(store::Transaction& transaction, const std::string& key, Revision revision,
             const google::protobuf::MessageLite& value) {
  transaction.conditions.push_back({.key = key, .revision = revision});
  transaction.puts.push_back({key, value.SerializeAsString()});
}

void swap_in(store::Transaction& transaction, const cluster::VmRecord& before, Revision revision,
             const cluster::VmRecord& after) {
  swap_in(transaction, keys::kVm + after.name(), revision, after);
  Journal::on_record_change(transaction, before, after);
}

void erase_vm(store::Transaction& transaction, const cluster::VmRecord& record, Revision revision) {
  transaction.conditions.push_back({.key = keys::kVm + record.name(), .revision = revision});
  transaction.erases.push_back({keys::kVm + record.name()});
  Journal(record).on_deletion(transaction);
}

}  // namespace baton::control
