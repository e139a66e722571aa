// Maps those flags onto QemuSettings. The controller checks the values.
#include "cli/local/real_guest_flags.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <CLI/CLI.hpp>
#include <span>

#include "cli/error.h"
#include "hypervisor/backends.h"

namespace baton::cli {
namespace {

constexpr const char* kGroup = "Real guests";

void add_disk(v1::QemuSettings& settings, const std::string& text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits(',', 1));
  if (!parts.second.empty() && parts.second != "readonly")
    throw CLI::ValidationError("--disk", "give IMAGE or IMAGE,readonly");
  v1::QemuDisk& disk = *settings.add_disks();
  disk.set_image(parts.first);
  disk.set_read_only(!parts.second.empty());
}

void add_nic(v1::QemuSettings& settings, const std::string& text) {
  const auto number = [&](absl::string_view digits) {
    if (uint32_t value = 0; absl::SimpleAtoi(digits, &value) && value > 0) return value;
    throw CLI::ValidationError("--nic", "'" + std::string(digits) + "' in " + text + " is not a number above 0");
  };
  const std::vector<std::string> parts = absl::StrSplit(text, ',');
  v1::QemuNic& nic = *settings.add_nics();
  nic.set_bridge(parts.front());
  std::set<std::string> given;
  for (const std::string& part : std::span(parts).subspan(1)) {
    const auto [key, value] = std::pair<std::string, std::string>(absl::StrSplit(part, absl::MaxSplits('=', 1)));
    if (!given.insert(key).second) throw CLI::ValidationError("--nic", key + " is given twice in " + text);
    if (key == "mac") {
      nic.set_mac(value);
    } else if (key == "vlan") {
      nic.set_vlan(number(value));
    } else if (key == "trunk") {
      for (const absl::string_view vlan : absl::StrSplit(value, '+')) nic.add_trunk(number(vlan));
    } else if (key == "queues") {
      nic.set_queues(number(value));
    } else if (part == "vhost") {
      nic.set_vhost(true);
    } else {
      throw CLI::ValidationError("--nic", "'" + part + "' is none of mac=MAC, vlan=ID, trunk=ID+ID, queues=N and vhost");
    }
  }
}

void add_vfio(v1::QemuSettings& settings, const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, absl::MaxSplits('=', 1));
  uint32_t count = 1;
  if (parts.size() > 1 && !absl::SimpleAtoi(parts[1], &count))
    throw CLI::ValidationError("--vfio", "give MODEL or MODEL=COUNT");
  v1::VfioDevices& devices = *settings.add_vfio();
  devices.set_model(parts[0]);
  devices.set_count(count);
}

}  // namespace

void add_real_guest_flags(CLI::App& create, v1::VmSpec& spec) {
  using Settings = v1::QemuSettings;
  const auto add_each = [&](const char* name, const char* type, auto add, const char* help) {
    const auto add_all = [&spec, add](const std::vector<std::string>& values) {
      for (const std::string& value : values) add(*spec.mutable_qemu(), value);
    };
    create.add_option_function<std::vector<std::string>>(name, add_all, help)
        ->type_name(type)
        ->allow_extra_args(false)
        ->group(kGroup);
  };
  const auto add_text = [&](const char* name, const char* type, std::string* (Settings::*field)(), const char* help) {
    const auto set = [&spec, field](const std::string& value) { *(spec.mutable_qemu()->*field)() = value; };
    create.add_option_function<std::string>(name, set, help)->type_name(type)->group(kGroup);
  };
  add_each("--disk", "IMAGE[,readonly]", add_disk, "In the hosts' folder of images. It boots from the first");
  add_each("--nic", "BRIDGE[,OPTIONS]", add_nic, "A virtio NIC: mac=MAC, vlan=ID, trunk=ID+ID, queues=N, vhost");
  add_each("--vfio", "MODEL[=COUNT]", add_vfio, "Real devices of its host's. It then moves only while stopped");
  const auto set_vcpus = [&spec](uint32_t vcpus) { spec.mutable_qemu()->set_vcpus(vcpus); };
  create.add_option_function<uint32_t>("--vcpus", set_vcpus, "Default 1")
      ->check(CLI::Range(1U, 255U).description(""))
      ->group(kGroup);
  add_text("--kernel", "IMAGE", &Settings::mutable_kernel, "Boot this Linux kernel instead");
  add_text("--initrd", "IMAGE", &Settings::mutable_initrd, "With this initial RAM disk");
  add_text("--append", "TEXT", &Settings::mutable_command_line, "And this command line");
  add_text("--cpu", "MODEL", &Settings::mutable_cpu_model, "One that 'baton host show' lists (default qemu64)");
  add_text("--machine", "TYPE", &Settings::mutable_machine_type, "Likewise (default pc-q35-10.0)");
  // Off by default: see QemuSettings.compare_memory.
  create
      .add_flag_callback(
          "--compare-memory", [&spec] { spec.mutable_qemu()->set_compare_memory(true); },
          "Compare all memory in each pause, which lengthens it")
      ->group(kGroup);
}

void complete_real_guest(VmGroup& group) {
  v1::VmSpec& spec = group.spec;
  if (spec.has_qemu() && spec.backend().empty()) spec.set_backend(hypervisor::kQemuBackend);
  const bool has_own_disk = !std::ranges::all_of(spec.qemu().disks(), &v1::QemuDisk::read_only);
  const bool has_own_mac = std::ranges::any_of(spec.qemu().nics(), [](const auto& nic) { return !nic.mac().empty(); });
  if (group.count.value_or(1) > 1 && (has_own_disk || has_own_mac)) {
    throw Error(Exit::kBadInput, "VMs cannot share a MAC address or a disk that they write; create each by itself");
  }
}

}  // namespace baton::cli
