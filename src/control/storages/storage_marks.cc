// One guest is asked for as long as it answers. Processes of 0.3.0 never do, so after that ever more are asked at once.
#include "control/storages/storage_marks.h"

#include <absl/strings/numbers.h>

#include "control/state/keys.h"
#include "storage/guest_mark.h"
#include "storage/storage_mark.h"

namespace baton::control {
namespace {

// A copy passes for the original only if it was made within about this time of the last raise.
constexpr Duration kRaiseEvery = 2s;
constexpr size_t kGrowthOfSearch = 16;
constexpr size_t kMostAsked = 256;

// Empty unless it is a real guest that runs with a disk that it may write.
std::string storage_written_by(const Vm& vm) {
  const bool runs = vm.owner->up() && vm.record.running_run() != 0 && vm.record.epoch_run() != 0;
  return runs && storage::has_writable_disk(vm.record.spec()) ? vm.owner->record.storage().id() : "";
}

}  // namespace

StorageMarks::StorageMarks(Context& context, const Membership& membership, StorageProbes& probes)
    : context_(context), membership_(membership), probes_(probes), alarm_(context.timers, [this] { ask_all(); }) {
  context.fleet.add_listener(*this);
}

uint64_t StorageMarks::mark_of(const std::string& storage) const {
  const Recorded* recorded = find(recorded_, storage);
  return recorded ? recorded->mark : 0;
}

uint64_t StorageMarks::highest_guest_mark_of(const std::string& storage) const {
  const uint64_t* highest = find(highest_guest_marks_, storage);
  return highest ? *highest : 0;
}

void StorageMarks::on_host(const Host& host) {
  for (const Vm* vm : host.vms) list(vm->name, storage_written_by(*vm));
}

void StorageMarks::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision /*revision*/) {
  if (vm && vm->record.has_mark()) {
    uint64_t& highest = highest_guest_marks_[vm->record.storage()];
    highest = std::max(highest, vm->record.mark().number());
  }
  vm ? list(vm->name, storage_written_by(*vm)) : list(before.name(), "");
}

void StorageMarks::on_other_record(const std::string& key, const std::string* value, Revision revision) {
  if (!key.starts_with(keys::kStorageMark)) return;
  Recorded& recorded = recorded_[key.substr(keys::kStorageMark.size())];
  if (uint64_t mark = 0; value && revision > recorded.revision && absl::SimpleAtoi(*value, &mark))
    recorded = {mark, revision};
}

void StorageMarks::list(const std::string& vm, const std::string& storage) {
  if (const auto listed = storage_by_writer_.find(vm); listed != storage_by_writer_.end()) {
    if (listed->second == storage) return;
    pools_.at(listed->second).writers.erase(vm);
    storage_by_writer_.erase(listed);
  }
  if (storage.empty()) return;
  storage_by_writer_[vm] = storage;
  pools_[storage].writers.insert(vm);
  alarm_.ring_within(kRaiseEvery);
}

void StorageMarks::ask_all() {
  std::erase_if(pools_, [](const auto& entry) { return entry.second.writers.empty(); });
  for (auto& [storage, pool] : pools_) membership_.planning() ? ask(storage, pool) : pool.probes.clear();
  if (!pools_.empty()) alarm_.ring_within(kRaiseEvery);
}

Names StorageMarks::next_to_ask(Pool& pool) const {
  for (const auto& probe : pool.probes) {
    const cluster::StorageProbe& answer = probe->message;
    if (probe->answered && answer.error().empty() && pool.writers.contains(answer.vm())) return {answer.vm()};
  }
  Names next;
  const size_t count = std::clamp<size_t>(kGrowthOfSearch * pool.probes.size(), 1, kMostAsked);
  while (next.size() < std::min(count, pool.writers.size())) {
    const auto writer = pool.writers.upper_bound(pool.searched_to);
    next.insert(pool.searched_to = writer == pool.writers.end() ? *pool.writers.begin() : *writer);
  }
  return next;
}

// A raise that outlasts its round answers the next question to that guest.
void StorageMarks::ask(const std::string& storage, Pool& pool) {
  const Names writers = next_to_ask(pool);
  pool.probes.clear();
  pool.written = 0;
  for (const std::string& writer : writers) {
    cluster::StorageProbe question;
    question.set_host(context_.fleet.vm(writer)->owner->name);
    question.set_vm(writer);
    question.set_mark(mark_of(storage));
    pool.probes.push_back(probes_.ask(std::move(question), [this, storage] { record(storage); }));
  }
}

// If the write fails, the next raise makes up for it.
void StorageMarks::record(const std::string& storage) {
  const auto found = pools_.find(storage);
  if (found == pools_.end()) return;
  Pool& pool = found->second;
  uint64_t mark = 0;
  for (const auto& probe : pool.probes) mark = std::max(mark, probe->message.mark());
  const Recorded recorded = recorded_[storage];
  if (mark <= std::max(recorded.mark, pool.written) || mark > storage::kHighestMark) return;
  pool.written = mark;
  const std::string key = keys::kStorageMark + storage;
  store::Transaction transaction{.conditions = {{.key = key, .revision = recorded.revision}}};
  transaction.puts.push_back({key, std::to_string(mark)});
  context_.commit(std::move(transaction), [](const store::Outcome&) {});
}

}  // namespace baton::control
