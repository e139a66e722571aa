// Each pump lists what the attempts ask for, chooses whom to serve, gives their paths a share, and fills them.
#include "transport/scheduler.h"

namespace baton::transport {
namespace {

using migration::Urgency;
using Scope = Outflow::Scope;

// With two destinations at once, one that is busy with another source does not leave this link idle.
constexpr size_t kUsualRoutes = 2;
// On a long path a little loss holds each connection far below what the path can carry, and no ping shows that.
constexpr size_t kFarRoutes = 8;
// A second attempt fills the link while the first waits for its devices.
constexpr uint32_t kAttemptsOnARoute = 2;
constexpr size_t kPingsInALook = 4;

}  // namespace

Time Scheduler::pump(Time now) {
  tend_way(now);
  std::vector<Claim> chosen = claims();
  const size_t asked = chosen.size();
  const size_t routes = std::max<size_t>(choose(now, chosen), 1);
  look_for_spare_routes(now);
  const Rate expected{meter_.rate().bytes_per_s / static_cast<double>(routes)};
  Time due = std::min(way_.due(), look_for_spare_at_);
  for (const Claim& claim : chosen) {
    Route& route = *claim.entry->route;
    if (claim.urgency == route.urgency) route.path.set_share(now, share(claim, routes), expected);
    serve(now, claim);
    if (route.path.rests_until() > now) due = std::min(due, route.path.rests_until());
    // Its place can go to another.
    if (!presses(*claim.entry) && !claim.entry->outflow.has_work(claim.scope)) due = now;
  }
  // Those who are held back must get their chance if a path falls silent.
  return chosen.size() < asked ? std::min(due, now + 20 * tuning_.slack) : due;
}

void Scheduler::tend_way(Time now) {
  using State = RightOfWay::State;
  Entry* entry = contender_ ? find(contender_->serial) : nullptr;
  if (way_.state() == State::kListening || way_.state() == State::kHolding) {
    contender_->paused |= entry && entry->outflow.demand().urgency == Urgency::kPaused;
    if (!entry || entry->outflow.demand().way_ticket != contender_->ticket) {
      learn_from_hold(entry);
      way_.release(now, contender_->paused || !entry);
    }
  }
  if (way_.state() == State::kIdle) {
    entry = nullptr;
    contender_.reset();
    for (const auto& other : entries_) {
      if (other->outflow.demand().way_ticket == 0) continue;
      if (!entry || other->last_contended < entry->last_contended) entry = other.get();
    }
    if (!entry) return;
    entry->last_contended = now;
    contender_ = Contender{
        .serial = entry->serial, .ticket = entry->outflow.demand().way_ticket, .meter = RateMeter{40 * tuning_.slack}};
    way_.contend(now, entry->outflow.demand().patience);
    stirred_.push_back(entry->vm);
  }
  if (way_.advance(now) && entry) ping(now, entry->link);
  if (entry && presses(*entry)) contender_->pressing_since = std::min(contender_->pressing_since, now);
}

void Scheduler::learn_from_hold(const Entry* entry) {
  if (!contender_->meter.settled()) return;
  const Rate rate = contender_->meter.rate();
  if (rate.bytes_per_s < way_rate_.bytes_per_s / 2.5) alike_ways_ = 0;
  if (entry && std::exchange(way_link_, entry->link) != entry->link) ++alike_ways_;
  // One collision must not erase what is known, and a link that has become slower must in the end.
  way_rate_ = std::max(rate, Rate{way_rate_.bytes_per_s * 0.8});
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
    const bool brief = outflow.round_left() <= tuning_.worthwhile_burst;
    const Urgency urgency = brief ? std::min(demand.urgency, Urgency::kLaterRound) : demand.urgency;
    const bool first_round = urgency == Urgency::kFirstRound;
    const bool near = brief || outflow.begun() || ahead <= soon;
    if (!first_round || outflow.memory_left() <= (near ? soon : Bytes{})) outflow.release_devices();
    if (first_round) ahead += outflow.round_left();
    const Scope initial = near ? Scope::kInitial : Scope::kScouts;
    const bool paused = demand.urgency == Urgency::kPaused;
    entry->held_back = demand.way_ticket != 0 && !paused && !holds_way(*entry);

    if (presses(*entry)) {
      claims.push_back({entry.get(), paused ? Urgency::kPaused : Urgency::kRightOfWay, Scope::kEverything});
    } else if (!paused && outflow.has_work(initial)) {
      claims.push_back({entry.get(), outflow.flooding() ? Urgency::kFlooding : Urgency::kInitial, initial});
    } else if (!entry->held_back && outflow.has_work(Scope::kEverything)) {
      claims.push_back({entry.get(), urgency, Scope::kEverything, !near});
    }
  }
  std::ranges::stable_sort(claims, {}, &Claim::urgency);
  return claims;
}

