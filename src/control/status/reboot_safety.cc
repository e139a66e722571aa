// Checks a host against the records and against its agent's inventory, and words the result.
#include "control/status/reboot_safety.h"

#include <fmt/core.h>

#include "control/hosts/sessions.h"
#include "migration/ownership/record.h"

namespace baton::control {
namespace {

// An inventory counts if the host's present agent took it under a cordon that the host still has, and if that agent
// has not been silent for longer than its controller would wait for it.
bool is_fresh(const Reports::OfHost& report, const Host& host, const Context& context) {
  const Duration longest_silence = Pulse::for_fleet(context.fleet.hosts().size()).patience;
  return report.inventory.run() == host.record.run() && has_cordon(host, report.inventory.cordon()) &&
         report.heard_at > context.now() - longest_silence;
}

// "web-0", or "web-0 and 3 more".
std::string one_of(const std::string& vm, size_t count) {
  return count > 1 ? fmt::format("{} and {} more", vm, count - 1) : vm;
}

std::string describe_attempt(const Host& host) {
  const Vm& vm = **host.vms.begin();
  if (vm.record.attempt().destination() == host.name) return fmt::format("VM {} is migrating to it", vm.name);
  if (vm.record.fallback() == host.name) return fmt::format("VM {} comes back if it fails to start", vm.name);
  if (migration::restart_destination(vm.record) == host.name) return fmt::format("VM {} is to restart on it", vm.name);
  return fmt::format("it has yet to drop its copy of VM {}", vm.name);
}

}  // namespace

RebootHazard reboot_hazard(const Host& host, const Context& context, const Reports& reports) {
  if (host.record.fenced()) return RebootHazard::kFenced;
  if (!host.up()) return RebootHazard::kUnreachable;
  if (host.owned > 0) return RebootHazard::kOwnsVms;
  if (!host.cordoned()) return RebootHazard::kNotCordoned;
  // Only the write of a cordon's record stops the placements that are under way.
  const auto has_just_joined = [&](const Cordon* cordon) { return cordon->joined.contains(host.name); };
  if (context.fleet.caught_up() < host.cordoned_at || std::ranges::all_of(host.cordons, has_just_joined))
    return RebootHazard::kMirrorBehind;
  if (!host.vms.empty()) return RebootHazard::kNamedByAttempt;
  const Reports::OfHost& report = reports.of_host(host.name);
  if (!is_fresh(report, host, context)) return RebootHazard::kAgentSilent;
  return report.inventory.vms() > 0 ? RebootHazard::kAgentHoldsVms : RebootHazard::kNone;
}

std::string why_not_safe_to_reboot(const Host& host, const Context& context, const Reports& reports) {
  switch (reboot_hazard(host, context, reports)) {
    case RebootHazard::kNone:
      break;
    case RebootHazard::kFenced:
      if (!host.accounted_for) return "it was fenced before the store was restored, and may have been started since";
      return "it is fenced, so no agent can say what it holds";
    case RebootHazard::kUnreachable:
      return "it is unreachable, so its agent cannot say what it holds";
    case RebootHazard::kOwnsVms:
      return "it holds VM " + one_of((*std::ranges::find(host.vms, &host, &Vm::owner))->name, host.owned);
    case RebootHazard::kNotCordoned:
      return "it is not cordoned, so a VM could arrive at any moment";
    case RebootHazard::kMirrorBehind:
      return "it has only just been cordoned, so a VM may still be on its way";
    case RebootHazard::kNamedByAttempt:
      return describe_attempt(host);
    case RebootHazard::kAgentSilent:
      return "its agent has not recently confirmed that it is empty";
    case RebootHazard::kAgentHoldsVms: {
      const cluster::Inventory& inventory = reports.of_host(host.name).inventory;
      return "its agent still holds VM " + one_of(inventory.example(), inventory.vms());
    }
  }
  return "";
}

}  // namespace baton::control
