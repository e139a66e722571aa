// The API's calls on hosts, and the audit trail.
#include <absl/strings/numbers.h>

#include "control/fencing/fence.h"
#include "control/parts.h"
#include "control/requests/etags.h"
#include "control/requests/paging.h"
#include "control/requests/selectors.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

constexpr size_t kMostFencesInACall = 1000;

v1::Host view_of(const Parts& parts, const Host& host) {
  v1::Host view = parts.views.of(host);
  if (parts.power.table.has_devices(host)) *view.mutable_power() = parts.power.table.view_of(host);
  return view;
}

absl::StatusOr<v1::Host> host_named(const Parts& parts, const std::string& name) {
  const Host* host = parts.context.fleet.host(name);
  if (!host) return not_found("host", name);
  return view_of(parts, *host);
}

// Nothing else in a list would show why a machine cannot join under the name of a removed host.
bool is_listed(const Host& host, const Reports& reports) {
  return !host.retired() || reports.refused_agent(host.name);
}

// An index that has every match, or null.
const Names* candidates(const v1::ListHostsRequest& request, const Fleet& fleet) {
  if (const Cordon* cordon = fleet.cordon(request.cordon())) return &cordon->hosts;
  if (request.states().empty() || std::ranges::count(request.states(), v1::Host::UP) > 0) return nullptr;
  const bool only_fenced = std::ranges::count(request.states(), v1::Host::FENCED) == request.states_size();
  return only_fenced ? &fleet.fenced_hosts() : &fleet.hosts_not_up();
}

absl::StatusOr<Names> hosts_to_list(const v1::ListHostsRequest& request, const Parts& parts) {
  const Fleet& fleet = parts.context.fleet;
  if (!request.strict()) return matching_hosts(request.selector(), fleet);
  for (const std::string& name : request.selector().hosts()) {
    const Host* host = fleet.host(name);
    if (host && !is_listed(*host, parts.reports)) return not_found("host", name);
  }
  return select_hosts(request.selector(), fleet);
}

absl::StatusOr<Calls::Write> plan_fences(Parts& parts, const v1::FenceHostsRequest& request, Time arrived) {
  const Context& context = parts.context;
  if (request.selector().ByteSizeLong() == 0) return absl::InvalidArgumentError("name some hosts, racks or labels");
  const absl::StatusOr<Names> hosts = select_hosts(request.selector(), context.fleet);
  if (!hosts.ok()) return hosts.status();
  if (hosts->size() > kMostFencesInACall) {
    return absl::InvalidArgumentError(fmt::format("one call may fence at most {} hosts, not {}; select fewer at a time",
                                                  kMostFencesInACall, hosts->size()));
  }
  Calls::Write write;
  absl::Status wait;
  for (const std::string& name : *hosts) {
    const Host& host = *context.fleet.host(name);
    if (host.record.fenced() && host.accounted_for) continue;
    v1::FenceHostRequest one;
    one.set_name(name);
    one.set_run(host.record.run());
    one.set_etag(etag_of(host, context));
    if (!request.etags().contains(name) || request.etags().at(name) != one.etag()) return has_changed("host", name);
    const auto fence = plan_fence(one, arrived, context, {parts.sessions, parts.reports, parts.gossiper});
    if (!fence.ok() && is_final(fence.status())) return fence.status();
    wait.Update(fence.status());
    if (!fence.ok()) continue;
    write.names.push_back(name);
    std::ranges::copy(fence->conditions, std::back_inserter(write.transaction.conditions));
    std::ranges::copy(fence->puts, std::back_inserter(write.transaction.puts));
  }
  if (!wait.ok()) return wait;
  return write;
}

// It is no word that the host is powered off. Should its agent call after all, that starts again and joins anew.
absl::StatusOr<Calls::Write> plan_remove(const Parts& parts, const v1::ChangeRequest& request) {
  const Context& context = parts.context;
  const std::string& name = request.name();
  const Host* host = context.fleet.host(name);
  if (!host) return not_found("host", name);
  const bool votes = std::ranges::count(context.fleet.quorum().voters(), name) > 0;
  // The VMs of a fenced voter that have no room must not keep those that have from starting.
  if (host->record.fenced() && !host->vms.empty() && !votes && !host->record.removed()) {
    return refused("host {} is not empty; its VMs leave once other hosts have room for them", name);
  }
  if (!host->record.fenced() && (!host->vms.empty() || !unrecorded_on(*host, context).empty())) {
    return refused("host {0} is not empty; drain it, or if it is powered off for good, `baton host fence {0}`", name);
  }
  if (host->up()) return refused("host {} is up; stop its agent, and repeat this once it is unreachable", name);
  if (!host->accounted_for && !host->record.removed()) {
    return refused(
        "host {0} has not said which VMs it runs since the store was restored; if it is powered off, first "
        "`baton host fence {0}`",
        name);
  }
  // It may run a VM that the store has lost the move of.
  if (context.awaits_majority() && !host->record.fenced() && !host->record.removed()) {
    return refused(
        "too few hosts have attached to show that the records of host {0} are the latest; if it is powered off, first "
        "`baton host fence {0}`",
        name);
  }
  if (!host->record.fenced() && !host->record.removed() && parts.quorum.needs_fence_to_remove(name)) {
    return refused(
        "host {0} is a voter, and too few of the others are up to replace it; bring them back, or if it is powered off "
        "for good, first `baton host fence {0}`",
        name);
  }
  if (request.etag() != etag_of(*host, context)) return has_changed("host", name);
  cluster::HostRecord record = host->record;
  record.set_removed(true);
  record.clear_instances();
  Calls::Write write{.names = {name}};
  swap_in(write.transaction, keys::kHost + name, host->revision, record);
  // A machine that joins under this name may be cabled otherwise.
  if (const Revision devices = parts.power.table.of(*host).revision; devices != 0)
    swap_in(write.transaction, keys::kPower + name, devices, cluster::PowerRecord{});
  return write;
}

