// The API's calls on drains.
#include "control/api/dry_run.h"
#include "control/bandwidth/bandwidth.h"
#include "control/drain/cordons.h"
#include "control/drain/start.h"
#include "control/migrations/vm_policy.h"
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

absl::StatusOr<v1::Drain> drain_named(const Parts& parts, const std::string& name) {
  const Drain* drain = parts.context.fleet.drain(name);
  if (!drain) return not_found("drain", name);
  v1::Drain view = parts.views.of(*drain);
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
  if (const Drain* drain = parts.context.fleet.drain(name)) return parts.views.of(*drain);
  v1::Drain expired;
  expired.set_name(name);
  expired.set_state(v1::Drain::EXPIRED);
  return expired;
}

// The lowest cap of a host's drains holds, so a late drain could put back one that was raised.
Calls::Subjects caps_on(const Names& hosts) {
  return {"caps of drains", hosts};
}

absl::StatusOr<Calls::Write> plan_start(Context& context, const Caller& caller, const v1::StartDrainRequest& request) {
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
    if (!status.ok()) return status;
  }
  return unless_overtaken(std::move(write), subjects, seen, parts.context.fleet);
}

absl::StatusOr<Calls::Write> plan_drain_cap(const Context& context, const v1::UpdateDrainRequest& request) {
  const Drain* drain = context.fleet.drain(request.name());
  if (!drain) return not_found("drain", request.name());
  if (is_over(drain->stored())) return refused("drain {} is already over; start another", drain->name);
  cluster::DrainRecord record = drain->record;
  record.mutable_drain()->mutable_limits()->set_cap_bytes_per_s(request.cap_bytes_per_s());
  const Calls::Subjects subjects{"drain " + drain->name, {"cap"}};
  Calls::Write write{.names = {drain->name},
                     .detail = audit_text("cap", request.cap_bytes_per_s()),
                     .decides = {subjects, caps_on(drain->hosts)}};
  swap_in(write.transaction, keys::kDrain + drain->name, drain->revision, record);
  return unless_overtaken(std::move(write), subjects, revision_seen(request.etag(), context), context.fleet);
}

void set_state(Parts& parts, Calls::Request call, const v1::ChangeRequest& request, v1::Drain::State state,
               Reply<v1::Drain> reply) {
  parts.calls.change(
      std::move(call), std::move(reply), [&parts, request, state] { return plan_state(parts, request, state); },
      [&parts](const auto& names) { return drain_of_receipt(parts, names[0]); });
}

}  // namespace

void Api::start_drain(const Caller& caller, v1::StartDrainRequest request, Reply<v1::Drain> reply) {
  absl::Status status = validate(request.selector());
  status.Update(validate(request.settings()));
  status.Update(validate_rate("cap_bytes_per_s", request.limits().cap_bytes_per_s()));
  status.Update(validate_reason(request.reason()));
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
    return dry_run(parts_, std::move(reply), select, std::identity{}, [this, request](const Names& hosts) {
      const v1::Drain drain = describe_drain(request, hosts);
      Feasibility feasibility(drain, hosts, parts_.context, parts_.reports);
      return parts_.views.rehearsal(drain, hosts, feasibility);
    });
  }
  parts_.calls.change(
      {caller, "StartDrain", request}, std::move(reply),
      [this, caller, request] { return plan_start(parts_.context, caller, request); },
      [this](const auto& names) { return drain_of_receipt(parts_, names[0]); });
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
  if (!request.has_cap_bytes_per_s()) {
    return reply(absl::InvalidArgumentError("there is nothing to change; give cap_bytes_per_s, or 0 for no cap"));
  }
  if (absl::Status status = validate_rate("cap_bytes_per_s", request.cap_bytes_per_s()); !status.ok()) {
    return reply(status);
  }
  parts_.calls.change(
      {caller, "UpdateDrain", request}, std::move(reply),
      [this, request] { return plan_drain_cap(parts_.context, request); },
      [this](const auto& names) { return drain_of_receipt(parts_, names[0]); });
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
