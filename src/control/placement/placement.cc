// Picks from placement's index: the least loaded rack that will do, then its least loaded host.
#include "control/placement/placement.h"

#include <algorithm>
#include <span>

#include "control/bandwidth/allocator.h"

namespace baton::control {
namespace {

// How many racks, and hosts in each, are compared. It is more than the destinations that a source avoids.
constexpr int kLookAt = 4;
// Those on which the VM would arrive late do not count toward that, up to this many.
constexpr int kMostPassedOver = 16;
// A host with that many more VMs on their way to it is about as busy as one source keeps it.
constexpr uint64_t kVmsOfLeewayInARack = 2;
// How far ahead of the best host one may get for already having a link from the source.
constexpr size_t kMostVmsAhead = 3;

bool contains(const auto& range, const auto& value) {
  return std::ranges::find(range, value) != range.end();
}

}  // namespace

Placement::Choice Placement::choose(const Wish& wish) const {
  Candidate best;
  for (const auto& [offer, kind] : kinds_) {
    if (kind.free_slots == 0 || !wish.need.met_by(kind.offer)) continue;
    const Candidate candidate = best_of_kind(kind, wish);
    if (candidate.host && (!best.host || candidate.cost < best.cost)) best = candidate;
  }
  if (!best.host) return {.reason = why_nowhere(wish)};
  if (const Host* neighbour = neighbour_as_good_as(best, wish)) return {.host = neighbour};
  const Host* acquaintance = wish.at_once ? acquaintance_as_good_as(*best.host, wish) : nullptr;
  return {.host = acquaintance ? acquaintance : best.host};
}

// What stays in its rack crosses no uplink. That is worth a slightly busier host.
const Host* Placement::neighbour_as_good_as(const Candidate& best, const Wish& wish) const {
  const Seat& rival = seats_.at(best.host->name);
  const auto* hosts = wish.source ? find(rival.kind->racks, wish.source->spec().rack()) : nullptr;
  const Candidate neighbour = hosts ? best_in_rack(*hosts, wish) : Candidate{};
  if (!neighbour.host || neighbour.cost.shunned) return nullptr;
  const double leeway = (wish.size * kVmsOfLeewayInARack).real();
  return neighbour.cost.host_load <= best.cost.host_load + leeway ? neighbour.host : nullptr;
}

// A source with many attempts under way does better to use the links that it has. That loads the destinations less
// evenly, so it is done only while there are enough VMs left to even them out again.
const Host* Placement::acquaintance_as_good_as(const Host& best, const Wish& wish) const {
  const Seat* source = wish.source ? find(seats_, wish.source->name) : nullptr;
  const auto waiting = demand_.find(wish.need);
  if (!source || waiting == demand_.end() || source->acquaintances.size() < kLinksEnough) return nullptr;
  const Seat& rival = seats_.at(best.name);
  const size_t vms_ahead = std::min(waiting->second / (2 * rival.kind->hosts), kMostVmsAhead);
  if (vms_ahead == 0) return nullptr;
  const double leeway = (wish.size * vms_ahead).real();

  for (const Host* host : std::span(source->acquaintances).first(kLinksEnough - kDestinationsRemembered)) {
    const Seat& seat = seats_.at(host->name);
    if (seat.kind != rival.kind || seat.free_slots == 0 || seat.incoming.none() || seat.slow) continue;
    if (contains(wish.excluded, host->name) || contains(wish.shunned, host->name)) continue;
    const Rack& rack = racks_.at(seat.rack);
    if (seat.rank.load > rival.rank.load + leeway / seat.width) continue;
    if (rack.rank.load > racks_.at(rival.rack).rank.load + 2 * leeway / rack.width) continue;
    return host;
  }
  return nullptr;
}

Placement::Candidate Placement::best_of_kind(const Kind& kind, const Wish& wish) const {
  const bool kept = kept_for_others(kind, wish.need);
  const bool legacy = wish.source && kind.offer.protocol() == v1::PROTOCOL_LEGACY;
  Candidate best;
  int compared = 0;
  int passed_over = 0;
  for (const RackRank& rack : kind.rack_order) {
    Candidate candidate = best_in_rack(kind.racks.at(rack.name), wish);
    if (!candidate.host) continue;
    const auto repeats =
        std::ranges::count(recent_destinations(wish), rack.name, [](const Host* host) { return host->spec().rack(); });
    candidate.cost.kept_for_others = kept;
    candidate.cost.legacy = legacy;
    const double load = rack.load + (wish.size * (1 + repeats)).real() / racks_.at(rack.name).width;
    candidate.cost.rack_load = std::max(load, candidate.late_load);
    if (!best.host || candidate.cost < best.cost) best = candidate;
    if (candidate.late_load > 0 && ++passed_over <= kMostPassedOver) continue;
    if (!candidate.cost.shunned && ++compared == kLookAt) break;
  }
  return best;
}

Placement::Candidate Placement::best_in_rack(const std::set<HostRank>& hosts, const Wish& wish) const {
  Candidate best;
  int compared = 0;
  int passed_over = 0;
  for (const HostRank& rank : hosts) {
    if (contains(wish.excluded, rank.name)) continue;
    const Host* host = fleet_.host(rank.name);
    const auto repeats = std::ranges::count(recent_destinations(wish), host);
    const double load = rank.load + (wish.size * (1 + repeats)).real() / seats_.at(rank.name).width;
    const double late = late_load(*host, wish);
    const Cost cost{.shunned = contains(wish.shunned, rank.name), .host_load = std::max(load, late)};
    if (!best.host || cost < best.cost) best = {host, cost, late};
    if (late > 0 && ++passed_over <= kMostPassedOver) continue;
    if (!cost.shunned && ++compared == kLookAt) break;
  }
  return best;
}

// However idle a slow host is, the VM must wait for its turn at its source, and then crawl.
double Placement::late_load(const Host& host, const Wish& wish) const {
  if (!wish.source || !intakes_.looks_slow(width(host))) return 0;
  const Duration time = std::max(time_if_sent_last(*wish.source, host, wish.size), time_to_receive(host, wish.size));
  return time > time_left_in_drains_ ? intakes_.unit().in(time).real() : 0;
}

const std::vector<const Host*>& Placement::recent_destinations(const Wish& wish) const {
  static const std::vector<const Host*> kNone;
  const Seat* seat = wish.source ? find(seats_, wish.source->name) : nullptr;
  return seat ? seat->sent_to : kNone;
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
    if (kind.hopeful > size_t{has_source && own->is_awaited()}) return v1::REASON_NONE;
  }
  if (eligible == 0 || compatible > 0) return v1::REASON_NO_CAPACITY;
  // A cordon is lifted sooner or later, so a host that has one only lacks room.
  const bool fits_a_cordoned_host = std::ranges::any_of(fleet_.cordoned_hosts(), [&](const Host* host) {
    if (host == wish.source || !host->registered() || host->record.fenced() || host->record.removed()) return false;
    return wish.need.met_by(host->spec());
  });
  return fits_a_cordoned_host ? v1::REASON_NO_CAPACITY : v1::REASON_INCOMPATIBLE;
}

