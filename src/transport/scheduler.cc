// Each pump lists what the attempts ask for, chooses whom to serve, gives their paths a share, and fills them.
#include "transport/scheduler.h"

#include "transport/pause_turns.h"

namespace baton::transport {
namespace {

using migration::Urgency;
using Scope = Outflow::Scope;

// With a few destinations at once, one that is busy with another source does not leave this link idle.
constexpr size_t kNarrowest = 2;
constexpr size_t kWidest = 24;
// A second attempt fills the link while the first waits for its devices.
constexpr uint32_t kAttemptsOnARoute = 2;
// However slow the link, a share is at most this many slacks' worth of it.
constexpr int64_t kLongestQueue = 6;
// Until something has been measured.
constexpr Rate kAssumedRate{10e6};

}  // namespace

Scheduler::Scheduler(const Tuning& tuning, Peers& peers, hypervisor::Hypervisor& hypervisor)
    : tuning_(tuning), peers_(peers), hypervisor_(hypervisor), meter_(100 * tuning.slack), width_(kNarrowest) {}

void Scheduler::add_link(LinkId link, bool same_site) {
  routes_.emplace(link, Route{Path{tuning_, same_site}});
}

void Scheduler::remove_link(LinkId link) {
  std::erase_if(entries_, [&](const auto& entry) { return entry->link == link; });
  routes_.erase(link);
}

void Scheduler::add(const VmName& vm, AttemptNumber attempt, const v1::VmSpec& spec, LinkId link, Time since) {
  remove(vm);
  const auto route = routes_.find(link);
  if (route == routes_.end()) return;
  auto entry = std::make_unique<Entry>(Entry{++serials_, vm, attempt, link, &route->second, since,
                                             Outflow{spec, tuning_.largest_device_window, hypervisor_.dirty_log(vm)}});
  const auto place = std::ranges::upper_bound(entries_, since, {}, [](const auto& other) { return other->since; });
  entries_.insert(place, std::move(entry));
}

void Scheduler::remove(const VmName& vm) {
  std::erase_if(entries_, [&](const auto& entry) { return entry->vm == vm; });
}

Scheduler::Entry* Scheduler::find(const VmName& vm) {
  const auto found = std::ranges::find_if(entries_, [&](const auto& entry) { return entry->vm == vm; });
  return found == entries_.end() ? nullptr : found->get();
}

Outflow* Scheduler::outflow(const VmName& vm) {
  Entry* entry = find(vm);
  return entry ? &entry->outflow : nullptr;
}

bool Scheduler::on_received(Time now, LinkId link, const peer::Received& received) {
  const auto parcels = routes_.at(link).path.on_received(now, received);
  if (!parcels) return false;
  for (const Path::Parcel& parcel : *parcels) {
    meter_.on_delivered(now, parcel.sent_at, parcel.bytes, parcel.saturated);
    const auto found = std::ranges::find_if(entries_, [&](const auto& entry) { return entry->serial == parcel.flow; });
    if (found == entries_.end()) continue;
    Outflow& outflow = (*found)->outflow;
    outflow.on_landed(parcel.device, parcel.bytes);
    if (outflow.demand().to_the_end || !outflow.has_work(Scope::kEverything)) stirred_.push_back((*found)->vm);
  }
  return true;
}

// A ping on an idle link meets only the queues that all this host's paths share. If there are none while attempts
// are held back, then the destinations are the bottleneck, and more of them should be served.
void Scheduler::on_pong(Time now, LinkId link, Time pinged_at) {
  Route& route = routes_.at(link);
  const std::optional<Duration> queueing = route.path.on_pong(now, pinged_at);
  if (!queueing) return;
  if (*queueing > tuning_.slack) {
    width_ = std::max(width_ - 1, kNarrowest);
  } else if (*queueing < tuning_.slack / 2) {
    route.quiet_at = now;
    const auto waits_here = [&](const auto& entry) { return entry->held_back && entry->link == link; };
    if (std::ranges::any_of(entries_, waits_here)) width_ = std::min(width_ + 1, kWidest);
  }
}

Time Scheduler::pump(Time now) {
  std::vector<Claim> chosen = claims(now);
  const size_t asked = chosen.size();
  const size_t routes = choose(now, chosen);
  const Rate expected{meter_.rate().bytes_per_s / static_cast<double>(std::max<size_t>(routes, 1))};
  for (const Claim& claim : chosen) {
    Route& route = *claim.entry->route;
    route.path.set_share(now, share(route, routes), expected);
    serve(now, claim);
  }
  // Those who are held back must get their chance if a path falls silent, or a claim ends without an event.
  const auto spent = [](const Claim& claim) { return !claim.entry->outflow.has_work(claim.scope); };
  const auto only_just_spent = [&](const Claim& claim) { return claim.urgency != Urgency::kProbe && spent(claim); };
  if (std::ranges::any_of(chosen, only_just_spent)) return now;
  return chosen.size() < asked ? now + 20 * tuning_.slack : kNever;
}

std::vector<Scheduler::Claim> Scheduler::claims(Time now) {
  std::vector<Claim> claims;
  const Rate rate = meter_.rate().known() ? meter_.rate() : kAssumedRate;
  Bytes ahead;
  for (const auto& entry : entries_) {
    const Outflow& outflow = entry->outflow;
    const migration::Demand& demand = outflow.demand();
    entry->held_back = false;
    entry->route->serving = 0;
    // State that may regrow waits until the attempt's turn is near: what is replaced before it is read costs nothing.
    const bool near = outflow.begun() || rate.time_for(ahead) <= demand.lead + 250 * tuning_.slack;
    if (demand.urgency == Urgency::kFirstRound) ahead += outflow.round_left();
    const Scope initial = near ? Scope::kInitial : Scope::kScouts;

    if (demand.urgency != Urgency::kPaused && now < demand.probe_until) {
      claims.push_back({entry.get(), Urgency::kProbe, Scope::kEverything});
    } else if (demand.urgency != Urgency::kPaused && outflow.has_work(initial)) {
      claims.push_back({entry.get(), Urgency::kInitial, initial});
    } else if (outflow.has_work(Scope::kEverything)) {
      claims.push_back({entry.get(), demand.urgency, Scope::kEverything});
    }
  }
  std::ranges::stable_sort(claims, {}, &Claim::urgency);
  return claims;
}

// Keeps the claims that are to be served, and returns how many paths that are not lagging they use.
size_t Scheduler::choose(Time now, std::vector<Claim>& claims) {
  // On a crowded path, fewer chunks in flight is the only way left to a shorter queue.
  const Bytes affordable = meter_.rate().in(kLongestQueue * tuning_.slack);
  const size_t width = meter_.rate().known()
                           ? std::clamp<size_t>(affordable.count() / tuning_.smallest_chunk.count(), 1, width_)
                           : width_;
  size_t routes = 0;
  bool link_is_taken = false;
  std::erase_if(claims, [&](const Claim& claim) {
    Route& route = *claim.entry->route;
    const bool room = route.serving > 0 ? route.serving < kAttemptsOnARoute : routes < width;
    claim.entry->held_back = claim.urgency != Urgency::kPaused && (link_is_taken || !room);
    if (claim.entry->held_back) return true;
    const bool lagging = route.path.lagging(now);
    if (route.serving++ == 0) {
      route.urgency = claim.urgency;
      if (!lagging) ++routes;
    }
    link_is_taken |= !lagging && (claim.urgency <= Urgency::kProbe || claim.urgency == Urgency::kBoosted);
    return false;
  });
  return routes;
}

Bytes Scheduler::share(const Route& route, size_t routes) const {
  const bool favoured = route.urgency <= Urgency::kProbe || route.urgency == Urgency::kBoosted;
  const double wanted = tuning_.queued.real() * (favoured ? 2 : weight_);
  const Bytes affordable =
      meter_.rate().known() ? meter_.rate().in(kLongestQueue * tuning_.slack * (favoured ? 2 : 1)) : tuning_.queued / 4;
  return Bytes{static_cast<uint64_t>(std::min(wanted, affordable.real())) / std::max<size_t>(routes, 1) + 1};
}

void Scheduler::serve(Time now, const Claim& claim) {
  Entry& entry = *claim.entry;
  Path& path = entry.route->path;
  const bool probe = claim.urgency == Urgency::kProbe;
  if (vm::Command command; !probe && entry.outflow.plan_read(claim.scope, *command.mutable_read())) {
    command.set_attempt(entry.attempt.value);
    hypervisor_.send(entry.vm, std::move(command));
  }
  while (path.has_room()) {
    peer::Frame frame;
    peer::Chunk& chunk = *frame.mutable_chunk();
    if (probe) {
      chunk.set_bytes(path.chunk_size().count());
    } else if (!entry.outflow.next_chunk(claim.scope, path.chunk_size(), chunk)) {
      break;
    }
    frame.set_vm(entry.vm.value);
    frame.set_attempt(entry.attempt.value);
    const auto device = chunk.has_device() ? std::optional{chunk.device()} : std::nullopt;
    const Channel channel = path.on_sent({probe ? 0 : entry.serial, device, Bytes{chunk.bytes()}, now});
    peers_.send_chunk(entry.link, channel, std::move(frame));
  }
  if (!probe && !entry.outflow.has_work(Scope::kEverything)) stirred_.push_back(entry.vm);
}

migration::Flow Scheduler::describe(Time now, const VmName& vm) {
  migration::Flow flow;
  Entry* entry = find(vm);
  if (!entry) return flow;
  entry->outflow.describe(now, tuning_.tick, flow);
  const Path& path = entry->route->path;
  // A pause has the host's whole link, of which this path may have had only a part.
  const Rate link = meter_.rate().known() ? meter_.rate() : kAssumedRate;
  const Rate whole{path.rate().bytes_per_s * kNarrowest};
  flow.pause_rate = path.rate().known() ? std::max(path.rate(), std::min(link, whole)) : link;
  flow.best_rate = std::max(meter_.best(), link);
  flow.round_trip = path.round_trip();
  flow.quiet_at = entry->route->quiet_at;
  flow.held_back = entry->held_back;
  for (const auto& [id, route] : routes_) {
    if (!route.path.lagging(now)) flow.own_queue += link.time_for(route.path.in_flight());
  }

  Duration taken{};
  for (const auto& other : entries_) {
    const migration::Demand& demand = other->outflow.demand();
    if (other.get() != entry && demand.urgency == Urgency::kPaused) taken += demand.pause_transfer;
  }
  flow.room_to_pause = pause_has_room(taken, entry->outflow.demand().pause_transfer, tuning_.slack);
  return flow;
}

}  // namespace baton::transport
