// Tries the reserve and the fullest hosts, and changes nothing.
#include "control/rollout/rehearsal.h"

#include "control/hosts/unrecorded.h"
#include "control/requests/calls.h"
#include "control/status/feasibility.h"

namespace baton::control {
namespace {

// A dry run holds up the controller's one thread.
constexpr size_t kMostRehearsed = 1000;
constexpr int kMostLastResorts = 1000;

}  // namespace

absl::Status check_reserve(const v1::RolloutLimits& limits, const Names& hosts, SpareRoom& spare_room,
                           const Names& out) {
  double most = 0;
  for (const std::string& host : hosts) {
    most = std::max(most, spare_room.percent_without({host}, {}, out));
    if (most >= limits.reserve_percent()) return absl::OkStatus();
  }
  return refused(
      "a reserve of {}% cannot be kept: with one host out, {}% of the fleet is free at most; lower the "
      "reserve, or add hosts",
      limits.reserve_percent(), static_cast<int>(most));
}

std::string why_reserve_holds_back(const std::string& host, uint32_t reserve_percent, SpareRoom& spare_room) {
  const double percent = spare_room.percent_without({host});
  if (percent >= reserve_percent) return "";
  return fmt::format("{}% must stay free, and with {} out only {}% would be", reserve_percent, host,
                     static_cast<int>(percent));
}

std::string why_copy_holds_back(const Host& host, const Context& context) {
  for (const cluster::Copy& copy : unrecorded_on(host, context)) {
    if (!copy.end()) return fmt::format("VM {}: {}", copy.vm(), advice_on(host.name, copy, context));
  }
  return "";
}

std::vector<const Host*> hosts_to_rehearse(const Names& hosts, const Fleet& fleet) {
  std::vector<const Host*> fullest;
  for (const std::string& name : hosts) fullest.push_back(fleet.host(name));
  std::ranges::stable_sort(fullest, std::greater{}, &Host::taken);
  fullest.resize(std::min(fullest.size(), kMostRehearsed));
  return fullest;
}

v1::Rollout rehearse_rollout(v1::Rollout rollout, const Names& hosts, const Context& context, const Reports& reports,
                             const Views& views, SpareRoom& spare_room) {
  const Fleet& fleet = context.fleet;
  for (const std::string& name : hosts) rollout.set_vms_to_move(rollout.vms_to_move() + fleet.host(name)->owned);
  const std::vector<const Host*> fullest = hosts_to_rehearse(hosts, fleet);
  v1::Drain each;
  *each.mutable_settings() = rollout.settings();
  *each.mutable_overrides() = rollout.overrides();
  const size_t at_once = std::clamp<size_t>(rollout.limits().max_hosts(), 1, hosts.size());
  each.mutable_limits()->set_cap_bytes_per_s(rollout.limits().cap_bytes_per_s() / at_once);
  Feasibility feasibility(each, {}, context, reports);
  for (const Host* host : fullest) {
    const v1::Drain drain = views.rehearsal(each, {host->name}, feasibility);
    for (const v1::LastResort& each : drain.last_resorts()) {
      if (rollout.last_resorts_size() < kMostLastResorts) *rollout.add_last_resorts() = each;
    }
    rollout.set_vms_allowing_last_resort(rollout.vms_allowing_last_resort() + drain.vms_allowing_last_resort());
    std::string reason = !host->up() ? "it is not up"
                         : drain.blockers().empty()
                             ? why_reserve_holds_back(host->name, rollout.limits().reserve_percent(), spare_room)
                             : why_blocked(drain.blockers(0).vm(), drain.blockers(0).failure(), drain.vms_blocked());
    if (reason.empty()) reason = why_copy_holds_back(*host, context);
    if (reason.empty()) continue;
    v1::RolloutHost& blocked = *rollout.add_hosts();
    blocked.set_name(host->name);
    blocked.set_rack(host->spec().rack());
    blocked.set_state(v1::RolloutHost::BLOCKED);
    blocked.set_reason(reason);
  }
  rollout.set_state(v1::Rollout::DRY_RUN);
  rollout.set_hosts_rehearsed(fullest.size());
  rollout.mutable_counts()->set_blocked(rollout.hosts_size());
  rollout.mutable_counts()->set_pending(hosts.size() - rollout.hosts_size());
  return rollout;
}

std::string why_blocked(const std::string& vm, const v1::Failure& failure, size_t count) {
  return fmt::format("VM {}{} cannot move: {}{}{}", vm, count > 1 ? fmt::format(" (and {} more)", count - 1) : "",
                     failure.detail(), failure.advice().empty() ? "" : "; ", failure.advice());
}

}  // namespace baton::control
