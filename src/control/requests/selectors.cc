// Refuses a selection that is likely not what was meant.
#include "control/requests/selectors.h"

#include <ranges>

#include "control/requests/calls.h"

namespace baton::control {

absl::StatusOr<Names> select_hosts(const v1::HostSelector& selector, const Fleet& fleet) {
  for (const auto& name : selector.hosts()) {
    const Host* host = fleet.host(name);
    if (!host) return not_found("host", name);
    // Whoever names a host may go on to reboot it, so it is never left out in silence.
    if (carries_labels(*host, selector)) continue;
    return absl::NotFoundError(fmt::format("host {0} does not carry those labels; see `baton host show {0}`", name));
  }
  for (const auto& rack : selector.racks()) {
    if (!fleet.hosts_in_rack(rack).empty()) continue;
    return absl::NotFoundError(fmt::format("no host is in rack {}; see `baton host list`", rack));
  }
  Names hosts = matching_hosts(selector, fleet);
  if (!hosts.empty()) return hosts;
  return absl::NotFoundError(fmt::format("no host {}carries those labels; see `baton host list`",
                                         selector.racks().empty() ? "" : "of those racks "));
}

absl::StatusOr<Names> select_hosts_to_cordon(const v1::HostSelector& selector, bool force, const Fleet& fleet) {
  absl::StatusOr<Names> hosts = select_hosts(selector, fleet);
  // One name cannot stand for more than was meant.
  if (!hosts.ok() || force || (selector.hosts_size() == 1 && selector.racks().empty())) return hosts;
  const auto is_left = [&](const Host& host) { return host.in_service() && !hosts->contains(host.name); };
  if (std::ranges::any_of(fleet.hosts() | std::views::values, is_left)) return hosts;
  return refused(
      "that selects every host in service, so no VM could move or be recovered; select fewer, or if you mean it, add "
      "--force");
}

}  // namespace baton::control
