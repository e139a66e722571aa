// Picks from placement's index: the least loaded rack that will do, then its least loaded host.
#include "control/placement.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <span>

namespace baton::control {
namespace {

// How many racks, and hosts in each, are compared. It is more than the destinations that a source avoids.
constexpr int kLookAt = 4;

bool contains(const auto& range, const auto& value) {
  return std::ranges::find(range, value) != range.end();
}

}  // namespace

std::string pool_label(const v1::HostSpec& host) {
  const auto label = host.labels().find("pool");
  return label == host.labels().end() ? "" : label->second;
}

Need Need::to_boot(const v1::VmSpec& spec) {
  Need need;
  for (const auto& group : spec.devices()) need.models.insert(group.model());
  return need;
}

Need Need::to_recover(const Vm& vm) {
  Need need = to_boot(vm.record.spec());
  need.pool = pool_label(vm.owner->spec());
  return need;
}

Need Need::to_migrate(const Vm& vm) {
  Need need = to_recover(vm);
  need.reusable = vm.owner->spec().protocol() == v1::PROTOCOL_LEGACY &&
                  std::ranges::any_of(vm.record.spec().devices(), &v1::DeviceGroup::can_regrow);
  return need;
}

bool Need::met_by(const v1::HostSpec& host) const {
  if (pool && *pool != pool_label(host)) return false;
  if (reusable && host.protocol() == v1::PROTOCOL_LEGACY) return false;
  return std::ranges::all_of(models, [&](const auto& model) { return contains(host.device_models(), model); });
}

Placement::Choice Placement::choose(const Wish& wish) const {
  Candidate best;
  for (const auto& [offer, kind] : kinds_) {
    if (kind.free_slots == 0 || !wish.need.met_by(kind.offer)) continue;
    const Candidate candidate = best_in(kind, wish);
    if (candidate.host && (!best.host || candidate.cost < best.cost)) best = candidate;
  }
  if (!best.host) return {.reason = why_nowhere(wish)};
  const Host* acquaintance = wish.at_once ? acquaintance_as_good_as(*best.host, wish) : nullptr;
  return {.host = acquaintance ? acquaintance : best.host};
}

// A source with many attempts under way does better to use the links that it has. That loads the destinations less
// evenly, so it is done only while there are enough VMs left to even them out again.
const Host* Placement::acquaintance_as_good_as(const Host& best, const Wish& wish) const {
  const Seat* source = wish.source ? find(seats_, wish.source->name) : nullptr;
  const auto waiting = demand_.find(wish.need);
  if (!source || waiting == demand_.end() || source->acquaintances.size() < kLinksEnough) return nullptr;
  const Seat& rival = seats_.at(best.name);
  const size_t vms = std::min<size_t>(waiting->second / (2 * rival.kind->hosts), 3);
  const double leeway = (wish.size * vms).real();
  if (vms == 0) return nullptr;

  for (const Host* host : std::span(source->acquaintances).first(kLinksEnough - kDestinationsRemembered)) {
    const Seat& seat = seats_.at(host->name);
    if (seat.kind != rival.kind || seat.free_slots == 0 || seat.incoming.none()) continue;
    if (contains(wish.excluded, host->name) || contains(wish.shunned, host->name)) continue;
    const Rack& rack = racks_.at(seat.rack);
    if (std::get<double>(seat.rank) > std::get<double>(rival.rank) + leeway / seat.width) continue;
    if (std::get<double>(rack.rank) > std::get<double>(racks_.at(rival.rack).rank) + 2 * leeway / rack.width) continue;
    return host;
  }
  return nullptr;
}

Placement::Candidate Placement::best_in(const Kind& kind, const Wish& wish) const {
  const bool kept = kept_for_others(kind, wish.need);
  const bool legacy = wish.source && kind.offer.protocol() == v1::PROTOCOL_LEGACY;
  Candidate best;
  int compared = 0;
  for (const RackRank& rank : kind.rack_order) {
    const std::string& rack = std::get<std::string>(rank);
    Candidate candidate = best_in(kind.racks.at(rack), wish);
    if (!candidate.host) continue;
    const auto repeats =
        std::ranges::count(recent_destinations(wish), rack, [](const Host* host) { return host->spec().rack(); });
    const bool shunned = std::get<0>(candidate.cost);
    const double load = std::get<double>(rank) + (wish.size * (1 + repeats)).real() / racks_.at(rack).width;
    candidate.cost = {shunned, kept, legacy, load, std::get<4>(candidate.cost)};
    if (!best.host || candidate.cost < best.cost) best = candidate;
    if (!shunned && ++compared == kLookAt) break;
  }
  return best;
}

Placement::Candidate Placement::best_in(const std::set<HostRank>& hosts, const Wish& wish) const {
  Candidate best;
  int compared = 0;
  for (const auto& [present_load, taken, chosen, name] : hosts) {
    if (contains(wish.excluded, name)) continue;
    const Host* host = fleet_.host(name);
    const bool shunned = contains(wish.shunned, name);
    const auto repeats = std::ranges::count(recent_destinations(wish), host);
    const double load = present_load + (wish.size * (1 + repeats)).real() / seats_.at(name).width;
    const Candidate candidate{host, {shunned, false, false, 0, load}};
    if (!best.host || candidate.cost < best.cost) best = candidate;
    if (!shunned && ++compared == kLookAt) break;
  }
  return best;
}

const std::vector<const Host*>& Placement::recent_destinations(const Wish& wish) const {
  static const std::vector<const Host*> kNone;
  const Seat* seat = wish.source ? find(seats_, wish.source->name) : nullptr;
  return seat ? seat->sent_to : kNone;
}

// Whether every kind that will do for `narrow` will do for `wide`.
bool Placement::is_narrower(const Need& narrow, const Need& wide) const {
  return std::ranges::all_of(kinds_, [&](const auto& entry) {
    const Kind& kind = entry.second;
    return kind.free_slots == 0 || !narrow.met_by(kind.offer) || wide.met_by(kind.offer);
  });
}

// Whether the VMs that are waiting for this kind of host need every slot that they can use.
bool Placement::kept_for_others(const Kind& kind, const Need& need) const {
  for (const auto& [other, waiting] : demand_) {
    if (other == need || !other.met_by(kind.offer) || is_narrower(need, other)) continue;
    size_t slots = 0;
    for (const auto& [offer, each] : kinds_) slots += other.met_by(each.offer) ? each.free_slots : 0;
    size_t wanted = 0;
    for (const auto& [rival, count] : demand_) wanted += is_narrower(rival, other) ? count : 0;
    if (slots <= wanted) return true;
  }
  return false;
}

v1::Reason Placement::why_nowhere(const Wish& wish) const {
  const Seat* own = wish.source ? find(seats_, wish.source->name) : nullptr;
  size_t eligible = 0;
  size_t compatible = 0;
  for (const auto& [offer, kind] : kinds_) {
    const bool has_source = own && own->kind == &kind;
    eligible += kind.hosts - has_source;
    if (!wish.need.met_by(kind.offer)) continue;
    compatible += kind.hosts - has_source;
    if (kind.hopeful > size_t{has_source && own->hopeful}) return v1::REASON_NONE;
  }
  return eligible > 0 && compatible == 0 ? v1::REASON_INCOMPATIBLE : v1::REASON_NO_CAPACITY;
}

Duration Placement::time_to_receive(const Host& host, Bytes more) const {
  const Seat& seat = seats_.at(host.name);
  const Rate rate{intakes_.best_host().bytes_per_s * seat.width};
  return rate.known() ? rate.time_for(seat.incoming + more) : Duration::zero();
}

Placement::Choice Placement::consider(const Host& host, const Need& need) const {
  if (!need.met_by(host.spec())) return {.reason = v1::REASON_INCOMPATIBLE};
  const Seat& seat = seats_.at(host.name);
  if (seat.free_slots > 0) return {.host = &host};
  return {.reason = seat.hopeful ? v1::REASON_NONE : v1::REASON_NO_CAPACITY};
}

std::vector<std::pair<const Vm*, v1::Reason>> Placement::rehearse(const Names& hosts) const {
  struct Room {
    size_t hosts;
    size_t slots;
  };
  std::map<const Kind*, Room> rooms;
  for (const auto& [offer, kind] : kinds_) rooms[&kind] = {kind.hosts, kind.free_slots};
  std::map<Need, std::vector<const Vm*>> leaving;
  for (const auto& name : hosts) {
    const Host& host = *fleet_.host(name);
    if (const Seat& seat = seats_.at(name); seat.kind) {
      rooms[seat.kind].hosts -= 1;
      rooms[seat.kind].slots -= seat.free_slots;
    }
    for (const Vm* vm : host.vms) {
      if (vm->owner == &host && !vm->record.has_attempt()) leaving[Need::to_migrate(*vm)].push_back(vm);
    }
  }

  // The VMs with the fewest kinds of host to choose from go first.
  std::multimap<size_t, std::pair<std::vector<Room*>, const std::vector<const Vm*>*>> by_choice;
  for (const auto& [need, vms] : leaving) {
    std::vector<Room*> usable;
    for (const auto& [offer, kind] : kinds_) {
      if (rooms[&kind].hosts > 0 && need.met_by(kind.offer)) usable.push_back(&rooms[&kind]);
    }
    by_choice.emplace(usable.size(), std::pair{usable, &vms});
  }
  const bool any_host = std::ranges::any_of(rooms, [](const auto& room) { return room.second.hosts > 0; });
  std::vector<std::pair<const Vm*, v1::Reason>> unplaced;
  for (const auto& [choices, group] : by_choice) {
    for (const Vm* vm : *group.second) {
      const auto room = std::ranges::find_if(group.first, [](const Room* each) { return each->slots > 0; });
      if (room != group.first.end()) {
        --(*room)->slots;
      } else {
        unplaced.emplace_back(vm, any_host && choices == 0 ? v1::REASON_INCOMPATIBLE : v1::REASON_NO_CAPACITY);
      }
    }
  }
  return unplaced;
}

v1::Failure no_place(v1::Reason reason, const Need& need, const std::string& host) {
  v1::Failure failure;
  failure.set_reason(reason);
  if (reason == v1::REASON_NO_CAPACITY) {
    failure.set_detail(host.empty() ? "no host that could take it has a free slot"
                                    : fmt::format("host {} has no slot to offer", host));
    failure.set_advice("add or undrain a host, or delete a VM");
    return failure;
  }
  const std::string wanted = fmt::format("device models [{}]{}{}", fmt::join(need.models, ", "),
                                         need.reusable ? " with the reusable protocol" : "",
                                         need.pool.value_or("").empty() ? "" : " in pool " + *need.pool);
  failure.set_detail(host.empty() ? fmt::format("no host that could take it offers {}", wanted)
                                  : fmt::format("host {} does not offer {}", host, wanted));
  failure.set_advice("add or undrain a host that does");
  return failure;
}

}  // namespace baton::control
