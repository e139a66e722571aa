// By name, rack or label.
#include "control/api/selection.h"

#include <algorithm>

#include "control/requests/calls.h"

namespace baton::control {

Names matching_hosts(const v1::HostSelector& selector, const Fleet& fleet) {
  Names hosts;
  for (const auto& name : selector.hosts()) {
    if (fleet.host(name)) hosts.insert(name);
  }
  for (const auto& rack : Names{selector.racks().begin(), selector.racks().end()}) {
    hosts.insert(fleet.hosts_in_rack(rack).begin(), fleet.hosts_in_rack(rack).end());
  }
  if (selector.labels().empty()) return hosts;
  for (const auto& [name, host] : fleet.hosts()) {
    const auto carries = [&labels = host.spec().labels()](const auto& wanted) {
      const auto label = labels.find(wanted.first);
      return label != labels.end() && label->second == wanted.second;
    };
    if (host.retired()) continue;
    if (std::all_of(selector.labels().begin(), selector.labels().end(), carries)) hosts.insert(hosts.end(), name);
  }
  return hosts;
}

absl::StatusOr<Names> select_hosts(const v1::HostSelector& selector, const Fleet& fleet) {
  for (const auto& name : selector.hosts()) {
    if (!fleet.host(name)) return not_found("host", name);
  }
  for (const auto& rack : selector.racks()) {
    if (!fleet.hosts_in_rack(rack).empty()) continue;
    return absl::NotFoundError(fmt::format("no host is in rack {}; see `baton host list`", rack));
  }
  v1::HostSelector labels;
  *labels.mutable_labels() = selector.labels();
  Names hosts = matching_hosts(selector, fleet);
  if (hosts.empty() || (!labels.labels().empty() && matching_hosts(labels, fleet).empty())) {
    return absl::NotFoundError("no host carries those labels; see `baton host list`");
  }
  return hosts;
}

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
  if (!placement.consider(*host, need).host) return refusal_of(placement.explain(*host, need));
  return host;
}

absl::Status refusal_of(const v1::Failure& failure) {
  const bool incompatible = failure.reason() == v1::REASON_INCOMPATIBLE;
  return {incompatible ? absl::StatusCode::kFailedPrecondition : absl::StatusCode::kResourceExhausted,
          fmt::format("{}; {}", failure.detail(), failure.advice())};
}

}  // namespace baton::control