// The token is the order and key of the last entry shown.
absl::StatusOr<v1::ListAuditResponse> audit_page(const Fleet& fleet, const cluster::ClusterRecord& cluster,
                                                 const v1::Page& page) {
  const Fleet::Timeline& receipts = fleet.receipts_by_age();
  auto next = receipts.end();
  if (!page.token().empty()) {
    const size_t space = page.token().find(' ');
    uint64_t order = 0;
    if (space == std::string::npos || !absl::SimpleAtoi(page.token().substr(0, space), &order)) {
      return absl::InvalidArgumentError("the page token is not one that ListAudit gave out");
    }
    next = receipts.lower_bound({order, page.token().substr(space + 1)});
  }
  v1::ListAuditResponse response;
  size_t left = page_size(page);
  for (; left > 0 && next != receipts.begin(); --left) {
    *response.add_entries() = fleet.receipts().at((--next)->second).record.entry();
  }
  if (left > 0) {
    if (cluster.has_creation()) *response.add_entries() = cluster.creation();
  } else if (next != receipts.begin() || cluster.has_creation()) {
    response.set_next_page_token(fmt::format("{} {}", next->first, next->second));
  }
  return response;
}

}  // namespace

void Api::get_host(v1::GetRequest request, Reply<v1::Host> reply) {
  parts_.calls.read(std::move(reply), [this, request] { return host_named(parts_, request.name()); });
}

void Api::list_hosts(v1::ListHostsRequest request, Reply<v1::ListHostsResponse> reply) {
  parts_.calls.read(std::move(reply), [this, request]() -> absl::StatusOr<v1::ListHostsResponse> {
    const Fleet& fleet = parts_.context.fleet;
    v1::ListHostsResponse response;
    PageBytes bytes;
    const auto add = [&](const std::string& name) {
      const Host* host = fleet.host(name);
      if (!host || !is_listed(*host, parts_.reports)) return false;
      const bool by_cordon = request.only_cordoned() || !request.cordon().empty();
      if (by_cordon && (host->retired() || !host->cordoned())) return false;
      if (!request.cordon().empty() && !has_cordon(*host, request.cordon())) return false;
      if (!request.states().empty() && std::ranges::count(request.states(), Views::state_of(*host)) == 0) return false;
      bytes.count(*response.add_hosts() = view_of(parts_, *host));
      return true;
    };
    if (request.selector().ByteSizeLong() == 0) {
      const auto fill_from = [&](const auto& candidates) { return fill_page(candidates, request.page(), add, bytes); };
      const Names* few = candidates(request, fleet);
      response.set_next_page_token(few                       ? fill_from(*few)
                                   : request.only_cordoned() ? fill_from(fleet.cordoned_hosts())
                                                             : fill_from(fleet.hosts()));
      return response;
    }
    // Only the first page can be refused.
    if (has_only_labels(request.selector()) && (!request.strict() || !request.page().token().empty())) {
      const auto add_if_labelled = [&](const std::string& name) {
        const Host& host = *fleet.host(name);
        return !host.retired() && carries_labels(host, request.selector()) && add(name);
      };
      const Names& labelled = fleet.hosts_that_may_match(request.selector());
      response.set_next_page_token(fill_page(labelled, request.page(), add_if_labelled, bytes));
      return response;
    }
    const absl::StatusOr<Names> hosts = hosts_to_list(request, parts_);
    if (!hosts.ok()) return hosts.status();
    response.set_next_page_token(fill_page(*hosts, request.page(), add, bytes));
    return response;
  });
}

void Api::fence_host(const Caller& caller, v1::FenceHostRequest request, Reply<v1::Host> reply) {
  auto plan = [this, request, arrived = parts_.context.now()]() -> absl::StatusOr<Calls::Write> {
    auto fence = plan_fence(request, arrived, parts_.context, {parts_.sessions, parts_.reports, parts_.gossiper});
    if (!fence.ok()) return fence.status();
    return Calls::Write{.transaction = *std::move(fence), .names = {request.name()}};
  };
  parts_.calls.change({caller, "FenceHost", request}, std::move(reply), std::move(plan),
                      [this](const auto& names) { return host_named(parts_, names[0]); });
}

void Api::fence_hosts(const Caller& caller, v1::FenceHostsRequest request, Reply<v1::FenceHostsResponse> reply) {
  parts_.calls.change(
      {caller, "FenceHosts", request}, std::move(reply),
      [this, request, arrived = parts_.context.now()] { return plan_fences(parts_, request, arrived); },
      [](const auto& names) {
        v1::FenceHostsResponse response;
        *response.mutable_hosts() = names;
        return response;
      });
}

void Api::remove_host(const Caller& caller, v1::ChangeRequest request, Reply<v1::Host> reply) {
  parts_.calls.change(
      {caller, "RemoveHost", request}, std::move(reply), [this, request] { return plan_remove(parts_, request); },
      [this](const auto& names) { return host_named(parts_, names[0]); });
}

void Api::list_audit(v1::Page page, Reply<v1::ListAuditResponse> reply) {
  parts_.calls.read(std::move(reply),
                    [this, page] { return audit_page(parts_.context.fleet, parts_.context.store.record(), page); });
}

}  // namespace baton::control
