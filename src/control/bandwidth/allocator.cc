// A rack is divided again four times a second, and at once when a sender, a reservation or a cap comes or goes.
#include "control/bandwidth/allocator.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "control/bandwidth/drains_served.h"
#include "control/hosts/sessions.h"

namespace baton::control {
namespace {

constexpr Duration kTick = 250ms;
// A sender reports at least once a second. One that is silent for longer must not keep a reservation from the others.
constexpr Duration kReportLasts = 2s;
// The planner repeats its weights four times a second.
constexpr Duration kWeightLasts = 5s;
constexpr Duration kPartIsTrustedFor = 1s;
// With each tick, so that a rack whose uplink has become slower is believed within half a minute.
constexpr double kPeakFading = 0.005;
// Of a rack's mean rate, with each tick.
constexpr double kNewestShare = 0.25;
// Smaller changes are not worth a message.
constexpr double kLeastChange = 0.02;
// Hosts that give way to a reservation keep this much of the rack, since reservations may follow one another for ever.
constexpr double kLeastLeftOver = 0.15;
// A pause may need more than the rest. So one reservation in a few has nearly everything, for its first second.
constexpr uint64_t kReservationsToAWholeOne = 3;
constexpr double kLeftOverByAWholeOne = 0.02;
// A cap leaves the network idle and does not hold a pause back, so there the others need not stop for a reservation.
constexpr double kReservedWeightUnderACap = 2;
// A host may exceed its share but not its part of a cap, and the last VMs of a drain have deadlines too.
constexpr double kLeastWeightUnderACap = 0.2;
// Scales the weight of a host whose part gains it nothing. A rack of those still leaves one other host half of a cap.
constexpr double kWeightOfNoGain = 1.0 / 32;
// A host that has sent little keeps this much of an equal part of a cap, since it cannot ask for more at once.
constexpr double kLeastOfAnEqualPart = 0.25;
// Measured rates are rough, so reservations may add up to a little more than the capacity.
constexpr double kOverbooking = 1.1;
// The others keep to what a reservation leaves, so it is given room to be faster than any has been.
constexpr double kFasterAlone = 1.5;
// A host is offered this much more than it has been using, so that it can show that it would use more.
constexpr double kRoomToGrow = 1.1;
// A host that has been sending, or has held a reservation, for this long has reported what it can really use.
constexpr Duration kTimeToShow = 1s;
// Hosts need not give way to reservations that leave them this much of the rack.
constexpr double kAmpleLeftOver = 0.5;
constexpr Rate kUnlimited{1e15};

Rate rate_of(uint64_t bytes_per_s) {
  return {static_cast<double>(bytes_per_s)};
}

bool differs(uint64_t before, uint64_t after) {
  return std::abs(rate_of(before).bytes_per_s - rate_of(after).bytes_per_s) > kLeastChange * rate_of(after).bytes_per_s;
}

}  // namespace

std::vector<Rate> divide(Rate total, std::span<const RateClaim> claims) {
  std::vector<size_t> order(claims.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t i) { return claims[i].demand.bytes_per_s / claims[i].weight; });
  double all_weight = 0;
  for (const RateClaim& claim : claims) all_weight += claim.weight;

  std::vector<Rate> parts(claims.size());
  double left = total.bytes_per_s;
  double weight_left = all_weight;
  for (const size_t i : order) {
    parts[i] = std::min(claims[i].demand, Rate{left * std::min(claims[i].weight / weight_left, 1.0)});
    left -= parts[i].bytes_per_s;
    weight_left -= claims[i].weight;
  }
  for (size_t i = 0; i < claims.size(); ++i) parts[i].bytes_per_s += left * claims[i].weight / all_weight;
  return parts;
}

Rate demand_of(const cluster::Traffic& traffic) {
  // Enough for a host that has just found something to send to notice that its cap holds it back.
  constexpr Rate kLeast = Rate::of(64_KiB, 1s);
  if (traffic.limit() == cluster::Traffic::CAP || traffic.bytes_per_s() == 0) return kUnlimited;
  return std::max(kLeast, Rate{kRoomToGrow * rate_of(traffic.bytes_per_s()).bytes_per_s});
}

