// What the scheduler hears and tells. scheduler_pump.cc has what it sends.
#include "transport/scheduler.h"

#include "hypervisor/shape.h"
#include "transport/pause_turns.h"

namespace baton::transport {

Scheduler::Scheduler(const Tuning& tuning, uint64_t seed, Peers& peers, hypervisor::Hypervisor& hypervisor)
    : tuning_(tuning),
      ceilings_(tuning.slack),
      peers_(peers),
      hypervisor_(hypervisor),
      meter_(100 * tuning.slack),
      way_(tuning.slack, seed) {}

void Scheduler::add_link(LinkId link, bool same_site) {
  routes_.emplace(link, Route{Path{tuning_, same_site}});
}

void Scheduler::remove_link(LinkId link) {
  std::erase_if(entries_, [&](const auto& entry) { return entry->link == link; });
  routes_.erase(link);
}

void Scheduler::add(const VmName& vm, AttemptNumber attempt, const v1::VmSpec& spec, LinkId link, Time due) {
  remove(vm);
  const auto route = routes_.find(link);
  if (route == routes_.end()) return;
  auto entry = std::make_unique<Entry>(Entry{++serials_, vm, attempt, link, &route->second, due,
                                             Outflow{spec, tuning_.largest_device_window, hypervisor_.dirty_log(vm)}});
  const uint64_t counted = std::min<uint64_t>(serials_, 16);
  mean_state_size_ = (mean_state_size_ * (counted - 1) + hypervisor::state_size(spec)) / counted;
  const auto place = std::ranges::upper_bound(entries_, due, {}, [](const auto& other) { return other->due; });
  entries_.insert(place, std::move(entry));
}

void Scheduler::remove(const VmName& vm) {
  std::erase_if(entries_, [&](const auto& entry) { return entry->vm == vm; });
}

Scheduler::Entry* Scheduler::find(const VmName& vm) const {
  const auto found = std::ranges::find_if(entries_, [&](const auto& entry) { return entry->vm == vm; });
  return found == entries_.end() ? nullptr : found->get();
}

Scheduler::Entry* Scheduler::find(uint64_t serial) const {
  const auto found = std::ranges::find_if(entries_, [&](const auto& entry) { return entry->serial == serial; });
  return found == entries_.end() ? nullptr : found->get();
}

Outflow* Scheduler::outflow(const VmName& vm) {
  Entry* entry = find(vm);
  return entry ? &entry->outflow : nullptr;
}

bool Scheduler::holds_way(const Entry& entry) const {
  return way_.state() == RightOfWay::State::kHolding && contender_->serial == entry.serial;
}

// A hold that needs no measuring leaves the link to the others until the VM is paused.
bool Scheduler::presses(const Entry& entry) const {
  const migration::Demand& demand = entry.outflow.demand();
  return holds_way(entry) && (demand.measure_way || demand.urgency == migration::Urgency::kPaused);
}

Rate Scheduler::link_rate() const {
  constexpr Rate kUntilMeasured{10e6};
  return meter_.rate().known() ? meter_.rate() : kUntilMeasured;
}

bool Scheduler::has_room(Time now) const {
  const bool widened = widened_at_ != Time{} && now - widened_at_ < 10000 * tuning_.slack;
  return widened && meter_.rate().bytes_per_s < 0.75 * meter_.best().bytes_per_s;
}

Duration Scheduler::shortest_served_queue() const {
  std::optional<Duration> shortest;
  for (const auto& [link, route] : routes_) {
    const Duration queueing = route.path.queueing();
    if (route.serving > 0 && queueing > Duration::zero()) shortest = std::min(shortest.value_or(queueing), queueing);
  }
  return std::min(shortest.value_or(Duration::zero()), ceilings_.ordinary);
}

bool Scheduler::on_received(Time now, LinkId link, const peer::Received& received) {
  Path& path = routes_.at(link).path;
  const auto parcels = path.on_received(now, received, peers_.wire(link, received.channel()));
  if (!parcels) return false;
  for (const Path::Parcel& parcel : *parcels) {
    if (!parcel.right_of_way) meter_.on_delivered(now, parcel.sent_at, parcel.bytes, parcel.saturated);
    Entry* entry = find(parcel.entry);
    if (!entry) continue;
    Outflow& outflow = entry->outflow;
    if (!parcel.padding) outflow.on_landed(parcel.device, parcel.bytes);
    if (presses(*entry) && now - contender_->pressing_since > 20 * tuning_.slack + 4 * path.base()) {
      contender_->meter.on_delivered(now, parcel.sent_at, parcel.bytes, true);
    }
    if (outflow.demand().to_the_end || parcel.right_of_way || !outflow.has_work(Outflow::Scope::kEverything))
      stirred_.push_back(entry->vm);
  }
  return true;
}

void Scheduler::ping(Time now, LinkId link) {
  peer::Frame frame;
  frame.mutable_ping()->set_stamp(static_cast<uint64_t>(now.time_since_epoch().count()));
  frame.mutable_ping()->set_stamp_received(true);
  peers_.send(link, frame);
}

void Scheduler::on_pong(Time now, LinkId link, Time pinged_at) {
  Route& route = routes_.at(link);
  const Duration queueing = route.path.on_pong(now, pinged_at);
  if (Entry* entry = contender_ ? find(contender_->serial) : nullptr; entry && entry->link == link) {
    if (way_.on_sample(now, pinged_at, queueing)) ++entry->uncontested_holds;
    if (holds_way(*entry)) stirred_.push_back(entry->vm);
  }
  if (route.waiting() && pinged_at > widened_at_) weigh_spare_room(now, route, queueing);
}

// A waiting path that does not meet the queue that the served ones meet has room, however busy they are. A queue comes
// and goes, so one ping decides nothing; and routes are added one at a time, since each may fill the host's own link.
void Scheduler::weigh_spare_room(Time now, Route& route, Duration queueing) {
  constexpr uint32_t kPingsToWiden = 3;
  constexpr uint32_t kPingsToNarrow = 4;
  const bool room = queueing < std::max(tuning_.slack, shortest_served_queue()) / 2;
  route.pings_with_room = room ? route.pings_with_room + 1 : 0;
  pings_without_room_ = room ? 0 : pings_without_room_ + 1;
  if (room) look_for_spare_at_ = std::min(look_for_spare_at_, now + 3 * tuning_.slack);
  if (route.pings_with_room >= kPingsToWiden) {
    route.spare = true;
    route.pings_with_room = 0;
    widened_at_ = now;
  }
  if (pings_without_room_ < kPingsToNarrow) return;
  // The waiting paths seem to share the bottleneck. There, more paths only mean smaller chunks, and so more work.
  pings_without_room_ = 0;
  const auto trickles = [&](const auto& entry) {
    return entry->route->spare && entry->route->path.rate().in(ceilings_.ordinary) < tuning_.worthwhile_burst;
  };
  const auto youngest = std::ranges::find_if(entries_.rbegin(), entries_.rend(), trickles);
  if (youngest != entries_.rend()) (*youngest)->route->spare = false;
}

// What a pause on that path would get without the right of way.
Rate Scheduler::ordinary_rate(const Path& path) const {
  // A pause has the host's whole link, of which this path may have had only half.
  const Rate link = link_rate();
  const Rate measured =
      path.rate().known() ? std::max(path.rate(), std::min(link, Rate{path.rate().bytes_per_s * 2})) : link;
  // A host of little weight has little of its link, but a pause has the same share wherever it comes from.
  const Rate by_share = std::min(meter_.best(), Rate::of(tuning_.queued * 2, ceilings_.right_of_way));
  // An attempt that always has the right of way never measures the ordinary rate again.
  constexpr double kHostsInACrowd = 16;
  return std::max({measured, by_share, Rate{way_rate_.bytes_per_s / kHostsInACrowd}});
}

migration::Flow Scheduler::describe(Time now, const VmName& vm) {
  migration::Flow flow;
  Entry* entry = find(vm);
  if (!entry) return flow;
  entry->outflow.describe(now, tuning_.tick, flow);
  const Path& path = entry->route->path;
  const Rate link = link_rate();
  flow.ordinary_rate = ordinary_rate(path);
  flow.way_queue = ceilings_.right_of_way;
  flow.has_way = holds_way(*entry);
  flow.way_measured = flow.has_way && contender_->meter.settled();
  flow.uncontested_holds = entry->uncontested_holds;
  flow.pause_rate = flow.way_measured ? contender_->meter.rate() : std::max(flow.ordinary_rate, way_rate_);
  // Where destinations have proved alike, so is any that keeps up with the others. Half allows for one collision.
  const bool alike = alike_ways_ >= 2 && path.rate().bytes_per_s >= link.bytes_per_s / 3;
  flow.sure_rate = Rate{std::max(flow.ordinary_rate.bytes_per_s / 1.25, alike ? way_rate_.bytes_per_s / 2 : 0)};
  flow.best_rate = std::max({meter_.best(), link, way_rate_});
  flow.round_trip = path.round_trip();
  flow.distance = std::min(path.shortest_trip(), flow.round_trip);
  flow.held_back = entry->held_back;
  for (const auto& [id, route] : routes_) {
    if (!route.path.lagging(now)) flow.own_queue += std::max(link, flow.pause_rate).time_for(route.path.in_flight());
  }

  Duration taken{};
  for (const auto& other : entries_) {
    const migration::Demand& demand = other->outflow.demand();
    if (other.get() != entry && demand.urgency == migration::Urgency::kPaused) taken += demand.pause_transfer;
  }
  flow.room_to_pause = pause_has_room(taken, entry->outflow.demand().pause_transfer, tuning_.slack);
  return flow;
}

}  // namespace baton::transport
