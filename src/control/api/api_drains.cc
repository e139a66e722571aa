// The API's calls on drains.
#include "control/api/dry_run.h"
#include "control/api/steering.h"
#include "control/drain/cordons.h"
#include "control/drain/start.h"
#include "control/migrations/vm_policy.h"
#include "control/orders/pending.h"
#include "control/parts.h"
#include "control/requests/etags.h"
#include "control/requests/paging.h"
#include "control/requests/selectors.h"
#include "control/requests/validation.h"
#include "control/state/keys.h"
#include "control/status/feasibility.h"

namespace baton::control {
namespace {

// Every answer about a drain repeats its selector.
constexpr size_t kLargestSelector = 1 << 20;
constexpr Duration kLongestTimeLimit = 365 * 24h;

// A host that comes to match a finished drain gets its cordon, but keeps its VMs.
std::string advice_on_latecomers(const Cordon& cordon, const Fleet& fleet) {
  for (const std::string& name : cordon.hosts) {
    if (fleet.hosts().at(name).owned == 0) continue;
    return fmt::format("host {0} has VMs that were not the drain's when it finished; to move them, `baton drain {0}`",
                       name);
  }
  return "";
}

// See v1::Drain::places_taken.
uint32_t places_taken(const Drain& drain, const Fleet& fleet) {
  uint32_t running = 0;
  Names awaiting_room;
  for (const std::string& name : fleet.unfinished_migrations()) {
    const v1::Migration& migration = fleet.migration(name)->stored();
    running += migration.drain() == drain.name && migration.state() == v1::Migration::RUNNING;
    const Vm* vm = migration.makes_room_for().empty() ? nullptr : fleet.vm(migration.makes_room_for());
    if (vm && vm->record.migration().empty() && drain.hosts.contains(vm->record.owner()))
      awaiting_room.insert(vm->name);
  }
  return running + awaiting_room.size();
}

v1::Drain view_of(const Drain& drain, const Parts& parts) {
  v1::Drain view = parts.views.of(drain);
  if (view.limits().parallel() != 0 || view.has_zone()) view.set_places_taken(places_taken(drain, parts.context.fleet));
  return view;
}

absl::StatusOr<v1::Drain> drain_named(const Parts& parts, const std::string& name) {
  const Drain* drain = parts.context.fleet.drain(name);
  if (!drain) return not_found("drain", name);
  v1::Drain view = view_of(*drain, parts);
  const Fleet& fleet = parts.context.fleet;
  const Cordon* cordon = fleet.cordon(name);
  if (cordon && !cordon->joined.empty())
    view.set_hosts(with_joined_hosts(*drain, *cordon, parts.context.clock.now_ms()).hosts.size());
  if (cordon && view.state() == v1::Drain::FINISHED) view.set_waiting_for(advice_on_latecomers(*cordon, fleet));
  if (cordon && fleet.removed_hosts() > 0) {
    for (const std::string& each : cordon->hosts) {
      const Host& host = fleet.hosts().at(each);
      view.set_hosts_removed(view.hosts_removed() + host.retired());
      const bool is_fenced = host.record.fenced() && host.accounted_for;
      view.set_hosts_removed_unfenced(view.hosts_removed_unfenced() + (host.retired() && !is_fenced));
    }
  }
  return view;
}

// A receipt outlives the drain that it names.
v1::Drain drain_of_receipt(const Parts& parts, const std::string& name) {
  if (const Drain* drain = parts.context.fleet.drain(name)) return view_of(*drain, parts);
  v1::Drain expired;
  expired.set_name(name);
  expired.set_state(v1::Drain::EXPIRED);
  return expired;
}

// The lowest cap of a host's drains holds, so a late drain could put back one that was raised.
Calls::Subjects caps_on(const Names& hosts) {
  return {"caps of drains", hosts};
}

absl::StatusOr<Calls::Write> plan_start(const Parts& parts, const Caller& caller,
                                        const v1::StartDrainRequest& request) {
  const Context& context = parts.context;
  if (request.has_zone()) {
    if (absl::Status status = require_steering_controllers(parts, "a zone's limits"); !status.ok()) return status;
  }
  absl::StatusOr<NewDrain> drain = plan_drain(request, caller, context);
  if (!drain.ok()) return drain.status();
  const Names& hosts = drain->hosts;
  Calls::Write write{.transaction = std::move(drain->transaction),
                     .names = {drain->name},
                     .about = {hosts.begin(), hosts.end()},
                     .detail = describe(request.overrides())};
  const absl::StatusOr<Revision> seen = revision_seen(request.etag(), context);
  if (absl::Status status = yield_to_later_calls(write, halt_of(hosts), seen, context.fleet); !status.ok())
    return status;
  if (request.limits().cap_bytes_per_s() != 0) {
    if (absl::Status status = yield_to_later_calls(write, caps_on(hosts), seen, context.fleet); !status.ok())
      return status;
  }
  return unless_overtaken(std::move(write), cordons_of(caller.value, hosts), seen, context.fleet);
}

absl::StatusOr<Calls::Write> plan_state(const Parts& parts, const v1::ChangeRequest& request, v1::Drain::State state) {
  const std::string& name = request.name();
  const Drain* drain = parts.context.fleet.drain(name);
  if (!drain) return not_found("drain", name);
  const Calls::Subjects subjects{"drain " + name, {"state"}};
  Calls::Write write{.names = {name}, .decides = {subjects}};
  if (state != v1::Drain::RUNNING) write.decides.push_back(halt_of(drain->hosts));
  if (drain->stored().state() == state) {
    write.transaction.conditions.push_back({.key = keys::kDrain + name, .revision = drain->revision});
    return write;
  }
  if (is_over(drain->stored())) return refused("drain {} is already over; start another", name);
  cluster::DrainRecord record = state == v1::Drain::CANCELLED ? parts.views.cancelled(*drain) : drain->record;
  record.mutable_drain()->set_state(state);
  record.set_generation(parts.context.store.position().generation());
  swap_in(write.transaction, keys::kDrain + name, drain->revision, record);
  const absl::StatusOr<Revision> seen = revision_seen(request.etag(), parts.context);
  if (state == v1::Drain::RUNNING) {
    absl::Status status = yield_to_later_calls(write, halt_of(drain->hosts), seen, parts.context.fleet);
    status.Update(check_share_is_known(drain->stored().zone(), "drain " + name));
    if (!status.ok()) return status;
  }
  return unless_overtaken(std::move(write), subjects, seen, parts.context.fleet);
}

LimitChanges change_limits(v1::DrainLimits& limits, const v1::UpdateDrainRequest& request) {
  LimitChanges changes("drain " + request.name());
  const auto change = [&](const std::string& limit, uint32_t value, void (v1::DrainLimits::*set)(uint32_t)) {
    std::invoke(set, limits, value);
    changes.add(limit, value);
  };
  if (request.has_parallel()) change("parallel", request.parallel(), &v1::DrainLimits::set_parallel);
  if (request.has_per_host()) change("per_host", request.per_host(), &v1::DrainLimits::set_per_host);
  if (request.has_per_rack()) change("per_rack", request.per_rack(), &v1::DrainLimits::set_per_rack);
  if (request.has_cap_bytes_per_s()) {
    limits.set_cap_bytes_per_s(request.cap_bytes_per_s());
    changes.add_cap(request.cap_bytes_per_s());
  }
  return changes;
}

absl::StatusOr<Calls::Write> plan_update(const Context& context, const v1::UpdateDrainRequest& request) {
  const Drain* drain = context.fleet.drain(request.name());
  if (!drain) return not_found("drain", request.name());
  const absl::StatusOr<Revision> seen = revision_seen(request.etag(), context);
  cluster::DrainRecord record = drain->record;
  v1::Drain& stored = *record.mutable_drain();
  if (request.has_zone()) {
    absl::Status status = seen.status();
    status.Update(replace_zone(*stored.mutable_zone(), request.zone(), "drain " + drain->name, context));
    if (!status.ok()) return status;
  } else if (is_over(stored)) {
    return refused("drain {} is already over; start another", drain->name);
  } else if (stored.has_zone() && (request.has_parallel() || request.has_cap_bytes_per_s())) {
    return is_part_of_a_zone("drain " + drain->name);
  }
  const LimitChanges changes = change_limits(*stored.mutable_limits(), request);
  Calls::Write write{.names = {drain->name}, .detail = changes.for_audit()};
  swap_in(write.transaction, keys::kDrain + drain->name, drain->revision, record);
  // The zone's version orders those.
  if (request.has_zone()) return write;
  write.decides = {changes.subjects()};
  if (request.has_cap_bytes_per_s()) write.decides.push_back(caps_on(drain->hosts));
  return unless_overtaken(std::move(write), changes.subjects(), seen, context.fleet);
}

void set_state(Parts& parts, Calls::Request call, const v1::ChangeRequest& request, v1::Drain::State state,
               Reply<v1::Drain> reply) {
  const auto awaited = [&parts](const auto& receipt) {
    return awaited_of_drains({receipt.names(0)}, parts.context.fleet);
  };
  parts.calls.change(
      std::move(call), std::move(reply), [&parts, request, state] { return plan_state(parts, request, state); },
      [&parts](const auto& names) { return drain_of_receipt(parts, names[0]); },
      state == v1::Drain::CANCELLED ? Calls::Awaited(awaited) : nullptr);
}

}  // namespace

void Api::start_drain(const Caller& caller, v1::StartDrainRequest request, Reply<v1::Drain> reply) {
  absl::Status status = validate(request.selector());
  status.Update(validate(request.settings()));
  status.Update(validate_rate("cap_bytes_per_s", request.limits().cap_bytes_per_s()));
  status.Update(validate_reason(request.reason()));
  if (request.has_zone()) status.Update(validate(request.zone()));
  if (request.selector().ByteSizeLong() > kLargestSelector) {
    status.Update(absl::InvalidArgumentError("the selector takes more than 1 MiB; select by rack or by label"));
  }
  if (request.limits().time_limit_ms() > to_ms(kLongestTimeLimit)) {
    status.Update(absl::InvalidArgumentError("the time limit may be a year at most"));
  }
  if (!status.ok()) return reply(status);
  if (request.dry_run()) {
    const auto select = [this, request] {
      return select_hosts_to_cordon(request.selector(), request.force(), parts_.context.fleet);
    };
    const auto to_drains = [](const Names& hosts) { return std::array{hosts}; };
    return dry_run(parts_, std::move(reply), select, to_drains, [this, request](const Names& hosts) {
      const v1::Drain drain = describe_drain(request, hosts);
      Feasibility feasibility(drain, hosts, parts_.context, parts_.reports);
      return parts_.views.rehearsal(drain, hosts, feasibility);
    });
  }
  parts_.calls.change(
      {caller, "StartDrain", request}, std::move(reply),
      [this, caller, request] { return plan_start(parts_, caller, request); },
      [this](const auto& names) { return drain_of_receipt(parts_, names[0]); },
      // Its cordon has its name.
      [this](const auto& receipt) { return awaited_of_cordon(receipt.names(0), parts_.context.fleet); });
}

void Api::get_drain(v1::GetRequest request, Reply<v1::Drain> reply) {
  parts_.calls.read(std::move(reply), [this, request] { return drain_named(parts_, request.name()); });
}

void Api::list_drains(v1::ListDrainsRequest request, Reply<v1::ListDrainsResponse> reply) {
  parts_.calls.read(std::move(reply), [this, request] {
    const Fleet& fleet = parts_.context.fleet;
    v1::ListDrainsResponse response;
    // One drain can take megabytes.
    PageBytes bytes{.enough = 256 << 10};
    const auto add = [&](const std::string& name) {
      const Drain& drain = *fleet.drain(name);
      if (!request.states().empty() && std::ranges::count(request.states(), drain.stored().state()) == 0) return false;
      if (!request.zone_id().empty() && drain.stored().zone().id() != request.zone_id()) return false;
      bytes.count(*response.add_drains() = parts_.views.of(drain));
      return true;
    };
    const auto is_unfinished = [](int state) { return state == v1::Drain::RUNNING || state == v1::Drain::PAUSED; };
    response.set_next_page_token(!request.states().empty() && std::ranges::all_of(request.states(), is_unfinished)
                                     ? fill_page(fleet.unfinished_drains(), request.page(), add, bytes)
                                     : fill_page(fleet.drains(), request.page(), add, bytes));
    return response;
  });
}

void Api::update_drain(const Caller& caller, v1::UpdateDrainRequest request, Reply<v1::Drain> reply) {
  v1::DrainLimits limits;
  if (change_limits(limits, request).empty() && !request.has_zone()) {
    return reply(absl::InvalidArgumentError(
        "there is nothing to change; give parallel, per_host, per_rack or cap_bytes_per_s, or 0 for no limit"));
  }
  absl::Status status = validate_rate("cap_bytes_per_s", request.cap_bytes_per_s());
  if (request.has_zone()) status.Update(validate(request.zone()));
  if (!status.ok()) return reply(status);
  parts_.calls.change(
      {caller, "UpdateDrain", request},
      after_a_fresh_read(parts_.calls, std::move(reply),
                         [this, name = request.name()] { return drain_of_receipt(parts_, name); }),
      [this, request] { return plan_update(parts_.context, request); }, [](const auto&) { return v1::Drain{}; });
}

void Api::pause_drain(const Caller& caller, v1::ChangeRequest request, Reply<v1::Drain> reply) {
  set_state(parts_, {caller, "PauseDrain", request}, request, v1::Drain::PAUSED, std::move(reply));
}

void Api::resume_drain(const Caller& caller, v1::ChangeRequest request, Reply<v1::Drain> reply) {
  set_state(parts_, {caller, "ResumeDrain", request}, request, v1::Drain::RUNNING, std::move(reply));
}

void Api::cancel_drain(const Caller& caller, v1::ChangeRequest request, Reply<v1::Drain> reply) {
  set_state(parts_, {caller, "CancelDrain", request}, request, v1::Drain::CANCELLED, std::move(reply));
}

}  // namespace baton::control
