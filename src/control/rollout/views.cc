// Reads the counts from the mirror's indexes, and words the waits.
#include "control/rollout/views.h"

#include <fmt/core.h>

#include "control/migrations/schedule.h"
#include "control/rollout/rehearsal.h"
#include "control/rollout/steps.h"
#include "control/status/reboot_safety.h"

namespace baton::control {
namespace {

using v1::RolloutHost;

constexpr size_t kMostHostsOfOneState = 250;
// A sound agent has answered by then.
constexpr Duration kTimeToAnswer = 2s;

v1::Rollout::Counts counts_by(auto count) {
  v1::Rollout::Counts counts;
  counts.set_pending(count(RolloutHost::PENDING));
  counts.set_emptying(count(RolloutHost::EMPTYING));
  counts.set_ready(count(RolloutHost::READY));
  counts.set_done(count(RolloutHost::DONE));
  counts.set_failed(count(RolloutHost::FAILED));
  counts.set_blocked(count(RolloutHost::BLOCKED));
  return counts;
}

// See v1::Rollout::hosts_stuck.
Names stuck_hosts(const Rollout& rollout, const Context& context) {
  Names stuck;
  const auto add_if_stuck = [&](const std::string& name) {
    const Host& host = context.fleet.hosts().at(name);
    const bool awaits_operator = host.owned == 0 && !why_copy_holds_back(host, context).empty();
    if (!host.up() || may_outlast_lease(rollout.step(name)) || awaits_operator) stuck.insert(name);
  };
  std::ranges::for_each(rollout.hosts_in[RolloutHost::EMPTYING], add_if_stuck);
  std::ranges::for_each(rollout.ready.begin(), rollout.first_held(context.clock.now_ms()), add_if_stuck,
                        &Rollout::Ready::host);
  return stuck;
}

std::string advice_on_outlasting_work(const Rollout& rollout, const std::string& host) {
  return fmt::format("if you have made sure that it has ended, `baton rollout release {} {} --force`", rollout.name,
                     host);
}

std::string wait_for_stuck_hosts(const Rollout& rollout, const Names& stuck, const Context& context) {
  const std::string& host = *stuck.begin();
  const RolloutStep& step = rollout.step(host);
  if (may_outlast_lease(step)) {
    return fmt::format("the command that {} started for {} to end; {}", step.record.worker(), host,
                       advice_on_outlasting_work(rollout, host));
  }
  if (const Host& held = context.fleet.hosts().at(host); held.up())
    return "an operator to see to " + why_copy_holds_back(held, context);
  return fmt::format("{}{} to return or be reported failed: {}, but not up", host,
                     stuck.size() > 1 ? fmt::format(" and {} more", stuck.size() - 1) : "",
                     step.record.state() == RolloutHost::READY ? "ready" : "emptying");
}

std::string wait_for_workers(const Rollout& rollout, const Context& context) {
  const auto held = rollout.first_held(context.clock.now_ms());
  if (held != rollout.ready.begin()) return "workers to take the ready hosts";
  return fmt::format("workers to report their hosts, or for their leases to end; the first ends in {}, unless renewed",
                     to_string(lease_left(rollout.step(held->host), context.clock)));
}

bool is_slow_to_answer(const RolloutStep& step, const ClusterClock& clock) {
  return step.record.awaits_agent() && clock.since(step.record.reported_at()) >= kTimeToAnswer;
}

struct NextWork {
  // The wait, if only notice and windows keep it from moving a VM or beginning a host.
  std::string tenants;
  // Of the pending hosts that the reserve leaves room for.
  const Host* due = nullptr;
};

NextWork next_work(const Rollout& rollout, const v1::RolloutLimits& limits, const Context& context,
                   SpareRoom& spare_room) {
  if (!rollout.hosts_in[RolloutHost::READY].empty()) return {};
  const Vm* awaited = nullptr;
  for (const std::string& host : rollout.hosts_in[RolloutHost::EMPTYING]) {
    awaited = vm_awaited_on(context.fleet.hosts().at(host), rollout, context);
    if (!awaited) return {};
  }
  const auto waits_behind_those = [&](const Host& host) {
    const uint32_t in_rack = rollout.counts_by_rack.at(rollout.members.at(host.name).rack)[RolloutHost::EMPTYING];
    return rollout.hosts_out() >= limits.max_hosts() ||
           (limits.max_per_rack() != 0 && in_rack >= limits.max_per_rack());
  };
  size_t tried = 0;
  for (const std::string& name : rollout.hosts_in[RolloutHost::PENDING]) {
    const Host& host = context.fleet.hosts().at(name);
    if (!waits_behind_those(host) && spare_room.percent_without({name}) >= limits.reserve_percent()) {
      awaited = vm_not_yet_due(host, rollout, context);
      if (!awaited) return {.due = &host};
    }
    if (++tried == kMostHostsOfOneState) break;
  }
  if (!awaited) return {};
  return {.tenants = "tenants: " + describe_wait(*awaited, wait_for_schedule(*awaited, rollout, context), context)};
}

// It also sets `awaits_tenants`, and takes a wait that has just ended out of `seconds_since_progress`.
std::string wait_of(const Rollout& rollout, const Names& stuck, v1::Rollout& view, const Context& context,
                    SpareRoom& spare_room) {
  if (rollout.is_over()) return "";
  if (rollout.record.generation() != context.store.position().generation())
    return "an operator to check which hosts are being maintained, and resume it: the store was restored";
  if (!view.halt_reason().empty()) return "an operator to resume it: " + view.halt_reason();
  if (rollout.stored().state() == v1::Rollout::HALTED)
    return "an operator to find out why the VMs of most of its latest hosts failed to move, and resume it";
  if (view.state() == v1::Rollout::HALTED) return "an operator to look at the failed hosts, and resume it";
  if (view.state() == v1::Rollout::PAUSED) return "an operator to resume it";
  if (view.limits().max_hosts() == 0 && rollout.places_taken() == 0)
    return fmt::format("a share of the zone's limit, which `baton rollout work {}` or `tend` passes on", rollout.name);
  const NextWork next = stuck.empty() ? next_work(rollout, view.limits(), context, spare_room) : NextWork{};
  view.set_awaits_tenants(!next.tenants.empty());
  // Its step will say when that was, but only once the host has been begun.
  for (const uint64_t at : next.due ? ends_of_waits(*next.due, rollout, context) : std::set<uint64_t>{}) {
    if (at > context.clock.now_ms()) break;
    view.set_seconds_since_progress(std::min(view.seconds_since_progress(), to_seconds(context.clock.since(at))));
  }
  std::vector<const Host*> away;
  for (const std::string& name : rollout.not_back) {
    const Host* host = context.fleet.host(name);
    // In a wide window some agent is always a little late, which holds nothing up.
    const bool holds_it_up = view.counts().emptying() == 0 && is_slow_to_answer(rollout.step(name), context.clock);
    if (!host->up() || holds_it_up) away.push_back(host);
  }
  if (!away.empty()) {
    return fmt::format("{}{} to return or be fenced: done, but {}", away.front()->name,
                       away.size() > 1 ? fmt::format(" and {} more", away.size() - 1) : "",
                       away.front()->up() ? "its agent has not answered since" : "unreachable");
  }
  if (!stuck.empty()) return wait_for_stuck_hosts(rollout, stuck, context);
  const v1::Rollout::Counts& counts = view.counts();
  if (view.awaits_tenants()) return next.tenants;
  for (const std::string& host : rollout.hosts_in[RolloutHost::EMPTYING]) {
    const Drain* drain = context.fleet.drain(rollout.step(host).record.drain());
    if (drain && drain->stored().state() == v1::Drain::PAUSED)
      return fmt::format("an operator to resume drain {}, which empties {}", drain->name, host);
  }
  if (counts.emptying() > 0) return "";
  if (counts.ready() > 0) return wait_for_workers(rollout, context);
  if (counts.pending() == 0 && !rollout.awaiting_retry.empty())
    return *rollout.awaiting_retry.begin() + " to be safe to reboot, and so be tried again; or to be reported failed";
  if (counts.pending() == 0) return counts.blocked() > 0 ? "its blocked hosts" : "";
  if (next.due) return "";
  const std::string& host = *rollout.hosts_in[RolloutHost::PENDING].begin();
  const std::string why = why_reserve_holds_back(host, view.limits().reserve_percent(), spare_room);
  return why.empty() ? "" : "room: " + why;
}

// When it was started or resumed, or its latest wait for tenants ended.
uint64_t working_since(const Rollout& rollout, const ClusterClock& clock) {
  const auto later = rollout.due_times.upper_bound(clock.now_ms());
  return std::max(rollout.record.resumed_at(), later == rollout.due_times.begin() ? 0 : *std::prev(later));
}

uint64_t last_progress(const Rollout& rollout, const ClusterClock& clock) {
  return std::max(working_since(rollout, clock), rollout.report_times.empty() ? 0 : *rollout.report_times.rbegin());
}

// Whether a VM that it has yet to move must wait for longer than that. Many calls answer with a rollout, so the answer
// is kept for about twenty times as long as it takes to find.
bool tenants_outlast(Duration time, const Rollout& rollout, const Context& context) {
  constexpr Duration kKeptForEachVm = 20us;
  const auto& vms = context.fleet.scheduled_vms();
  const uint64_t now_ms = context.clock.now_ms();
  Rollout::LastDue& last = rollout.last_due;
  if (now_ms < last.found_at || now_ms >= last.found_at + to_ms(kKeptForEachVm * std::ssize(vms))) {
    last = {.found_at = now_ms};
    for (const Vm* vm : vms) {
      const Rollout::Member* member = find(rollout.members, vm->owner->name);
      if (member && (member->state == RolloutHost::PENDING || member->state == RolloutHost::EMPTYING))
        last.at = std::max(last.at, now_ms + to_ms(wait_for_schedule(*vm, rollout, context)));
    }
  }
  return last.at > now_ms + to_ms(time);
}

// Nothing until about a window's worth of hosts have been reported since it has been working.
std::optional<Duration> time_left(const Rollout& rollout, const ClusterClock& clock) {
  const size_t out = rollout.hosts_out();
  const size_t to_do = out + rollout.hosts_in[RolloutHost::PENDING].size();
  const uint64_t start = working_since(rollout, clock);
  const auto first = rollout.report_times.upper_bound(start);
  const auto since_start = static_cast<size_t>(std::distance(first, rollout.report_times.end()));
  const size_t reports = std::min(since_start, rollout.reports_of_pace());
  const uint64_t from = reports < since_start ? *first : start;
  if (rollout.state() != v1::Rollout::RUNNING || to_do == 0 || reports == 0 || reports < out) return std::nullopt;
  const Duration each = from_ms(last_progress(rollout, clock) - from) / static_cast<int64_t>(reports);
  const Duration wave = each * static_cast<int64_t>(std::max<size_t>(out, 1));
  const Duration since = clock.since(last_progress(rollout, clock));
  // That pace no longer holds.
  if (since > static_cast<int64_t>(Rollout::kWindowsOfPace) * wave) return std::nullopt;
  return each * static_cast<int64_t>(to_do) - std::min(since, wave / 2);
}

}  // namespace

v1::Rollout RolloutViews::summary(const Rollout& rollout) const {
  const v1::Rollout& stored = rollout.stored();
  v1::Rollout view;
  view.set_name(rollout.name);
  view.set_state(rollout.state());
  *view.mutable_limits() = stored.limits();
  if (!rollout.is_over()) view.mutable_limits()->set_reserve_percent(reserve_of(rollout.record, percent_for_restarts));
  *view.mutable_settings() = stored.settings();
  if (stored.has_overrides()) *view.mutable_overrides() = stored.overrides();
  if (stored.has_zone()) *view.mutable_zone() = stored.zone();
  if (stored.state() == v1::Rollout::HALTED) view.set_halt_reason(stored.halt_reason());
  view.set_places_taken(rollout.places_taken());
  view.set_failures(rollout.failures());
  view.set_hosts_awaiting_retry(rollout.is_over() ? 0 : rollout.awaiting_retry.size());
  view.set_hosts_not_back(rollout.not_back.size());
  if (!rollout.is_over())
    view.set_seconds_since_progress(to_seconds(context.clock.since(last_progress(rollout, context.clock))));
  view.set_created_at(stored.created_at());
  view.set_finished_at(stored.finished_at());
  *view.mutable_counts() = counts_by([&](RolloutHost::State state) { return rollout.hosts_in[state].size(); });
  view.set_spare_percent(spare_room.percent_without({}));
  const Names stuck = stuck_hosts(rollout, context);
  view.set_hosts_stuck(stuck.size());
  view.set_waiting_for(wait_of(rollout, stuck, view, context, spare_room));
  const std::optional<Duration> left = time_left(rollout, context.clock);
  if (left && !view.awaits_tenants() && !tenants_outlast(*left, rollout, context))
    view.set_seconds_left(to_seconds(*left));
  return view;
}

v1::Rollout RolloutViews::details(const Rollout& rollout) const {
  v1::Rollout view = summary(rollout);
  *view.mutable_selector() = rollout.stored().selector();
  for (const auto& entry : rollout.counts_by_rack) {
    v1::Rollout::Rack& rack = *view.add_racks();
    rack.set_name(entry.first);
    *rack.mutable_counts() = counts_by([&](RolloutHost::State state) { return entry.second[state]; });
  }
  for (const auto state : {RolloutHost::FAILED, RolloutHost::BLOCKED, RolloutHost::READY, RolloutHost::EMPTYING}) {
    size_t shown = 0;
    for (const std::string& name : rollout.hosts_in[state]) {
      if (++shown > kMostHostsOfOneState) break;
      *view.add_hosts() = host(rollout, name);
    }
  }
  return view;
}

RolloutHost RolloutViews::host(const Rollout& rollout, const std::string& name) const {
  const Host& host = context.fleet.hosts().at(name);
  const RolloutStep& step = rollout.step(name);
  RolloutHost view;
  view.set_name(name);
  view.set_rack(host.spec().rack());
  view.set_state(step.record.state());
  view.set_reason(step.record.reason());
  view.set_drain(step.record.drain());
  view.set_worker(step.record.worker());
  view.set_awaits_retry(step.record.awaits_retry() && !rollout.is_over());
  // A report of failure need not give one.
  if (view.awaits_retry() && view.reason().empty())
    view.set_reason(host.up() ? "it waits for its turn" : why_not_safe_to_reboot(host, context, reports));
  if (is_slow_to_answer(step, context.clock) && host.in_service()) view.set_reason("its agent has yet to answer");
  if (view.state() != RolloutHost::EMPTYING && view.state() != RolloutHost::READY) return view;
  const Duration left = lease_left(step, context.clock);
  if (left == 0s && may_outlast_lease(step)) {
    view.set_reason("its lease has ended, but its command may still run; " + advice_on_outlasting_work(rollout, name));
    return view;
  }
  if (left == 0s) view.clear_worker();
  view.set_reason(left > 0s ? "its worker's lease ends in " + to_string(left) + ", unless renewed"
                            : why_not_safe_to_reboot(host, context, reports));
  return view;
}

}  // namespace baton::control