double weight_under_a_cap(double weight, const cluster::Traffic& traffic) {
  return traffic.gains_nothing() ? weight * kWeightOfNoGain : weight;
}

Rate payload_of(Rate on_the_wire) {
  // What an IP packet of 1,500 bytes holds after the headers of IP and TCP.
  constexpr double kPayloadShare = 1448.0 / 1500;
  return {on_the_wire.bytes_per_s * kPayloadShare};
}

BandwidthAllocator::BandwidthAllocator(Context& context, const Sessions& sessions,
                                       std::function<void(const std::string& host)> tell)
    : context_(context),
      sessions_(sessions),
      tell_(std::move(tell)),
      tick_(context.timers, [this] { tick(); }),
      caps_changed_(context.timers, [this] { apply_caps(); }) {}

void BandwidthAllocator::on_heartbeat(const Host& host, const cluster::HostHeartbeat& heartbeat) {
  Rack& rack = racks_[host.spec().rack()];
  rack.lost_parts.erase(host.name);
  const auto [entry, added] = rack.senders.try_emplace(host.name, Sender{&host, context_.now()});
  Sender& sender = entry->second;
  const cluster::Traffic before = std::exchange(sender.traffic, heartbeat.traffic());
  sender.heard_at = context_.now();
  if (!added) rack.delivered += Bytes{sender.traffic.delivered_bytes()} - Bytes{before.delivered_bytes()};
  const bool reservation_changed = sender.traffic.reservation() != before.reservation();
  if (reservation_changed) sender.asked_at = context_.now();
  if (added || reservation_changed) allocate(host.spec().rack(), rack);
  tick_.ring_within(kTick);
}

void BandwidthAllocator::on_detached(const Host& host) {
  const auto rack = racks_.find(host.spec().rack());
  if (rack == racks_.end() || !rack->second.senders.contains(host.name)) return;
  forget_sender(rack->second, host.name);
  allocate(rack->first, rack->second);
}

void BandwidthAllocator::forget_sender(Rack& rack, const std::string& host) {
  const Sender sender = rack.senders.extract(host).mapped();
  const auto is_leaving = [&](const Vm* vm) { return vm->owner == sender.host && vm->record.has_attempt(); };
  if (sender.allowance.fallback_cap_bytes_per_s() == 0 || std::ranges::none_of(sender.host->vms, is_leaving)) return;
  const Duration silence = Pulse::for_fleet(context_.fleet.hosts().size(), /*busy=*/true).silence;
  rack.lost_parts[host] = {rate_of(sender.allowance.cap_bytes_per_s()), context_.now() + silence};
}

void BandwidthAllocator::on_weight(const cluster::Gossip::Weight& weight) {
  if (!(weight.weight() > 0)) return;
  drain_parts_[weight.host()] = {weight.weight(), rate_of(weight.cap_bytes_per_s()), context_.now() + kWeightLasts,
                                 weight.as_of()};
  tick_.ring_within(kTick);
}

void BandwidthAllocator::apply_caps() {
  for (auto& [name, rack] : racks_) allocate(name, rack);
}

