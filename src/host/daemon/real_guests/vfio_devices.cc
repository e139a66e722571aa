// A wrong word stops the agent, but missing hardware does not, since the host's other guests need their agent.
#include "host/daemon/real_guests/vfio_devices.h"

#include <fmt/core.h>
#include <pwd.h>

#include <CLI/CLI.hpp>

#include "base/log.h"
#include "hypervisor/ipc/run_folder.h"
#include "qemu/settings/vfio.h"
#include "qemu/vfio/examination.h"
#include "qemu/vfio/preparation.h"
#include "settings/flags.h"

namespace baton::host {

void VfioDevices::add_to(CLI::App& app, CLI::Option* qemu) {
  using qemu::vfio::HostSettings;
  const auto add = [&](const char* name, const char* type, void (HostSettings::*take)(const std::string&),
                       const char* help) {
    const auto take_or_refuse = [this, name, take](const std::string& item) {
      try {
        (settings.*take)(item);
      } catch (const std::invalid_argument& error) {
        throw CLI::ValidationError(name, error.what());
      }
    };
    settings::add_each(app, name, take_or_refuse, help, [](const std::string&) { return ""; })
        ->type_name(type)
        ->needs(qemu);
  };
  add("--vfio", "MODEL=ADDRESS", &HostSettings::add_address, "A PCI device for real guests, with its IOMMU group");
  add("--mdev", "MODEL=PARENT/TYPE/COUNT", &HostSettings::add_mediated, "Mediated devices for real guests");
  add("--vfio-tag", "MODEL=TAG", &HostSettings::set_tag, "Hosts whose tags differ cannot load each other's devices");
  app.add_option("--prepare-vfio", prepare_for, "As root: make those devices, give their groups to this user, and exit")
      ->type_name("USER")
      ->configurable(false)
      ->check(settings::problem_with_name);
}

int VfioDevices::prepare() const {
  const passwd* user = ::getpwnam(prepare_for.c_str());
  if (!user) throw std::runtime_error(fmt::format("there is no user {}; name the agent's", prepare_for));
  const std::vector<std::string> problems = qemu::vfio::prepare(settings, {}, user->pw_uid);
  for (const std::string& problem : problems) fmt::print(stderr, "baton-host: {}\n", problem);
  return problems.empty() ? 0 : 1;
}

void VfioDevices::offer(const std::filesystem::path& run_dir, v1::HostSpec& spec,
                        std::vector<std::string>& flags) const {
  using namespace qemu::vfio;
  if (settings.models().empty()) return;
  hypervisor::make_private_folder(run_dir);
  const Kernel kernel;
  Inventory inventory = take_inventory(settings, kernel, ask_once(kernel, run_dir, ask_driver(kernel)));
  for (v1::VfioModel& model : inventory.models) {
    for (const std::string& problem : model.problems())
      log::warning("a VFIO device cannot be used", {{"model", model.name()}, {"why", problem}});
    while (model.problems_size() > qemu::kMostVfioProblems) model.mutable_problems()->RemoveLast();
    *spec.add_vfio_models() = std::move(model);
  }
  for (const Device& device : inventory.devices) flags.push_back("--vfio=" + to_word(device));
}

}  // namespace baton::host
