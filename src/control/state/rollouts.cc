// Keeps a rollout's indexes, one host at a time.
#include "control/state/rollouts.h"

#include <xxhash.h>

#include "control/state/fleet.h"

namespace baton::control {
namespace {

using v1::RolloutHost;

bool is_waiting(Rollout::HostState state) {
  return state == RolloutHost::PENDING || state == RolloutHost::BLOCKED;
}

// A cancelled rollout still shows the hosts that it never got to.
bool may_wait_in(const Rollout& rollout, const Host& host) {
  if (rollout.is_over() && rollout.stored().state() != v1::Rollout::CANCELLED) return false;
  const uint64_t ended_at = std::max(rollout.record.started_at(), rollout.record.finished().cluster_ms());
  return rollout.selects(host) && (!rollout.is_over() || rollout.selected_at(host) <= ended_at);
}

void add_member(Rollout& rollout, const std::string& host, const Rollout::Member& member) {
  rollout.members[host] = member;
  rollout.hosts_in[member.state].insert(host);
  ++rollout.counts_by_rack[member.rack][member.state];
  if (is_waiting(member.state)) rollout.waiting_by_rack[member.rack].insert(host);
  if (!member.not_back) return;
  rollout.not_back.insert(host);
  ++rollout.not_back_by_rack[member.rack];
}

void remove_member(Rollout& rollout, const std::string& host) {
  const auto node = rollout.members.extract(host);
  if (!node) return;
  const auto& [rack, state, not_back] = node.mapped();
  rollout.not_back.erase(host);
  if (not_back && --rollout.not_back_by_rack[rack] == 0) rollout.not_back_by_rack.erase(rack);
  rollout.hosts_in[state].erase(host);
  auto& counts = rollout.counts_by_rack[rack];
  --counts[state];
  if (std::ranges::max(counts) == 0) rollout.counts_by_rack.erase(rack);
  Names& waiting = rollout.waiting_by_rack[rack];
  waiting.erase(host);
  if (waiting.empty()) rollout.waiting_by_rack.erase(rack);
}

void index_step(Rollout& rollout, const std::string& host, const cluster::RolloutStepRecord& step, bool present) {
  const auto set = [present](auto& index, const auto& entry) {
    present ? void(index.insert(entry)) : void(index.extract(entry));
  };
  if (step.state() == RolloutHost::FAILED) rollout.failures_by_round[step.round()] += present ? 1 : -1;
  if (step.awaits_retry()) set(rollout.awaiting_retry, host);
  if (step.awaits_agent()) set(rollout.awaiting_agents, host);
  if (step.reported_at() != 0 && step.state() != RolloutHost::BLOCKED) set(rollout.report_times, step.reported_at());
  for (const uint64_t at : step.tenants_due_at()) set(rollout.due_times, at);
  if (step.state() != RolloutHost::READY) return;
  set(rollout.ready, Rollout::Ready{step.renewed_at() + step.lease_ms(), XXH3_64bits(host.data(), host.size()), host});
}

void forget_old_reports(Rollout& rollout) {
  if (rollout.revision == 0) return;
  auto& times = rollout.report_times;
  times.erase(times.begin(), times.upper_bound(rollout.record.resumed_at()));
  while (times.size() > rollout.reports_of_pace() + 1) times.erase(times.begin());
}

}  // namespace

v1::Rollout::State Rollout::state() const {
  const bool halts = failures() > 0 && failures() >= stored().limits().max_failures();
  return stored().state() == v1::Rollout::RUNNING && halts ? v1::Rollout::HALTED : stored().state();
}

uint32_t Rollout::failures() const {
  const auto count = failures_by_round.find(record.round());
  const uint32_t repaired = record.repaired_in_round() == record.round() ? record.repaired_failures() : 0;
  return repaired + (count == failures_by_round.end() ? 0 : count->second);
}

const RolloutStep& Rollout::step(const std::string& host) const {
  static const RolloutStep kNone;
  const RolloutStep* step = find(steps, host);
  return step ? *step : kNone;
}

size_t Rollout::hosts_out() const {
  return hosts_in[RolloutHost::EMPTYING].size() + hosts_in[RolloutHost::READY].size();
}

size_t Rollout::places_taken(const std::string& rack) const {
  const auto* counts = find(counts_by_rack, rack);
  const uint32_t* away = find(not_back_by_rack, rack);
  return counts ? (*counts)[RolloutHost::EMPTYING] + (*counts)[RolloutHost::READY] + (away ? *away : 0) : 0;
}

bool Rollout::selects(const Host& host) const {
  if (revision == 0 || !host.registered() || host.record.removed()) return false;
  const bool named = named_hosts.contains(host.name) || named_racks.contains(host.spec().rack());
  const bool names_none = named_hosts.empty() && named_racks.empty();
  return (named || names_none) && carries_labels(host, stored().selector());
}

uint64_t Rollout::selected_at(const Host& host) const {
  uint64_t at = std::max(record.started_at(), host.record.joined_at());
  if (!named_racks.empty() && !named_hosts.contains(host.name)) at = std::max(at, host.record.rack_since());
  for (const auto& label : stored().selector().labels()) {
    const auto since = host.record.labels_since().find(label.first);
    if (since != host.record.labels_since().end()) at = std::max(at, since->second);
  }
  return at;
}

void Rollout::on_record() {
  const v1::HostSelector& selector = stored().selector();
  named_hosts = {selector.hosts().begin(), selector.hosts().end()};
  named_racks = {selector.racks().begin(), selector.racks().end()};
  forget_old_reports(*this);
}

void Rollout::set_step(const std::string& host, const std::string* value, Revision at, Time now) {
  RolloutStep& step = steps[host];
  index_step(*this, host, step.record, false);
  if (!value) return void(steps.erase(host));
  step.record.ParseFromString(*value);
  step.revision = at;
  step.seen_at = now;
  if (!RolloutHost::State_IsValid(step.record.state())) step.record.set_state(RolloutHost::FAILED);
  if (step.record.state() == RolloutHost::DONE) last_done = std::max(last_done, at);
  index_step(*this, host, step.record, true);
  forget_old_reports(*this);
}

void Rollout::index(const Host& host) {
  const RolloutStep& its = step(host.name);
  const HostState state = its.record.state();
  if (is_waiting(state) && !may_wait_in(*this, host)) return remove_member(*this, host.name);
  const bool is_silent = its.record.awaits_agent() || (state == RolloutHost::DONE && host.record.unreachable());
  const Member member{host.spec().rack(), state, is_silent && host.in_service()};
  if (const Member* before = find(members, host.name); before && *before == member) return;
  remove_member(*this, host.name);
  add_member(*this, host.name, member);
}

bool Rollout::has_yet_to_begin(const std::string& host) const {
  const Member* member = revision == 0 || is_over() ? nullptr : find(members, host);
  return member && is_waiting(member->state);
}

}  // namespace baton::control
