// Starts a QEMU with no guest, and asks it.
#include "qemu/machine/probe.h"

#include <csignal>

#include "hypervisor/ipc/poller.h"
#include "qemu/machine/monitor.h"
#include "qemu/process/launch.h"
#include "qemu/settings/settings.h"

namespace baton::qemu {
namespace {

constexpr Duration kTimeToAnswer = 30s;
// It takes about a tenth of a second.
constexpr Duration kTimeToRunFirmware = 5s;

void ask_for_features(Monitor& monitor, Abilities& abilities) {
  const auto on_machines = [&](const nlohmann::json& machines) {
    // With later machine types, QEMU does not wait for the acknowledgment that holds it in precopy.
    for (const auto& machine : machines) {
      const std::string name = machine.at("name");
      if (name.starts_with("pc-q35-10.")) abilities.features.insert("machine:" + name);
    }
  };
  const auto on_cpus = [&](const nlohmann::json& cpus) {
    for (const auto& cpu : cpus) {
      // The others, such as "host", differ from one machine to the next.
      const bool is_portable = cpu.value("migration-safe", false) && !cpu.value("static", false);
      const bool runs = cpu.value("unavailable-features", nlohmann::json::array()).empty();
      const std::string name = cpu.at("name");
      // Each model's first version is listed under its plain name too.
      if (is_portable && runs && !name.ends_with("-v1")) abilities.features.insert(cpu_model_feature(name));
    }
  };
  // That model has every flag that this host can give to a guest which may move.
  const auto on_flags = [&](const nlohmann::json& expansion) {
    for (const auto& [flag, value] : expansion.at("model").at("props").items()) {
      if (value == true) abilities.features.insert(cpu_flag_feature(flag));
    }
  };
  monitor.post({.name = "query-cpu-model-expansion",
                .arguments = {{"type", "static"}, {"model", {{"name", "max"}}}},
                .on_return = on_flags});
  monitor.post({.name = "query-machines", .on_return = on_machines});
  monitor.post({.name = "query-cpu-definitions", .on_return = on_cpus});
}

// KVM can open and yet be unable to run a guest. So the firmware must run, find nothing to boot, and reset the machine.
Abilities try_accelerator(bool kvm) {
  CommandLine command = bare_qemu(kvm);
  command.add("-machine", "q35");
  command.add("-m", "16M");
  command.add("-cpu", std::string(kDefaultCpuModel) + ",enforce");
  command.add("-boot", "reboot-timeout=0");
  Process qemu(std::move(command));
  bool has_reset = false;
  Monitor monitor(qemu.take_monitor(), [&](const std::string& event, const auto&) { has_reset |= event == "RESET"; });
  const auto await = [&](Duration patience, const char* otherwise, const auto& done) {
    hypervisor::Poller poller;
    for (const Time give_up = Time::clock::now() + patience; !done(); monitor.on_readable()) {
      if (Time::clock::now() > give_up) throw std::runtime_error(otherwise);
      poller.watch(monitor.fd());
      poller.wake_by(give_up);
      poller.wait();
    }
  };
  const auto end = [&] {
    ::kill(qemu.pid(), SIGKILL);
    qemu.describe_exit();
  };

  Abilities abilities{.features = {kvm ? kKvm : kEmulation}};
  for (uint32_t version = 1; version <= kHardwareVersion; ++version)
    abilities.features.insert(hardware_feature(version));
  abilities.features.insert(kFeaturesOfThisVersion.begin(), kFeaturesOfThisVersion.end());
  try {
    ask_for_features(monitor, abilities);
    await(kTimeToAnswer, "QEMU does not answer", [&] { return monitor.idle(); });
    if (kvm) monitor.post({.name = "cont"});
    if (kvm) await(kTimeToRunFirmware, "a guest's firmware does not run", [&] { return has_reset; });
  } catch (const Monitor::Closed&) {
    throw std::runtime_error(qemu.describe_exit());
  } catch (const std::exception&) {
    end();
    throw;
  }
  end();
  abilities.version = monitor.version();
  return abilities;
}

}  // namespace

Abilities probe(Accelerator wanted) {
  std::string why_not_kvm;
  try {
    if (wanted != Accelerator::kEmulation) return try_accelerator(/*kvm=*/true);
  } catch (const std::exception& error) {
    why_not_kvm = error.what();
  }
  Abilities abilities = try_accelerator(/*kvm=*/false);
  if (wanted == Accelerator::kKvm) throw std::runtime_error("KVM does not work here: " + why_not_kvm);
  abilities.why_not_kvm = why_not_kvm;
  return abilities;
}

std::string describe(const Abilities& abilities) {
  const std::string qemu =
      "QEMU " + abilities.version +
      (can_confine_files() ? "" : ", which this kernel's lack of Landlock leaves free to open any file,");
  if (abilities.features.contains(kKvm)) return qemu + " runs guests with KVM";
  if (abilities.why_not_kvm.empty()) return qemu + " emulates guests";
  return qemu + " emulates guests, which is slow, since KVM does not work here (" + abilities.why_not_kvm + ")";
}

}  // namespace baton::qemu
