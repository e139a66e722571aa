// Passes what QEMU can do to the controllers, and to each baton-qemu.
#include "host/daemon/real_guests/offer.h"

#include <CLI/CLI.hpp>

#include "base/log.h"
#include "hypervisor/backends.h"
#include "qemu/machine/probe.h"
#include "qemu/settings/settings.h"
#include "settings/flags.h"

namespace baton::host {

void RealGuests::add_to(CLI::App& app) {
  // Off by default, since it lets whoever may create a VM run code of their own on the host, and use its images. Turn
  // it on to run anything but simulated VMs (journal/qemu-process.md).
  CLI::Option* qemu = app.add_option("--qemu", accelerator, "Run real guests; auto uses KVM where that works")
                          ->check(CLI::IsMember({"auto", "kvm", "emulation"}));
  settings::add_list(app, "--bridge", bridges, "The bridges that real guests may have NICs on",
                     settings::problem_with_name)
      ->needs(qemu);
  vfio.add_to(app, qemu);
}

void RealGuests::offer(const std::filesystem::path& storage_dir, v1::HostSpec& spec,
                       hypervisor::ProcessOptions& options) try {
  if (accelerator.empty()) return;
  using enum qemu::Accelerator;
  qemu::Abilities abilities = qemu::probe(accelerator == "kvm" ? kKvm : accelerator == "auto" ? kBest : kEmulation);
  log::info("this host runs real guests", {{"how", describe(abilities)}});
  levels = NetworkLevels{bridges};
  abilities.features.merge(levels.features());
  if (qemu::makes_long_queues(abilities.version)) abilities.features.insert(qemu::kMakesLongQueues);
  if (!qemu::loads_long_queues(abilities.version)) (*spec.mutable_levels())[qemu::kLoadsLongQueues] = 0;

  spec.add_backends(hypervisor::kQemuBackend);
  spec.mutable_features()->Assign(abilities.features.begin(), abilities.features.end());
  for (const auto& [name, level] : levels.read()) (*spec.mutable_levels())[name] = level;
  options.programs[hypervisor::kQemuBackend] =
      options.programs.at(hypervisor::kSimulatedBackend).parent_path() / "baton-qemu";
  std::vector<std::string>& flags = options.flags[hypervisor::kQemuBackend];
  flags = {"--image-dir", storage_dir / qemu::kImageFolder};
  for (const std::string& feature : abilities.features) flags.push_back("--feature=" + feature);
  vfio.offer(options.run_dir, spec, flags);
} catch (const std::exception& error) {
  log::warning("this host cannot run real guests", {{"why", error.what()}});
}

}  // namespace baton::host
