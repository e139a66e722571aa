// Maps those flags onto a VmSpec, with the defaults of docs/workloads.md.
#include "simulation/settings/behaviour_flags.h"

#include "hypervisor/backends.h"
#include "settings/flags.h"
#include "simulation/settings/variety.h"
#include "simulation/settings/workload_file.h"

namespace baton::sim {

BehaviourFlags::BehaviourFlags() {
  regrowth_.set_chance(1);
  regrowth_.set_every_ms(1000);
}

void BehaviourFlags::add_to(CLI::App& create, CLI::Option& devices) {
  using settings::add_duration;
  using settings::add_rate;

  const auto set_dirty = [this](Rate rate) { guest_.set_dirty_bytes_per_s(rate.bytes_per_s); };
  const auto set_packed = [this] { guest_.set_packed(true); };
  add_rate(create, "--dirty", set_dirty, "How fast the guest writes to its memory");
  create.add_flag_callback("--packed", set_packed, "Devices share the VM's process");

  const auto set_load = [this](Duration time) { device_.set_load_ms(to_seconds(time) * 1000); };
  const auto set_bulk_load = [this](Rate rate) { device_.set_bulk_load_bytes_per_s(rate.bytes_per_s); };
  add_duration(create, "--load", set_load, "How long a destination takes to load initial state")->needs(&devices);
  add_rate(create, "--bulk-load", set_bulk_load, "How fast a destination loads bulk and final state")->needs(&devices);

  const auto set_size = [this](Bytes size) { regrowth_.set_bytes(size.count()); };
  const auto set_every = [this](Duration time) { regrowth_.set_every_ms(to_seconds(time) * 1000); };
  const auto set_times = [this](uint32_t times) { regrowth_.set_times(times); };
  CLI::Option* regrow =
      settings::add_size(create, "--regrow", set_size, "Initial state that becomes pending again")->needs(&devices);
  add_duration(create, "--regrow-every", set_every, "How often (default 1s)")->needs(regrow);
  create.add_option_function<uint32_t>("--regrow-times", set_times, "At most, in one migration")->needs(regrow);
}

void BehaviourFlags::complete(cli::VmGroup& group) const {
  for (v1::DeviceGroup& devices : *group.spec.mutable_devices()) {
    if (device_.ByteSizeLong() != 0) *devices.mutable_behaviour() = device_;
    if (regrowth_.bytes() == 0) continue;
    *devices.mutable_behaviour()->add_regrow() = regrowth_;
    devices.set_can_regrow(true);
  }
  // For another backend, the controller then refuses what was given.
  if (guest_.ByteSizeLong() != 0) *group.spec.mutable_behaviour() = guest_;
  if (hypervisor::backend_of(group.spec) != hypervisor::kSimulatedBackend) return;
  group.spec.mutable_behaviour()->set_hot_fraction(0.1);
  group.vary = variety();
}

std::vector<cli::VmGroup> BehaviourFlags::read_file(const std::string& path) const {
  return read_vm_groups(path);
}

}  // namespace baton::sim
