// Checks that the run is the host's latest and is silent, and marks its record.
#include "control/fencing/fence.h"

#include "control/hosts/fenced_runs.h"
#include "control/requests/calls.h"
#include "control/requests/etags.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

// A heartbeat from just before the power was cut may be on its way through the controllers for this long.
constexpr Duration kHeartbeatsLinger = 1s;

// A fence that was held up may arrive after the host's removal, and must not take that back. But a removed host is
// listed again if the fence is news, since fence and removal together take its vote away.
bool stays_removed(const Host& host, const Fleet& fleet, const Reports& reports) {
  if (!host.accounted_for || reports.refused_agent(host.name)) return false;
  const auto& quorum = fleet.quorum();
  const bool votes = std::ranges::count(quorum.voters(), host.name) + std::ranges::count(quorum.next(), host.name) > 0;
  return host.record.fenced() || !votes;
}

}  // namespace

absl::StatusOr<store::Transaction> plan_fence(const v1::FenceHostRequest& request, Time off_since,
                                              const Context& context, const SignsOfLife& signs) {
  if (is_named_only_by_a_claim(request.name(), request.run(), context, signs.reports)) {
    return fence_lost_run(request.name(), request.run(), context);
  }
  const Host* host = context.fleet.host(request.name());
  if (!host) return not_found("host", request.name());
  if (request.run() == 0) return absl::InvalidArgumentError("name the run that is powered off, as GetHost gave it");
  if (request.run() != host->record.run()) {
    return refused("host {} is on run {}, not {}; check that it is really powered off", host->name, host->record.run(),
                   request.run());
  }
  // A restore brings back the number of a run that has ended, and forgets the one that followed it.
  if (!host->accounted_for && request.etag() != etag_of(*host, context)) return has_changed("host", host->name);
  if (host->up() || signs.sessions.attached(host->name)) {
    if (signs.reports.of_host(host->name).heard_at > off_since + kHeartbeatsLinger) {
      return refused(
          "run {1} of host {0} is still heard, so it is not powered off. If it was taken over, first `baton revoke "
          "host:{0}`",
          host->name, request.run());
    }
    signs.gossiper.ask_to_listen_for(*host);
    return not_yet(fmt::format("host {} is not yet known to be silent; repeat the call", host->name));
  }
  cluster::HostRecord record = host->record;
  record.clear_fenced_through();
  if (!stays_removed(*host, context.fleet, signs.reports)) record.set_removed(false);
  return fence_write(*host, std::move(record), context);
}

store::Transaction fence_write(const Host& host, cluster::HostRecord record, const Context& context) {
  record.set_fenced(true);
  record.set_fenced_in(context.store.position().timeline());
  record.set_generation(context.store.position().generation());
  store::Transaction transaction{.puts = {{keys::kRun + host.name, keys::kFenced}}};
  swap_in(transaction, keys::kHost + host.name, host.revision, record);
  return transaction;
}

}  // namespace baton::control
