// How a dry run of a drain or a rollout is answered: once hosts have looked at their storage and real guests.
#pragma once

#include "control/parts.h"

namespace baton::control {

// `select` gives the hosts, or a refusal. `to_drains` gives those of each drain that is to be rehearsed, and `rehearse`
// makes the answer.
template <typename Response>
void dry_run(Parts& parts, Reply<Response> reply, auto select, auto to_drains, auto rehearse) {
  parts.calls.when_fresh([=, &parts, reply = std::move(reply)](const absl::Status& status) {
    const absl::StatusOr<Names> hosts = status.ok() ? select() : status;
    if (!hosts.ok()) return reply(hosts.status());
    Names sources;
    Names destinations;
    for (const Names& drained : to_drains(*hosts)) {
      sources.insert(drained.begin(), drained.end());
      destinations.merge(parts.views.destinations_in_rehearsal(drained));
    }
    // A host's record is never erased, so these outlast the wait.
    parts.inspections.inspect_vms_of(sources, std::move(destinations), [=, hosts = *hosts] { reply(rehearse(hosts)); });
  });
}

}  // namespace baton::control
