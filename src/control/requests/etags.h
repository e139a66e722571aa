// A request may arrive late. An etag says what its sender saw, so that one which no longer fits can be refused.
#pragma once

#include <absl/status/statusor.h>

#include <limits>

#include "control/state/context.h"

namespace baton::control {

// What operators have done while a caller waited.
struct Meanwhile {
  bool cannot_tell = false;
  // The last revision before all of their calls.
  Revision before = std::numeric_limits<Revision>::max();
  // The VMs that they have created or recovered, or of which they have adopted or ended a copy.
  Names renewed;
};
Meanwhile look_back(Duration waited, const Context& context);

// See Cluster.etag, Host.etag and Vm.etag in api.proto, and GetRequest.decided_at for `waited`.
std::string etag_of_cluster(const Context& context, Duration waited = {});
std::string etag_of(const Host& host, const Context& context);
std::string etag_of(const Vm& vm, const Context& context, const Meanwhile& meanwhile = {});
std::string etag_of(const std::string& host, const cluster::Copy& copy, const Context& context,
                    const Meanwhile& meanwhile);

// The receipts of so long are few enough to go through. A caller that has waited longer gets an etag that never fits.
inline constexpr Duration kLongestLookBack = 1h;
// See Cluster.now.
v1::Instant instant_now(const Context& context);
// ABORTED if the instant is another controller's.
absl::StatusOr<Duration> time_since(const v1::Instant& instant, const Context& context);
// How long ago, at most, the request's sender decided on its change.
absl::StatusOr<Duration> waited_for(const auto& request, const Context& context) {
  if (request.has_decided_at()) return time_since(request.decided_at(), context);
  return from_ms(std::min<uint64_t>(request.waited_ms(), to_ms(kLongestLookBack)));
}

// Whether the etag is one that this VM has had in this generation.
bool is_of_same_vm(const std::string& etag, const Vm& vm, const Context& context);
// Nothing has changed in its record since, except that another agent may have reported the same process.
bool is_unchanged(const std::string& etag, const Vm& vm, const Context& context);
// The revision that a Cluster.etag stands for. It is refused if the store has lost that moment, or if the receipts of
// the calls since may have expired.
absl::StatusOr<Revision> revision_seen(const std::string& etag, const Context& context);
// The same for a Vm.etag, which is refused unless it is of this VM. It expires only once the VM's record has changed.
absl::StatusOr<Revision> revision_seen(const std::string& etag, const Vm& vm, const Context& context);
// The same for the etag of an unrecorded copy, which is refused if that or the recorded VM has changed.
absl::StatusOr<Revision> revision_seen(const std::string& etag, const std::string& host, const cluster::Copy& copy,
                                       const Context& context);
// The refusal of a request whose etag does not fit. `kind` is "VM", "host" and so on.
absl::Status has_changed(std::string_view kind, const std::string& name);

}  // namespace baton::control
