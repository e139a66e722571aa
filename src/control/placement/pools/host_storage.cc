// A host that has the wrong storage keeps the id of the right one, and is given no VM until it has that again.
#include "control/placement/pools/host_storage.h"

#include "control/state/canonical_bytes.h"
#include "control/state/keys.h"
#include "hypervisor/backends.h"
#include "storage/storage.h"

namespace baton::control {
namespace {

bool needs_its_storage(const cluster::VmRecord& vm, const Host& host) {
  if (vm.owner() != host.name) {
    return vm.attempt().destination() == host.name && vm.attempt().state() != cluster::Attempt::OPEN;
  }
  if (!vm.storage().empty()) return vm.storage() == host.record.storage().id();
  // A recovery from a backup forgets that the VM has run.
  const bool is_new =
      vm.started_epoch() == 0 && vm.running_run() == 0 && vm.power() == cluster::VmRecord::ON && !vm.has_backed_up();
  return !is_new && (hypervisor::is_real_guest(vm.spec()) || vm.running_run() != host.record.run());
}

}  // namespace

v1::HostStorage storage_to_record(const Host& host, const v1::HostStorage& found) {
  const std::string& id = host.record.storage().id();
  const bool stays = !id.empty() && id != found.id() &&
                     std::ranges::any_of(host.vms, [&](const Vm* vm) { return needs_its_storage(vm->record, host); });
  v1::HostStorage storage;
  storage.set_id(stays ? id : found.id());
  storage.set_refusal(stays ? storage::describe_wrong_storage(found.id(), id) : found.refusal());
  // A mount that is refused is not checked, so it keeps its last verdict.
  const bool was_copy = host.record.storage().is_copy() && id == found.id() && !found.refusal().empty();
  storage.set_is_copy(!stays && (found.is_copy() || was_copy));
  storage.set_unconfirmed(!stays && found.unconfirmed());
  return storage;
}

void record_storage(const Host& host, const v1::HostStorage& found, Context& context, std::function<void()> done) {
  cluster::HostRecord record = host.record;
  *record.mutable_storage() = storage_to_record(host, found);
  if (!is_valid_name(found.id()) || same(record.storage(), host.record.storage())) return done();
  store::Transaction transaction{.reads = {{keys::kHost + host.name}}};
  swap_in(transaction, keys::kHost + host.name, host.revision, record);
  // A placement that is on its way went by the old id. This makes it fail, as a cordon does: see booking.h.
  const std::string& old_id = host.record.storage().id();
  if (!old_id.empty() && old_id != record.storage().id())
    transaction.puts.push_back({keys::kBooking + host.name, "storage"});
  context.commit(std::move(transaction), [done = std::move(done)](const store::Outcome&) { done(); });
}

}  // namespace baton::control
