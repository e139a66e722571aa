// Words the refusals.
#include "control/api/selection.h"

#include "control/requests/calls.h"

namespace baton::control {

absl::StatusOr<const Host*> usable_host(const std::string& name, const Need& need, const Fleet& fleet,
                                        const Placement& placement) {
  const Host* host = fleet.host(name);
  if (!host) return not_found("host", name);
  if (host->cordoned()) {
    const v1::Cordon& cordon = (*host->cordons.begin())->stored();
    return refused("host {} is cordoned by {} ({}); choose another", name, cordon.owner(), cordon.reason());
  }
  if (!host->up()) {
    return refused("host {} is {}; choose another", name, host->record.fenced() ? "fenced" : "unreachable");
  }
  const Placement::Choice choice = placement.consider(*host, need);
  if (!choice.host) return refusal_of(choice.reason, need, name);
  return host;
}

absl::Status refusal_of(v1::Reason reason, const Need& need, const std::string& host) {
  const bool incompatible = reason == v1::REASON_INCOMPATIBLE;
  const v1::Failure failure = no_place(incompatible ? reason : v1::REASON_NO_CAPACITY, need, host);
  return {incompatible ? absl::StatusCode::kFailedPrecondition : absl::StatusCode::kResourceExhausted,
          fmt::format("{}; {}", failure.detail(), failure.advice())};
}

}  // namespace baton::control
