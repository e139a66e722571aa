// One guest is asked for as long as it answers, so a storage that hangs holds up threads of few processes.
#include "control/storages/storage_marks.h"

#include <absl/strings/numbers.h>

#include "control/state/keys.h"
#include "storage/storage_mark.h"

namespace baton::control {
namespace {

// A copy passes for the original only if it was made within about this time of the last raise.
constexpr Duration kRaiseEvery = 2s;
constexpr Duration kWaitForEachGuest = 10s;

// Empty unless it is a real guest that runs with a disk that it may write.
std::string storage_written_by(const Vm& vm) {
  const auto& disks = vm.record.spec().qemu().disks();
  const bool runs = vm.owner->up() && vm.record.running_run() != 0 && vm.record.epoch_run() != 0;
  return runs && !std::ranges::all_of(disks, &v1::QemuDisk::read_only) ? vm.owner->record.storage().id() : "";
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

void StorageMarks::on_host(const Host& host) {
  for (const Vm* vm : host.vms) list(vm->name, storage_written_by(*vm));
}

void StorageMarks::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision /*revision*/) {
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
  Pool& pool = pools_[storage];
  pool.newcomer = vm;
  pool.writers.insert(vm);
  alarm_.ring_within(kRaiseEvery);
}

void StorageMarks::ask_all() {
  std::erase_if(pools_, [](const auto& entry) { return entry.second.writers.empty(); });
  for (auto& [storage, pool] : pools_) membership_.planning() ? ask(storage, pool) : pool.probe.reset();
  if (!pools_.empty()) alarm_.ring_within(kRaiseEvery);
}

void StorageMarks::ask(const std::string& storage, Pool& pool) {
  const cluster::StorageProbe last = pool.probe ? pool.probe->message : cluster::StorageProbe{};
  const bool is_there = pool.writers.contains(last.vm()) && context_.fleet.vm(last.vm())->owner->name == last.host();
  if (is_there && !pool.probe->answered && context_.now() < pool.probe->asked_at + kWaitForEachGuest) return;

  auto writer = pool.writers.find(last.vm());
  if (!is_there || !pool.probe->answered || !last.error().empty()) {
    writer = pool.writers.find(std::exchange(pool.newcomer, ""));
    if (writer == pool.writers.end()) writer = pool.writers.upper_bound(last.vm());
    if (writer == pool.writers.end()) writer = pool.writers.begin();
  }
  cluster::StorageProbe question;
  question.set_host(context_.fleet.vm(*writer)->owner->name);
  question.set_vm(*writer);
  question.set_mark(mark_of(storage));
  pool.probe = probes_.ask(std::move(question), [this, storage] { record(storage); });
}

// If the write fails, the next raise makes up for it.
void StorageMarks::record(const std::string& storage) {
  const Pool* pool = find(pools_, storage);
  const uint64_t mark = pool && pool->probe ? pool->probe->message.mark() : 0;
  const Recorded recorded = recorded_[storage];
  if (mark <= recorded.mark || mark > storage::kHighestMark) return;
  const std::string key = keys::kStorageMark + storage;
  store::Transaction transaction{.conditions = {{.key = key, .revision = recorded.revision}}};
  transaction.puts.push_back({key, std::to_string(mark)});
  context_.commit(std::move(transaction), [](const store::Outcome&) {});
}

}  // namespace baton::control
