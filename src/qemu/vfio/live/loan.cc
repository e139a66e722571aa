// QEMU opens them in the order of its command line, which is that of their slots.
#include "qemu/vfio/live/loan.h"

#include "qemu/settings/vfio.h"
#include "qemu/shim/frames.h"

namespace baton::qemu::vfio {

Loan::Loan(const v1::VmSpec& spec, const Assignment& assignment) : assignment_(assignment) {
  const auto is_divided = [](const Assignment::Slot& slot) { return slot.device.functions.size() > 1; };
  refusal_ = why_vfio_cannot_move(spec, std::ranges::any_of(assignment.slots(), is_divided));
  if (assignment.slots().empty() || !refusal_.empty()) return;
  auto [near_end, far_end] = hypervisor::socket_pair();
  channel_.emplace(std::move(near_end));
  far_end_ = std::move(far_end);
}

void Loan::add_to(CommandLine& command) const {
  if (is_wanted()) command.environment[kDevicesVariable] = command.pass(far_end_.get());
}

std::vector<std::unique_ptr<Driver>> Loan::take() {
  if (!is_wanted()) return {};
  while (channel_->receive()) continue;
  std::vector<std::unique_ptr<Driver>> drivers;
  std::vector<v1::VfioMigration> abilities;
  for (const Assignment::Slot& slot : assignment_.slots()) {
    Descriptor function = channel_->take_descriptor();
    if (!function) {
      refusal_ = "its QEMU has not loaded Baton's library, without which VFIO devices cannot move";
      return {};
    }
    drivers.push_back(kernel_driver(std::move(function), slot.device.is_mediated()));
    abilities.push_back(drivers.back()->abilities());
  }
  refusal_ = why_drivers_cannot_move(abilities);
  if (!refusal_.empty()) drivers.clear();
  return drivers;
}

}  // namespace baton::qemu::vfio
