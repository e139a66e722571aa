// Controllers tell each other who is attached, and whichever first counts a majority records that in one write.
#include "control/quorum.h"

#include <ranges>

#include "control/keys.h"

namespace baton::control {
namespace {

// A count visits every host, so a larger fleet is counted less often.
constexpr Duration kCountEvery = 100ms;
constexpr Duration kRestForEachHost = 20us;

}  // namespace

Quorum::Quorum(Context& context, const Sessions& sessions, Gossiper& gossiper)
    : context_(context), sessions_(sessions), gossiper_(gossiper), alarm_(context.timers, [this] { count(); }) {
  context.store.on_timeline([this] {
    attached_.clear();
    alarm_.ring_soon();
  });
}

void Quorum::hear(const cluster::Attendance& attendance) {
  if (attendance.timeline() != context_.store.position().timeline()) return;
  attached_.insert(attendance.hosts().begin(), attendance.hosts().end());
}

void Quorum::count() {
  const Fleet& fleet = context_.fleet;
  if (!context_.awaits_majority()) return;
  alarm_.ring_within(kCountEvery + kRestForEachHost * std::ssize(fleet.hosts()));
  if (fleet.caught_up() < context_.store.timeline_began()) return;
  cluster::Attendance ours;
  ours.set_timeline(context_.store.position().timeline());
  for (std::string& host : sessions_.assenting_hosts()) ours.add_hosts(std::move(host));
  hear(ours);
  gossiper_.pass_on(ours);

  // A host that joined in one of these cannot have seen what the store lost before them, so it has no vote.
  std::set<uint64_t> unconfirmed;
  for (const auto& timeline : context_.store.record().timelines() | std::views::reverse) {
    if (timeline.id() == fleet.confirmed_timeline()) break;
    unconfirmed.insert(timeline.id());
  }
  size_t voters = 0;
  size_t votes = 0;
  for (const auto& [name, host] : fleet.hosts()) {
    const cluster::HostRecord& record = host.record;
    if (!host.registered() || record.fenced() || record.removed() || unconfirmed.contains(record.joined_in())) continue;
    ++voters;
    votes += attached_.count(name);
  }
  const size_t needed = std::min(voters, voters / 2 + 1);
  awaited_ = needed - std::min(votes, needed);
  if (awaited_ > 0) return;
  context_.commit({.conditions = {context_.store.in_this_timeline()},
                   .puts = {{keys::kConfirmed, std::to_string(ours.timeline())}}},
                  [](const store::Outcome&) {});
}

}  // namespace baton::control
