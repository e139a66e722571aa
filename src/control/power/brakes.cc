// Each brake, and its words.
#include "control/power/brakes.h"

#include <fmt/core.h>

#include "migration/ownership/record.h"

namespace baton::control {
namespace {

// So many do not hang together by chance.
constexpr size_t kSilentHostsOfAPartition = 3;
// In a large fleet some always await an operator. At 650 failures a day in 100,000 hosts, this is four hours' worth.
constexpr size_t kHostsForEachSilentOne = 1000;
constexpr Duration kWatchEvery = 1s;
// As long as it takes a controller to be out of touch.
constexpr Duration kLongestGap = 4s;
// A host has this long to say that it can use the storage, and its word counts until the second has passed.
constexpr Duration kTimeToProbe = 5s;
constexpr Duration kProbeLasts = 15s;

}  // namespace

bool is_out_for_maintenance(const Host& host, const Fleet& fleet) {
  return std::ranges::any_of(host.cordons, [&](const Cordon* cordon) {
    return !fleet.unfinished_drains().contains(cordon->stored().drain());
  });
}

bool holds_up_a_vm(const Host& host) {
  return std::ranges::any_of(host.vms, [&](const Vm* vm) {
    const cluster::Attempt& attempt = vm->record.attempt();
    const bool may_have_arrived = attempt.destination() == host.name && attempt.state() != cluster::Attempt::OPEN;
    return !vm->record.deleting() && !migration::is_powered_off(vm->record) && (vm->owner == &host || may_have_arrived);
  });
}

Brakes::Brakes(Context& context, const PowerTable& table, Helpers helpers)
    : context_(context),
      table_(table),
      helpers_(helpers),
      steady_since_(context.now()),
      watched_at_(Time::min()),
      alarm_(context.timers, [this] { watch_control_plane(); }) {}

void Brakes::watch_control_plane() {
  const Time now = context_.now();
  if (watched_at_ < now - kLongestGap || helpers_.barrier.out_of_touch()) steady_since_ = now;
  watched_at_ = helpers_.membership.planning() ? now : Time::min();
  std::erase_if(storage_checks_, [&](const auto& entry) {
    return !helpers_.membership.planning() || entry.second.used_at < now - kProbeLasts;
  });
  if (helpers_.membership.planning()) alarm_.ring_within(kWatchEvery);
}

void Brakes::set_unexplained(const Host& host, bool unexplained) {
  if (const auto before = unexplained_.extract(host.name)) {
    unexplained_by_rack_.set(before.mapped(), host.name, false);
    if (host.up()) last_return_ = context_.now();
  }
  if (unexplained) unexplained_by_rack_.set(unexplained_[host.name] = host.spec().rack(), host.name, true);
}

std::optional<PowerHold> Brakes::partition_around(const Host& host) const {
  const Fleet& fleet = context_.fleet;
  const size_t silent = unexplained_.size() + fleet.unaccounted_hosts().size();
  const size_t up = fleet.hosts().size() - fleet.hosts_not_up().size();
  const bool in_fleet = silent >= std::max(kSilentHostsOfAPartition, (silent + up) / kHostsForEachSilentOne) ||
                        (silent > 1 && silent >= up);
  if (!in_fleet && unexplained_by_rack_[host.spec().rack()].size() < kSilentHostsOfAPartition) return std::nullopt;
  return PowerHold{v1::HostPower::PARTITION,
                   "several hosts are silent and not known to be off, which looks like a partition; mend the network, "
                   "or fence or remove those that are gone"};
}

std::optional<PowerHold> Brakes::on_cutting(const Host& host) const {
  if (is_out_for_maintenance(host, context_.fleet)) {
    return PowerHold{v1::HostPower::MAINTENANCE, "it is cordoned, so somebody may be working on it; lift the cordon"};
  }
  const Time now = context_.now();
  if (now - steady_since_ < table_.wait() || watched_at_ < now - kLongestGap || helpers_.barrier.prompt_for() == 0s) {
    return PowerHold{v1::HostPower::CONTROL_PLANE_OUTAGE,
                     "the planner is new, or has been without the store, so the wait has begun again"};
  }
  // It could let the host in while its cut is on the way.
  if (std::string why = helpers_.membership.describe_unsupported(); !why.empty())
    return PowerHold{v1::HostPower::CONTROL_PLANE_OUTAGE, std::move(why)};
  if (table_.cut_limit_predates_restore()) {
    return PowerHold{
        v1::HostPower::CUT_LIMIT,
        "the store was restored, so no cut is allowed until `baton fencing set --max-cuts` is given again"};
  }
  const v1::FencingPolicy& policy = table_.policy();
  const bool is_counted = has_been_cut(host) && policy.max_cuts() > 0;
  if (!is_counted && table_.recent_cuts().size() >= policy.max_cuts()) {
    return PowerHold{v1::HostPower::CUT_LIMIT,
                     fmt::format("the limit on cuts, {} in {} s, is reached; `baton fencing set --max-cuts` raises it",
                                 policy.max_cuts(), policy.period_ms() / 1000)};
  }
  return on_resuming_vms_of(host);
}

std::optional<PowerHold> Brakes::on_resuming_vms_of(const Host& host) const {
  for (const Vm* vm : host.vms) {
    const std::string why = should_run(vm->record) ? obstacle_to_new_owner(vm->record, context_, helpers_.quorum) : "";
    if (!why.empty())
      return PowerHold{v1::HostPower::VMS_COULD_NOT_RESUME, "its VMs could not start elsewhere: " + why};
  }
  if (has_room_for_vms_of(host, [](const Host&, const Vm&) { return true; })) return std::nullopt;
  return PowerHold{v1::HostPower::VMS_COULD_NOT_RESUME,
                   "the other hosts have no room for all its VMs; add or free some"};
}

std::optional<PowerHold> Brakes::on_storage_for_vms_of(const Host& host) {
  bool awaits_answer = false;
  const auto has_storage = [&](const Host& next, const Vm& vm) {
    const StorageCheck& check = check_storage(next, vm);
    awaits_answer |= !check.failed && !check.probe->answered;
    return !check.failed;
  };
  if (has_room_for_vms_of(host, has_storage)) return awaits_answer ? std::optional{PowerHold{}} : std::nullopt;
  return PowerHold{v1::HostPower::VMS_COULD_NOT_RESUME,
                   "the hosts that have room for its VMs cannot use the shared storage; mend their mounts"};
}

const Brakes::StorageCheck& Brakes::check_storage(const Host& host, const Vm& vm) {
  StorageCheck& check = storage_checks_[&host];
  check.used_at = context_.now();
  if (const auto& probe = check.probe) {
    const Duration age = context_.now() - probe->asked_at;
    check.failed = probe->answered ? !probe->message.error().empty() : check.failed || age > kTimeToProbe;
    if (age <= (check.failed ? kTimeToProbe : kProbeLasts)) return check;
  }
  check.probe = helpers_.storage_probes.ask(host.name, vm.name);
  return check;
}

bool Brakes::has_room_for_vms_of(const Host& host, const RecoveryRehearsal::HostFilter& will_do) const {
  // Hosts that read as off need no cut, so their VMs may well be placed first.
  Names ahead = context_.fleet.fenced_hosts();
  for (const std::string& name : context_.fleet.unreachable_hosts()) {
    if (name != host.name && !unexplained_.contains(name)) ahead.insert(name);
  }
  RecoveryRehearsal rehearsal(context_, helpers_.placement);
  rehearsal.place_vms_of(ahead);
  return rehearsal.place_vms_of({host.name}, will_do);
}

}  // namespace baton::control
