// Lists what the attempts ask for, sorts that by urgency, and keeps as many as the link should serve at once.
#include "transport/scheduling/order.h"

namespace baton::transport {
namespace {

using migration::Urgency;
using Scope = Outflow::Scope;

// A second attempt fills the link while the first waits for its devices.
constexpr uint32_t kAttemptsOnARoute = 2;
// A route that carries less than this share of the best is served beside the usual ones, and so are a few more.
constexpr double kSlowRoute = 0.25;
constexpr size_t kMostSlowRoutes = 3;

}  // namespace

Order::Choice Order::choose(Time now) {
  Choice choice{.claims = claims(now)};
  const size_t asked = choice.claims.size();
  choice.routes = std::max<size_t>(keep_those_to_serve(now, choice.claims), 1);
  choice.holds_some_back = choice.claims.size() < asked;
  note_who_is_overtaken(choice.claims);
  return choice;
}

// Reservations, initial state and later rounds go first because they soon end. Those of a VM that cannot converge
// never do. So an attempt is owed the time that it waits for them, less the time that it does not. Once that is
// twice what its round needs, it is overdue, and goes ahead of them until it is owed nothing.
void Order::count_waits(Time now, const Link& link) {
  constexpr Duration kShortestWait = 100ms;
  constexpr uint64_t kWaitOverRound = 2;
  link_ = link;
  const Duration elapsed = now - std::exchange(waits_counted_at_, now);
  for (const auto& entry : entries_) {
    entry->owed = std::max(entry->owed + (entry->overtaken ? elapsed : -elapsed), Duration::zero());
    if (entry->owed == Duration::zero()) {
      entry->overdue = false;
    } else if (entry->owed > kShortestWait) {
      entry->overdue |= entry->owed > link_.best_rate.time_for(entry->outflow.round_left() * kWaitOverRound);
    }
  }
}

// The first attempt on a path gets all that it can use of it. One whose path is not served waits for all that are.
void Order::note_who_is_overtaken(const std::vector<Claim>& chosen) {
  const auto is_urgent = [](const Claim& claim) { return claim.entry->route->urgency < Urgency::kFirstRound; };
  const bool all_urgent = !chosen.empty() && std::ranges::all_of(chosen, is_urgent);
  for (const auto& entry : entries_) {
    const auto first = std::ranges::find(chosen, entry->route, [](const Claim& claim) { return claim.entry->route; });
    // If its devices go first, its memory is meant to wait.
    entry->overtaken = entry->has_ordinary_work() && !entry->devices_first &&
                       (first == chosen.end() ? all_urgent : first->entry != entry.get() && is_urgent(*first));
  }
}

Rate Order::slowest_load_rate() const {
  Rate slowest;
  for (const auto& entry : entries_) slowest = lower(slowest, entry->outflow.demand().load_rate);
  return slowest;
}

// How long the destination's devices need for the rest of its first round; but 0 if the link needs longer for that
// round and those `ahead` of it. Devices load in parallel, so the link can feed several VMs' at once.
Duration Order::load_that_outlasts_link(const Entry& entry, Bytes ahead, Rate if_unmeasured) const {
  // A device also loads later rounds, and its measured rate is its best.
  constexpr double kMargin = 1.5;
  const Outflow& outflow = entry.outflow;
  const Rate rate = outflow.demand().load_rate.known() ? outflow.demand().load_rate : if_unmeasured;
  const Duration load = rate.known() ? rate.time_for(outflow.longest_stream_left()) : Duration{};
  return scaled(load, kMargin) > link_.rate.time_for(ahead + outflow.round_left()) ? load : Duration{};
}

std::vector<Claim> Order::claims(Time now) {
  for (auto& [link, route] : routes_) {
    route.kept_clear = false;
    route.serving = 0;
  }
  std::vector<Claim> claims;
  Bytes ahead;
  const Rate slowest_load = slowest_load_rate();
  for (const auto& entry : entries_) {
    Outflow& outflow = entry->outflow;
    const migration::Demand& demand = outflow.demand();
    entry->route->kept_clear |= entry->wants_clear_path(now);
    // State that may regrow waits until the attempt's turn is near: what is replaced before it is read costs nothing.
    // Within a long turn it waits behind memory too, most of which never changes.
    const Bytes soon = link_.rate.in(demand.lead + 250 * tuning_.slack);
    // What takes only a moment does not wait for its turn.
    const bool brief = outflow.round_left() <= tuning_.worthwhile_chunk * 2;
    const Urgency urgency = brief ? std::min(demand.urgency, Urgency::kLaterRound) : demand.urgency;
    const bool first_round = urgency == Urgency::kFirstRound;
    const Duration load = first_round ? load_that_outlasts_link(*entry, ahead, slowest_load) : Duration{};
    const bool devices_first = entry->devices_first = load > tuning_.tick;
    // One that was served only while another's path lagged goes back to waiting.
    const bool near = brief || devices_first || (outflow.begun() && !entry->held_back) || ahead <= soon;
    if (!first_round || devices_first || outflow.memory_left() <= (near ? soon : Bytes{})) outflow.release_devices();
    if (first_round) ahead += outflow.round_left();
    const Scope initial = near ? Scope::kInitial : Scope::kScouts;
    const bool paused = demand.urgency == Urgency::kPaused;
    entry->held_back = demand.reservation_ticket != 0 && !paused && !reservation_.held_by(entry->serial);
    entry->kept_quiet = false;

    if (entry->uses(reservation_)) {
      claims.push_back({entry.get(), paused ? Urgency::kPaused : Urgency::kReserved, Scope::kEverything});
    } else if (!paused && outflow.has_work(initial)) {
      claims.push_back({entry.get(), entry->goes_last() ? Urgency::kFlooding : Urgency::kInitial, initial});
    } else if (!entry->held_back && devices_first && outflow.has_work(Scope::kDevices)) {
      // It is rounded, or attempts that are about level would change places at every chunk.
      const Duration load_left = load - load % (5 * tuning_.tick);
      claims.push_back({entry.get(), Urgency::kSlowDevices, Scope::kDevices, /*early=*/false, load_left});
    } else if (!entry->held_back && outflow.has_work(Scope::kEverything)) {
      claims.push_back({entry.get(), urgency, Scope::kEverything, !near});
    }
  }
  // Of overdue attempts, the one that will have cost the least goes first. Those that never end thus sink to the back.
  std::ranges::stable_sort(claims, {}, [](const Claim& claim) {
    const Entry& entry = *claim.entry;
    const Bytes cost = entry.overdue ? entry.cost() : Bytes{};
    return std::tuple{claim.urgency != Urgency::kPaused, !entry.overdue, cost, claim.urgency, -claim.load_left};
  });
  return claims;
}

// On a fast path, a pause's bytes would wait for the threads that carry other VMs', whatever their destination. So
// those are held until the bytes have landed. That idles the link, so it lasts only a small part of the VM's own
// transfer.
bool Order::pause_needs_workers(Time now, const Entry& entry) const {
  constexpr int kMostSlacks = 20;
  constexpr int kPartsOfTransfer = 20;
  const Outflow& outflow = entry.outflow;
  if (entry.paused_at == kNever || !entry.route->path.uses_only_workers()) return false;
  const bool landed =
      outflow.demand().to_the_end && !outflow.has_work(Scope::kEverything) && !outflow.has_bytes_in_flight();
  const Duration longest =
      std::min(kMostSlacks * tuning_.slack, link_.rate.time_for(outflow.sent()) / kPartsOfTransfer);
  return !landed && now - entry.paused_at < longest;
}

// Returns how many paths they use that are not slow.
size_t Order::keep_those_to_serve(Time now, std::vector<Claim>& claims) {
  const size_t most_usual = link_.usual_routes;
  const Rate slow{kSlowRoute * link_.usual_route.bytes_per_s};
  size_t usual = 0;
  size_t slow_routes = 0;
  size_t lagging_routes = 0;
  bool link_is_taken =
      std::ranges::any_of(entries_, [&](const auto& entry) { return pause_needs_workers(now, *entry); });
  const bool link_is_kept = std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry->outflow.demand().keeps_link && !entry->route->path.lagging(now);
  });
  std::erase_if(claims, [&](const Claim& claim) {
    Route& route = *claim.entry->route;
    const bool is_slow = route.path.rate_is_settled() && route.path.rate() < slow && slow_routes < kMostSlowRoutes;
    const bool room =
        route.serving > 0 ? route.serving < kAttemptsOnARoute && !claim.early : usual < most_usual || is_slow;
    const bool in_the_way = route.kept_clear && !claim.entry->wants_clear_path(now);
    claim.entry->kept_quiet = (link_is_kept || now < route.quiet_until) && claim.urgency != Urgency::kPaused;
    if (claim.entry->kept_quiet || (claim.urgency > Urgency::kReserved && (link_is_taken || !room || in_the_way)))
      return claim.entry->held_back = true;
    const bool lagging = route.path.lagging(now);
    if (route.serving++ == 0) {
      route.urgency = claim.urgency;
      route.slow = is_slow;
      ++(lagging ? lagging_routes : is_slow ? slow_routes : usual);
    }
    link_is_taken |= !lagging && claim.urgency <= Urgency::kReserved;
    return false;
  });
  has_room_ = slow_routes > 0 && usual < most_usual;
  return usual + lagging_routes;
}

}  // namespace baton::transport
