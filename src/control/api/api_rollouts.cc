// The API's calls on rollouts: those of operators, then those of workers.
#include "control/api/dry_run.h"
#include "control/api/steering.h"
#include "control/drain/cordons.h"
#include "control/migrations/vm_policy.h"
#include "control/orders/pending.h"
#include "control/parts.h"
#include "control/requests/checks.h"
#include "control/requests/etags.h"
#include "control/requests/paging.h"
#include "control/requests/selectors.h"
#include "control/rollout/limits.h"
#include "control/rollout/rehearsal.h"
#include "control/rollout/steps.h"
#include "control/rollout/views.h"
#include "control/state/keys.h"
#include "control/status/reboot_safety.h"

namespace baton::control {
namespace {

using v1::RolloutHost;

constexpr size_t kLargestSelector = 1 << 20;
constexpr size_t kLongestWorker = 200;
constexpr Duration kShortestLease = 1s;
constexpr Duration kDefaultLease = 1h;

// Only one rollout may be unfinished, so every start, pause, resumption and cancellation decides this.
Calls::Subjects state_of_rollouts() {
  return {"rollouts"};
}

Calls::Subjects step_of(const Rollout& rollout, const std::string& host) {
  return {"rollout " + rollout.name + " on " + host};
}

uint32_t percent_for_restarts(const Parts& parts) {
  return parts.power.table.policy().reserve_percent();
}

RolloutViews views_of(Parts& parts) {
  return {parts.context, parts.reports, parts.spare_room, percent_for_restarts(parts)};
}

const Rollout* unfinished_rollout(const Fleet& fleet) {
  for (const auto& [name, rollout] : fleet.rollouts()) {
    if (rollout.revision != 0 && !rollout.is_over()) return &rollout;
  }
  return nullptr;
}

// A receipt may outlive the rollout that it names.
v1::Rollout rollout_of_receipt(Parts& parts, const std::string& name) {
  if (const Rollout* rollout = parts.context.fleet.rollout(name)) return views_of(parts).summary(*rollout);
  v1::Rollout expired;
  expired.set_name(name);
  expired.set_state(v1::Rollout::EXPIRED);
  return expired;
}

absl::Status validate_start(const v1::StartRolloutRequest& request) {
  const v1::RolloutLimits& limits = request.limits();
  Checks checks;
  checks.name("rollout", request.name());
  checks.that(!request.all_hosts() || request.selector().ByteSizeLong() == 0, "give all_hosts or a selector, not both");
  if (!request.all_hosts()) checks.also(validate(request.selector()));
  checks.that(request.selector().ByteSizeLong() <= kLargestSelector,
              "the selector takes more than 1 MiB; select by rack or by label");
  checks.also(validate(request.settings()));
  checks.also(validate(limits, request.has_zone()));
  if (request.has_zone()) checks.also(validate(request.zone()));
  if (!request.has_zone()) checks.also(check_window(limits));
  return checks.status();
}

cluster::RolloutRecord describe_rollout(const v1::StartRolloutRequest& request, const Parts& parts) {
  cluster::RolloutRecord record;
  v1::Rollout& rollout = *record.mutable_rollout();
  rollout.set_name(request.name());
  *rollout.mutable_selector() = request.selector();
  if (request.has_zone()) *rollout.mutable_zone() = request.zone();
  *rollout.mutable_settings() = with_defaults(request.settings());
  if (request.has_overrides()) *rollout.mutable_overrides() = request.overrides();
  ask_for_limits(record, request.limits(), percent_for_restarts(parts));
  return record;
}

absl::Status check_controllers(const Parts& parts, const v1::Rollout& rollout) {
  if (rollout.has_zone()) return require_steering_controllers(parts, "a zone's limits");
  if (rollout.limits().cap_bytes_per_s() != 0) return require_steering_controllers(parts, "a rollout's cap");
  if (rollout.limits().command_time_limit_ms() != 0)
    return require_steering_controllers(parts, "a command's time limit");
  return absl::OkStatus();
}

absl::Status check_no_other_runs(const Fleet& fleet) {
  for (const auto& [name, other] : fleet.rollouts()) {
    if (!other.is_over()) return refused("rollout {} is not over; wait for it, or cancel it", name);
    if (other.hosts_out() > 0)
      return refused("rollout {0} still has hosts out; see `baton rollout show {0}`, and report any that stay ready",
                     name);
  }
  return absl::OkStatus();
}

absl::StatusOr<Names> hosts_to_maintain(Parts& parts, const v1::StartRolloutRequest& request) {
  const Fleet& fleet = parts.context.fleet;
  absl::StatusOr<Names> hosts = request.all_hosts() ? Names{} : select_hosts(request.selector(), fleet);
  if (!hosts.ok()) return hosts;
  if (request.all_hosts()) {
    for (const auto& [name, host] : fleet.hosts()) {
      if (host.registered()) hosts->insert(hosts->end(), name);
    }
  }
  for (const std::string& name : request.selector().hosts()) {
    if (fleet.host(name)->record.removed())
      return absl::NotFoundError(fmt::format("host {} has been removed; leave it out, or see `baton host list`", name));
  }
  std::erase_if(*hosts, [&](const std::string& name) { return fleet.host(name)->record.removed(); });
  if (hosts->empty()) return absl::NotFoundError("there is no host to maintain; see `baton host list`");
  const v1::RolloutLimits limits = describe_rollout(request, parts).rollout().limits();
  if (absl::Status status = check_reserve(limits, *hosts, parts.spare_room); !status.ok()) return status;
  return hosts;
}

absl::StatusOr<Calls::Write> plan_start(Parts& parts, const v1::StartRolloutRequest& request) {
  const Context& context = parts.context;
  cluster::RolloutRecord record = describe_rollout(request, parts);
  if (const Rollout* earlier = context.fleet.rollout(request.name())) {
    if (ask_the_same(earlier->record, record)) {
      return Calls::Write{
          .transaction = {.conditions = {unchanged(*earlier)}}, .names = {earlier->name}, .detail = "started before"};
    }
    return absl::AlreadyExistsError(fmt::format(
        "rollout {0} has other hosts, limits or settings; see `baton rollout show {0}`, or choose another name",
        earlier->name));
  }
  if (absl::Status status = check_no_other_runs(context.fleet); !status.ok()) return status;
  if (absl::Status status = check_controllers(parts, record.rollout()); !status.ok()) return status;
  const absl::StatusOr<Names> hosts = hosts_to_maintain(parts, request);
  if (!hosts.ok()) return hosts.status();
  record.mutable_rollout()->set_created_at(context.wall_ms());
  record.set_generation(context.store.position().generation());
  if (request.has_zone()) record.mutable_rollout()->mutable_zone()->set_generation(record.generation());
  record.set_started_at(context.clock.now_ms());
  record.set_resumed_at(record.started_at());
  Calls::Write write{.names = {request.name()},
                     .about = {hosts->begin(), hosts->end()},
                     .detail = describe(request.overrides()),
                     .decides = {state_of_rollouts()}};
  swap_in(write.transaction, keys::kRollout + request.name(), 0, record);
  return unless_overtaken(std::move(write), state_of_rollouts(), revision_seen(request.etag(), context), context.fleet);
}

void let_run(cluster::RolloutRecord& record, const Context& context) {
  record.mutable_rollout()->set_state(v1::Rollout::RUNNING);
  record.set_resumed_at(context.clock.now_ms());
  record.set_generation(context.store.position().generation());
}

absl::StatusOr<Calls::Write> plan_state(const Context& context, const v1::ChangeRequest& request,
                                        v1::Rollout::State state) {
  const Rollout* rollout = context.fleet.rollout(request.name());
  if (!rollout) return not_found("rollout", request.name());
  Calls::Write write{.names = {rollout->name}};
  if (state == v1::Rollout::CANCELLED && rollout->state() == state) return write;
  if (rollout->is_over()) return refused("rollout {} is already over; start another", rollout->name);
  cluster::RolloutRecord record =
      state == v1::Rollout::CANCELLED ? last_record(*rollout, state, context) : rollout->record;
  record.mutable_rollout()->set_state(state);
  record.mutable_rollout()->clear_halt_reason();
  if (state == v1::Rollout::RUNNING) {
    if (absl::Status status = check_share_is_known(rollout->stored().zone(), "rollout " + rollout->name); !status.ok())
      return status;
    record.set_round(record.round() + 1);
    let_run(record, context);
  }
  write.decides = {state_of_rollouts()};
  swap_in(write.transaction, keys::kRollout + rollout->name, rollout->revision, record);
  return unless_overtaken(std::move(write), state_of_rollouts(), revision_seen(request.etag(), context), context.fleet);
}

void set_state(Parts& parts, Calls::Request call, const v1::ChangeRequest& request, v1::Rollout::State state,
               Reply<v1::Rollout> reply) {
  const auto awaited = [&parts](const auto& receipt) {
    return awaited_of_rollout(receipt.names(0), parts.context.fleet);
  };
  parts.calls.change(
      std::move(call), std::move(reply), [&parts, request, state] { return plan_state(parts.context, request, state); },
      [&parts](const auto& names) { return rollout_of_receipt(parts, names[0]); },
      state == v1::Rollout::CANCELLED ? Calls::Awaited(awaited) : nullptr);
}

LimitChanges change_limits(v1::RolloutLimits& limits, const v1::UpdateRolloutRequest& request) {
  using Limits = v1::RolloutLimits;
  LimitChanges changes("limits of rollout " + request.name());
  const auto change = [&](const std::string& limit, auto value, auto set) {
    std::invoke(set, limits, value);
    changes.add(limit, value);
  };
  if (request.has_max_hosts()) change("max_hosts", request.max_hosts(), &Limits::set_max_hosts);
  if (request.has_max_per_rack()) change("max_per_rack", request.max_per_rack(), &Limits::set_max_per_rack);
  if (request.has_reserve_percent()) change("reserve_percent", request.reserve_percent(), &Limits::set_reserve_percent);
  if (request.has_max_failures()) change("max_failures", request.max_failures(), &Limits::set_max_failures);
  if (request.has_command_time_limit_ms())
    change("command_time_limit_ms", request.command_time_limit_ms(), &Limits::set_command_time_limit_ms);
  if (request.has_cap_bytes_per_s()) {
    limits.set_cap_bytes_per_s(request.cap_bytes_per_s());
    changes.add_cap(request.cap_bytes_per_s());
  }
  return changes;
}

absl::Status validate_update(const v1::UpdateRolloutRequest& request) {
  v1::RolloutLimits limits;
  limits.set_max_hosts(1);
  Checks checks;
  checks.that(!change_limits(limits, request).empty() || request.has_zone() || !request.halt_reason().empty(),
              "there is nothing to change; give a limit, or a reason to halt");
  checks.also(validate(limits, request.has_zone()));
  checks.also(validate_reason(request.halt_reason()));
  if (request.has_zone()) checks.also(validate(request.zone()));
  return checks.status();
}

// As at a start, but only for what the request changes. A limit that was stored before must not stop another's change.
absl::Status check_new_limits(Parts& parts, const Rollout& rollout, const v1::RolloutLimits& limits,
                              const v1::UpdateRolloutRequest& request) {
  absl::Status status;
  if (!rollout.stored().has_zone() && (request.has_max_hosts() || request.has_max_per_rack()))
    status = check_window(limits);
  if (limits.reserve_percent() <= rollout.stored().limits().reserve_percent() || rollout.waiting_by_rack.empty())
    return status;
  Names waiting;
  for (const auto& [rack, hosts] : rollout.waiting_by_rack) waiting.insert(hosts.begin(), hosts.end());
  Names out = rollout.not_back;
  std::erase_if(out, [&](const std::string& name) { return parts.context.fleet.host(name)->up(); });
  for (const auto state : {RolloutHost::EMPTYING, RolloutHost::READY})
    out.insert(rollout.hosts_in[state].begin(), rollout.hosts_in[state].end());
  status.Update(check_reserve(limits, waiting, parts.spare_room, out));
  return status;
}

absl::StatusOr<Calls::Write> plan_update(Parts& parts, const v1::UpdateRolloutRequest& request) {
  const Fleet& fleet = parts.context.fleet;
  const Rollout* rollout = fleet.rollout(request.name());
  if (!rollout) return not_found("rollout", request.name());
  const absl::StatusOr<Revision> seen = revision_seen(request.etag(), parts.context);
  if (!seen.ok()) return seen.status();
  cluster::RolloutRecord record = rollout->record;
  v1::Rollout& stored = *record.mutable_rollout();
  v1::RolloutLimits limits = asked_limits(record);
  if (!record.has_first_limits()) *record.mutable_first_limits() = limits;
  const LimitChanges changes = change_limits(limits, request);
  ask_for_limits(record, limits, percent_for_restarts(parts));

  Calls::Write write{.names = {rollout->name}, .detail = changes.for_audit()};
  absl::Status status;
  if (request.has_zone()) {
    status = replace_zone(*stored.mutable_zone(), request.zone(), "rollout " + rollout->name, parts.context);
  } else if (!changes.empty()) {
    if (rollout->is_over()) return refused("rollout {} is already over; start another", rollout->name);
    if (stored.has_zone() && (request.has_max_hosts() || request.has_cap_bytes_per_s()))
      return is_part_of_a_zone("rollout " + rollout->name);
    status = check_new_limits(parts, *rollout, limits, request);
    status.Update(check_controllers(parts, stored));
    status.Update(yield_to_later_calls(write, changes.subjects(), seen, fleet));
    write.decides.push_back(changes.subjects());
  }
  // A halt that came from the zone's failures ends as the cell's own would, unless the caller says that a cause is
  // left.
  const bool allows_more_failures = stored.limits().max_failures() > rollout->stored().limits().max_failures();
  if (allows_more_failures && stored.has_zone() && !stored.halt_reason().empty() && request.halt_reason().empty() &&
      stored.state() == v1::Rollout::HALTED) {
    stored.set_state(v1::Rollout::RUNNING);
    stored.clear_halt_reason();
  }
  if (!request.halt_reason().empty() && rollout->state() == v1::Rollout::RUNNING) {
    stored.set_state(v1::Rollout::HALTED);
    stored.set_halt_reason(request.halt_reason());
    status.Update(yield_to_later_calls(write, state_of_rollouts(), seen, fleet));
    write.decides.push_back(state_of_rollouts());
    write.detail += write.detail.empty() ? "halted" : ", halted";
  }
  if (!status.ok()) return status;
  swap_in(write.transaction, keys::kRollout + rollout->name, rollout->revision, record);
  return write;
}

absl::Status clock_is_unset() {
  return ask_again("this controller has just started, and cannot time a lease yet; repeat the call");
}

// The receipt's names are the host and the lease, or none if another worker was quicker.
absl::StatusOr<Calls::Write> plan_take(Parts& parts, const Caller& caller, const v1::TakeRolloutHostRequest& request) {
  Context& context = parts.context;
  const Rollout* rollout = context.fleet.rollout(request.rollout());
  if (!rollout) return not_found("rollout", request.rollout());
  if (const auto seen = revision_seen(request.etag(), context); !seen.ok()) return seen.status();
  if (!context.clock.is_set()) return clock_is_unset();
  const Host* host = parts.ready_hosts.choose(*rollout, context.new_id());
  if (!host) return Calls::Write{.about = {rollout->name}, .detail = "no host was ready"};

  cluster::RolloutStepRecord step = rollout->step(host->name).record;
  step.set_worker(request.worker().empty() ? caller.value : request.worker());
  step.set_lease(new_lease(context));
  step.clear_work();
  step.set_lease_ms(request.lease_ms() == 0 ? to_ms(kDefaultLease) : request.lease_ms());
  step.set_renewed_at(context.clock.now_ms());
  const store::Condition cordoned{.key = keys::kCordon + step.drain(),
                                  .revision = context.fleet.cordon(step.drain())->revision};
  const store::Condition selected{.key = keys::kHost + host->name, .revision = host->revision};
  Calls::Write write{.transaction = {.conditions = {unchanged(*rollout), cordoned, selected}},
                     .names = {host->name + "/" + step.lease()},
                     .about = {rollout->name},
                     .detail = step.worker(),
                     .decides = {step_of(*rollout, host->name)}};
  put_step(write.transaction, *rollout, host->name, step);
  parts.ready_hosts.on_offer(*host);
  write.afterwards = [&parts, host](const store::Outcome&) { parts.ready_hosts.on_outcome(*host); };
  return write;
}

// A repeat must not send its worker to a host that has since passed to another, or gone back into service.
v1::TakeRolloutHostResponse answer_take(Parts& parts, const std::string& name, const std::string& taken) {
  v1::TakeRolloutHostResponse response;
  *response.mutable_rollout() = rollout_of_receipt(parts, name);
  const Rollout* rollout = parts.context.fleet.rollout(name);
  if (!rollout || taken.empty()) return response;
  const std::string host = taken.substr(0, taken.find('/'));
  const RolloutStep& step = rollout->step(host);
  const bool is_held = taken == host + "/" + step.record.lease() && lease_left(step, parts.context.clock) > 0s;
  if (!is_held || !parts.context.fleet.cordon(step.record.drain())) return response;
  response.set_host(host);
  response.set_lease(step.record.lease());
  return response;
}

absl::StatusOr<const Rollout*> rollout_with_host(const std::string& name, const std::string& host, const Fleet& fleet) {
  const Rollout* rollout = fleet.rollout(name);
  if (!rollout) return not_found("rollout", name);
  if (!fleet.host(host)) return not_found("host", host);
  if (rollout->members.contains(host)) return rollout;
  return absl::NotFoundError(fmt::format("host {0} is not in rollout {1}; see `baton rollout hosts {1}`", host, name));
}

absl::StatusOr<RolloutHost> host_view(Parts& parts, const std::string& name, const std::string& host) {
  const absl::StatusOr<const Rollout*> rollout = rollout_with_host(name, host, parts.context.fleet);
  if (!rollout.ok()) return rollout.status();
  return views_of(parts).host(**rollout, host);
}

// One that has run out still counts until another worker takes the host.
absl::Status check_lease(const RolloutStep& step, const std::string& host, const std::string& lease) {
  if (step.record.state() == RolloutHost::READY && !lease.empty() && step.record.lease() == lease)
    return absl::OkStatus();
  return refused("that lease does not hold host {}; stop any work on it", host);
}

absl::StatusOr<store::Transaction> plan_renewal(const Context& context, const v1::RenewRolloutLeaseRequest& request) {
  const absl::StatusOr<const Rollout*> rollout = rollout_with_host(request.rollout(), request.host(), context.fleet);
  if (!rollout.ok()) return rollout.status();
  RolloutStep step = (*rollout)->step(request.host());
  if (absl::Status status = check_lease(step, request.host(), request.lease()); !status.ok()) {
    if (request.work() != v1::WORK_HAS_ENDED || !context.fleet.unaccounted_hosts().contains(request.host()))
      return status;
    return ask_again("the store was restored, and the host may yet bring that lease back; repeat the call");
  }
  if (!context.clock.is_set()) return clock_is_unset();
  step.record.set_work(std::max(step.record.work(), request.work()));
  if (request.work() != v1::WORK_HAS_ENDED)
    step.record.set_renewed_at(std::max(step.record.renewed_at(), context.clock.now_ms()));
  store::Transaction transaction;
  put_step(transaction, **rollout, request.host(), step.record);
  return transaction;
}

absl::Status check_report(const RolloutStep& step, const v1::ReportRolloutHostRequest& request,
                          const ClusterClock& clock) {
  if (!request.lease().empty()) return check_lease(step, request.host(), request.lease());
  if (may_outlast_lease(step) && !request.force()) {
    return refused(
        "{} holds host {} until its command is known to have ended; wait, or make sure of that and add --force",
        step.record.worker(), request.host());
  }
  if (const Duration left = lease_left(step, clock); left > 0s && !request.force()) {
    return refused(
        "{} holds host {}; give its lease, or wait for that to end in {}. If the lease is lost and the work has ended, "
        "add --force",
        step.record.worker(), request.host(), to_string(left));
  }
  if (request.state() == RolloutHost::READY && step.record.lease().empty())
    return refused("host {} has no lease to end", request.host());
  const RolloutHost::State state = step.record.state();
  if (state == RolloutHost::DONE) return refused("host {} is already done", request.host());
  if (request.state() == RolloutHost::DONE && state != RolloutHost::READY && state != RolloutHost::FAILED)
    return refused("host {} has not been emptied; to leave it out, report it as failed", request.host());
  return absl::OkStatus();
}

// It gets a lease that nobody has and that has ended, since the host may still be in any condition.
Calls::Write plan_release(const Rollout& rollout, const std::string& host, Context& context) {
  cluster::RolloutStepRecord next = rollout.step(host).record;
  next.set_lease(new_lease(context));
  next.clear_lease_ms();
  next.clear_work();
  Calls::Write write{
      .names = {host}, .about = {rollout.name}, .detail = "released", .decides = {step_of(rollout, host)}};
  put_step(write.transaction, rollout, host, next);
  return write;
}

// The planner does the rest, so that the host waits for a place in the window.
absl::StatusOr<Calls::Write> plan_retry(const Parts& parts, const Rollout& rollout, const std::string& host,
                                        const absl::StatusOr<Revision>& seen) {
  const Fleet& fleet = parts.context.fleet;
  cluster::RolloutStepRecord step = rollout.step(host).record;
  if (step.state() != RolloutHost::FAILED)
    return refused("host {} has not failed; `baton rollout resume` tries blocked hosts again", host);
  if (!rollout.selects(fleet.hosts().at(host)))
    return refused("host {} has been removed, or no longer matches the hosts of rollout {}", host, rollout.name);
  if (rollout.state() == v1::Rollout::CANCELLED)
    return refused("rollout {} is over for good; report the host done once it is repaired", rollout.name);
  if (absl::Status status = require_steering_controllers(parts, "a retry"); !status.ok()) return status;
  Calls::Write write{.names = {host}, .about = {rollout.name}, .detail = "retry", .decides = {step_of(rollout, host)}};
  cluster::RolloutRecord record = rollout.record;
  if (rollout.is_over()) {
    absl::Status status = check_no_other_runs(fleet);
    status.Update(check_share_is_known(rollout.stored().zone(), "rollout " + rollout.name));
    status.Update(yield_to_later_calls(write, state_of_rollouts(), seen, fleet));
    if (!status.ok()) return status;
    write.decides.push_back(state_of_rollouts());
    record.clear_finished();
    record.mutable_rollout()->clear_finished_at();
    let_run(record, parts.context);
  }
  // Even if it is as it was, so that no planner ends the rollout without having seen this.
  swap_in(write.transaction, keys::kRollout + rollout.name, rollout.revision, record);
  step.set_awaits_retry(true);
  put_step(write.transaction, rollout, host, step);
  return unless_overtaken(std::move(write), step_of(rollout, host), seen, fleet);
}

// For a host that is reported done. Only an operator's resumption, or a higher limit, ends the halt that it caused.
void keep_halted(store::Transaction& transaction, const Rollout& rollout, const RolloutStep& step) {
  const uint32_t round = rollout.record.round();
  const bool counts = step.record.state() == RolloutHost::FAILED && step.record.round() == round;
  if (!counts || rollout.state() != v1::Rollout::HALTED) return;
  cluster::RolloutRecord record = rollout.record;
  record.set_repaired_failures(record.repaired_in_round() == round ? record.repaired_failures() + 1 : 1);
  record.set_repaired_in_round(round);
  transaction.puts.push_back({keys::kRollout + rollout.name, record.SerializeAsString()});
}

absl::StatusOr<Calls::Write> plan_report(Parts& parts, const v1::ReportRolloutHostRequest& request) {
  Context& context = parts.context;
  const absl::StatusOr<const Rollout*> named = rollout_with_host(request.rollout(), request.host(), context.fleet);
  if (!named.ok()) return named.status();
  const Rollout& rollout = **named;
  const absl::StatusOr<Revision> seen = revision_seen(request.etag(), context);
  if (request.retry()) return plan_retry(parts, rollout, request.host(), seen);
  const RolloutStep& step = rollout.step(request.host());
  if (absl::Status status = check_report(step, request, context.clock); !status.ok()) return status;

  const bool done = request.state() == RolloutHost::DONE;
  const Calls::Subjects subjects = step_of(rollout, request.host());
  if (request.state() == RolloutHost::READY)
    return unless_overtaken(plan_release(rollout, request.host(), context), subjects, seen, context.fleet);
  Calls::Write write{.transaction = {.conditions = {unchanged(rollout)}},
                     .names = {request.host()},
                     .about = {rollout.name},
                     .detail = done ? "done" : "failed",
                     .decides = {subjects}};
  cluster::RolloutStepRecord next;
  next.set_state(request.state());
  next.set_worker(step.record.worker());
  next.set_reported_at(context.clock.now_ms());
  next.set_awaits_agent(done);
  if (done) {
    keep_halted(write.transaction, rollout, step);
    return_to_service(write.transaction, step, context.fleet, parts.views);
  } else {
    cancel_drain_of(write.transaction, step, context.fleet, parts.views);
    next.set_reason(request.reason());
    next.set_drain(step.record.drain());
    next.set_round(rollout.record.round());
  }
  put_step(write.transaction, rollout, request.host(), next);
  // It may halt the rollout. So no host is begun or taken by a controller that has not seen it.
  if (!done && !rollout.is_over())
    write.transaction.puts.push_back({keys::kRollout + rollout.name, rollout.record.SerializeAsString()});
  return unless_overtaken(std::move(write), subjects, seen, context.fleet);
}

}  // namespace

void Api::start_rollout(const Caller& caller, v1::StartRolloutRequest request, Reply<v1::Rollout> reply) {
  if (absl::Status status = validate_start(request); !status.ok()) return reply(status);
  if (request.dry_run()) {
    const auto select = [this, request] { return hosts_to_maintain(parts_, request); };
    const auto to_drains = [this](const Names& hosts) {
      std::vector<Names> drains;
      for (const Host* host : hosts_to_rehearse(hosts, parts_.context.fleet)) drains.push_back({host->name});
      return drains;
    };
    return dry_run(parts_, std::move(reply), select, to_drains, [this, request](const Names& hosts) {
      v1::Rollout rollout = describe_rollout(request, parts_).rollout();
      rollout.set_spare_percent(parts_.spare_room.percent_without({}));
      return rehearse_rollout(std::move(rollout), hosts, parts_.context, parts_.reports, parts_.views,
                              parts_.spare_room);
    });
  }
  parts_.calls.change(
      {caller, "StartRollout", request}, std::move(reply), [this, request] { return plan_start(parts_, request); },
      [this](const auto& names) { return rollout_of_receipt(parts_, names[0]); });
}

void Api::get_rollout(v1::GetRequest request, Reply<v1::Rollout> reply) {
  parts_.calls.read(std::move(reply), [this, request]() -> absl::StatusOr<v1::Rollout> {
    const Rollout* rollout = parts_.context.fleet.rollout(request.name());
    if (!rollout) return not_found("rollout", request.name());
    return views_of(parts_).details(*rollout);
  });
}

void Api::list_rollouts(v1::Page page, Reply<v1::ListRolloutsResponse> reply) {
  parts_.calls.read(std::move(reply), [this, page] {
    const Fleet& fleet = parts_.context.fleet;
    v1::ListRolloutsResponse response;
    const auto add = [&](const std::string& name) {
      const Rollout* rollout = fleet.rollout(name);
      if (rollout) *response.add_rollouts() = views_of(parts_).summary(*rollout);
      return rollout != nullptr;
    };
    response.set_next_page_token(fill_page(fleet.rollouts(), page, add));
    return response;
  });
}

void Api::list_rollout_hosts(v1::ListRolloutHostsRequest request, Reply<v1::ListRolloutHostsResponse> reply) {
  parts_.calls.read(std::move(reply), [this, request]() -> absl::StatusOr<v1::ListRolloutHostsResponse> {
    const Fleet& fleet = parts_.context.fleet;
    const Rollout* rollout = request.rollout().empty() ? unfinished_rollout(fleet) : fleet.rollout(request.rollout());
    if (!rollout && request.rollout().empty()) return v1::ListRolloutHostsResponse{};
    if (!rollout) return not_found("rollout", request.rollout());
    if (!request.rack().empty() && !rollout->counts_by_rack.contains(request.rack())) {
      return absl::NotFoundError(fmt::format("rollout {} has no host in rack {}", rollout->name, request.rack()));
    }
    v1::ListRolloutHostsResponse response;
    PageBytes bytes;
    const auto add = [&](const std::string& name) {
      const Rollout::Member& member = rollout->members.at(name);
      if (!request.states().empty() && std::ranges::count(request.states(), member.state) == 0) return false;
      if (!request.rack().empty() && request.rack() != member.rack) return false;
      bytes.count(*response.add_hosts() = views_of(parts_).host(*rollout, name));
      return true;
    };
    const bool one_state = request.states_size() == 1 && RolloutHost::State_IsValid(request.states(0));
    response.set_next_page_token(one_state ? fill_page(rollout->hosts_in[request.states(0)], request.page(), add, bytes)
                                           : fill_page(rollout->members, request.page(), add, bytes));
    return response;
  });
}

void Api::update_rollout(const Caller& caller, v1::UpdateRolloutRequest request, Reply<v1::Rollout> reply) {
  if (absl::Status status = validate_update(request); !status.ok()) return reply(status);
  parts_.calls.change(
      {caller, "UpdateRollout", request},
      after_a_fresh_read(parts_.calls, std::move(reply),
                         [this, name = request.name()] { return rollout_of_receipt(parts_, name); }),
      [this, request] { return plan_update(parts_, request); }, [](const auto&) { return v1::Rollout{}; });
}

void Api::pause_rollout(const Caller& caller, v1::ChangeRequest request, Reply<v1::Rollout> reply) {
  set_state(parts_, {caller, "PauseRollout", request}, request, v1::Rollout::PAUSED, std::move(reply));
}

void Api::resume_rollout(const Caller& caller, v1::ChangeRequest request, Reply<v1::Rollout> reply) {
  set_state(parts_, {caller, "ResumeRollout", request}, request, v1::Rollout::RUNNING, std::move(reply));
}

void Api::cancel_rollout(const Caller& caller, v1::ChangeRequest request, Reply<v1::Rollout> reply) {
  set_state(parts_, {caller, "CancelRollout", request}, request, v1::Rollout::CANCELLED, std::move(reply));
}

void Api::take_rollout_host(const Caller& caller, v1::TakeRolloutHostRequest request,
                            Reply<v1::TakeRolloutHostResponse> reply) {
  Checks checks;
  checks.that(request.worker().size() <= kLongestWorker, "the worker's name may be 200 bytes at most; shorten it");
  const uint64_t lease_ms = request.lease_ms();
  checks.that(lease_ms == 0 || (lease_ms >= to_ms(kShortestLease) && lease_ms <= to_ms(kLongestLease)),
              "a lease must be from 1 s to 7 days");
  if (!checks.status().ok()) return reply(checks.status());
  parts_.calls.when_fresh([this, caller, request, reply = std::move(reply)](const absl::Status& status) {
    if (!status.ok()) return reply(status);
    // Idle workers ask often, so a call that finds nothing leaves no receipt.
    const Fleet& fleet = parts_.context.fleet;
    const Rollout* rollout = fleet.rollout(request.rollout());
    if (rollout && !fleet.receipts().contains(request.idempotency_key()) && !parts_.ready_hosts.choose(*rollout))
      return reply(answer_take(parts_, rollout->name, ""));
    parts_.calls.change(
        {caller, "TakeRolloutHost", request}, reply,
        [this, caller, request] { return plan_take(parts_, caller, request); },
        [this, name = request.rollout()](const auto& names) {
          return answer_take(parts_, name, names.empty() ? "" : names[0]);
        });
  });
}

// A renewal is harmless to repeat. It has no receipt, since those of a wide window would push the audit trail out.
void Api::renew_rollout_lease(const Caller& /*caller*/, v1::RenewRolloutLeaseRequest request,
                              Reply<RolloutHost> reply) {
  if (!v1::RolloutWork_IsValid(request.work())) return reply(absl::InvalidArgumentError("work has no such value"));
  parts_.calls.when_fresh([this, request, reply = std::move(reply)](const absl::Status& status) {
    if (!status.ok()) return reply(status);
    absl::StatusOr<store::Transaction> renewal = plan_renewal(parts_.context, request);
    if (!renewal.ok()) return reply(renewal.status());
    parts_.context.commit(*std::move(renewal), [this, request, reply](const store::Outcome& outcome) {
      if (!committed(outcome)) return reply(ask_again("the store did not confirm the renewal; repeat the call"));
      absl::StatusOr<RolloutHost> host = host_view(parts_, request.rollout(), request.host());
      if (const Rollout* rollout = parts_.context.fleet.rollout(request.rollout()); rollout && host.ok())
        host->set_command_time_limit_ms(rollout->stored().limits().command_time_limit_ms());
      reply(std::move(host));
    });
  });
}

void Api::report_rollout_host(const Caller& caller, v1::ReportRolloutHostRequest request, Reply<RolloutHost> reply) {
  Checks checks;
  checks.that(request.retry() || request.state() == RolloutHost::DONE || request.state() == RolloutHost::FAILED ||
                  request.state() == RolloutHost::READY,
              "the state must be DONE, FAILED or READY");
  checks.that(!request.retry() || (request.state() == RolloutHost::PENDING && request.lease().empty()),
              "a retry takes no state and no lease");
  checks.that(!request.force() || request.lease().empty(), "give a lease or force, not both");
  checks.also(validate_reason(request.reason()));
  if (!checks.status().ok()) return reply(checks.status());
  // A host's failure cancels its drain, which its step goes on naming.
  const auto awaited = [&fleet = parts_.context.fleet, request](const cluster::Receipt& /*receipt*/) {
    const Rollout* rollout = fleet.rollout(request.rollout());
    return rollout ? awaited_of_drains({rollout->step(request.host()).record.drain()}, fleet) : "";
  };
  parts_.calls.change(
      {caller, "ReportRolloutHost", request}, std::move(reply),
      [this, request] { return plan_report(parts_, request); },
      [this, request](const auto& /*names*/) { return host_view(parts_, request.rollout(), request.host()); },
      request.state() == RolloutHost::FAILED ? Calls::Awaited(awaited) : nullptr);
}

}  // namespace baton::control
