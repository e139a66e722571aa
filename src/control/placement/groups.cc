// Lists a group's hosts and racks, and orders the writes that change them.
#include "control/placement/groups.h"

#include <xxhash.h>

#include "control/state/keys.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

// Groups and racks share this many keys, so that none need ever be erased. A collision costs only a repeated write.
constexpr uint64_t kGroupKeys = 16'384;

}  // namespace

Rivals::Rivals(const std::string& vm, const v1::VmPolicy& policy, const Fleet& fleet)
    : by_rack_(policy.spread() == v1::VmPolicy::RACKS) {
  for (const std::string& name : fleet.vms_in_group(policy.group())) {
    if (name == vm) continue;
    const Vm& rival = *fleet.vm(name);
    for (const Host* host : hosts_occupied_by(rival, fleet)) {
      const bool leaves = rival.record.deleting() || (rival.record.has_attempt() && host == rival.owner);
      add(rival, *host, !leaves);
    }
  }
}

void Rivals::add(const Vm& rival, const Host& host, bool stays) {
  const bool whole_rack = by_rack_ || rival.record.policy().spread() == v1::VmPolicy::RACKS;
  Presence& presence = places_[{host.spec().rack(), whole_rack ? nullptr : &host}];
  if (!presence.stays) presence = {&rival, stays};
}

const Rivals::Presence* Rivals::at(const Place& place) const {
  const auto found = places_.find(place);
  return found == places_.end() ? nullptr : &found->second;
}

const Vm* Rivals::near(const Host& host) const {
  if (empty()) return nullptr;
  const Presence* presence = at({host.spec().rack(), &host});
  if (!presence) presence = at({host.spec().rack(), nullptr});
  return presence ? presence->vm : nullptr;
}

bool Rivals::stay_near(const Host& host) const {
  const auto stays = [](const Presence* presence) { return presence && presence->stays; };
  return !empty() && (stays(at({host.spec().rack(), &host})) || stays(at({host.spec().rack(), nullptr})));
}

std::string Rivals::describe(const Host& host) const {
  const Vm& rival = *near(host);
  return fmt::format("VM {} of group {} is {}", rival.name, rival.record.policy().group(),
                     at({host.spec().rack(), &host}) ? "on host " + host.name : "in rack " + host.spec().rack());
}

std::vector<const Host*> hosts_occupied_by(const Vm& vm, const Fleet& fleet) {
  std::vector<const Host*> hosts;
  for (const std::string* name : {&vm.record.owner(), &vm.record.attempt().destination(), &vm.record.fallback(),
                                  &migration::restart_destination(vm.record)}) {
    if (!name->empty()) hosts.push_back(&fleet.hosts().at(*name));
  }
  return hosts;
}

void keep_apart(store::Transaction& transaction, const v1::VmPolicy& policy, const Host& host, const Fleet& fleet) {
  if (policy.group().empty()) return;
  const std::string place = policy.group() + "/" + host.spec().rack();
  const std::string key = fmt::format("{}group-{}", keys::kTopic, XXH3_64bits(place.data(), place.size()) % kGroupKeys);
  if (std::ranges::count(transaction.puts, key, &store::Entry::key) > 0) return;
  transaction.conditions.push_back(fleet.no_new_decisions(key));
  transaction.puts.push_back({key, policy.group()});
}

}  // namespace baton::control
