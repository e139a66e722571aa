// Works a need out from a VM, and says why it is not met.
#include "control/placement/need.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace baton::control {

std::string pool_label(const v1::HostSpec& host) {
  const auto label = host.labels().find("pool");
  return label == host.labels().end() ? "" : label->second;
}

Need Need::to_boot(const v1::VmSpec& spec) {
  Need need;
  for (const auto& group : spec.devices()) need.models.insert(group.model());
  return need;
}

Need Need::to_recover(const Vm& vm) {
  Need need = to_boot(vm.record.spec());
  need.pool = pool_label(vm.owner->spec());
  return need;
}

Need Need::to_migrate(const Vm& vm) {
  Need need = to_recover(vm);
  need.reusable = vm.owner->spec().protocol() == v1::PROTOCOL_LEGACY &&
                  std::ranges::any_of(vm.record.spec().devices(), &v1::DeviceGroup::can_regrow);
  return need;
}

bool Need::met_by(const v1::HostSpec& host) const {
  if (pool && *pool != pool_label(host)) return false;
  if (reusable && host.protocol() == v1::PROTOCOL_LEGACY) return false;
  const auto offered = [&](const std::string& model) { return std::ranges::count(host.device_models(), model) > 0; };
  return std::ranges::all_of(models, offered);
}

v1::Failure no_place(v1::Reason reason, const Need& need, const std::string& host) {
  v1::Failure failure;
  failure.set_reason(reason);
  if (reason == v1::REASON_NO_CAPACITY) {
    failure.set_detail(host.empty() ? "no host that could take it has a free slot"
                                    : fmt::format("host {} has no slot to offer", host));
    failure.set_advice("add or uncordon a host, or delete a VM");
    return failure;
  }
  const std::string wanted = fmt::format("device models [{}]{}{}", fmt::join(need.models, ", "),
                                         need.reusable ? " with the reusable protocol" : "",
                                         need.pool.value_or("").empty() ? "" : " in pool " + *need.pool);
  failure.set_detail(host.empty() ? fmt::format("no host that could take it offers {}", wanted)
                                  : fmt::format("host {} does not offer {}", host, wanted));
  failure.set_advice("add or uncordon a host that does");
  return failure;
}

}  // namespace baton::control
