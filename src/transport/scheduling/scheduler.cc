// Each pump lists what the attempts ask for, chooses whom to serve, and fills their paths' windows.
#include "transport/scheduling/scheduler.h"

#include "hypervisor/peer_messages.h"
#include "transport/receiving/pause_turns.h"

namespace baton::transport {
namespace {

using migration::Hold;
using migration::Urgency;
using Scope = Outflow::Scope;

// With two destinations at once, one that is busy with another source does not leave this link idle.
constexpr size_t kUsualRoutes = 2;
// A host has found its bottleneck once its best rate has not grown by a quarter in this many round trips.
constexpr int kTripsToStopGrowing = 4;
// Where packets are lost, a link has at least this many channels, so that a pause has spares.
constexpr Channel kChannelsWithSpares = 4;
// More channels cost more for each byte. So a link has over this many only if each would still carry this much, which
// is about half of what a thread can.
constexpr size_t kUsualChannels = 8;
constexpr Rate kBusyChannel = Rate::of(400_MiB, 1s);
// From this many threads' worth of state on a path, the agent's own thread has enough to do in keeping them busy.
constexpr size_t kManyThreads = 4;
// In slacks: an idle round trip on which Cubic is too slow to recover from a loss; and the time between a pause's
// pings.
constexpr int kLongTrip = 8;
constexpr int kPingInPauseEvery = 5;
// TCP has by then sent a lost packet three times more. A queue that held a chunk up for so long would hold pings too.
constexpr Duration kBlockedAfter = 1500ms;

migration::Constraint constraint_of(const cluster::Traffic& traffic) {
  using enum migration::Constraint;
  if (traffic.limit() == cluster::Traffic::IDLE) return kNothing;
  if (traffic.limit() == cluster::Traffic::CAP) return kCap;
  return traffic.competing() ? kOtherTraffic : kNetwork;
}

}  // namespace

Scheduler::Scheduler(const Tuning& tuning, Peers& peers, hypervisor::Hypervisor& hypervisor)
    : tuning_(tuning),
      peers_(peers),
      hypervisor_(hypervisor),
      meter_(100 * tuning.slack),
      contention_(tuning),
      reservation_(tuning.slack) {}

void Scheduler::add_link(Time now, LinkId link) {
  if (routes_.empty()) least_trip_ = Duration::max();
  if (entries_.empty()) contention_.begin(now, peers_.sent_by_interface());
  routes_.emplace(link, Route{Path{tuning_}});
}

void Scheduler::on_link_up(LinkId link, uint32_t version) {
  Route& route = routes_.at(link);
  route.takes_repeats = version >= kRepeatsSince;
  route.path.assume_least_trip(least_trip_);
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
  insert(std::move(entry));
}

void Scheduler::allow_compression(const VmName& vm) {
  if (Entry* entry = find(vm)) entry->outflow.allow_compression();
}

void Scheduler::set_due(const VmName& vm, Time due) {
  Entry* entry = find(vm);
  if (!entry || std::exchange(entry->due, due) == due) return;
  std::ranges::stable_sort(entries_, {}, [](const auto& each) { return each->due; });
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

Entry* Scheduler::find(const VmName& vm) const {
  const auto found = std::ranges::find_if(entries_, [&](const auto& entry) { return entry->vm == vm; });
  return found == entries_.end() ? nullptr : found->get();
}

Entry* Scheduler::find(uint64_t serial) const {
  const auto found = std::ranges::find_if(entries_, [&](const auto& entry) { return entry->serial == serial; });
  return found == entries_.end() ? nullptr : found->get();
}

Outflow* Scheduler::outflow(const VmName& vm) {
  if (const auto found = suspended_.find(vm); found != suspended_.end()) return &found->second->outflow;
  Entry* entry = find(vm);
  return entry ? &entry->outflow : nullptr;
}

Rate Scheduler::rate() const {
  return cap_.rate().known() ? std::min(meter_.rate(), cap_.rate()) : meter_.rate();
}

Rate Scheduler::link_rate() const {
  constexpr Rate kUntilMeasured{10e6};
  return rate().known() ? rate() : kUntilMeasured;
}

void Scheduler::report(Time now, const VmName& vm, std::optional<Duration> queue_to_controller,
                       cluster::HostHeartbeat::VmReport& report) {
  Entry* entry = find(vm);
  if (!entry) return;
  entry->outflow.report_loads(now, report);
  const Route& route = *entry->route;
  if (!route.is_busy()) return;
  report.set_path_bytes_per_s(route.path.rate().in(1s).count());
  // A path that carries much of the host's share of a full uplink would get little more toward any other host. That
  // holds whatever delays its pings, as when all hosts are short of processors.
  constexpr double kPathsInAShare = 4;
  if (rack_is_the_limit() && kPathsInAShare * route.path.rate().bytes_per_s > share().bytes_per_s) return;
  // Tenants' flows make queues come and go, and equal paths differ by up to this factor.
  constexpr double kUnevenBesideTenants = 8;
  if (has_tenants() && kUnevenBesideTenants * route.path.rate().bytes_per_s > best_path_.bytes_per_s) return;
  report.set_limited_by_destination(
      is_limited_by_destination(route, routes_, queue_to_controller, kNoQueue * tuning_.slack));
}

bool Scheduler::on_received(Time now, LinkId link, const peer::Received& received) {
  Path& path = routes_.at(link).path;
  const auto chunks = path.on_received(now, received);
  if (!chunks) return false;
  routes_.at(link).share = {static_cast<double>(received.share_bytes_per_s())};
  for (const Path::Chunk& chunk : *chunks) {
    traffic_.on_delivered(chunk.bytes);
    contention_.on_delivered(chunk.bytes);
    if (!chunk.reserved) meter_.on_delivered(now, chunk.sent_at, chunk.bytes, chunk.saturated);
    Entry* entry = find(chunk.entry);
    if (!entry) continue;
    Outflow& outflow = entry->outflow;
    if (!chunk.padding) outflow.on_landed(received.channel());
    if (chunk.reserved && uses_reservation(*entry)) {
      const bool met_cap = cap_.open_at() > chunk.sent_at;
      const bool at_full_speed = now - chunk.sent_at > path.planned_trip() || met_cap;
      // A cap leaves the link idle between chunks. On a long path one is in flight all the same, which is not its work.
      const bool past_cap = met_cap && outflow.demand().measures_past_cap;
      const Duration trip = past_cap ? std::min(path.least_trip(), now - chunk.sent_at) : Duration{};
      const Time busy_since = chunk.sent_at + std::max(trip - tuning_.slack, Duration::zero());
      reservation_.on_delivered(now, busy_since, chunk.bytes, path.idle_trip(), at_full_speed);
      if (const auto rate = reservation_.measured()) routes_.at(link).reserved_rate = *rate;
    }
    if (outflow.demand().to_the_end || chunk.reserved || !outflow.has_work(Scope::kEverything)) {
      stirred_.push_back(entry->vm);
    }
  }
  for (const auto& entry : entries_) {
    const bool waits = entry->link == link && entry->wants_clear_path(now);
    if (waits && path.in_flight().none()) stirred_.push_back(entry->vm);
  }
  if (meter_.best() > with_room_to_grow(best_before_)) {
    best_before_ = meter_.best();
    growing_until_ = now + kTripsToStopGrowing * path.planned_trip();
  }
  if (path.rate_is_settled()) best_path_ = std::max(best_path_, path.rate());
  return true;
}

void Scheduler::on_heartbeat(Time now, const cluster::ControllerHeartbeat& heartbeat) {
  if (!heartbeat.has_allowance()) return;
  const Bytes owed = pace().in(paced_until_ - now);
  allowance_ = heartbeat.allowance();
  paced_until_ = now + pace().time_for(pace().known() ? owed : Bytes{});
  cap_.set(now, Rate{static_cast<double>(allowance_.cap_bytes_per_s())});
  reservation_.on_granted(allowance_.reservation());
  // A host that began after its neighbours has never seen the uplink's queue empty, and would add its own on top.
  if (!rack_is_the_limit() || allowance_.least_trip_us() == 0) return;
  least_trip_ = std::min(least_trip_, from_us(allowance_.least_trip_us()));
  for (auto& [link, route] : routes_) route.path.assume_least_trip(least_trip_);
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

void Scheduler::on_pong(Time now, LinkId link, Time pinged_at, const peer::Ping& pong) {
  pinger_.on_pong(now, link, pinged_at, pong);
  least_trip_ = std::min(least_trip_, routes_.at(link).distance);
}

// Unknown unless it must leave room for another host's reservation, or for its tenants.
Rate Scheduler::pace() const {
  if (reservation_.held_by(reservation_.entry())) return {};
  return lower(gives_way() ? share() : Rate{}, contention_.limit());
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
  const Rate by_priority = std::min(shown, Rate::of(tuning_.worthwhile_chunk * 2, 5 * tuning_.slack));
  // An attempt that always has a reservation never measures the ordinary rate again.
  constexpr double kHostsInACrowd = 16;
  const Rate in_a_crowd{reservation_.worth().bytes_per_s / kHostsInACrowd};
  const Rate hoped = route.failed_a_pause ? measured : std::max({measured, by_priority, in_a_crowd});
  // All of these are guesses, and the best of many measurements is too high. None can beat a reservation.
  return route.reserved_rate.known() ? std::min(hoped, std::max(route.reserved_rate, path.rate())) : hoped;
}

cluster::Traffic Scheduler::traffic() const {
  cluster::Traffic traffic = traffic_.report();
  if (traffic.limit() == cluster::Traffic::NETWORK && order_.has_room())
    traffic.set_limit(cluster::Traffic::DESTINATIONS);
  traffic.set_competing(contention_.shares_its_link());
  traffic.set_delivered_bytes(traffic_.delivered().count());
  if (least_trip_ != Duration::max()) traffic.set_least_trip_us(to_us(least_trip_));
  traffic.set_reservation(reservation_.number());
  traffic.set_reserved_bytes_per_s(reservation_.worth().in(1s).count());
  const auto gains_nothing = [](const auto& entry) { return entry->outflow.gains_nothing(); };
  traffic.set_gains_nothing(!entries_.empty() && std::ranges::all_of(entries_, gains_nothing));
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
  flow.path_is_clear = path.in_flight().none();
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
  flow.path_arrived = path.delivered();
  flow.path_in_flight = path.in_flight();
  flow.round_trip = path.round_trip();
  flow.distance = std::min(entry->route->distance, flow.round_trip);
  flow.return_queue = std::clamp(path.return_queue(), Duration::zero(), entry->route->queue());
  flow.latest_trip = path.latest_trip();
  flow.held_back = entry->held_back;
  flow.kept_quiet = entry->held_back && entry->kept_quiet;
  flow.destination_is_held_up = Pinger::is_held_up(*entry);
  flow.path_is_blocked = entry->route->answered_ping_at - kBlockedAfter >= path.unanswered_since();
  flow.path_failed_a_pause = entry->route->failed_a_pause;
  flow.host_rate = rate();
  flow.cap = cap_.rate();
  flow.constraint = constraint_of(traffic());
  flow.lossy = contention_.lossy();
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
  flow.largest_pause = largest_pause(now, *entry);
  return flow;
}

// After a large pause the host owes its cap for seconds, and no reservation is asked for meanwhile. So an attempt that
// needs none gives earlier ones the time to ask, and to measure. Otherwise it would overtake them at every turn.
std::optional<Bytes> Scheduler::largest_pause(Time now, const Entry& entry) const {
  if (!cap_.rate().known() || entry.outflow.demand().reservation_ticket != 0) return cap_.largest_pause(now);
  for (const auto& earlier : entries_) {
    if (earlier.get() == &entry) break;
    const migration::Demand& demand = earlier->outflow.demand();
    if (demand.reservation_ticket != 0 && demand.hold == Hold::kMeasure && demand.measures_past_cap)
      return cap_.largest_small_pause();
  }
  return cap_.largest_pause(entries_.front().get() == &entry ? now : now - 2 * tuning_.tick);
}

Time Scheduler::pump(Time now, bool controller_listens, Duration lateness) {
  // Its part of its rack's cap may now go to another host.
  if (!controller_listens && allowance_.fallback_cap_bytes_per_s() != 0) {
    allowance_.set_cap_bytes_per_s(allowance_.fallback_cap_bytes_per_s());
    allowance_.clear_fallback_cap_bytes_per_s();
    cap_.set(now, Rate{static_cast<double>(allowance_.cap_bytes_per_s())});
  }
  controller_listens_ = controller_listens;
  lateness_ = lateness;
  if (!entries_.empty() && contention_.review_is_due(now)) review_contention(now);
  for (const auto& entry : entries_) {
    entry->outflow.watch_reads(now, 2 * tuning_.tick);
    entry->outflow.watch_regrowths(now);
    watch_pause(now, *entry);
    warm_up(now, *entry);
  }
  order_.count_waits(now, link_for_order());
  tend_reservation(now);
  const auto [chosen, routes, holds_some_back] = order_.choose(now);
  for (const auto& entry : entries_) {
    if (std::exchange(entry->was_held_back, entry->held_back) && !entry->held_back) stirred_.push_back(entry->vm);
  }
  Time due = std::min({reservation_.due(), tend_pauses(now), pinger_.advance(now)});
  for (const Claim& claim : chosen) {
    if (claim.urgency == claim.entry->route->urgency) prepare(now, claim, routes);
    serve(now, claim);
    // Its place can go to another.
    if (!uses_reservation(*claim.entry) && !claim.entry->outflow.has_work(claim.scope)) due = now;
  }
  if (!chosen.empty() && bulk_allowed_at() > now) due = std::min(due, bulk_allowed_at());
  using cluster::Traffic;
  traffic_.set_limit(now, chosen.empty() ? Traffic::IDLE : cap_.open_at() > now ? Traffic::CAP : Traffic::NETWORK);
  // Those who are held back must get their chance if a path falls silent.
  return holds_some_back ? std::min(due, now + tuning_.tick) : due;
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

// Once, as its turn to pause comes near; and never into the way of another pause.
void Scheduler::warm_up(Time now, Entry& entry) {
  const bool pause_is_near = entry.wants_clear_path(now);
  if (std::exchange(entry.warmed_up, pause_is_near) || !pause_is_near || now < entry.route->quiet_until) return;
  const auto is_paused = [](const auto& other) { return other->outflow.demand().urgency == Urgency::kPaused; };
  if (now < bulk_allowed_at() || std::ranges::any_of(entries_, is_paused)) return;
  const Bytes bytes = entry.route->path.warm_up_for(now, entry.outflow.demand().pause_size);
  if (!bytes.none()) pad(now, entry, 1, bytes);
}

void Scheduler::review_contention(Time now) {
  Bytes in_flight;
  Duration queue{};
  for (auto& [link, route] : routes_) {
    in_flight += route.path.in_flight();
    queue = std::max(queue, route.queue());
    if (route.serving == 0) continue;
    const Bytes before = std::exchange(route.retransmitted, peers_.retransmitted(link));
    route.is_losing = route.retransmitted > before;
    contention_.on_retransmitted(route.retransmitted - before);
    const Bytes duplicated_before = std::exchange(route.duplicated, peers_.duplicated(link));
    contention_.on_duplicated(route.duplicated - duplicated_before);
  }
  contention_.on_queue(queue);
  const bool wanted_more = traffic_.report().limit() != cluster::Traffic::IDLE &&
                           traffic_.report().limit() != cluster::Traffic::CAP && !pace().known();
  contention_.review(now, peers_.sent_by_interface(), in_flight, wanted_more, weight());
  // What was sent at an earlier pace must not hold the host up for long.
  paced_until_ = std::min(paced_until_, now + tuning_.tick);
}

// Attempts that want a reservation take turns at the host's one, but wait for an overdue attempt that has cost less.
void Scheduler::tend_reservation(Time now) {
  Entry* entry = reservation_.requested() ? find(reservation_.entry()) : nullptr;
  if (reservation_.requested() && (!entry || entry->outflow.demand().reservation_ticket != reservation_.ticket())) {
    const bool alone = reservation_.granted() || !controller_listens_;
    if (entry && reservation_.held_by(entry->serial) && alone) ++entry->reservations_granted;
    reservation_.release(entry ? std::optional{entry->link.value} : std::nullopt);
    entry = nullptr;
  }
  if (!entry) {
    Bytes cheapest_overdue{UINT64_MAX};
    for (const auto& other : entries_) {
      if (other->overdue && other->has_ordinary_work()) cheapest_overdue = std::min(cheapest_overdue, other->cost());
    }
    for (const auto& other : entries_) {
      if (other->outflow.demand().reservation_ticket == 0 || other->cost() > cheapest_overdue) continue;
      if (!entry || other->last_reserved < entry->last_reserved) entry = other.get();
    }
    if (!entry) return;
    entry->last_reserved = now;
    reservation_.request(now, entry->serial, entry->outflow.demand().reservation_ticket,
                         entry->outflow.demand().patience);
  }
  if (reservation_.advance(now, controller_listens_)) stirred_.push_back(entry->vm);
}

// TCP learns that a packet was lost from the one after it, or else from a timeout that may be most of the budget. So in
// a pause a ping always follows on the control connection, and a stalled channel's chunks are sent again on another.
Time Scheduler::tend_pauses(Time now) {
  Time due = kNever;
  for (const auto& entry : entries_) {
    if (entry->outflow.demand().urgency != Urgency::kPaused || !tuning_.control_meets_queues) continue;
    Route& route = *entry->route;
    due = std::min(due, pinger_.ping_every(now, *entry, kPingInPauseEvery * tuning_.slack));
    while (std::optional<Path::Repeat> stalled = route.path.take_stalled(now, entry->serial)) {
      if (entry->outflow.is_taken(stalled->frame.chunk())) continue;
      send(*entry, stalled->channel, stalled->frame,
           {.entry = entry->serial, .padding = true, .reserved = true, .sent_at = now});
    }
  }
  return due;
}

// Two VMs at once each take twice as long, and get twice as dirty. That costs less than a moment's idling, unless the
// host's chunks would be small, and it lacks processors or its rack has other hosts to fill the gap. Any host serves as
// many as it takes to fill its link.
size_t Scheduler::usual_routes() const {
  if (!best_path_.known()) return 1;
  const double filled = meter_.rate().bytes_per_s / best_path_.bytes_per_s;
  const Duration queue = kShortQueue * tuning_.slack;
  const bool chunks_are_small = meter_.rate().in(queue) < std::max(tuning_.worthwhile_chunk, tuning_.whole_packet) * 3;
  const bool too_costly = chunks_are_small && (lateness_ > queue || rack_is_the_limit());
  if (too_costly) return std::max<size_t>(std::lround(filled), 1);
  return std::max(static_cast<size_t>(std::lround(1.5 * filled)), kUsualRoutes);
}

Order::Link Scheduler::link_for_order() const {
  return {.rate = link_rate(),
          .best_rate = std::max(meter_.best(), link_rate()),
          .usual_routes = usual_routes(),
          .usual_route = lower(lower(best_path_, share()), cap_.rate())};
}

// A destination knows only the most that has arrived in an interval, idle time included, so the path's own rate counts
// too. If both are low, the queue that the host's other paths keep uses up the usual room to grow, and the path would
// stay slow for good. So a slow path gets more room for as long as it meets no longer a queue than they do.
Rate Scheduler::part_of_destination(const Route& route) const {
  const Rate usual = with_room_to_grow(route.share.known() ? std::max(route.share, route.path.rate()) : route.share);
  if (!route.slow) return usual;
  Duration common_trip = route.path.planned_trip();
  for (const auto& [link, other] : routes_) {
    if (other.serving == 0 || other.slow || route.queue() > other.queue() + kNoQueue * tuning_.slack) continue;
    common_trip = std::max(common_trip, route.path.round_trip() + kNoQueue * tuning_.slack);
  }
  return Rate::of(usual.in(common_trip), route.path.planned_trip());
}

// The least of its shares of the host's link, of the rack's uplink and of the destination's link. The rack's is a part
// of what migrations already have, so it does not apply while tenants have more.
Rate Scheduler::due(Time now, const Claim& claim, size_t routes) const {
  if (uses_reservation(*claim.entry)) {
    const std::optional<Rate> measured = reservation_.measured();
    const Rate known = lower(std::max(reservation_.worth(), meter_.best()), claim.entry->route->share);
    return measured ? with_room_to_grow(std::max(*measured, known)) : Rate{};
  }
  if (now < growing_until_) return {};
  const bool by_share = controller_listens_ && !contention_.behind();
  const Rate of_host = lower(with_room_to_grow(meter_.best()), by_share ? share() : Rate{});
  return lower({of_host.bytes_per_s / static_cast<double>(routes)}, part_of_destination(*claim.entry->route));
}

// Sets the path's window and congestion control, and opens the channels that it needs.
void Scheduler::prepare(Time now, const Claim& claim, size_t routes) {
  Entry& entry = *claim.entry;
  Path& path = entry.route->path;
  const bool paused = claim.urgency == Urgency::kPaused;
  // On a slow path, the connections that a fast one needed would only overflow the queue.
  const Rate on_such_paths{path.rate_is_settled() ? 2 * path.best_rate().bytes_per_s * static_cast<double>(routes) : 0};
  // While the rate still grows, an average lags by more than a new channel takes to open.
  const Rate at_present = now < growing_until_ ? path.present_rate() : Rate{};
  const Rate to_carry = std::max(lower(meter_.best(), on_such_paths), at_present);
  const auto for_threads = static_cast<size_t>(1 + to_carry.bytes_per_s / tuning_.one_thread.bytes_per_s);
  const size_t connections = std::max<size_t>(for_threads, contention_.connections());
  const auto busy = static_cast<size_t>(std::max(meter_.best(), at_present).bytes_per_s / kBusyChannel.bytes_per_s);
  const size_t most = std::min<size_t>(std::max(busy, kUsualChannels), tuning_.channels);
  const auto channels = static_cast<Channel>(std::min((connections + routes - 1) / routes, most));
  // A connection that is to win a share from tenants must always have chunks waiting.
  const Bytes extra = tuning_.worthwhile_chunk * 4 * ((contention_.connections() - 1) / routes);
  const bool fast = std::min<size_t>(for_threads / routes, channels) >= kManyThreads;
  const bool is_long = path.idle_trip() > kLongTrip * tuning_.slack;
  path.serve({.due = due(now, claim, routes),
              .cap = paused ? Rate{} : cap_.rate(),
              .channels = channels,
              .extra = extra,
              .whole_packets = !contention_.shares_its_link(),
              .only_workers = fast,
              .pause_size = entry.outflow.demand().pause_size,
              .awaits_repairs = is_long && contention_.lossy(),
              .others_fill_gaps = !contention_.lossy() && pinger_.others_queue(now) >= kNoQueue * tuning_.slack});
  if (!paused && path.suits_one_chunk()) pinger_.probe_others_queue(now, entry.link);
  const Duration met = std::chrono::floor<std::chrono::milliseconds>(path.round_trip());
  peers_.set_options(entry.link, {.paused = paused,
                                  .paced = contention_.drops_packets() || for_threads < kManyThreads,
                                  .bold = uses_reservation(entry) || contention_.bold() || is_long,
                                  .local_queue = contention_.shares_its_link() ? met : Duration{}});

  const bool spares = contention_.lossy() && entry.route->takes_repeats;
  const Channel wanted = std::min(std::max(channels, spares ? kChannelsWithSpares : 1), tuning_.channels);
  while (!paused && path.channels() < wanted) pad(now, entry, path.channels() + 1, Bytes{1});
}

void Scheduler::serve(Time now, const Claim& claim) {
  Entry& entry = *claim.entry;
  Path& path = entry.route->path;
  if (vm::Command command; entry.outflow.plan_read(claim.scope, *command.mutable_read())) {
    command.set_attempt(entry.attempt.value);
    hypervisor_.send(entry.vm, std::move(command));
  }
  const bool paused = claim.urgency == Urgency::kPaused;
  const bool measuring =
      claim.urgency == Urgency::kReserved && entry.outflow.demand().hold == Hold::kMeasure && !entry.route->kept_clear;
  const bool had_work = entry.outflow.has_work(Scope::kEverything);
  // A paused VM's chunks wait for nothing, and may have to be repeated from its state.
  Compressor* compressor = paused || entry.outflow.demand().to_the_end ? nullptr : peers_.compressor(entry.link);
  while (const std::optional<Path::Room> room =
             paused || now >= bulk_allowed_at() ? path.room(now, paused) : std::nullopt) {
    if (compressor) entry.outflow.compress_ahead(now, entry.vm, claim.scope, room->bytes, *compressor);
    auto next = entry.outflow.next_chunk(claim.scope, room->bytes, compressor ? now - path.time_in_hand() : kNever);
    const bool padding = !next;
    // With a reservation, padding measures what the pause will get.
    if (padding && (!measuring || entry.outflow.has_work(claim.scope))) break;
    peer::Frame frame;
    peer::Chunk& chunk = *frame.mutable_chunk();
    if (padding) chunk.set_bytes(room->bytes.count());
    if (!padding) chunk = std::move(next->chunk);
    Compressed payload = next && compressor ? std::move(next->payload) : Compressed{};
    chunk.set_compressed_bytes(static_cast<uint32_t>(payload.bytes.size()));
    if (!padding) entry.outflow.on_sent(room->channel, chunk);
    const bool may_repeat = entry.route->takes_repeats && entry.chunks_numbered < kMostNumberedChunks;
    if (entry.outflow.demand().to_the_end && may_repeat) chunk.set_number(++entry.chunks_numbered);
    frame.set_vm(entry.vm.value);
    frame.set_attempt(entry.attempt.value);
    send(entry, room->channel, std::move(frame),
         {.entry = entry.serial, .padding = padding, .reserved = uses_reservation(entry), .sent_at = now},
         std::move(payload));
  }
  if (had_work && !entry.outflow.has_work(Scope::kEverything)) stirred_.push_back(entry.vm);
}

void Scheduler::pad(Time now, Entry& entry, Channel channel, Bytes bytes) {
  peer::Frame frame;
  frame.mutable_chunk()->set_bytes(bytes.count());
  send(entry, channel, std::move(frame), {.padding = true, .reserved = true, .sent_at = now});
}

void Scheduler::send(Entry& entry, Channel channel, peer::Frame frame, Path::Chunk chunk, Compressed payload) {
  const Time now = chunk.sent_at;
  const Bytes bytes = chunk.bytes = Bytes{wire_bytes(frame.chunk())};
  if (frame.chunk().number() != 0) chunk.repeat = frame;
  entry.route->path.on_sent(channel, std::move(chunk));
  const migration::Demand& demand = entry.outflow.demand();
  const bool paused = demand.urgency == Urgency::kPaused;
  cap_.on_sent(now, bytes, paused && cap_.is_large(demand.pause_size));
  if (pace().known() && !paused)
    paced_until_ = std::max(paced_until_, now - entry.route->path.short_queue()) + pace().time_for(bytes);
  if (payload.bytes.empty()) return peers_.send_chunk(entry.link, channel, std::move(frame));
  peers_.send_compressed(entry.link, channel, std::move(frame), std::move(payload));
}

}  // namespace baton::transport
