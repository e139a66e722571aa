// Words the refusals.
#include "control/api/selection.h"

#include "control/placement/reasons.h"
#include "control/requests/calls.h"

namespace baton::control {

absl::StatusOr<const Host*> usable_host(const std::string& name, const Wish& wish, const Fleet& fleet,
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
  if (!placement.consider(*host, wish.need).host) return refusal_of(placement.explain(*host, wish.need));
  if (wish.rivals.near(*host)) return refusal_of(is_beside(wish.rivals, *host));
  return host;
}

absl::Status refusal_of(const v1::Failure& failure) {
  const bool incompatible = failure.reason() == v1::REASON_INCOMPATIBLE;
  return {incompatible ? absl::StatusCode::kFailedPrecondition : absl::StatusCode::kResourceExhausted,
          fmt::format("{}; {}", failure.detail(), failure.advice())};
}

}  // namespace baton::control
