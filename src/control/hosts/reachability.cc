// Only a rack's own controller calls a host unreachable. Whoever has its session takes that back.
#include "control/hosts/reachability.h"

#include "control/state/keys.h"

namespace baton::control {
namespace {

constexpr Duration kReviewEvery = 250ms;
// Guests are vouched for every second, and a dead controller is noticed sooner than this.
constexpr Duration kVouchLasts = 4s;
constexpr Duration kWaitForEachMissing = 20ms;
constexpr size_t kMostWritesInFlight = 500;

}  // namespace

Reachability::Reachability(Context& context, const Membership& membership, const Barrier& barrier,
                           const Sessions& sessions)
    : context_(context),
      membership_(membership),
      barrier_(barrier),
      sessions_(sessions),
      alarm_(context.timers, [this] { review(); }) {
  context.fleet.add_listener(*this);
}

Duration Reachability::time_to_call_again() const {
  const Pulse pulse = Pulse::for_fleet(context_.fleet.hosts().size());
  return pulse.silence + pulse.spread;
}

// One that lost its place in a large crowd may wait out a call, and then be redirected.
Duration Reachability::longest_crowd_wait() const {
  return time_to_call_again() + 2 * Pulse::for_fleet(context_.fleet.hosts().size()).spread;
}

void Reachability::on_session_changed(const Host& host) {
  // Those that return from maintenance are no part of a crowd. In a rollout they never stop coming.
  const bool was_maintained = (host.cordoned() && host.vms.empty()) || host.maintenance == Maintenance::kUnconfirmed;
  const auto doubt = doubts_.extract(host.name);
  if (doubt && sessions_.attached(host.name) && !was_maintained) {
    const Time now = context_.now();
    const bool is_new = context_.clock.since(host.record.joined_at()) < time_to_find_us();
    // While the hosts that were missed with it, or before it, are still arriving, a host is only late. That those which
    // left after it are back already speaks against it.
    Time& until = is_new ? crowd_until_ : returning_[std::chrono::floor<std::chrono::seconds>(doubt.mapped().since)];
    // Hosts that have never been here are not missing, so a crowd of them shows only in how fast they come.
    const Duration earned = std::max(until, now) - now + kWaitForEachMissing;
    until = now + std::min(std::max<Duration>(earned, kWaitForEachMissing * std::ssize(doubts_)), longest_crowd_wait());
    std::erase_if(returning_, [now](const auto& entry) { return entry.second <= now; });
  }
  suspect(host, time_to_call_again());
}

void Reachability::on_callers_held_back() {
  crowd_until_ = context_.now() + longest_crowd_wait();
}

Time Reachability::excused_from() const {
  if (context_.now() < crowd_until_) return Time::min();
  const auto first =
      std::ranges::find_if(returning_, [this](const auto& each) { return context_.now() < each.second; });
  // Hosts that lost one controller together are missed over this long.
  return first == returning_.end() ? kNever : first->first - Pulse::for_fleet(context_.fleet.hosts().size()).silence;
}

void Reachability::on_host(const Host& host) {
  if (context_.fleet.ready()) suspect(host, time_to_find_us());
}

void Reachability::on_shards_changed() {
  const Fleet& fleet = context_.fleet;
  // Every missing host of a rack that was ours already is among these.
  for (auto next = doubts_.begin(); next != doubts_.end();) suspect(fleet.hosts().at(next++->first), time_to_find_us());
  const Names before = std::exchange(racks_, {});
  for (const auto& [rack, hosts] : fleet.racks()) {
    if (!membership_.serves(rack)) continue;
    racks_.insert(racks_.end(), rack);
    if (before.contains(rack)) continue;
    for (const std::string& name : hosts) suspect(fleet.hosts().at(name), time_to_find_us());
  }
}

void Reachability::on_vouched_for(const std::string& host) {
  missing_.erase(host);
  const auto doubt = doubts_.find(host);
  if (doubt == doubts_.end() || sessions_.attached(host)) return;
  doubt->second = {.due = std::max(doubt->second.due, context_.now() + kVouchLasts), .since = context_.now()};
}

// Each change of the controllers gives a host more time, and one that keeps restarting would give it all the time in
// the world. So that time is counted from when the host was first missed here, even if its rack was another's in
// between.
Time Reachability::latest_verdict_on(const Host& host) {
  const Time now = context_.now();
  const Duration longest = 2 * time_to_find_us();
  Missing& missing = missing_[host.name];
  if (now > missing.last_missed_at + longest) missing = {.since = now};
  missing.last_missed_at = now;
  return std::max(missing.since + longest, now + 2 * kReviewEvery);
}

void Reachability::suspect(const Host& host, Duration grace) {
  const bool attached = sessions_.attached(host.name);
  if (attached || !host.up()) missing_.erase(host.name);
  // One that is not accounted for comes up when its list has been taken in.
  if (attached && host.record.unreachable() && host.accounted_for) {
    doubt(host, context_.now());
    alarm_.ring_soon();
  } else if (!attached && host.up() && membership_.serves(host.spec().rack())) {
    doubt(host, std::min(context_.now() + grace, latest_verdict_on(host)));
    alarm_.ring_within(kReviewEvery);
  } else {
    doubts_.erase(host.name);
  }
}

void Reachability::doubt(const Host& host, Time due) {
  doubts_.try_emplace(host.name, Doubt{.since = context_.now()}).first->second.due = due;
}

void Reachability::review() {
  if (doubts_.empty()) return;
  alarm_.ring_within(kReviewEvery);
  // Hosts are not welcomed while the store is out of reach, or while this controller is behind.
  const bool steady = std::min(context_.healthy_for(), barrier_.prompt_for()) >= time_to_find_us();
  const bool may_accuse = context_.healthy() && barrier_.prompt_for() > 0s;
  // A crowd excuses a host only for as long as all of ours could take to arrive, or a trickle would do so for ever.
  const auto ours = static_cast<int64_t>(sessions_.size() + doubts_.size());
  const Duration excuse = 2 * time_to_find_us() + kWaitForEachMissing * ours;
  const Time excused = excused_from();
  const Duration elapsed = std::min(context_.now() - std::exchange(reviewed_at_, context_.now()), kReviewEvery);
  for (auto& [name, doubt] : doubts_) {
    auto& [due, since] = doubt;
    if (const auto missing = missing_.find(name); missing != missing_.end())
      missing->second.last_missed_at = context_.now();
    if (due > context_.now() || writes_in_flight_ == kMostWritesInFlight) continue;
    const bool attached = sessions_.attached(name);
    if (!attached && (!may_accuse || (since >= excused && context_.now() < due + excuse))) continue;
    // A store that keeps coming and going would otherwise hide a dead host for good.
    if (!attached && !steady && (missing_[name].overdue += elapsed) < 2 * time_to_find_us()) continue;
    due = context_.now() + 1s;  // Success removes the doubt, by way of on_host.
    record(*context_.fleet.host(name), !attached);
  }
}

void Reachability::record(const Host& host, bool unreachable) {
  cluster::HostRecord record = host.record;
  record.set_unreachable(unreachable);
  record.set_reachability_changed_at(context_.clock.now_ms());
  store::Transaction transaction{.reads = {{keys::kHost + host.name}}};
  swap_in(transaction, keys::kHost + host.name, host.revision, record);
  ++writes_in_flight_;
  context_.commit(std::move(transaction), [this, &host, unreachable](const store::Outcome& outcome) {
    --writes_in_flight_;
    if (committed(outcome)) context_.observer.on_note(unreachable ? "host_unreachable" : "host_back", host.name, "");
  });
}

}  // namespace baton::control
