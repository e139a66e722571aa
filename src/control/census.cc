// Keeps the census in step with the mirror.
#include "control/census.h"

#include <algorithm>

namespace baton::control {
namespace {

void erase(Census::Copies& copies, const std::string& vm, const std::string& host) {
  const auto holders = copies.find(vm);
  if (holders == copies.end()) return;
  holders->second.erase(host);
  if (holders->second.empty()) copies.erase(holders);
}

}  // namespace

Census::Census(Fleet& fleet, CheckedStore& store) : fleet_(fleet), store_(store) {
  fleet.add_listener(*this);
  store.on_timeline([this] { on_timeline(); });
}

void Census::on_timeline() {
  for (const auto& [name, host] : fleet_.hosts()) on_host(host);
  if (std::exchange(restore_, store_.record().restore()) == store_.record().restore()) return;
  for (const auto& [name, vm] : fleet_.vms()) on_vm(vm.record, &vm, vm.revision);
}

void Census::on_host(const Host& host) {
  // A fence that came with a restored store is no proof: the host may have been started again since the backup.
  const bool powered_off =
      host.record.fenced() && !host.record.successor_waiting() && host.revision > store_.record().restored_at();
  index(host.inventory, host.name, !powered_off);
  if (!host.registered() || powered_off || has_reported(host.name)) {
    awaited_.erase(host.name);
  } else {
    awaited_.insert(host.name);
  }
}

void Census::on_vm(const cluster::VmRecord& before, const Vm* vm, Revision /*revision*/) {
  if (vm && needs_correction(vm->record)) {
    to_correct_.insert(vm->name);
  } else {
    to_correct_.erase(before.name());
  }
}

void Census::on_inventory(const cluster::InventoryRecord& before, const Host& host) {
  index(before, host.name, false);
  on_host(host);
}

void Census::index(const cluster::InventoryRecord& inventory, const std::string& host, bool present) {
  for (const cluster::Copy& copy : inventory.copies()) {
    erase(copies_, copy.vm(), host);
    erase(unrecorded_, copy.vm(), host);
    if (present) copies_[copy.vm()][host] = copy;
    if (present && copy.unrecorded()) unrecorded_[copy.vm()][host] = copy;
  }
}

bool Census::has_namesake(const cluster::VmRecord& record) const {
  const auto* holders = find(copies_, record.name());
  const auto is_other = [&](const auto& held) { return !held.second.silent() && held.second.vm_id() != record.id(); };
  return holders && std::ranges::any_of(*holders, is_other);
}

const std::string* Census::silent_holder(const cluster::VmRecord& record) const {
  const auto* holders = find(copies_, record.name());
  if (!holders) return nullptr;
  const auto silent = std::ranges::find_if(*holders, [](const auto& held) { return held.second.silent(); });
  return silent == holders->end() ? nullptr : &silent->first;
}

bool Census::has_reported(const std::string& name) const {
  const Host* host = fleet_.host(name);
  return host && host->inventory.timeline() == store_.position().timeline();
}

bool Census::complete() const {
  return awaited_.empty() && fleet_.caught_up() >= store_.timeline_began();
}

const std::string* Census::awaited_since_restore() const {
  const uint64_t restore = store_.record().restore();
  if (restore == 0) return nullptr;
  const auto found = std::ranges::find_if(
      awaited_, [&](const std::string& name) { return fleet_.host(name)->inventory.restore() != restore; });
  return found == awaited_.end() ? nullptr : &*found;
}

bool Census::is_unverified(const cluster::VmRecord& record) const {
  if (needs_correction(record)) return true;
  const bool uncontested = complete() && !has_namesake(record) && !silent_holder(record);
  if (uncontested || record.timeline() == store_.position().timeline()) return false;
  return !has_reported(record.owner()) ||
         std::ranges::count(fleet_.host(record.owner())->inventory.missing(), record.name()) > 0;
}

void Census::stamp(cluster::VmRecord& record) const {
  record.set_timeline(store_.position().timeline());
  record.set_restore(store_.position().restore());
}

}  // namespace baton::control