Duration Placement::time_for(Bytes bytes, double width) const {
  const Rate rate{intakes_.unit().bytes_per_s * width};
  return rate.known() ? rate.time_for(bytes) : Duration::zero();
}

// What a source has been sending may only show how slow its destinations are. So it is taken to be as fast as any.
Duration Placement::time_to_send(const Host& source, Bytes bytes) const {
  Rate rate = fastest_source_;
  for (const Rate limit : {fleet_.link_capacity(source), fleet_.host_cap(source)}) {
    if (limit.known()) rate = rate.known() ? std::min(rate, payload_of(limit)) : payload_of(limit);
  }
  return rate.known() ? rate.time_for(bytes) : Duration::zero();
}

Duration Placement::time_to_receive(const Host& host, Bytes more) const {
  const Seat& seat = seats_.at(host.name);
  return time_for(seat.incoming + more, seat.width);
}

Duration Placement::time_to_send(const Host& source) const {
  const Seat* seat = find(seats_, source.name);
  return seat ? time_to_send(source, seat->unsent) : Duration::zero();
}

Duration Placement::time_if_sent_alone(const Host& destination, Bytes size) const {
  return time_for(size, width(destination));
}

Duration Placement::time_if_sent_last(const Host& source, const Host& destination, Bytes size) const {
  return time_to_send(source) + time_if_sent_alone(destination, size);
}

const Host* Placement::absent_host_for(const Wish& wish) const {
  if (fleet_.unreachable_hosts().empty() || choose(wish).host) return nullptr;
  for (const std::string& name : fleet_.unreachable_hosts()) {
    const Host* host = fleet_.host(name);
    if (host != wish.source && consider(*host, wish.need).reason == v1::REASON_NONE) return host;
  }
  return nullptr;
}

Placement::Choice Placement::consider(const Host& host, const Need& need) const {
  if (!need.met_by(host.spec())) return {.reason = v1::REASON_INCOMPATIBLE};
  const Seat& seat = seats_.at(host.name);
  if (seat.free_slots > 0) return {.host = &host};
  return {.reason = seat.hopeful ? v1::REASON_NONE : v1::REASON_NO_CAPACITY};
}

}  // namespace baton::control
