// A chunk takes up each cap that covers it for its size over that cap's whole rate.
#include "tests/simulator/checkers/cap_usage.h"

#include "control/state/keys.h"
#include "hypervisor/shape.h"

namespace baton::simulator {

std::map<std::string, Rate> CapUsage::caps_on(const v1::Migration& migration) const {
  namespace keys = control::keys;
  const Records& records = world_.records;
  std::map<std::string, Rate> caps;
  const auto host = records.hosts.find(migration.source());
  if (host == records.hosts.end()) return caps;
  for (const std::string& key : {keys::kLink + host->first, keys::kUplink + host->second.spec().rack()}) {
    v1::Bandwidth bandwidth;
    const auto entry = world_.store.entries().find(key);
    if (entry != world_.store.entries().end()) bandwidth.ParseFromString(entry->second.value);
    caps[key] = Rate::of(Bytes{bandwidth.cap_bytes_per_s()}, 1s);
  }
  if (const auto drain = records.drains.find(migration.drain()); drain != records.drains.end()) {
    caps[keys::kDrain + drain->first] = Rate::of(Bytes{drain->second.drain().limits().cap_bytes_per_s()}, 1s);
  }
  return caps;
}

void CapUsage::on_state_sent(const Place& place, Bytes bytes) {
  const Records& records = world_.records;
  const auto vm = records.vms.find(place.vm.value);
  if (vm == records.vms.end()) return;
  const auto migration = records.migrations.find(vm->second.migration());
  if (migration == records.migrations.end()) return;
  Bytes& sent = sent_[migration->first];
  const Bytes counted = std::min(bytes, hypervisor::state_size(vm->second.spec()) - sent);
  if (counted.none()) return;
  sent += counted;
  for (const auto& [key, rate] : caps_on(migration->second)) {
    if (rate.known()) uses_[key].push_back({world_.now(), migration->first, rate.time_for(counted)});
  }
}

// Caps are taken up side by side, so only the fullest counts.
Duration CapUsage::time_that_leaves(Duration wanted, const v1::Migration& migration) const {
  Duration longest = wanted;
  for (const auto& [key, rate] : caps_on(migration)) {
    const auto uses = uses_.find(key);
    if (uses == uses_.end()) continue;
    Duration span = wanted;
    for (auto use = uses->second.rbegin(); use != uses->second.rend() && use->at >= world_.now() - span; ++use) {
      if (use->migration != migration.name()) span += use->length;
    }
    longest = std::max(longest, span);
  }
  return longest;
}

}  // namespace baton::simulator