void BandwidthAllocator::tick() {
  const Time now = context_.now();
  // While the store is down there is no planner, and a drain's cap must still hold.
  for (auto& [host, part] : drain_parts_) {
    if (!context_.healthy()) part.lapses_at = now + kWeightLasts;
  }
  std::erase_if(drain_parts_, [&](const auto& entry) { return now > entry.second.lapses_at; });
  for (auto& [name, rack] : racks_) {
    std::vector<std::string> silent;
    for (const auto& [host, sender] : rack.senders) {
      if (now - sender.heard_at > kReportLasts) silent.push_back(host);
    }
    for (const std::string& host : silent) forget_sender(rack, host);
    std::erase_if(rack.lost_parts, [&](const auto& entry) { return now > entry.second.lapses_at; });
    // Hosts' own rates are of different moments, and add up to too much when they take turns.
    const Rate delivered = Rate::of(std::exchange(rack.delivered, {}), kTick);
    rack.mean.bytes_per_s += kNewestShare * (delivered.bytes_per_s - rack.mean.bytes_per_s);
    rack.peak = std::max(rack.mean, Rate{rack.peak.bytes_per_s * (1 - kPeakFading)});
    allocate(name, rack);
  }
  std::erase_if(racks_,
                [](const auto& entry) { return entry.second.senders.empty() && entry.second.lost_parts.empty(); });
  if (!racks_.empty() || !drain_parts_.empty()) tick_.ring_within(kTick);
}

void BandwidthAllocator::allocate(const std::string& name, Rack& rack) {
  std::vector<Sender*> senders;
  Rate sent;
  uint64_t least_trip_us = 0;
  for (auto& [host, sender] : rack.senders) {
    senders.push_back(&sender);
    const uint64_t trip_us = sender.traffic.least_trip_us();
    if (trip_us != 0 && (least_trip_us == 0 || trip_us < least_trip_us)) least_trip_us = trip_us;
    sent.bytes_per_s += rate_of(sender.traffic.bytes_per_s()).bytes_per_s;
  }
  const Rate rack_cap = local_part_of_cap(name, rack);
  const Rate equal_part = equal_part_of_cap(name);
  const Rate declared = payload_of(context_.fleet.uplink_capacity(name));
  const Rate most_sent = std::max(rack.peak, sent);
  const Rate capacity = lower(declared.known() ? declared : most_sent, rack_cap);
  const std::vector<Rate> reserved = grant_reservations(senders, rack, capacity);

  double unreserved = 1;
  std::vector<RateClaim> for_shares;
  std::vector<RateClaim> for_caps;
  const Rate least_of_cap{kLeastOfAnEqualPart * rack_cap.bytes_per_s /
                          static_cast<double>(std::max<size_t>(senders.size(), 1))};
  for (size_t i = 0; i < senders.size(); ++i) {
    const Sender& sender = *senders[i];
    const Rate most = lower(own_cap(*sender.host), kUnlimited);
    const bool idle = sender.traffic.limit() == cluster::Traffic::IDLE;
    const bool silent =
        idle && sender.traffic.bytes_per_s() == 0 && sender.heard_at - sender.sending_since > kTimeToShow;
    const Rate demand = demand_of(sender.traffic);
    const double weight = drain_part(*sender.host).weight;
    const bool needs_room = reserved[i].known() && sender.traffic.limit() != cluster::Traffic::CAP;
    if (needs_room) unreserved -= reserved[i].bytes_per_s / std::max(capacity, reserved[i]).bytes_per_s;
    // A host that the network holds back may only be losing to its neighbours, so it keeps its whole share.
    for_shares.push_back({weight, reserved[i].known() ? Rate{} : idle ? std::min(most, demand) : most});
    const double under_cap = weight_under_a_cap(std::max(weight, kLeastWeightUnderACap), sender.traffic);
    for_caps.push_back(reserved[i].known()
                           ? RateClaim{under_cap * kReservedWeightUnderACap, most}
                           : RateClaim{under_cap, std::min(most, std::max(silent ? Rate{} : demand, least_of_cap))});
  }
  const auto just_granted = [&](const Sender* sender) { return context_.now() - sender->granted_at < kTimeToShow; };
  const bool whole = rack.reservations % kReservationsToAWholeOne == 0 && std::ranges::any_of(senders, just_granted);
  const Rate left_over{capacity.bytes_per_s * std::max(unreserved, whole ? kLeftOverByAWholeOne : kLeastLeftOver)};
  const auto shares = divide(unreserved < 1 ? left_over : most_sent, for_shares);
  const auto caps = divide(rack_cap, for_caps);
  for (size_t i = 0; i < senders.size(); ++i) {
    cluster::Allowance allowance;
    const bool has_share = unreserved < 1 || context_.now() - senders[i]->sending_since > kTimeToShow;
    if (has_share) allowance.set_share_bytes_per_s(std::max(shares[i], reserved[i]).in(1s).count());
    allowance.set_cap_bytes_per_s(lower(caps[i], own_cap(*senders[i]->host)).in(1s).count());
    if (equal_part.known() && equal_part < rate_of(allowance.cap_bytes_per_s()))
      allowance.set_fallback_cap_bytes_per_s(equal_part.in(1s).count());
    allowance.set_rack_reservation(unreserved < kAmpleLeftOver ? rack.reservations : 0);
    allowance.set_least_trip_us(least_trip_us);
    allowance.set_weight(drain_part(*senders[i]->host).weight);
    if (reserved[i].known()) allowance.set_reservation(senders[i]->traffic.reservation());
    update(*senders[i], allowance);
  }
}

