// Beats, counts the others' missed beats, and takes over from a dead planner.
#include "control/cluster/membership.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include "control/state/keys.h"

namespace baton::control {
namespace {

constexpr Duration kBeat = 300ms;
constexpr uint32_t kDeadAfterBeats = 8;
// Sooner if its gossip has stopped too.
constexpr uint32_t kDeadAndSilentAfterBeats = 4;
// A controller that has died leaves at most a few writes on their way to the store. More show that it is alive.
constexpr uint32_t kAliveAfterBeats = 8;
constexpr uint32_t kForgottenAfterBeats = 2000;
// Hosts are sent only to a controller that has been heard this recently.
constexpr Duration kJustHeard = 350ms;
constexpr Duration kOldestEcho = 10s;
constexpr Duration kGossipLostAfter = 1s;
// In one member record. Heartbeats that do not fit are dropped, and their hosts send more.
constexpr size_t kMostReportBytes = 64 << 10;

// 0.3.0 calls itself 0.2.0, so only what it can do tells the two apart.
bool is_supported(const cluster::MemberRecord& record) {
  return record.relays_storage_probes();
}

std::string refusal_of(const std::string& controller) {
  return fmt::format(
      "controller {} is older than version 0.3.0, the oldest that this one can run beside. Stop it, or upgrade the "
      "whole cluster to 0.3.0 first, and then move or restart each VM once",
      controller);
}

}  // namespace

uint64_t Membership::rank(const std::string& controller, const std::string& rack) {
  return XXH3_64bits_withSeed(rack.data(), rack.size(), XXH3_64bits(controller.data(), controller.size()));
}

Membership::Membership(Context& context, std::function<void()> on_change)
    : context_(context),
      on_change_(std::move(on_change)),
      beat_(context.timers, [this] { beat(); }),
      review_(context.timers, [this] { review(); }) {
  context.fleet.add_listener(*this);
}

void Membership::on_gossip(const cluster::Gossip& gossip) {
  const auto colleague = colleagues_.find(gossip.from());
  if (colleague == colleagues_.end()) return;
  colleague->second.heard = context_.now();
  colleague->second.healthy = gossip.healthy();
  colleague->second.takes_standbys = gossip.takes_standbys();
  colleague->second.stamp = gossip.stamp();
  const uint64_t age_ns = stamp() - gossip.echo();
  if (gossip.has_echo() && age_ns < static_cast<uint64_t>(kOldestEcho.count())) {
    colleague->second.heard_us = context_.now() - Duration{age_ns};
  }
}

uint64_t Membership::stamp() const {
  return context_.options.instance + static_cast<uint64_t>(context_.now().time_since_epoch().count());
}

bool Membership::serves(const std::string& rack) const {
  const uint64_t ours = rank(context_.options.name, rack);
  return std::ranges::none_of(live_, [&](const auto& name) { return rank(name, rack) > ours; });
}

bool Membership::hears_us(const Colleague& colleague) const {
  return colleague.heard_us >= context_.now() - kGossipLostAfter;
}

// Only an echo shows that its address leads to it, and so that a host could be sent there.
bool Membership::is_well(const Colleague& colleague) const {
  return colleague.live && colleague.healthy && colleague.heard > context_.now() - kJustHeard && hears_us(colleague);
}

const Membership::Colleague* Membership::better_home(const std::string& rack) const {
  return ranking_above(rank(context_.options.name, rack), rack);
}

const Membership::Colleague* Membership::ranking_above(uint64_t best_rank, const std::string& rack) const {
  const Colleague* best = nullptr;
  for (const auto& [name, colleague] : colleagues_) {
    if (!is_well(colleague) || rank(name, rack) <= best_rank) continue;
    best = &colleague;
    best_rank = rank(name, rack);
  }
  return best;
}

const Membership::Colleague* Membership::standby_for(const std::string& rack) const {
  const auto rank_if_live = [&](const auto& entry) { return entry.second.live ? rank(entry.first, rack) : 0; };
  const auto best = std::ranges::max_element(colleagues_, {}, rank_if_live);
  return best != colleagues_.end() && best->second.takes_standbys && is_well(best->second) ? &best->second : nullptr;
}

bool Membership::hears(const std::string& name) const {
  const Colleague* colleague = find(colleagues_, name);
  return colleague && colleague->heard > context_.now() - kGossipLostAfter;
}

size_t Membership::count_unreached() const {
  return std::ranges::count_if(colleagues_,
                               [&](const auto& entry) { return entry.second.live && !hears_us(entry.second); });
}

std::string Membership::describe_shared_address() const {
  std::map<std::string_view, std::string_view> advertisers{{context_.options.address, context_.options.name}};
  for (const auto& [name, colleague] : colleagues_) {
    if (!colleague.live || !colleague.has_beaten) continue;
    const auto [first, is_new] = advertisers.try_emplace(colleague.address, name);
    if (is_new) continue;
    return fmt::format("controllers {} and {} both advertise {}; give each an --advertise of its own", first->second,
                       name, colleague.address);
  }
  return "";
}

std::string Membership::describe_unsupported() const {
  for (const auto& [name, colleague] : colleagues_) {
    const Member* member = colleague.live ? find(context_.fleet.members(), name) : nullptr;
    if (member && !is_supported(member->record)) return refusal_of(name);
  }
  return "";
}

void Membership::vouch_for(std::vector<std::string> guests) {
  if (!is_heard_by_all() && unsent_guests_.empty()) unsent_guests_ = std::move(guests);
}

void Membership::pass_on(const Host& host, const cluster::HostHeartbeat& heartbeat) {
  if (!is_heard_by_all()) unsent_[host.name] = heartbeat;
}

store::Condition Membership::term() const {
  return {.key = keys::kPlanner, .revision = term_};
}

void Membership::on_member(const Member& member) {
  if (member.name == context_.options.name) {
    for (auto& [name, colleague] : colleagues_) ++colleague.beats_missed;
    check_name(member.record);
  } else {
    Colleague& colleague = colleagues_[member.name];
    colleague.address = member.record.address();
    colleague.beats_missed = 0;
    colleague.overdue_at = 0;
    colleague.has_beaten = context_.fleet.ready();
    check_version(member, colleague);
  }
  review_.ring_soon();
}

// This one gives way to a cluster that has not been upgraded far enough, but not to a stray that starts later.
void Membership::check_version(const Member& member, Colleague& colleague) {
  if (is_supported(member.record)) colleague.unsupported_beats = 0;
  if (is_supported(member.record) || !colleague.has_beaten || ++colleague.unsupported_beats != kAliveAfterBeats) return;
  if (started_ == 0 || member.record.started() < static_cast<uint64_t>(started_))
    return context_.observer.on_cluster_too_old(refusal_of(member.name));
  context_.observer.on_note("controller_too_old", member.name, refusal_of(member.name));
}

// Two controllers of one name would take the planner's role from each other for ever, and so stop cluster time.
void Membership::check_name(const cluster::MemberRecord& record) {
  const bool older = std::pair{record.started(), record.instance()} <
                     std::pair{static_cast<uint64_t>(started_), context_.options.instance};
  if (announced_ && older && ++beats_of_namesake_ == kAliveAfterBeats) {
    context_.observer.on_name_taken(record.address());
  }
}

void Membership::on_caught_up() {
  if (live_.empty()) beat_.ring_soon();
  const bool elected = term_ != 0 && context_.fleet.planner().revision == term_;
  const auto has_died = [this](const auto& entry) {
    const Colleague& colleague = entry.second;
    return colleague.live && colleague.overdue_at != 0 && colleague.overdue_at <= context_.fleet.caught_up();
  };
  if (live_.empty() || elected != planning_ || std::ranges::any_of(colleagues_, has_died)) review_.ring_soon();
}

void Membership::beat() {
  beat_.ring_within(kBeat);
  if (context_.now() < beat_overdue_ || (standing_aside_ && best_colleague(""))) return;
  beat_overdue_ = context_.now() + 3 * kBeat;
  cluster::MemberRecord record;
  if (started_ == 0) started_ = context_.fleet.caught_up();
  record.set_address(context_.options.address);
  record.set_started(started_);
  record.set_instance(context_.options.instance);
  // Controllers of 0.3.0 look for both.
  record.set_keeps_policies(true);
  record.set_relays_storage_probes(true);
  record.set_has_last_resorts(true);
  record.set_heeds_steering(true);
  size_t bytes = 0;
  for (auto& [host, heartbeat] : std::exchange(unsent_, {})) {
    const size_t size = host.size() + heartbeat.ByteSizeLong();
    if (bytes + size > kMostReportBytes) continue;
    bytes += size;
    cluster::Gossip::Report& report = *record.add_reports();
    report.set_host(host);
    *report.mutable_heartbeat() = std::move(heartbeat);
  }
  for (bytes = 0; !unsent_guests_.empty() && bytes < kMostReportBytes; unsent_guests_.pop_back()) {
    bytes += unsent_guests_.back().size();
    record.add_guests(std::move(unsent_guests_.back()));
  }
  // No read is answered until the clock is set. In a store that is full, that takes a few beats and a claim.
  context_.commit({.puts = {{keys::kMember + context_.options.name, record.SerializeAsString()}},
                   .may_exceed_quota = !context_.clock.is_set()},
                  [this](const store::Outcome& outcome) {
                    beat_overdue_ = Time::min();
                    // The watch may have brought this record first.
                    if (committed(outcome) && !std::exchange(announced_, true)) review_.ring_soon();
                  });
  if (planning_) write_clock_reading();
}

// Each reading replaces only the one before it. One that committed late would otherwise set the next planner's clock
// back, and every backoff would be longer by as much.
void Membership::write_clock_reading() {
  store::Transaction transaction{.conditions = {term()}, .reads = {{keys::kClock}}};
  swap_in(transaction, keys::kClock, reading_revision_, context_.clock.reading());
  context_.commit(std::move(transaction), [this](const store::Outcome& outcome) {
    const store::Entry* reading = found(outcome, keys::kClock);
    if (!unknown(outcome)) reading_revision_ = reading ? reading->revision : 0;
  });
}

void Membership::review() {
  const Fleet& fleet = context_.fleet;
  if (!fleet.ready()) return;
  std::erase_if(colleagues_, [&](const auto& entry) { return !fleet.members().contains(entry.first); });
  const Member* own = find(fleet.members(), context_.options.name);
  std::vector<std::string> live{context_.options.name};
  for (auto& [name, colleague] : colleagues_) {
    const Member& member = fleet.members().at(name);
    const bool silent = colleague.heard < context_.now() - kDeadAndSilentAfterBeats * kBeat;
    const uint32_t allowed = silent ? kDeadAndSilentAfterBeats : kDeadAfterBeats;
    const bool overdue = colleague.beats_missed > allowed;
    if (!overdue || colleague.overdue_at == 0) colleague.overdue_at = overdue && own ? own->revision : 0;
    // The store's answers bring our beats, but only the watch brings the others'.
    colleague.live = !overdue || fleet.caught_up() < colleague.overdue_at;
    if (colleague.live) live.push_back(name);
    if (planning_ && colleague.beats_missed > kForgottenAfterBeats) {
      const std::string key = keys::kMember + name;
      context_.commit({.conditions = {{.key = key, .revision = member.revision}}, .erases = {{key}}}, [](auto&) {});
    }
  }

  const std::string clash = describe_shared_address();
  if (std::exchange(shared_address_logged_, clash) != clash && !clash.empty())
    context_.observer.on_note("address_shared", context_.options.name, clash);

  // A planner starts once its mirror holds all that its predecessor wrote.
  const bool elected = term_ != 0 && fleet.planner().revision == term_;
  const bool planning = elected && fleet.caught_up() >= term_;
  const Colleague* other = find(colleagues_, fleet.planner().value);
  // The others must be able to see that we are alive, and we must have seen whether the holder is.
  const bool may_claim = announced_ && fleet.caught_up() >= fleet.planner().revision;
  if (may_claim && !elected && !(other && other->live)) claim_planner();

  if (live == live_ && planning == planning_) return;
  live_ = std::move(live);
  planning_ = planning;
  context_.observer.on_note("controllers_changed", context_.options.name,
                            fmt::format("live: {}; planner: {}", fmt::join(live_, ", "), fleet.planner().value));
  on_change_();
}

void Membership::claim_planner() {
  if (std::exchange(claiming_, true)) return;
  const std::string reading = context_.clock.first_reading_of_next_generation().SerializeAsString();
  context_.commit({.conditions = {{.key = keys::kPlanner, .revision = context_.fleet.planner().revision}},
                   .puts = {{keys::kPlanner, context_.options.name}, {keys::kClock, reading}},
                   .reads = {{keys::kPlanner}},
                   .may_exceed_quota = !context_.clock.is_set()},
                  [this](const store::Outcome& outcome) {
                    claiming_ = false;
                    if (!committed(outcome)) return;
                    term_ = reading_revision_ = outcome.revision;
                    review_.ring_soon();
                  });
}

}  // namespace baton::control
