// Keeps a rollout's indexes, one host at a time.
#include "control/state/rollouts.h"

#include "control/state/fleet.h"

namespace baton::control {
namespace {

using v1::RolloutHost;

bool is_waiting(Rollout::HostState state) {
  return state == RolloutHost::PENDING || state == RolloutHost::BLOCKED;
}

bool selects(const Rollout& rollout, const Host& host) {
  if (rollout.revision == 0 || rollout.is_over() || !host.registered() || host.record.removed()) return false;
  const bool named = rollout.named_hosts.contains(host.name) || rollout.named_racks.contains(host.spec().rack());
  const bool names_none = rollout.named_hosts.empty() && rollout.named_racks.empty();
  return (named || names_none) && carries_labels(host, rollout.stored().selector());
}

void add_member(Rollout& rollout, const std::string& host, const Rollout::Member& member) {
  rollout.members[host] = member;
  rollout.hosts_in[member.state].insert(host);
  ++rollout.counts_by_rack[member.rack][member.state];
  if (is_waiting(member.state)) rollout.waiting_by_rack[member.rack].insert(host);
}

void remove_member(Rollout& rollout, const std::string& host) {
  const auto node = rollout.members.extract(host);
  if (!node) return;
  const auto& [rack, state] = node.mapped();
  rollout.hosts_in[state].erase(host);
  auto& counts = rollout.counts_by_rack[rack];
  --counts[state];
  if (std::ranges::max(counts) == 0) rollout.counts_by_rack.erase(rack);
  Names& waiting = rollout.waiting_by_rack[rack];
  waiting.erase(host);
  if (waiting.empty()) rollout.waiting_by_rack.erase(rack);
}

}  // namespace

v1::Rollout::State Rollout::state() const {
  const auto failures = failures_by_round.find(record.round());
  const bool halts = failures != failures_by_round.end() && failures->second >= stored().limits().max_failures();
  return stored().state() == v1::Rollout::RUNNING && halts ? v1::Rollout::HALTED : stored().state();
}

const RolloutStep& Rollout::step(const std::string& host) const {
  static const RolloutStep kNone;
  const RolloutStep* step = find(steps, host);
  return step ? *step : kNone;
}

size_t Rollout::hosts_out() const {
  return hosts_in[RolloutHost::EMPTYING].size() + hosts_in[RolloutHost::READY].size();
}

size_t Rollout::hosts_out(const std::string& rack) const {
  const auto* counts = find(counts_by_rack, rack);
  return counts ? (*counts)[RolloutHost::EMPTYING] + (*counts)[RolloutHost::READY] : 0;
}

void Rollout::set_step(const std::string& host, const std::string* value, Revision at) {
  RolloutStep& step = steps[host];
  if (step.record.state() == RolloutHost::FAILED) --failures_by_round[step.record.round()];
  awaiting_agents.erase(host);
  if (step.record.reported_at() != 0) report_times.erase(report_times.find(step.record.reported_at()));
  if (!value) return void(steps.erase(host));
  step.record.ParseFromString(*value);
  if (step.record.awaits_agent()) awaiting_agents.insert(host);
  if (step.record.reported_at() != 0) report_times.insert(step.record.reported_at());
  step.revision = at;
  if (!RolloutHost::State_IsValid(step.record.state())) step.record.set_state(RolloutHost::FAILED);
  if (step.record.state() == RolloutHost::FAILED) ++failures_by_round[step.record.round()];
}

void Rollout::index(const Host& host) {
  const RolloutStep* step = find(steps, host.name);
  if (!step && !selects(*this, host)) return remove_member(*this, host.name);
  const Member member{host.spec().rack(), step ? step->record.state() : RolloutHost::PENDING};
  const Member* before = find(members, host.name);
  if (before && before->state == member.state && before->rack == member.rack) return;
  remove_member(*this, host.name);
  add_member(*this, host.name, member);
}

bool Rollout::has_yet_to_begin(const std::string& host) const {
  const Member* member = revision == 0 || is_over() ? nullptr : find(members, host);
  return member && is_waiting(member->state);
}

}  // namespace baton::control