// First come, first served, and as many at once as the rack can carry. Returns what each sender is to get.
std::vector<Rate> BandwidthAllocator::grant_reservations(const std::vector<Sender*>& senders, Rack& rack,
                                                         Rate capacity) const {
  std::vector<size_t> queue;
  for (size_t i = 0; i < senders.size(); ++i) {
    if (senders[i]->traffic.reservation() != 0) queue.push_back(i);
  }
  std::ranges::stable_sort(queue, {}, [&](size_t i) { return senders[i]->asked_at; });

  // Several that went together would each measure only a part, and be believed. So the fastest counts.
  Rate fastest;
  for (const Sender* sender : senders) fastest = std::max(fastest, rate_of(sender->traffic.reserved_bytes_per_s()));
  std::vector<Rate> reserved(senders.size());
  Rate taken;
  for (const size_t i : queue) {
    Sender& sender = *senders[i];
    const Rate link = payload_of(context_.fleet.link_capacity(*sender.host));
    const bool is_new = sender.allowance.reservation() != sender.traffic.reservation();
    if (is_new) sender.granted_at = context_.now();
    const Rate expected = lower(link, fastest);
    const Rate rate = std::max(expected.known() ? expected : capacity, Rate{1});
    const bool fits = !taken.known() || taken.bytes_per_s + rate.bytes_per_s <= kOverbooking * capacity.bytes_per_s;
    if (is_new && !fits) break;
    if (is_new) ++rack.reservations;
    const bool has_shown = sender.heard_at - sender.granted_at > kTimeToShow;
    const Rate room = lower(link, Rate{kFasterAlone * rate.bytes_per_s});
    reserved[i] = has_shown ? lower(room, demand_of(sender.traffic)) : room;
    taken.bytes_per_s += rate.bytes_per_s;
  }
  return reserved;
}

// The planner may not have been heard from since a drain began or its cap fell, or since the host came from a
// controller that failed. Until it has, the host gets an equal part.
BandwidthAllocator::DrainPart BandwidthAllocator::drain_part(const Host& host) const {
  const DrainPart* given = find(drain_parts_, host.name);
  DrainPart part = given ? *given : DrainPart{};
  bool is_capped = false;
  for (const Drain* drain : drains_served_by(host, context_.fleet)) {
    const Rate whole = payload_of(context_.fleet.drain_cap(*drain));
    if (!whole.known()) continue;
    is_capped = true;
    // The planner goes back to equal parts once it has not been heard for a second.
    const bool is_recent = given && given->lapses_at - kWeightLasts > context_.now() - kPartIsTrustedFor;
    // It gives no part of a drain that has nothing for the host to send, though another drain may have.
    if (is_recent && given->as_of >= drain->revision && given->cap.known() && given->cap <= whole) continue;
    const size_t hosts = drain->hosts.size() + hosts_making_room_for(*drain);
    part.cap = lower(part.cap, {whole.bytes_per_s / static_cast<double>(hosts)});
  }
  if (is_capped || !part.cap.known() || part.as_of > context_.fleet.caught_up()) return part;
  // Nothing withdraws a part, so it ends with the cap that it was of. But a move that makes room can outlast its link
  // to the drain, as when its host is cordoned.
  const auto makes_room = [&](const Vm* vm) { return move_that_makes_room(*vm, host, context_.fleet) != nullptr; };
  if (std::ranges::none_of(host.vms, makes_room)) part.cap = {};
  return part;
}

