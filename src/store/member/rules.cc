#include "store/member/rules.h"

#include <algorithm>

#include "store/member/write_ahead_log.h"

namespace baton::member {
namespace {

// How long a member waits for one that is ahead of it in line.
constexpr Duration kTurnPatience = 3s;
// Enough for several elections.
constexpr Duration kElectionPatience = 4s;
// Enough to copy a full database.
constexpr Duration kStartPatience = 120s;

size_t count(const Survey& others, Report::State state) {
  return std::ranges::count_if(others, [&](const auto& other) { return other && other->state() == state; });
}

bool outranks(const Report& one, const Report& other) {
  const Position ours{one.last_term(), one.last_index()};
  const Position theirs{other.last_term(), other.last_index()};
  return ours != theirs ? ours > theirs : one.name() < other.name();
}

}  // namespace

bool should_found(const Report& self, const Survey& others) {
  return count(others, Report::WAITING) == others.size() &&
         std::ranges::all_of(others, [&](const auto& other) { return outranks(self, *other); });
}

bool unchanged(const Survey& before, const Survey& after) {
  return std::ranges::equal(before, after,
                            [](const auto& a, const auto& b) { return a && b && a->stint() == b->stint(); });
}

std::optional<size_t> join_through(const Report& self, const Survey& others, Duration waited) {
  // One change of members at a time: two removals at once would shrink the quorum.
  const bool behind_another = std::ranges::any_of(others, [&](const auto& other) {
    return other &&
           (other->state() == Report::JOINING || (other->state() == Report::WAITING && other->name() < self.name()));
  });
  if (behind_another && waited < kTurnPatience) return std::nullopt;
  const auto led = std::ranges::find_if(others, [](const auto& other) { return other && other->has_leader(); });
  return led == others.end() ? std::nullopt : std::optional<size_t>{led - others.begin()};
}

bool should_stop(const Report& self, const Survey& others, Duration leaderless) {
  const size_t waiting = count(others, Report::WAITING);
  if (self.state() != Report::SERVING) {
    return leaderless > kStartPatience || (self.state() == Report::JOINING && waiting == others.size());
  }
  const bool hopeful = std::ranges::any_of(
      others, [](const auto& other) { return !other || other->has_leader() || other->state() == Report::JOINING; });
  if (hopeful || waiting == 0) return false;
  const size_t all = others.size() + 1;
  return all - waiting <= all / 2 || leaderless > kElectionPatience;
}

}  // namespace baton::member
