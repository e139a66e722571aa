// When a member founds, joins or stops, and how patient it is with the others.
#include "store/member/rules.h"

#include <algorithm>

#include "store/member/write_ahead_log.h"

namespace baton::member {
namespace {

// How long a member waits for each one that is ahead of it in line.
constexpr Duration kTurnPatience = 3s;
// Enough for several elections.
constexpr Duration kElectionPatience = 4s;
// A new member may be the vote that the others lack, and etcd is slow to start on a busy machine.
constexpr Duration kJoinPatience = 15s;

size_t count(const Survey& others, Report::State state) {
  return std::ranges::count_if(others, [&](const auto& other) { return other && other->state() == state; });
}

bool has_leader(const std::optional<Report>& other) {
  return other && other->has_leader();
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
  // One change of members at a time: two removals at once would shrink the quorum, and two etcds that start at once
  // can wait for each other. A member that did not answer may only be slow, and be joining.
  const auto ahead = std::ranges::count_if(others, [&](const auto& other) {
    return !other || other->state() == Report::JOINING ||
           (other->state() == Report::WAITING && other->name() < self.name());
  });
  if (waited < ahead * kTurnPatience) return std::nullopt;
  const auto led = std::ranges::find_if(others, has_leader);
  return led == others.end() ? std::nullopt : std::optional<size_t>{led - others.begin()};
}

bool any_has_leader(const Survey& others) {
  return std::ranges::any_of(others, has_leader);
}

bool should_stop(const Report& self, const Survey& others, Duration leaderless) {
  const bool all_answer = std::ranges::all_of(others, [](const auto& other) { return other.has_value(); });
  if (self.state() == Report::FOUNDING || !all_answer || any_has_leader(others)) return false;
  const size_t waiting = count(others, Report::WAITING);
  if (self.state() == Report::JOINING) return waiting == others.size() || leaderless > kJoinPatience;
  if (waiting == 0 || count(others, Report::JOINING) > 0) return false;
  const size_t all = others.size() + 1;
  return all - waiting <= all / 2 || leaderless > kElectionPatience;
}

}  // namespace baton::member