size_t Scheduler::usual_routes() const {
  // On a crowded path, fewer chunks in flight is the only way left to a shorter queue.
  if (link_rate().in(ceilings_.ordinary) < tuning_.smallest_chunk * kUsualRoutes) return 1;
  if (entries_.empty() || !meter_.settled()) return kUsualRoutes;
  // Two VMs at once each take twice as long, and get twice as dirty. That costs more than a moment's idling once
  // they take long anyway; though an idle moment is dearer to the hosts that will be the last to finish.
  const Duration long_turn = (weight_ > 0.9 ? 2000 : 500) * tuning_.slack;
  return link_rate().time_for(mean_state_size_) > long_turn ? 1 : kUsualRoutes;
}

// Keeps the claims that are to be served, and returns how many paths that are not lagging they use.
size_t Scheduler::choose(Time now, std::vector<Claim>& claims) {
  const size_t most_usual = usual_routes();
  size_t usual = 0;
  size_t routes = 0;
  bool link_is_taken = false;
  std::erase_if(claims, [&](const Claim& claim) {
    Route& route = *claim.entry->route;
    const bool may_join = route.serving < kAttemptsOnARoute && (!claim.early || route.spare);
    const bool room =
        route.serving > 0 ? may_join : route.spare || usual < (route.path.is_far() ? kFarRoutes : most_usual);
    if (claim.urgency > Urgency::kRightOfWay && (link_is_taken || !room)) {
      claim.entry->held_back = route.wanted = true;
      return true;
    }
    const bool lagging = route.path.lagging(now);
    if (route.serving++ == 0) {
      route.urgency = claim.urgency;
      routes += lagging ? 0 : 1;
      usual += lagging || route.spare ? 0 : 1;
    }
    link_is_taken |= !lagging && claim.urgency <= Urgency::kRightOfWay;
    return false;
  });
  return routes;
}

Path::Share Scheduler::share(const Claim& claim, size_t routes) const {
  const bool urgent = claim.urgency <= Urgency::kRightOfWay;
  // Where shares add up to more than fits under the ceiling, the hosts with the most left to send go first.
  const Duration ceiling =
      urgent ? ceilings_.right_of_way : ceilings_.lightest + scaled(ceilings_.ordinary - ceilings_.lightest, weight_);
  const Bytes wanted{static_cast<uint64_t>(tuning_.queued.real() * (urgent ? 2 : weight_))};
  const Bytes measured = urgent ? std::max(meter_.rate(), meter_.best()).in(ceiling / 2) : meter_.rate().in(ceiling);
  const Bytes affordable = meter_.rate().known() ? measured : tuning_.queued / 4;
  return {.bytes = std::min(wanted, affordable) / routes + Bytes{1},
          .ceiling = ceiling,
          .urgent = urgent,
          .right_of_way = presses(*claim.entry),
          .busy_host = meter_.rate() > tuning_.one_thread,
          .in_company = routes > 1 && !urgent && !claim.entry->route->spare};
}

void Scheduler::serve(Time now, const Claim& claim) {
  Entry& entry = *claim.entry;
  Path& path = entry.route->path;
  if (vm::Command command; entry.outflow.plan_read(claim.scope, *command.mutable_read())) {
    command.set_attempt(entry.attempt.value);
    hypervisor_.send(entry.vm, std::move(command));
  }
  const bool had_work = entry.outflow.has_work(Scope::kEverything);
  if (path.take_probe(now)) ping(now, entry.link);
  for (Bytes room = path.room(now); !room.none();) {
    peer::Frame frame;
    peer::Chunk& chunk = *frame.mutable_chunk();
    const Bytes size = room <= path.chunk_size() + tuning_.smallest_chunk ? room : path.chunk_size();
    const bool padding = !entry.outflow.next_chunk(claim.scope, size, chunk);
    // With the right of way, padding keeps the queue long and measures what the pause will get.
    if (padding && (claim.urgency != Urgency::kRightOfWay || entry.outflow.has_work(claim.scope))) break;
    if (padding) chunk.set_bytes(size.count());
    room -= std::min(room, Bytes{chunk.bytes()});
    frame.set_vm(entry.vm.value);
    frame.set_attempt(entry.attempt.value);
    const auto device = chunk.has_device() ? std::optional{chunk.device()} : std::nullopt;
    const Channel channel = path.on_sent(
        {.entry = entry.serial, .device = device, .padding = padding, .bytes = Bytes{chunk.bytes()}, .sent_at = now});
    peers_.send_chunk(entry.link, channel, std::move(frame));
  }
  if (had_work && !entry.outflow.has_work(Scope::kEverything)) stirred_.push_back(entry.vm);
}

}  // namespace baton::transport
