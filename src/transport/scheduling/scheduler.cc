// Each pump lists what the attempts ask for, chooses whom to serve, and fills their paths' windows.
#include "transport/scheduling/scheduler.h"

#include "hypervisor/shape.h"
#include "transport/scheduling/pause_turns.h"

namespace baton::transport {
namespace {

using migration::Hold;
using migration::Urgency;
using Scope = Outflow::Scope;

// With two destinations at once, one that is busy with another source does not leave this link idle.
constexpr size_t kUsualRoutes = 2;
// A second attempt fills the link while the first waits for its devices.
constexpr uint32_t kAttemptsOnARoute = 2;
constexpr size_t kPingsInALook = 4;

// `varies`: the idle round trip does. That is the first sign of other traffic, but too little to compete with it on.
migration::Constraint constraint_of(const cluster::Traffic& traffic, bool varies) {
  using enum migration::Constraint;
  if (traffic.limit() == cluster::Traffic::IDLE) return kNothing;
  if (traffic.limit() == cluster::Traffic::CAP) return kCap;
  if (traffic.competing()) return kOtherTraffic;
  return varies ? kPerhapsOtherTraffic : kNetwork;
}

}  // namespace

Scheduler::Scheduler(const Tuning& tuning, Peers& peers, hypervisor::Hypervisor& hypervisor)
    : tuning_(tuning),
      peers_(peers),
      hypervisor_(hypervisor),
      meter_(100 * tuning.slack),
      probes_(tuning.slack),
      reservation_(tuning.slack) {}

void Scheduler::add_link(LinkId link) {
  routes_.emplace(link, Route{Path{tuning_}});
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
  insert(std::move(entry));
}

void Scheduler::insert(std::unique_ptr<Entry> entry) {
  const auto place = std::ranges::upper_bound(entries_, entry->due, {}, [](const auto& other) { return other->due; });
  entries_.insert(place, std::move(entry));
}

void Scheduler::remove(const VmName& vm) {
  if (const Entry* entry = find(vm); entry && entry->pause_is_behind) entry->route->failed_a_pause = true;
  std::erase_if(entries_, [&](const auto& entry) { return entry->vm == vm; });
  suspended_.erase(vm);
}

void Scheduler::suspend(const VmName& vm) {
  const auto found = std::ranges::find_if(entries_, [&](const auto& entry) { return entry->vm == vm; });
  if (found == entries_.end()) return;
  suspended_[vm] = std::move(*found);
  entries_.erase(found);
}

bool Scheduler::resume(const VmName& vm, LinkId link, const peer::Resumed& resumed) {
  const auto found = suspended_.find(vm);
  if (found == suspended_.end() || !found->second->outflow.on_resumed(resumed)) return false;
  std::unique_ptr<Entry> entry = std::move(suspended_.extract(found).mapped());
  // The old link may yet confirm chunks that the destination has thrown away. They must find no entry.
  entry->serial = ++serials_;
  entry->link = link;
  entry->route = &routes_.at(link);
  insert(std::move(entry));
  return true;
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
  if (const auto found = suspended_.find(vm); found != suspended_.end()) return &found->second->outflow;
  Entry* entry = find(vm);
  return entry ? &entry->outflow : nullptr;
}

bool Scheduler::uses_reservation(const Entry& entry) const {
  const migration::Demand& demand = entry.outflow.demand();
  return reservation_.held_by(entry.serial) && (demand.hold != Hold::kShare || demand.urgency == Urgency::kPaused);
}

Rate Scheduler::rate() const {
  return cap_.rate().known() ? std::min(meter_.rate(), cap_.rate()) : meter_.rate();
}

Rate Scheduler::link_rate() const {
  constexpr Rate kUntilMeasured{10e6};
  return rate().known() ? rate() : kUntilMeasured;
}

bool Scheduler::has_room(Time now) const {
  const bool widened = widened_at_ != Time{} && now - widened_at_ < 10000 * tuning_.slack;
  return widened && meter_.rate().bytes_per_s < 0.75 * meter_.best().bytes_per_s;
}

Rate Scheduler::path_rate(const VmName& vm) const {
  const Entry* entry = find(vm);
  if (!entry || entry->route->serving == 0 || !entry->route->path.rate_is_settled()) return {};
  return entry->route->path.rate();
}

bool Scheduler::on_received(Time now, LinkId link, const peer::Received& received) {
  Path& path = routes_.at(link).path;
  const auto chunks = path.on_received(now, received, peers_.tcp_info(link, received.channel()));
  if (!chunks) return false;
  for (const Path::Chunk& chunk : *chunks) {
    traffic_.on_delivered(chunk.bytes);
    if (!chunk.reserved) meter_.on_delivered(now, chunk.sent_at, chunk.bytes, chunk.saturated);
    Entry* entry = find(chunk.entry);
    if (!entry) continue;
    Outflow& outflow = entry->outflow;
    if (!chunk.padding) outflow.on_landed(received.channel());
    if (chunk.reserved && uses_reservation(*entry)) {
      reservation_.on_delivered(now, chunk.sent_at, chunk.bytes, path.idle().value());
      if (const auto rate = reservation_.measured()) routes_.at(link).reserved_rate = *rate;
    }
    if (outflow.demand().to_the_end || chunk.reserved || !outflow.has_work(Scope::kEverything)) {
      stirred_.push_back(entry->vm);
    }
  }
  return true;
}

void Scheduler::on_heartbeat(Time now, const cluster::ControllerHeartbeat& heartbeat) {
  if (heartbeat.has_next_probe_us()) probes_.hear(now, from_us(heartbeat.next_probe_us()));
  if (!heartbeat.has_allowance()) return;
  const cluster::Allowance before = std::exchange(allowance_, heartbeat.allowance());
  // Its windows would shrink anyway once they met the holder's queue, but a pause cannot wait for that.
  if (allowance_.rack_reservation() != before.rack_reservation() && gives_way()) {
    for (auto& [link, route] : routes_) route.path.slow_to(share());
  }
  cap_.set(now, Rate{static_cast<double>(allowance_.cap_bytes_per_s())});
  reservation_.on_granted(allowance_.reservation());
}

void Scheduler::ping(Time now, LinkId link) {
  peer::Frame frame;
  frame.mutable_ping()->set_stamp(static_cast<uint64_t>(now.time_since_epoch().count()));
  frame.mutable_ping()->set_stamp_received(true);
  frame.mutable_ping()->set_heeds_quiet(true);
  frame.mutable_ping()->set_answers_quiet(true);
  peers_.send(link, frame);
}

void Scheduler::on_quiet(Time now, LinkId link, const peer::Quiet& quiet) {
  Route& route = routes_.at(link);
  route.quiet_until = now + from_us(std::min(quiet.for_us(), to_us(1h)));
  if (quiet.number() == 0) return;
  peer::Frame frame;
  frame.mutable_quieted()->set_number(quiet.number());
  frame.mutable_quieted()->set_chunks(route.path.chunks_sent());
  peers_.send(link, frame);
}

void Scheduler::on_pong(Time now, LinkId link, Time pinged_at) {
  Route& route = routes_.at(link);
  const Duration trip = now - pinged_at;
  // Another host's pause does not stop for a probe, so only a queue far longer than a pause's tells this host anything.
  const Duration of_a_pause = scaled(route.path.idle().short_queue(tuning_.slack), kUrgentPriority);
  const bool probe = probes_.is_probe(pinged_at) && (!gives_way() || trip > route.path.idle().value() + 2 * of_a_pause);
  if (!route.path.idle().known() && last_path_) route.path.start_from(*last_path_, trip);
  route.path.on_pong(now, pinged_at, probe);
  if (probe && route.serving > 0) last_path_.emplace(route.path);
  if (route.waiting() && !probe && pinged_at > widened_at_)
    weigh_spare_room(now, route, trip - route.path.idle().value());
}

// A waiting path that does not meet the queue that the served ones meet has room, however busy they are. A queue comes
// and goes, so one ping decides nothing; and routes are added one at a time, since each may fill the host's own link.
void Scheduler::weigh_spare_room(Time now, Route& route, Duration queueing) {
  constexpr uint32_t kPingsToWiden = 3;
  constexpr uint32_t kPingsToNarrow = 4;
  std::optional<Duration> served;
  bool settled = traffic_.report().limit() != cluster::Traffic::CAP;
  for (const auto& [link, other] : routes_) {
    if (other.serving == 0) continue;
    served = std::min(served.value_or(Duration::max()), other.path.queueing());
    settled &= !other.path.starting() || other.path.lagging(now);
  }
  const bool room = settled && queueing < std::max(tuning_.slack, served.value_or(Duration{})) / 2;
  route.pings_with_room = room ? route.pings_with_room + 1 : 0;
  pings_without_room_ = room ? 0 : pings_without_room_ + 1;
  if (room) look_for_spare_at_ = std::min(look_for_spare_at_, now + 3 * tuning_.slack);
  if (route.pings_with_room >= kPingsToWiden) {
    route.spare = true;
    route.pings_with_room = 0;
    widened_at_ = now;
  }
  if (pings_without_room_ < kPingsToNarrow) return;
  // The waiting paths seem to share the bottleneck. There, more paths only make each VM take longer.
  pings_without_room_ = 0;
  const auto youngest =
      std::ranges::find_if(entries_.rbegin(), entries_.rend(), [](const auto& entry) { return entry->route->spare; });
  if (youngest != entries_.rend()) (*youngest)->route->spare = false;
}

// What a pause on that path would get without a reservation.
Rate Scheduler::ordinary_rate(const Route& route) const {
  const Path& path = route.path;
  // A pause has the host's whole link, of which this path may have had only half.
  const Rate link = meter_.rate().known() ? meter_.rate() : link_rate();
  const Rate measured =
      path.rate().known() ? std::max(path.rate(), std::min(link, Rate{path.rate().bytes_per_s * 2})) : link;
  // A host with a small share has little of its link, but a pause has priority wherever it comes from.
  // What the host once sent over another path says nothing of this one.
  const Rate shown = path.rate_is_settled() ? std::max(path.best_rate(), meter_.rate()) : meter_.best();
  const Rate by_priority = std::min(shown, Rate::of(tuning_.worthwhile_chunk, 5 * tuning_.slack));
  // An attempt that always has a reservation never measures the ordinary rate again.
  constexpr double kHostsInACrowd = 16;
  const Rate in_a_crowd{reservation_.worth().bytes_per_s / kHostsInACrowd};
  const Rate hoped = route.failed_a_pause ? measured : std::max({measured, by_priority, in_a_crowd});
  // All of these are guesses, and the best of many measurements is too high. None can beat a reservation.
  return route.reserved_rate.known() ? std::min(hoped, std::max(route.reserved_rate, path.rate())) : hoped;
}

cluster::Traffic Scheduler::traffic(Time now) const {
  cluster::Traffic traffic = traffic_.report();
  if (traffic.limit() == cluster::Traffic::NETWORK && has_room(now)) traffic.set_limit(cluster::Traffic::DESTINATIONS);
  traffic.set_competing(last_path_ && last_path_->idle().variation() > 2 * tuning_.slack);
  traffic.set_delivered_bytes(traffic_.delivered().count());
  traffic.set_reservation(reservation_.number());
  traffic.set_reserved_bytes_per_s(reservation_.worth().in(1s).count());
  return traffic;
}

migration::Flow Scheduler::describe(Time now, const VmName& vm) {
  migration::Flow flow;
  Entry* entry = find(vm);
  if (!entry) return flow;
  entry->outflow.describe(now, tuning_.tick, flow);
  const Path& path = entry->route->path;
  const Rate link = link_rate();
  flow.ordinary_rate = ordinary_rate(*entry->route);
  flow.reserved_queue = scaled(path.idle().short_queue(tuning_.slack), kUrgentPriority);
  flow.has_reservation = reservation_.held_by(entry->serial);
  flow.reservation_measured = flow.has_reservation && reservation_.measured();
  flow.reservations_granted = entry->reservations_granted;
  const Rate worth = reservation_.worth();
  flow.pause_rate = flow.reservation_measured ? *reservation_.measured() : std::max(flow.ordinary_rate, worth);
  // Where destinations have proved alike, so is any that keeps up with the others.
  const bool alike = reservation_.destinations_are_alike() && path.rate().bytes_per_s >= link.bytes_per_s / 3;
  flow.sure_rate = Rate{std::max(flow.ordinary_rate.bytes_per_s / 1.25, alike ? worth.bytes_per_s / 1.5 : 0)};
  flow.best_rate = std::max({meter_.best(), link, worth});
  flow.path_rate = path.rate();
  flow.round_trip = path.round_trip();
  flow.distance = std::min(path.idle().shortest(), flow.round_trip);
  flow.latest_trip = path.latest_trip();
  flow.held_back = entry->held_back;
  flow.kept_quiet = entry->held_back && entry->kept_quiet;
  flow.path_failed_a_pause = entry->route->failed_a_pause;
  flow.host_rate = rate();
  flow.constraint = constraint_of(traffic(now), path.idle().variation() > tuning_.slack);
  for (const auto& [id, route] : routes_) {
    if (!route.path.lagging(now)) flow.own_queue += std::max(link, flow.pause_rate).time_for(route.path.in_flight());
  }

  PauseLoad load;
  for (const auto& other : entries_) {
    const migration::Demand& demand = other->outflow.demand();
    if (other.get() == entry || demand.urgency != Urgency::kPaused) continue;
    load.add(demand.pause_transfer, now - std::min(now, other->paused_at), demand.stop_time);
  }
  const migration::Demand& own = entry->outflow.demand();
  flow.room_to_pause = load.has_room(own.pause_transfer, own.pause_budget, tuning_.slack);
  flow.largest_pause = cap_.largest_pause(now);
  return flow;
}

Time Scheduler::pump(Time now, bool controller_listens) {
  for (const auto& entry : entries_) {
    entry->outflow.watch_reads(now, 2 * tuning_.tick);
    watch_pause(now, *entry);
  }
  count_waits(now);
  tend_reservation(now, controller_listens);
  const Time probes_due = tend_probes(now);
  std::vector<Claim> chosen = claims();
  const size_t asked = chosen.size();
  const size_t routes = std::max<size_t>(choose(now, chosen), 1);
  note_who_is_overtaken(chosen);
  look_for_spare_routes(now);
  Time due = std::min({reservation_.due(), probes_due, look_for_spare_at_, watch_queues(now)});
  for (const Claim& claim : chosen) {
    Path& path = claim.entry->route->path;
    if (claim.urgency == claim.entry->route->urgency) path.serve(now, service(claim, routes));
    serve(now, claim);
    if (path.paced_until() > now) due = std::min(due, path.paced_until());
    // Its place can go to another.
    if (!uses_reservation(*claim.entry) && !claim.entry->outflow.has_work(claim.scope)) due = now;
  }
  const bool capped = !chosen.empty() && cap_.open_at() > now;
  if (capped) due = std::min(due, cap_.open_at());
  using cluster::Traffic;
  traffic_.set_limit(now, capped ? Traffic::CAP : chosen.empty() ? Traffic::IDLE : Traffic::NETWORK);
  // Those who are held back must get their chance if a path falls silent.
  return chosen.size() < asked ? std::min(due, now + 20 * tuning_.slack) : due;
}

// A pause is behind if its state is still on the way after twice the time that an ordinary share should have taken.
void Scheduler::watch_pause(Time now, Entry& entry) const {
  const migration::Demand& demand = entry.outflow.demand();
  if (demand.urgency != Urgency::kPaused) {
    entry.paused_at = kNever;
    entry.pause_is_behind = false;
    return;
  }
  entry.paused_at = std::min(entry.paused_at, now);
  const Duration expected = ordinary_rate(*entry.route).time_for(demand.pause_size) + entry.route->path.round_trip();
  entry.pause_is_behind = now - entry.paused_at > 2 * expected && entry.outflow.has_bytes_in_flight();
}

// One stall proves nothing, so no single report counts for more than a tenth of a second.
void Scheduler::on_lateness(Time now, Duration lateness) {
  const double weight = std::min(to_seconds(now - std::exchange(lateness_heard_at_, now)), 0.1);
  late_share_ += weight * ((lateness >= 3 * tuning_.slack ? 1 : 0) - late_share_);
}

// Reservations, initial state and later rounds go first because they soon end. Those of a VM that cannot converge
// never do. So an attempt is owed the time that it waits for them, less the time that it does not. Once that is
// twice what its round needs, it is overdue, and goes ahead of them until it is owed nothing.
void Scheduler::count_waits(Time now) {
  constexpr Duration kShortestWait = 100ms;
  constexpr uint64_t kWaitOverRound = 2;
  const Duration elapsed = now - std::exchange(waits_counted_at_, now);
  const Rate best = std::max(meter_.best(), link_rate());
  for (const auto& entry : entries_) {
    entry->owed = std::max(entry->owed + (entry->overtaken ? elapsed : -elapsed), Duration::zero());
    if (entry->owed == Duration::zero()) {
      entry->overdue = false;
    } else if (entry->owed > kShortestWait) {
      entry->overdue |= entry->owed > best.time_for(entry->outflow.round_left() * kWaitOverRound);
    }
  }
}

// The first attempt on a path gets all that it can use of it. One whose path is not served waits for all that are.
void Scheduler::note_who_is_overtaken(const std::vector<Claim>& chosen) {
  const auto is_urgent = [](const Claim& claim) { return claim.entry->route->urgency < Urgency::kFirstRound; };
  const bool all_urgent = !chosen.empty() && std::ranges::all_of(chosen, is_urgent);
  for (const auto& entry : entries_) {
    const auto first = std::ranges::find(chosen, entry->route, [](const Claim& claim) { return claim.entry->route; });
    entry->overtaken = entry->has_ordinary_work() &&
                       (first == chosen.end() ? all_urgent : first->entry != entry.get() && is_urgent(*first));
  }
}

// Attempts that want a reservation take turns at the host's one.
void Scheduler::tend_reservation(Time now, bool controller_listens) {
  Entry* entry = reservation_.requested() ? find(reservation_.entry()) : nullptr;
  if (reservation_.requested() && (!entry || entry->outflow.demand().reservation_ticket != reservation_.ticket())) {
    const bool alone = reservation_.granted() || !controller_listens;
    if (entry && reservation_.held_by(entry->serial) && alone) ++entry->reservations_granted;
    reservation_.release(entry ? std::optional{entry->link.value} : std::nullopt);
    entry = nullptr;
  }
  if (!entry) {
    if (std::ranges::any_of(entries_, [](const auto& other) { return other->overdue && other->has_ordinary_work(); }))
      return;
    for (const auto& other : entries_) {
      if (other->outflow.demand().reservation_ticket == 0) continue;
      if (!entry || other->last_reserved < entry->last_reserved) entry = other.get();
    }
    if (!entry) return;
    entry->last_reserved = now;
    reservation_.request(now, entry->serial, entry->outflow.demand().reservation_ticket,
                         entry->outflow.demand().patience);
  }
  if (reservation_.advance(now, controller_listens)) stirred_.push_back(entry->vm);
}

Time Scheduler::tend_probes(Time now) {
  if (routes_.empty() || !tuning_.control_meets_queues) return kNever;
  Duration lead{};
  for (const auto& [link, route] : routes_) {
    if (route.serving > 0) lead = std::max(lead, route.path.time_to_drain());
  }
  if (probes_.advance(now, lead)) {
    for (const auto& [link, route] : routes_) {
      if (route.path.idle().known()) ping(now, link);
    }
  }
  return probes_.due(now);
}

// A queue that TCP keeps is short only just after it has backed off, and the usual pings are too rare to catch that.
Time Scheduler::watch_queues(Time now) {
  Time due = kNever;
  for (const auto& entry : entries_) {
    const migration::Demand& demand = entry->outflow.demand();
    if (!demand.watches_queue || demand.urgency == Urgency::kPaused) continue;
    Route& route = *entry->route;
    if (now >= route.watch_at) {
      ping(now, entry->link);
      route.watch_at = now + std::max(route.path.round_trip() / 2, 20 * tuning_.slack);
    }
    due = std::min(due, route.watch_at);
  }
  return due;
}

// Every route is pinged a few times a second anyway. A host whose destinations have proved to be the bottleneck
// cannot wait that long each time that one of them is free.
void Scheduler::look_for_spare_routes(Time now) {
  const bool due = now >= look_for_spare_at_;
  if (due) look_for_spare_at_ = kNever;
  const size_t spare_before = std::exchange(spare_routes_, 0);
  size_t waiting = 0;
  size_t pinged = 0;
  for (auto& [link, route] : routes_) {
    route.spare &= route.serving > 0 || route.wanted;
    spare_routes_ += route.spare ? 1 : 0;
    if (!route.waiting()) continue;
    ++waiting;
    const bool promising = route.pings_with_room > 0;
    if (due && (promising || spare_before >= kUsualRoutes) && pinged++ < kPingsInALook) ping(now, link);
  }
  if (waiting > 0 && spare_routes_ >= kUsualRoutes)
    look_for_spare_at_ = std::min(look_for_spare_at_, now + 5 * tuning_.slack);
}

std::vector<Scheduler::Claim> Scheduler::claims() {
  for (auto& [link, route] : routes_) {
    route.serving = 0;
    route.wanted = false;
  }
  std::vector<Claim> claims;
  Bytes ahead;
  for (const auto& entry : entries_) {
    Outflow& outflow = entry->outflow;
    const migration::Demand& demand = outflow.demand();
    // State that may regrow waits until the attempt's turn is near: what is replaced before it is read costs nothing.
    // Within a long turn it waits behind memory too, most of which never changes.
    const Bytes soon = link_rate().in(demand.lead + 250 * tuning_.slack);
    // What takes only a moment does not wait for its turn.
    const bool brief = outflow.round_left() <= tuning_.worthwhile_chunk;
    const Urgency urgency = brief ? std::min(demand.urgency, Urgency::kLaterRound) : demand.urgency;
    const bool first_round = urgency == Urgency::kFirstRound;
    const bool near = brief || outflow.begun() || ahead <= soon;
    if (!first_round || outflow.memory_left() <= (near ? soon : Bytes{})) outflow.release_devices();
    if (first_round) ahead += outflow.round_left();
    const Scope initial = near ? Scope::kInitial : Scope::kScouts;
    const bool paused = demand.urgency == Urgency::kPaused;
    entry->held_back = demand.reservation_ticket != 0 && !paused && !reservation_.held_by(entry->serial);
    entry->kept_quiet = false;

    if (uses_reservation(*entry)) {
      claims.push_back({entry.get(), paused ? Urgency::kPaused : Urgency::kReserved, Scope::kEverything});
    } else if (!paused && outflow.has_work(initial)) {
      claims.push_back({entry.get(), outflow.flooding() ? Urgency::kFlooding : Urgency::kInitial, initial});
    } else if (!entry->held_back && outflow.has_work(Scope::kEverything)) {
      claims.push_back({entry.get(), urgency, Scope::kEverything, !near});
    }
  }
  // Of overdue attempts, the one that will have cost the least goes first. Those that never end thus sink to the back.
  std::ranges::stable_sort(claims, {}, [](const Claim& claim) {
    const Entry& entry = *claim.entry;
    const Bytes cost = entry.overdue ? entry.outflow.sent() + entry.outflow.round_left() : Bytes{};
    return std::tuple{claim.urgency != Urgency::kPaused, !entry.overdue, cost, claim.urgency};
  });
  return claims;
}

size_t Scheduler::usual_routes() const {
  // On a crowded path, fewer chunks in flight is the only way left to a shorter queue.
  if (link_rate().in(4 * tuning_.slack) < tuning_.smallest_chunk * kUsualRoutes) return 1;
  if (entries_.empty() || !meter_.settled()) return kUsualRoutes;
  // One window makes larger chunks than two halves, and a chunk costs much the same whatever its size.
  if (short_of_cpu() && link_rate().in(4 * tuning_.slack) < tuning_.worthwhile_chunk * kUsualRoutes) return 1;
  // Two VMs at once each take twice as long, and get twice as dirty. That costs more than a moment's idling once
  // they take long anyway; though an idle moment is dearer to the hosts that will be the last to finish.
  const bool among_the_last = allowance_.weight() == 0 || allowance_.weight() > 0.9;
  const Duration long_turn = (among_the_last ? 2000 : 500) * tuning_.slack;
  return link_rate().time_for(mean_state_size_) > long_turn ? 1 : kUsualRoutes;
}

// Keeps the claims that are to be served, and returns how many paths that are not lagging they use.
size_t Scheduler::choose(Time now, std::vector<Claim>& claims) {
  const size_t most_usual = usual_routes();
  size_t usual = 0;
  size_t routes = 0;
  bool link_is_taken = false;
  const bool link_is_kept = std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry->outflow.demand().keeps_link && !entry->route->path.lagging(now);
  });
  std::erase_if(claims, [&](const Claim& claim) {
    Route& route = *claim.entry->route;
    const bool may_join = route.serving < kAttemptsOnARoute && (!claim.early || route.spare);
    const bool room = route.serving > 0 ? may_join : route.spare || usual < most_usual;
    const bool quiet = (link_is_kept || now < route.quiet_until) && claim.urgency != Urgency::kPaused;
    if (quiet || (claim.urgency > Urgency::kReserved && (link_is_taken || !room))) {
      claim.entry->held_back = route.wanted = true;
      claim.entry->kept_quiet = quiet;
      return true;
    }
    const bool lagging = route.path.lagging(now);
    if (route.serving++ == 0) {
      route.urgency = claim.urgency;
      routes += lagging ? 0 : 1;
      usual += lagging || route.spare ? 0 : 1;
    }
    link_is_taken |= !lagging && claim.urgency <= Urgency::kReserved;
    return false;
  });
  return routes;
}

