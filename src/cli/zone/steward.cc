// Each cell's thread reads that cell, and makes the one write that the latest readings of all call for.
#include "cli/zone/steward.h"

#include <fmt/core.h>

#include <ranges>

#include "cli/zone/locate.h"

namespace baton::cli {
namespace {

using Stub = Client::Stub;
using v1::Drain;
using v1::Rollout;

constexpr Duration kLookEvery = 200ms;
// A halt needs a reading that shows the cell running, a later one that shows the cause, and then its own.
constexpr int kQuietRounds = 3;
constexpr int kMostRoundsToSettle = 50;

Drain read(Client& client, const Drain& any_part, const std::optional<Drain>& own) {
  return client.get(&Stub::GetDrain, own ? own->name() : drain_with_id(client, any_part.zone().id()).name());
}

Rollout read(Client& client, const Rollout& any_part, const std::optional<Rollout>& /*own*/) {
  return client.get(&Stub::GetRollout, any_part.name());
}

Holding holding_of(const Drain& drain) {
  const bool is_over = drain.state() >= Drain::FINISHED;
  const uint32_t left = drain.vms_total() - std::min(drain.vms_total(), drain.vms_moved() + drain.vms_blocked());
  // One that has no VM left in sight needs a place all the same, to try a blocked one again.
  return {.share = drain.zone(),
          .places = drain.limits().parallel(),
          .cap_bytes_per_s = drain.limits().cap_bytes_per_s(),
          .taken = drain.places_taken(),
          .wanted = std::max(drain.places_taken(), is_over ? 0 : std::max(left, 1U)),
          .is_over = is_over};
}

Holding holding_of(const Rollout& rollout) {
  const bool is_over = rollout.state() >= Rollout::FINISHED;
  const uint32_t left = rollout.counts().pending() + rollout.counts().blocked() + rollout.hosts_awaiting_retry();
  return {.share = rollout.zone(),
          .places = rollout.limits().max_hosts(),
          .cap_bytes_per_s = rollout.limits().cap_bytes_per_s(),
          .taken = rollout.places_taken(),
          .wanted = rollout.places_taken() + (is_over ? 0 : left),
          .is_over = is_over};
}

template <typename Request>
Request update_of(const std::string& name, const std::string& etag) {
  Request request;
  request.set_name(name);
  request.set_etag(etag);
  request.set_idempotency_key(new_idempotency_key());
  return request;
}

void write(Client& client, const Drain& drain, const Holding& next, const std::string& etag) {
  auto request = update_of<v1::UpdateDrainRequest>(drain.name(), etag);
  *request.mutable_zone() = next.share;
  request.set_parallel(next.places);
  request.set_cap_bytes_per_s(next.cap_bytes_per_s);
  client.call(&Stub::UpdateDrain, request);
}

void write(Client& client, const Rollout& rollout, const Holding& next, const std::string& etag) {
  auto request = update_of<v1::UpdateRolloutRequest>(rollout.name(), etag);
  *request.mutable_zone() = next.share;
  request.set_max_hosts(next.places);
  request.set_cap_bytes_per_s(next.cap_bytes_per_s);
  client.call(&Stub::UpdateRollout, request);
}

}  // namespace

// A resumption pauses every cell before it resumes any, so the failures of a paused one do not count.
std::string reason_to_halt(const std::map<std::string, Rollout>& parts) {
  uint32_t failures = 0;
  uint32_t most_failures = UINT32_MAX;
  for (const auto& [cell, part] : parts) {
    if (part.state() == Rollout::HALTED)
      return part.halt_reason().empty() ? fmt::format("it halted in cell {}", cell) : part.halt_reason();
    if (part.state() == Rollout::PAUSED) continue;
    if (part.state() == Rollout::RUNNING) most_failures = std::min(most_failures, part.limits().max_failures());
    if (part.state() == Rollout::RUNNING || !part.zone().failures_are_excused()) failures += part.failures();
  }
  return failures >= most_failures ? fmt::format("{} of the zone's hosts have failed", failures) : "";
}

bool may_hand_out_host(const std::string& cell, const Gathered<Rollout>& parts, size_t held_by_caller) {
  const auto own = parts.answers.find(cell);
  if (own == parts.answers.end() || parts.missing.contains(cell) || own->second.counts().ready() == 0) return false;
  if (!reason_to_halt(parts.answers).empty()) return false;
  uint32_t out = 0;
  size_t held = held_by_caller;
  std::string first_with_a_host;
  for (const auto& [name, part] : parts.answers) {
    out += part.counts().emptying() + part.counts().ready();
    const auto is_ready = [](const v1::RolloutHost& host) { return host.state() == v1::RolloutHost::READY; };
    const auto is_held = [&](const v1::RolloutHost& host) { return is_ready(host) && !host.worker().empty(); };
    const auto is_free = [&](const v1::RolloutHost& host) {
      return is_ready(host) && host.worker().empty() && host.reason().empty();
    };
    // A silent cell's leases cannot be renewed. But it may be using all its places, so this cell keeps to its own.
    if (parts.missing.contains(name)) continue;
    const auto held_there = std::ranges::count_if(part.hosts(), is_held);
    const uint32_t places = part.limits().max_hosts();
    const bool has_no_place = part.counts().ready() > places && std::cmp_greater_equal(held_there, places);
    held += held_there;
    if (!parts.missing.empty() && has_no_place) {
      if (name == cell) return false;
      continue;
    }
    if (first_with_a_host.empty() && part.state() == Rollout::RUNNING && std::ranges::any_of(part.hosts(), is_free))
      first_with_a_host = name;
  }
  return out <= own->second.zone().limit() || (held == 0 && cell == first_with_a_host);
}

template <typename Work>
std::optional<uint32_t> Steward<Work>::Appetite::sated_at(const Holding& holding, bool is_running, Duration rest) {
  const Time now = Time::clock::now();
  if (!is_running || (holding.places > 0 && holding.taken >= holding.places)) sated_until = {};
  if (now < sated_until) return most_taken = std::max(most_taken, holding.taken);
  if (!is_running || holding.taken >= holding.places) {
    idle_since = kNever;
    return std::nullopt;
  }
  most_taken = std::max(idle_since == kNever ? 0 : most_taken, holding.taken);
  idle_since = std::min(idle_since, now);
  if (now - idle_since < kLongestIdle) return std::nullopt;
  sated_until = now + rest;
  idle_since = kNever;
  return most_taken;
}

template <typename Work>
Steward<Work>::Steward(Zone zone, const Work& part) : zone_(std::move(zone)), first_part_(part) {
  for (const std::string& cell : part.zone().cells()) {
    Tended& tended = cells_[cell];
    if (zone_.clients().contains(cell)) continue;
    tended.trouble = "it is not among this command's cells";
    tended.tried_at = kNever;
  }
  for (auto& [cell, client] : zone_.clients()) {
    if (cells_.contains(cell)) threads_.emplace_back(std::bind_front(&Steward::run, this), cell, std::ref(client));
  }
}

// All are told first, so that their last calls run out together.
template <typename Work>
Steward<Work>::~Steward() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

template <typename Work>
void Steward<Work>::run(const std::stop_token& stop, const std::string& cell, Client& client) {
  Tended& tended = cells_.at(cell);
  while (!stop.stop_requested()) {
    const Time began = Time::clock::now();
    std::optional<Error> failure;
    try {
      tend(cell, client);
    } catch (const Error& error) {
      failure = error;
    }
    std::unique_lock lock(mutex_);
    tended.is_gone = failure && failure->exit() == Exit::kNotFound;
    tended.trouble = failure && !tended.is_gone ? failure->what() : "";
    tended.tried_at = began;
    changed_.notify_all();
    changed_.wait_for(lock, stop, kLookEvery, [&] { return !failure && wanted_after_ > began; });
  }
}

template <typename Work>
void Steward<Work>::tend(const std::string& cell, Client& client) {
  Tended& tended = cells_.at(cell);
  // From before the reading, so that a halt is refused if an operator has paused or resumed the rollout since.
  const std::string etag = client.get(&Stub::GetCluster, "").etag();
  const Time began = Time::clock::now();
  const Work work = read(client, first_part_, tended.work);
  if (work.zone().id() != first_part_.zone().id()) throw Error(Exit::kNotFound, "another has its name");
  if (work.zone().cell() != cell) {
    throw Error(Exit::kFailed,
                fmt::format("it was named {} when this began; mend the zone's description", work.zone().cell()));
  }

  std::unique_lock lock(mutex_);
  note(tended, work, began);
  // Another cell may know of places that this one gave away before its store was restored.
  if (!are_all_tried() || tended.forbidden) return;
  const std::string halt_reason = reason_to_halt_in(tended);
  const Holdings all = holdings();
  if (cell != keeper_of_limit(work.zone(), all)) tended.limits.limit.reset();
  const std::optional<Holding> next = next_holding(cell, all, tended.limits);
  if (!next) tended.limits = {};
  if (!next && halt_reason.empty()) return;
  ++writes_;
  lock.unlock();
  try {
    if (halt_reason.empty()) return write(client, work, *next, etag);
    auto halt = update_of<v1::UpdateRolloutRequest>(work.name(), etag);
    halt.set_halt_reason(halt_reason);
    client.call(&Stub::UpdateRollout, halt);
  } catch (const Error& error) {
    if (error.exit() == Exit::kNotAllowed) {
      lock.lock();
      tended.forbidden = error;
      return;
    }
    // Unless another command has written first, the refusal would only come again.
    const Work now = read(client, first_part_, work);
    if (error.exit() != Exit::kRefused || (halt_reason.empty() && now.zone().version() == work.zone().version())) throw;
  }
}

template <typename Work>
void Steward<Work>::note(Tended& tended, Work work, Time began) {
  const Time now = Time::clock::now();
  const bool is_running = work.state() == Work::RUNNING;
  const bool is_new = !tended.work || tended.holding.share.version() != work.zone().version();
  const Time version_seen_at = is_new ? now : tended.holding.version_seen_at;
  tended.holding = holding_of(work);
  tended.holding.read_at = began;
  tended.holding.version_seen_at = version_seen_at;
  // Meanwhile each of the others can have its turn.
  tended.holding.sated_at = tended.appetite.sated_at(tended.holding, is_running, kLongestIdle * std::ssize(cells_));
  tended.running_since = is_running ? std::min(tended.running_since, now) : kNever;
  tended.work = std::move(work);
  tended.read_at = began;
  tended.is_gone = false;
}

// A reading from before this cell was last resumed may show the halt that the resumption has ended.
template <typename Work>
std::string Steward<Work>::reason_to_halt_in(const Tended& tended) const {
  if constexpr (std::is_same_v<Work, Rollout>) {
    std::map<std::string, Rollout> parts;
    for (const auto& [cell, other] : cells_) {
      if (other.work && other.read_at > tended.running_since) parts[cell] = *other.work;
    }
    return reason_to_halt(parts);
  }
  return "";
}

template <typename Work>
Holdings Steward<Work>::holdings() const {
  Holdings all;
  for (const auto& [cell, tended] : cells_) {
    if (tended.is_gone) {
      all.gone.insert(cell);
    } else if (tended.work) {
      (all.held[cell] = tended.holding).answers = tended.trouble.empty();
    }
  }
  return all;
}

template <typename Work>
bool Steward<Work>::are_all_tried() const {
  return std::ranges::all_of(cells_, [](const auto& entry) { return entry.second.tried_at != Time{}; });
}

template <typename Work>
Gathered<Work> Steward<Work>::look() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return are_all_tried(); });
  Gathered<Work> seen;
  for (const auto& [cell, tended] : cells_) {
    if (tended.work && (!tended.is_gone || tended.holding.is_over)) seen.answers[cell] = *tended.work;
    if (!tended.trouble.empty()) seen.missing[cell] = tended.trouble;
  }
  return seen;
}