size_t BandwidthAllocator::hosts_making_room_for(const Drain& drain) const {
  const Fleet& fleet = context_.fleet;
  if (context_.now() >= room_makers_stale_at_) {
    room_makers_stale_at_ = context_.now() + kTick;
    room_makers_.clear();
    for (const std::string& name : fleet.unfinished_migrations()) {
      const v1::Migration& migration = fleet.migration(name)->stored();
      const Host* source = migration.makes_room_for().empty() ? nullptr : fleet.host(migration.source());
      if (!source || source->cordoned()) continue;
      for (const Drain* served : drains_served_by(*source, fleet)) room_makers_[served->name].insert(source->name);
    }
  }
  const Names* hosts = find(room_makers_, drain.name);
  return hosts ? hosts->size() : 0;
}

// What a host may send without being told, since all of its rack's hosts could do so at once.
Rate BandwidthAllocator::equal_part_of_cap(const std::string& rack) const {
  const size_t hosts = std::max<size_t>(context_.fleet.hosts_in_rack(rack).size(), 1);
  return {payload_of(context_.fleet.rack_cap(rack)).bytes_per_s / static_cast<double>(hosts)};
}

// A host that is not attached here may be sending under another controller, or under none, so an equal part is set
// aside for it.
Rate BandwidthAllocator::local_part_of_cap(const std::string& name, const Rack& rack) const {
  const Rate whole = payload_of(context_.fleet.rack_cap(name));
  if (!whole.known()) return whole;
  double here = 0;
  double elsewhere = 0;
  for (const std::string& host : context_.fleet.hosts_in_rack(name)) {
    if (!context_.fleet.fenced_hosts().contains(host)) ++(sessions_.attached(host) ? here : elsewhere);
  }
  double not_lost = whole.bytes_per_s;
  for (const auto& [host, part] : rack.lost_parts) not_lost -= part.cap.bytes_per_s;
  // A cap of nothing would be no cap.
  not_lost = std::max(not_lost, kLeastOfAnEqualPart / 4 * equal_part_of_cap(name).bytes_per_s);
  return {std::min(not_lost, whole.bytes_per_s * std::max(here, 1.0) / (std::max(here, 1.0) + elsewhere))};
}

// The host's own, or its part of its drain's.
Rate BandwidthAllocator::own_cap(const Host& host) const {
  return lower(payload_of(context_.fleet.host_cap(host)), drain_part(host).cap);
}

void BandwidthAllocator::update(Sender& sender, const cluster::Allowance& allowance) {
  const cluster::Allowance& told = sender.allowance;
  const bool news = allowance.reservation() != told.reservation() ||
                    allowance.rack_reservation() != told.rack_reservation() ||
                    allowance.fallback_cap_bytes_per_s() != told.fallback_cap_bytes_per_s() ||
                    differs(told.share_bytes_per_s(), allowance.share_bytes_per_s()) ||
                    differs(told.cap_bytes_per_s(), allowance.cap_bytes_per_s());
  if (!news) return;
  sender.allowance = allowance;
  tell_(sender.host->name);
}

cluster::Allowance BandwidthAllocator::allowance(const Host& host) const {
  const Rack* rack = find(racks_, host.spec().rack());
  if (const Sender* sender = rack ? find(rack->senders, host.name) : nullptr) return sender->allowance;
  cluster::Allowance allowance;
  allowance.set_cap_bytes_per_s(lower(equal_part_of_cap(host.spec().rack()), own_cap(host)).in(1s).count());
  return allowance;
}

}  // namespace baton::control
