// The keys of a journal, and the bounds on its entries.
#include "control/state/journal.h"

#include <absl/strings/numbers.h>

#include "base/check.h"
#include "base/units.h"
#include "control/state/agent_version.h"
#include "control/state/context.h"
#include "control/state/keys.h"
#include "hypervisor/backends.h"

namespace baton::control {
namespace {

// A journal is one snapshot, and the entries since. An entry that takes it past a multiple of this many inputs must
// be a snapshot, so its size is bounded without anyone counting it.
constexpr uint64_t kInputsBetweenSnapshots = 64;
// At least twice what a VM's process writes: for the guest, and for each device.
constexpr Bytes kLargestSnapshot = 8_KiB;
constexpr Bytes kSnapshotForEachDevice = 1_KiB;
constexpr Bytes kLargestEntry = 4_KiB;
constexpr Bytes kEntryForEachDevice{64};

}  // namespace

Journal::Journal(const cluster::VmRecord& record)
    : exists_(hypervisor::has_journal(record.spec())), vm_(record.name()), name_(keys::journal_name(record)) {}

bool Journal::fits(const journal::Entry& entry, const v1::VmSpec& spec) {
  if (!hypervisor::has_journal(spec)) return entry.ByteSizeLong() == 0;
  uint64_t devices = 0;
  for (const auto& group : spec.devices()) devices += group.count();
  const Bytes size{entry.content().size()};
  if (entry.compacts()) return size <= kLargestSnapshot + kSnapshotForEachDevice * devices;
  return entry.from() / kInputsBetweenSnapshots == entry.to() / kInputsBetweenSnapshots &&
         size <= kLargestEntry + kEntryForEachDevice * devices;
}

void Journal::on_new_process(cluster::VmRecord& record, const v1::HostSpec& host, const journal::Entry& snapshot) {
  record.set_journal_on_storage(hypervisor::has_journal(record.spec()) && keeps_journals_on_storage(host) &&
                                !snapshot.compacts());
}

bool Journal::may_start(const cluster::VmRecord& record, const v1::HostSpec& host) {
  return !record.journal_on_storage() || keeps_journals_on_storage(host);
}

void Journal::on_record_change(store::Transaction& transaction, const cluster::VmRecord& before,
                               const cluster::VmRecord& after) {
  if (!hypervisor::has_journal(after.spec())) return;
  const auto guard_of = [](const cluster::VmRecord& record) {
    return Journal(record).guard({record.generation(), HostName{record.owner()}, record.epoch()});
  };
  std::string guard = guard_of(after);
  if (guard != guard_of(before)) transaction.puts.push_back({keys::kEpoch + after.name(), std::move(guard)});
}

void Journal::on_claim(store::Transaction& transaction, const journal::Entry& arrival) const {
  if (exists_ && arrival.compacts()) add(transaction, arrival);
}

void Journal::on_adoption(store::Transaction& transaction, const journal::Entry& snapshot) const {
  if (exists_ && snapshot.to() > 0) add(transaction, snapshot);
}

void Journal::on_deletion(store::Transaction& transaction) const {
  if (!exists_) return;
  transaction.erases.push_back({keys::kEpoch + vm_});
  for (const auto& prefix : {keys::kLength, keys::kJournal}) {
    transaction.erases.push_back(keys::under(prefix + vm_ + "/"));
  }
}

void Journal::on_recovery(store::Transaction& transaction) const {
  if (!exists_) return;
  transaction.reads.push_back(keys::under(keys::kJournal + name_ + "/"));
  transaction.reads.push_back({keys::kLength + name_});
}

bool Journal::add_recovered(const store::Outcome& outcome, cluster::ChangeReply& reply) const {
  for (const auto& read : outcome.entries) {
    if (read.key.starts_with(keys::kJournal)) reply.add_journal()->ParseFromString(read.value);
  }
  const store::Entry* length = found(outcome, keys::kLength + name_);
  const uint64_t end = reply.journal().empty() ? 0 : reply.journal().rbegin()->to();
  return !length || length->value == std::to_string(end);
}

void Journal::append(store::Transaction& transaction, const Writer& writer, const journal::Entry& entry) const {
  BATON_CHECK(exists_);
  transaction.conditions.push_back({keys::kEpoch + vm_, guard(writer)});
  store::Condition length{.key = keys::kLength + name_};
  if (entry.from() > 0) length.value = std::to_string(entry.from());
  transaction.conditions.push_back(std::move(length));
  add(transaction, entry);
}

void Journal::on_refusal(store::Transaction& transaction) const {
  transaction.reads.push_back({keys::kEpoch + vm_});
  transaction.reads.push_back({keys::kLength + name_});
}

std::optional<journal::Appended> Journal::explain_refusal(const store::Outcome& outcome, const Writer& writer,
                                                          uint64_t expected_length) const {
  const store::Entry* holder = found(outcome, keys::kEpoch + vm_);
  const store::Entry* stored_length = found(outcome, keys::kLength + name_);
  uint64_t length = 0;
  if (stored_length && !absl::SimpleAtoi(stored_length->value, &length)) return std::nullopt;
  journal::Appended answer;
  answer.set_epoch(writer.epoch);
  answer.set_owner(holder && holder->value == guard(writer));
  answer.set_length(length);
  answer.set_may_have_shrunk(length < expected_length);
  return answer;
}

std::string Journal::guard(const Writer& writer) const {
  return keys::epoch_value(writer.generation, name_, writer.host.value, writer.epoch);
}

void Journal::add(store::Transaction& transaction, const journal::Entry& entry) const {
  const store::Range entries = keys::under(keys::kJournal + name_ + "/");
  const std::string key = fmt::format("{}{:020}", entries.key, entry.to());
  transaction.puts.push_back({keys::kLength + name_, std::to_string(entry.to())});
  transaction.puts.push_back({key, entry.SerializeAsString()});
  if (entry.compacts()) transaction.erases.push_back({entries.key, key});
}

}  // namespace baton::control