template <typename Work>
void Steward<Work>::await_round(std::unique_lock<std::mutex>& lock) {
  const Time now = wanted_after_ = Time::clock::now();
  changed_.notify_all();
  const auto is_through = [now](const Tended& tended) { return tended.tried_at >= now || !tended.trouble.empty(); };
  changed_.wait(lock, [&] { return std::ranges::all_of(cells_ | std::views::values, is_through); });
}

template <typename Work>
void Steward<Work>::catch_up() {
  std::unique_lock lock(mutex_);
  // One round reads every cell, and the next acts on that.
  await_round(lock);
  await_round(lock);
}

template <typename Work>
Gathered<Work> Steward<Work>::settle() {
  std::unique_lock lock(mutex_);
  for (int rounds = 0, quiet = 0; quiet < kQuietRounds && rounds < kMostRoundsToSettle; ++rounds) {
    const uint64_t writes = writes_;
    await_round(lock);
    quiet = writes == writes_ ? quiet + 1 : 0;
  }
  lock.unlock();
  return look();
}

template <typename Work>
Gathered<Work> Steward<Work>::set(const NewLimits& limits) {
  look();
  std::unique_lock lock(mutex_);
  const std::string keeper = keeper_of_limit(first_part_.zone(), holdings());
  for (auto& [cell, tended] : cells_)
    tended.limits = {.limit = cell == keeper ? limits.limit : std::nullopt, .cap_bytes_per_s = limits.cap_bytes_per_s};
  lock.unlock();
  Gathered<Work> seen = settle().require_some();
  if (!seen.missing.empty()) {
    throw Error(Exit::kUnreachable,
                describe(seen.missing) + ", so the earlier limits may still hold there; repeat this command");
  }
  lock.lock();
  const Holdings all = holdings();
  for (const auto& [cell, tended] : cells_) {
    if (tended.forbidden) throw Error(*tended.forbidden);
  }
  const auto has_taken_them = [&](const Holding& holding) {
    const v1::ZoneShare& share = holding.share;
    return limits.limit.value_or(share.limit()) == share.limit() &&
           limits.cap_bytes_per_s.value_or(share.cap_bytes_per_s()) == share.cap_bytes_per_s();
  };
  if (!std::ranges::all_of(all.held | std::views::values, has_taken_them) ||
      (seen.answers.begin()->second.zone().limit() > 0 && cell_in_debt(all))) {
    throw Error(Exit::kFailed, "not every cell keeps to the new limits yet; repeat this command");
  }
  return seen;
}

template class Steward<Drain>;
template class Steward<Rollout>;

}  // namespace baton::cli
