// Each answer comes from the mirror and from placement's index.
#include "control/migrations/recovery.h"

#include "control/hosts/unrecorded.h"
#include "migration/ownership/record.h"

namespace baton::control {

bool should_run(const cluster::VmRecord& record) {
  return !record.deleting() && (record.power() == cluster::VmRecord::ON || migration::is_asked_to_shut_down(record));
}

int32_t urgency_to_recover(const cluster::VmRecord& record) {
  return should_run(record) ? record.policy().priority() : -INT32_MAX;
}

// A host runs one process under a name, and leaves an unrecorded one as it is.
Wish wish_to_recover(const cluster::VmRecord& record, const Context& context) {
  Wish wish = Wish::to_recover(*context.fleet.vm(record.name()), context.fleet);
  wish.excluded = hosts_named(record);
  for (const auto& [host, copy] : unrecorded_copies_of(record.name(), context)) wish.excluded.push_back(host);
  return wish;
}

bool could_start_beyond(const Names& hosts, const Vm& vm, const Context& context, const Placement& placement) {
  Wish wish = wish_to_recover(vm.record, context);
  wish.excluded.insert(wish.excluded.end(), hosts.begin(), hosts.end());
  return placement.choose(wish).host != nullptr;
}

bool can_still_start(const Wish& wish, const Host& reserved) {
  return reserved.up() && !reserved.cordoned() && wish.need.requirements.met_by(Offer::of(reserved));
}

Wish wish_for_room(const cluster::VmRecord& record, const Context& context, const Placement& placement) {
  Wish wish = wish_to_recover(record, context);
  if (context.fleet.fenced_hosts().contains(record.owner())) return wish;
  for (const std::string& name : placement.failures().hosts_that_failed_to_start(record.name())) {
    const Host* host = context.fleet.host(name);
    if (host && placement.failures().doubts_about(*host, wish).avoided) wish.excluded.push_back(name);
  }
  constexpr size_t kMostExcluded = 32;
  for (auto choice = placement.choose(wish); choice.doubts.avoided && wish.excluded.size() < kMostExcluded;
       choice = placement.choose(wish))
    wish.excluded.push_back(choice.host->name);
  return wish;
}

bool needs_another_host(const Vm& vm) {
  return vm.owner->record.fenced() || (vm.record.migration().empty() && migration::owners_start_failure(vm.record) &&
                                       (vm.owner->up() || migration::is_down_after_failed_start(vm.record)));
}

bool awaits_word_of_copies(const cluster::VmRecord& record, const Context& context) {
  if (context.fleet.fenced_hosts().contains(record.owner())) return !wait_for_rival_copies(record, context).empty();
  // Only its owner's word says that this is the VM, and the real one may be on a host that has yet to report it.
  return record.adopted().host() == record.owner() && may_have_rival_copy(record.name(), context);
}

std::optional<Clearing> clearing_to_recover(const Wish& wish, const Placement& placement) {
  constexpr size_t kMostHostsAtFault = 2;
  if (placement.failures().hosts_that_failed_to_start(wish.vm).size() > kMostHostsAtFault) return std::nullopt;
  std::optional<Clearing> clearing = placement.clearing_for(wish);
  return clearing && clearing->moves.empty() ? std::nullopt : clearing;
}

std::string obstacle_to_new_owner(const cluster::VmRecord& record, const Context& context, const Quorum& quorum) {
  if (context.awaits_majority() || quorum.is_lost()) return "too few voters are up; see `baton cluster show`";
  return wait_to_start_elsewhere(record, context);
}

bool RecoveryRehearsal::place_vms_of(const Names& hosts, const HostFilter& will_do) {
  const Fleet& fleet = context_.fleet;
  std::map<std::pair<int32_t, std::string>, const Vm*> in_order;
  for (const std::string& name : hosts) {
    for (const Vm* vm : fleet.host(name)->vms) {
      if (vm->owner->name != name || !should_run(vm->record) || !context_.is_current(vm->record)) continue;
      if (vm->owner->record.fenced() && placement_.holds_room_for(vm->name)) continue;
      in_order[{-urgency_to_recover(vm->record), vm->name}] = vm;
    }
  }
  std::vector<const Vm*> waiting;
  for (const auto& [rank, vm] : in_order) {
    if (!place(*vm, wish_to_recover(vm->record, context_), will_do)) waiting.push_back(vm);
  }
  if (waiting.empty()) return true;

  // The destination of an attempt or a restart gives its room back a moment later. That helps only if it takes VMs.
  for (const auto& [rank, vm] : in_order) {
    for (const std::string& name : {vm->record.attempt().destination(), migration::restart_destination(vm->record)}) {
      if (const Host* destination = fleet.host(name)) trial_.give(*destination, vm->resources);
    }
  }
  std::erase_if(waiting, [&](const Vm* vm) {
    cluster::VmRecord settled = vm->record;
    settled.clear_attempt();
    migration::withdraw_restart(settled);
    return place(*vm, wish_to_recover(settled, context_), will_do);
  });
  return waiting.empty();
}

bool RecoveryRehearsal::place(const Vm& vm, Wish wish, const HostFilter& will_do) {
  const std::string& group = vm.record.policy().group();
  for (const auto& [rival, host] : groups_[group]) wish.rivals.add(*rival, *host, /*stays=*/true);
  const Host* host = placement_.choose(wish).host;
  for (; host && !will_do(*host, vm); host = placement_.choose(wish).host) wish.excluded.push_back(host->name);
  if (!host) return false;
  trial_.take(*host, vm.resources);
  if (!group.empty()) groups_[group].emplace_back(&vm, host);
  return true;
}

}  // namespace baton::control
