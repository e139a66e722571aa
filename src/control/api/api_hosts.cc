// The API's calls on hosts, and the audit trail.
#include <absl/strings/numbers.h>

#include "control/api/selection.h"
#include "control/hosts/fenced_runs.h"
#include "control/parts.h"
#include "control/requests/etags.h"
#include "control/requests/paging.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

// A heartbeat from just before the power was cut may be on its way through the controllers for this long.
constexpr Duration kHeartbeatsLinger = 1s;

absl::StatusOr<v1::Host> host_named(const Parts& parts, const std::string& name) {
  const Host* host = parts.context.fleet.host(name);
  if (!host) return not_found("host", name);
  return parts.views.of(*host);
}

// A fence that was held up may arrive after the host's removal, and must not take that back. But a removed host is
// listed again if the fence is news, since fence and removal together take its vote away.
bool stays_removed(const Host& host, const Parts& parts) {
  if (!host.accounted_for || parts.reports.refused_agent(host.name)) return false;
  const auto& quorum = parts.context.fleet.quorum();
  const bool votes = std::ranges::count(quorum.voters(), host.name) + std::ranges::count(quorum.next(), host.name) > 0;
  return host.record.fenced() || !votes;
}

// The planner draws the consequences, so they follow even if this controller dies now.
absl::StatusOr<Calls::Write> plan_fence(Parts& parts, const v1::FenceHostRequest& request, Time arrived) {
  if (is_named_only_by_a_claim(request.name(), request.run(), parts.context, parts.reports)) {
    return Calls::Write{.transaction = fence_lost_run(request.name(), request.run(), parts.context),
                        .names = {request.name()}};
  }
  const Host* host = parts.context.fleet.host(request.name());
  if (!host) return not_found("host", request.name());
  if (request.run() == 0) return absl::InvalidArgumentError("name the run that is powered off, as GetHost gave it");
  if (request.run() != host->record.run()) {
    return refused("host {} is on run {}, not {}; check that it is really powered off", host->name, host->record.run(),
                   request.run());
  }
  // A restore brings back the number of a run that has ended, and forgets the one that followed it.
  if (!host->accounted_for && request.etag() != etag_of(*host, parts.context)) return has_changed("host", host->name);
  if (host->up() || parts.sessions.attached(host->name)) {
    if (parts.reports.of_host(host->name).heard_at > arrived + kHeartbeatsLinger) {
      return refused(
          "run {1} of host {0} is still heard, so it is not powered off. If it was taken over, first `baton revoke "
          "host:{0}`",
          host->name, request.run());
    }
    parts.gossiper.ask_to_listen_for(*host);
    return not_yet(fmt::format("host {} is not yet known to be silent; repeat the call", host->name));
  }
  cluster::HostRecord record = host->record;
  record.set_fenced(true);
  record.set_fenced_in(parts.context.store.position().timeline());
  record.set_generation(parts.context.store.position().generation());
  if (!stays_removed(*host, parts)) record.set_removed(false);
  Calls::Write write{.transaction = {.puts = {{keys::kRun + host->name, keys::kFenced}}}, .names = {host->name}};
  swap_in(write.transaction, keys::kHost + host->name, host->revision, record);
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
  parts_.calls.read(std::move(reply), [this, request] {
    const Fleet& fleet = parts_.context.fleet;
    v1::ListHostsResponse response;
    PageBytes bytes;
    const auto add = [&](const std::string& name) {
      const Host* host = fleet.host(name);
      // Nothing else in the list would show why a machine cannot join under that name.
      const bool wanted = parts_.reports.refused_agent(name) && request.cordon().empty() && !request.only_cordoned();
      if (!host || (host->retired() && !wanted) || (request.only_cordoned() && !host->cordoned())) return false;
      if (!request.cordon().empty() && !has_cordon(*host, request.cordon())) return false;
      bytes.count(*response.add_hosts() = parts_.views.of(*host));
      return true;
    };
    response.set_next_page_token(
        request.selector().ByteSizeLong() == 0
            ? fill_page(fleet.hosts(), request.page(), add, bytes)
            : fill_page(matching_hosts(request.selector(), fleet), request.page(), add, bytes));
    return response;
  });
}

void Api::fence_host(const Caller& caller, v1::FenceHostRequest request, Reply<v1::Host> reply) {
  auto plan = [this, request, arrived = parts_.context.now()] { return plan_fence(parts_, request, arrived); };
  parts_.calls.change({caller, "FenceHost", request}, std::move(reply), std::move(plan),
                      [this](const auto& names) { return host_named(parts_, names[0]); });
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
