// Picks from placement's index: the least loaded rack that will do, then its least loaded host.
#include "control/placement/placement.h"

#include <fmt/core.h>

#include <algorithm>
#include <span>

#include "control/bandwidth/allocator.h"
#include "control/placement/reasons.h"

namespace baton::control {
namespace {

// How many racks, and hosts in each, are compared. It is more than the destinations that a source avoids.
constexpr int kLookAt = 4;
// Those on which the VM would arrive late do not count toward that, up to this many.
constexpr int kMostPassedOver = 16;
// After passing over this many hosts that are too full or in doubt, the search goes by room instead of by load.
constexpr int kPatience = 128;
// A host with that many more VMs on their way to it is about as busy as one source keeps it.
constexpr uint64_t kVmsOfLeewayInARack = 2;
// A source's first VMs go to different racks. Redirection knows a slow destination only by comparison with others.
constexpr size_t kVmsBeforeARun = 3;
// Among fewer hosts, or with a smaller part for each, sources cannot keep out of one another's way.
constexpr size_t kFewestHostsForRuns = 7;
constexpr uint64_t kShortestRun = 4;
// A rack gets about half as far ahead of the best by chance alone.
constexpr size_t kMostVmsAheadInARack = 6;

// A migration may take a spare place of VMs that are not moving, rather than wait behind more VMs than this.
uint64_t charge_in_vms(double loss_to_others) {
  return loss_to_others > 0 ? 1 : 0;
}

// Of those that the VM uses and the host counts.
int64_t devices_left(const Room& room, const Need& need) {
  int64_t left = 0;
  for (const auto& [model, count] : need.resources.of_model) {
    const int64_t free = std::min(room.free.devices, room.free.devices_of(model));
    if (free != Resources::kUnlimited) left += free - count;
  }
  return left;
}

}  // namespace

Placement::Choice Placement::choose(const Wish& wish) const {
  if (const Hold* kept = kept_for(wish)) {
    const Room* room = open_.room_on(*kept->host);
    if (room && fits({kept->host, room->offer, room->free + kept->resources}, wish.need)) return {.host = kept->host};
  }
  if (!open_.find(wish.need, [&](const Host& host) { return wish.excludes(host); }))
    return {.reason = why_nowhere(wish)};
  const Search search{wish, reserves_.shortages(wish.need, open_)};
  Candidate best;
  for (const auto& [offer, kind] : kinds_) {
    if (kind.free_slots == 0 || !wish.need.requirements.met_by(offer)) continue;
    const Candidate candidate = best_of_kind(kind, search);
    // Within a kind, the order of the search breaks a tie in the same way.
    const bool ties = candidate.host && best.host && candidate.cost == best.cost;
    if (ties && seats_.at(candidate.host).rank < seats_.at(best.host).rank) best = candidate;
    best.keep_better(candidate);
  }
  if (best.cost.doubts.any()) return {.host = best.host, .doubts = best.cost.doubts};
  if (const Host* neighbour = neighbour_as_good_as(best, search)) return {.host = neighbour};
  const Host* in_run = wish.at_once > 0 ? next_in_run(best, search) : nullptr;
  return {.host = in_run ? in_run : best.host};
}

// What stays in its rack crosses no uplink. That is worth a slightly busier host.
const Host* Placement::neighbour_as_good_as(const Candidate& best, const Search& wish) const {
  const Seat& rival = seats_.at(best.host);
  const auto* hosts = wish.source ? find(rival.kind->racks, wish.source->spec().rack()) : nullptr;
  int patience = kPatience;
  const Candidate neighbour = hosts ? best_in_rack(*hosts, wish, patience) : Candidate{};
  if (!neighbour.is_as_harmless_as(best)) return nullptr;
  const double leeway = (wish.size * kVmsOfLeewayInARack).real();
  return neighbour.cost.host_load <= best.cost.host_load + leeway ? neighbour.host : nullptr;
}

// Attempts that are opened together are sent one after another, at times that nobody knows. Were each placed by itself,
// sources would meet at random on a few destinations' links and uplinks, and leave others idle. So a source fills one
// host to its fair part, then another in the same rack, and leaves that rack only if it gets ahead of the others.
const Host* Placement::next_in_run(const Candidate& best, const Search& wish) const {
  const Seat* source = seat_of(wish.source);
  const Seat& rival = seats_.at(best.host);
  const Kind& kind = *rival.kind;
  if (!source || source->vms_sent < kVmsBeforeARun || kind.hosts < kFewestHostsForRuns) return nullptr;
  const Seat& last = seats_.at(source->sent_to.back());
  const auto* hosts = find(kind.racks, last.rack);
  const size_t waiting = std::max<size_t>(reserves_.waiting.by_requirements()[wish.need.requirements], 1);
  const Bytes leeway = wish.size * std::min(waiting / (2 * kind.racks.size()), kMostVmsAheadInARack);
  const Rack& rack = racks_.at(last.rack);
  if (!hosts || rack.rank.load > racks_.at(rival.rack).rank.load + leeway.real() / rack.width) return nullptr;

  const double opened = std::min(static_cast<double>(wish.at_once) / static_cast<double>(waiting), 1.0);
  const double fair_load = opened * fair_load_;
  if (fair_load < (wish.size * kShortestRun).real() / rival.width) return nullptr;
  const auto will_do = [&](const Candidate& candidate) {
    if (!candidate.is_as_harmless_as(best) || candidate.late_load > 0) return false;
    const Seat& seat = seats_.at(candidate.host);
    return seat.rank.load + wish.size.real() / seat.width <= fair_load;
  };
  if (last.kind == &kind && last.free_slots > 0 && will_do(assess(last, wish))) return last.room.host;
  int patience = kPatience;
  const Candidate next = best_in_rack(*hosts, wish, patience);
  return will_do(next) ? next.host : nullptr;
}

Placement::Candidate Placement::best_of_kind(const Kind& kind, const Search& wish) const {
  Candidate best;
  int compared = 0;
  int passed_over = 0;
  int patience = kPatience;
  for (auto rack = kind.rack_order.begin(); rack != kind.rack_order.end() && patience > 0; ++rack) {
    const Candidate candidate = best_in_rack(kind.racks.at(rack->name), wish, patience);
    if (!candidate.host) continue;
    best.keep_better(with_rack_load(candidate, wish));
    if (candidate.late_load > 0 && ++passed_over <= kMostPassedOver) continue;
    if (!candidate.is_poor() && ++compared == kLookAt) break;
  }
  if (patience == 0) {
    open_.sample(*kind.offer, wish.need, kLookAt, [&](const Room& room) {
      const Candidate candidate = assess(seats_.at(room.host), wish);
      if (!candidate.host) return false;
      best.keep_better(with_rack_load(candidate, wish));
      return !candidate.cost.doubts.any();
    });
  }
  best.cost.kept_for_others = best.host && kept_for_others(kind, wish.need);
  best.cost.maintenance = kind.offer->maintenance;
  best.cost.legacy = wish.source && kind.offer->legacy;
  best.cost.legacy_again = best.cost.legacy && wish.avoids_legacy;
  best.cost.wastes_a_rare_host = !wish.source && has_a_rare_model(kind, wish.need.requirements.models);
  return best;
}

// One that fewer than half of the pool's hosts have.
bool Placement::has_a_rare_model(const Kind& kind, const Names& besides) const {
  return std::ranges::any_of(kind.offer->models, [&](const std::string& model) {
    size_t with = 0;
    size_t without = 0;
    for (const auto& [offer, each] : kinds_) {
      if (offer.pool == kind.offer->pool) (offer.models.contains(model) ? with : without) += each.hosts;
    }
    return with < without && !besides.contains(model);
  });
}

const Placement::Hold* Placement::kept_for(const Wish& wish) const {
  const HoldId* id = find(kept_, wish.vm);
  const auto hold = id ? holds_.find(*id) : holds_.end();
  return hold == holds_.end() || wish.excludes(*hold->second.host) ? nullptr : &hold->second;
}

const Host* Placement::host_with_room_on_its_way(const Wish& wish) const {
  const Room* room = expected_.find(wish.need, [&](const Host& host) { return wish.excludes(host); });
  return room ? room->host : nullptr;
}

std::optional<Clearing> Placement::clearing_for(const Wish& wish) const {
  const Hold* kept = kept_for(wish);
  if (kept && kept->host->up() && consider(*kept->host, wish.need).reason == v1::REASON_NONE) return std::nullopt;
  if (expected_.find(wish.need, [&](const Host& host) { return wish.always_excludes(host); })) return std::nullopt;
  if (awaits_a_rival(wish)) return std::nullopt;
  Draft draft(open_);
  return clearings_.run(wish, draft, fleet_, is_free_to_move);
}

Placement::Candidate Placement::best_in_rack(const std::set<HostRank>& hosts, const Search& wish, int& patience) const {
  Candidate best;
  int compared = 0;
  int passed_over = 0;
  for (const HostRank& rank : hosts) {
    const Candidate candidate = assess(*rank.seat, wish);
    best.keep_better(candidate);
    if (candidate.is_poor()) {
      if (--patience == 0) break;
      continue;
    }
    if (candidate.late_load > 0 && ++passed_over <= kMostPassedOver) continue;
    if (++compared == kLookAt) break;
  }
  return best;
}

// It has no host if the VM cannot go there.
Placement::Candidate Placement::assess(const Seat& seat, const Search& wish) const {
  const Host* host = seat.room.host;
  if (!fits(seat.room, wish.need) || wish.excludes(*host)) return {};
  const auto repeats = std::ranges::count(recent_destinations(wish), host);
  const Reserves::Loss loss = Reserves::loss(wish.shortages, seat.room, wish.need);
  const double load = seat.rank.load + (wish.size * (1 + repeats + charge_in_vms(loss.to_others))).real() / seat.width;
  const double late = late_load(seat, wish);
  const Cost cost{.doubts = failures_.doubts_about(*host, wish),
                  .loss_to_waiting = loss.to_waiting,
                  .loss_to_others = wish.source ? 0 : loss.to_others,
                  .devices_left = wish.source ? 0 : devices_left(seat.room, wish.need),
                  .host_load = std::max(load, late)};
  return {host, cost, late, loss.to_others};
}

Placement::Candidate Placement::with_rack_load(Candidate candidate, const Search& wish) const {
  const auto rack_of = [](const Host* host) -> const std::string& { return host->spec().rack(); };
  const Rack& rack = racks_.at(rack_of(candidate.host));
  const auto repeats = std::ranges::count(recent_destinations(wish), rack_of(candidate.host), rack_of);
  const double load =
      rack.rank.load + (wish.size * (1 + repeats + charge_in_vms(candidate.loss_to_others))).real() / rack.width;
  candidate.cost.rack_load = std::max(load, candidate.late_load);
  return candidate;
}

// However idle a slow host is, the VM must wait for its turn at its source, and then crawl.
double Placement::late_load(const Seat& seat, const Wish& wish) const {
  if (!wish.source || !intakes_.looks_slow(seat.width)) return 0;
  const Host& host = *seat.room.host;
  const Duration time = std::max(time_if_sent_last(*wish.source, host, wish.size), time_to_receive(host, wish.size));
  return time > time_left_in_drains_ ? intakes_.unit().in(time).real() : 0;
}

const std::vector<const Host*>& Placement::recent_destinations(const Wish& wish) const {
  static const std::vector<const Host*> kNone;
  const Seat* seat = seat_of(wish.source);
  return seat ? seat->sent_to : kNone;
}

// There is room beside a VM of its group that is leaving.
bool Placement::awaits_a_rival(const Wish& wish) const {
  const auto is_no_use = [&](const Host& host) { return !wish.rivals.near(host) || wish.always_excludes(host); };
  return !wish.rivals.empty() && open_.find(wish.need, is_no_use);
}

v1::Reason Placement::why_nowhere(const Wish& wish) const {
  if (awaited_.find(wish.need, [&](const Host& host) { return wish.always_excludes(host); })) return v1::REASON_NONE;
  if (awaits_a_rival(wish)) return v1::REASON_NONE;
  const Seat* own = seat_of(wish.source);
  size_t eligible = 0;
  for (const auto& [offer, kind] : kinds_) {
    const bool has_source = own && own->kind == &kind;
    eligible += kind.hosts - (has_source && !own->cordoned);
    // A cordon is lifted sooner or later, so a host that has one only lacks room.
    const size_t others = kind.hosts + kind.cordoned - has_source;
    if (others > 0 && wish.need.requirements.met_by(offer)) return v1::REASON_NO_CAPACITY;
  }
  return eligible == 0 ? v1::REASON_NO_CAPACITY : v1::REASON_INCOMPATIBLE;
}

v1::Failure Placement::explain(const Wish& wish) const {
  const auto excluded = [&](const Host& host) { return wish.excludes(host); };
  v1::Failure failure;
  failure.set_reason(v1::REASON_NO_CAPACITY);
  if (const Host* absent = absent_host_for(wish)) {
    const bool for_long = seats_.at(absent).long_absent;
    failure.set_detail(
        fmt::format("the only room is on host {}, which {}", absent->name,
                    for_long ? "has been unreachable for over " + to_string(kLongestAbsence) : "is unreachable"));
    failure.set_advice("bring that host back, or add one");
    return failure;
  }
  const auto has_no_rival = [&](const Host& host) { return &host == wish.source || !wish.rivals.near(host); };
  if (const Room* room = wish.rivals.empty() ? nullptr : open_.find(wish.need, has_no_rival))
    return only_room_is_beside(wish.rivals, *room->host);
  if (why_nowhere(wish) == v1::REASON_INCOMPATIBLE) failure.set_reason(v1::REASON_INCOMPATIBLE);
  failure = fits_nowhere(failure.reason(), wish.need, [&](const Need& need) { return open_.find(need, excluded); });
  return with_hint_at(cordoned_.find(wish.need, excluded), failure);
}

v1::Failure Placement::explain(const Host& host, const Need& need) const {
  const Offer offer = Offer::of(host);
  const Room room{&host, &offer, seats_.at(&host).room.free};
  if (!fits(room, need)) return does_not_fit(room, need);
  v1::Failure failure;
  failure.set_reason(v1::REASON_NO_CAPACITY);
  failure.set_detail(fmt::format("host {} is {}", host.name, host.cordoned() ? "cordoned" : "not up"));
  failure.set_advice("choose another");
  return failure;
}

bool Placement::has_room_for_two_vms(const Host& host) const {
  const Seat& seat = seats_.at(&host);
  return seat.room.counts_only_slots() && seat.free_slots >= 2;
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
  const Seat& seat = seats_.at(&host);
  return time_for(seat.incoming + more, seat.width);
}

bool Placement::is_running_dry(const Host& host, Duration lead) const {
  // A second VM fills the link while the first waits for its devices, or for its source.
  constexpr int kFewestArriving = 2;
  if ((host.unsettled + seats_.at(&host).held).slots < kFewestArriving) return true;
  return intakes_.unit().known() && time_to_receive(host, {}) < lead;
}

Duration Placement::time_to_send(const Host& source) const {
  const Seat* seat = seat_of(&source);
  return seat ? time_to_send(source, seat->unsent) : Duration::zero();
}

Duration Placement::time_if_sent_alone(const Host& source, const Host& destination, Bytes size) const {
  return std::max(time_to_send(source, size), time_for(size, width(destination)));
}

Duration Placement::time_if_sent_last(const Host& source, const Host& destination, Bytes size) const {
  return time_to_send(source) + time_for(size, width(destination));
}

const Host* Placement::absent_host_for(const Wish& wish) const {
  if (fleet_.unreachable_hosts().empty() || choose(wish).host) return nullptr;
  for (const std::string& name : fleet_.unreachable_hosts()) {
    const Host* host = fleet_.host(name);
    if (!wish.always_excludes(*host) && consider(*host, wish.need).reason == v1::REASON_NONE) return host;
  }
  return nullptr;
}

Placement::Choice Placement::consider(const Host& host, const Need& need) const {
  const Seat& seat = seats_.at(&host);
  const bool compatible =
      seat.kind ? need.requirements.met_by(*seat.room.offer) : need.requirements.met_by(Offer::of(host));
  if (!compatible) return {.reason = v1::REASON_INCOMPATIBLE};
  if (!seat.kind || seat.cordoned) return {.reason = v1::REASON_NO_CAPACITY};
  if (host.up() && fits(seat.room, need)) return {.host = &host};
  return {.reason = fits(seat.at_best(), need) ? v1::REASON_NONE : v1::REASON_NO_CAPACITY};
}

bool Placement::may_have_room(const Wish& wish) const {
  const auto excluded = [&](const Host& host) { return wish.excludes(host); };
  const auto unusable = [&](const Host& host) { return wish.excludes(host) || !host.up(); };
  return open_.find(wish.need, excluded) || awaited_.find(wish.need, unusable);
}

}  // namespace baton::control