Path::Service Scheduler::service(const Claim& claim, size_t routes) const {
  const bool busy_host = meter_.rate() > tuning_.one_thread;
  // The window starts from measured rates only. A holder's share may be a declared capacity, and if that is far too
  // high, the pause waits behind a whole window of padding.
  if (uses_reservation(*claim.entry)) {
    return {kUrgentPriority, std::max(meter_.rate(), reservation_.worth()), busy_host};
  }
  // This host's own reservation would otherwise crowd an overdue attempt on another path out of the link.
  const bool beside_holder = claim.entry->overdue && reservation_.held_by(reservation_.entry());
  if (claim.urgency == Urgency::kPaused || beside_holder)
    return {kUrgentPriority, ordinary_rate(*claim.entry->route), busy_host};
  Rate present;
  for (const auto& [link, route] : routes_) {
    if (route.serving > 0) present.bytes_per_s += route.path.present_rate().bytes_per_s;
  }
  return {gives_way() ? kLowestPriority : priority_of(present, share()),
          Rate{rate().bytes_per_s / static_cast<double>(routes)}, busy_host, gives_way(), short_of_cpu()};
}

void Scheduler::serve(Time now, const Claim& claim) {
  Entry& entry = *claim.entry;
  Path& path = entry.route->path;
  if (vm::Command command; entry.outflow.plan_read(claim.scope, *command.mutable_read())) {
    command.set_attempt(entry.attempt.value);
    hypervisor_.send(entry.vm, std::move(command));
  }
  const bool paused = claim.urgency == Urgency::kPaused;
  const bool reserved = uses_reservation(entry);
  if (probes_.silent(now) && !paused) return;
  peers_.mark_paused(entry.link, entry.route->urgency == Urgency::kPaused);
  while (const std::optional<Channel> channel = paused ? std::nullopt : path.channel_to_open()) {
    peer::Frame frame;
    frame.mutable_chunk()->set_bytes(1);
    send(entry, *channel, std::move(frame), {.padding = true, .reserved = true, .sent_at = now});
  }

  const bool measuring = claim.urgency == Urgency::kReserved && entry.outflow.demand().hold == Hold::kMeasure;
  const bool had_work = entry.outflow.has_work(Scope::kEverything);
  while (const std::optional<Path::Room> room = paused || now >= cap_.open_at() ? path.room(now) : std::nullopt) {
    peer::Frame frame;
    peer::Chunk& chunk = *frame.mutable_chunk();
    const bool padding = !entry.outflow.next_chunk(claim.scope, room->bytes, chunk);
    // With a reservation, padding measures what the pause will get.
    if (padding && (!measuring || entry.outflow.has_work(claim.scope))) break;
    if (padding) chunk.set_bytes(room->bytes.count());
    if (path.wants_ping_ahead()) ping(now, entry.link);
    if (!padding) entry.outflow.on_sent(room->channel, chunk);
    send(entry, room->channel, std::move(frame),
         {.entry = entry.serial, .padding = padding, .reserved = reserved, .sent_at = now});
  }
  if (had_work && !entry.outflow.has_work(Scope::kEverything)) stirred_.push_back(entry.vm);
}

void Scheduler::send(Entry& entry, Channel channel, peer::Frame frame, Path::Chunk chunk) {
  chunk.bytes = Bytes{frame.chunk().bytes()};
  frame.set_vm(entry.vm.value);
  frame.set_attempt(entry.attempt.value);
  entry.route->path.on_sent(channel, chunk);
  const migration::Demand& demand = entry.outflow.demand();
  cap_.on_sent(chunk.sent_at, chunk.bytes, demand.urgency == Urgency::kPaused && cap_.is_large(demand.pause_size));
  peers_.send_chunk(entry.link, channel, std::move(frame));
}

}  // namespace baton::transport
