// Maps those flags onto QemuSettings. The controller checks the values.
#include "cli/local/real_guest_flags.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <CLI/CLI.hpp>
#include <span>

#include "cli/error.h"
#include "hypervisor/backends.h"
#include "qemu/settings/images.h"
#include "qemu/settings/settings.h"

namespace baton::cli {
namespace {

constexpr const char* kGroup = "Real guests";

constexpr const char* kDiskOptions = "readonly, base=IMAGE, scsi, cdrom, serial=TEXT and writethrough";

void add_disk(v1::QemuSettings& settings, const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, ',');
  v1::QemuDisk& disk = *settings.add_disks();
  disk.set_image(parts.front());
  for (absl::string_view option : std::span(parts).subspan(1)) {
    if (absl::ConsumePrefix(&option, "base=")) {
      disk.add_bases(std::string(option));
    } else if (absl::ConsumePrefix(&option, "serial=")) {
      disk.set_serial(std::string(option));
    } else if (option == "readonly") {
      disk.set_read_only(true);
    } else if (option == "writethrough") {
      disk.set_write_through(true);
    } else if (option == "scsi") {
      disk.set_bus(std::max(disk.bus(), v1::QemuDisk::SCSI));
    } else if (option == "cdrom") {
      disk.set_bus(v1::QemuDisk::CDROM);
      disk.set_read_only(true);
    } else {
      throw CLI::ValidationError("--disk", std::string("give IMAGE, and after commas any of ") + kDiskOptions);
    }
  }
}

void set_cpu(v1::QemuSettings& settings, const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, ',');
  settings.set_cpu_model(parts.front());
  settings.mutable_cpu_flags()->Assign(parts.begin() + 1, parts.end());
}

void set_uefi(v1::QemuSettings& settings, const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, ',');
  v1::QemuUefi& uefi = *settings.mutable_uefi() = {};
  uefi.set_firmware(parts.front());
  for (absl::string_view option : std::span(parts).subspan(1)) {
    if (absl::ConsumePrefix(&option, "vars=")) {
      uefi.set_variables(std::string(option));
    } else if (option == "secure") {
      uefi.set_secure(true);
    } else {
      throw CLI::ValidationError("--uefi", "give FIRMWARE,vars=IMAGE or FIRMWARE,vars=IMAGE,secure");
    }
  }
}

void add_smbios(v1::QemuSettings& settings, const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, absl::MaxSplits('=', 1));
  if (parts.size() < 2) throw CLI::ValidationError("--smbios", "give KEY=TEXT");
  (*settings.mutable_smbios())[parts[0]] = parts[1];
}

void add_nic(v1::QemuSettings& settings, const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, ',');
  v1::QemuNic& nic = *settings.add_nics();
  nic.set_bridge(parts.front());
  for (absl::string_view option : std::span(parts).subspan(1)) {
    if (absl::ConsumePrefix(&option, "mac=")) {
      nic.set_mac(std::string(option));
    } else if (uint32_t bus = 0; absl::ConsumePrefix(&option, "pci-bus=") && absl::SimpleAtoi(option, &bus)) {
      nic.set_pci_bus(bus);
    } else {
      throw CLI::ValidationError("--nic", "give BRIDGE, and after commas mac=MAC or pci-bus=N");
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
  const auto add_one = [&](const char* name, const char* type, auto set, const char* help) {
    const auto set_it = [&spec, set](const std::string& value) { set(*spec.mutable_qemu(), value); };
    create.add_option_function<std::string>(name, set_it, help)->type_name(type)->group(kGroup);
  };
  add_each("--disk", "IMAGE[,OPTION]...", add_disk,
           "In the hosts' folder of images. It boots from the first. Options:\n"
           "readonly base=IMAGE scsi cdrom serial=TEXT writethrough");
  add_each("--nic", "BRIDGE[,mac=MAC]", add_nic, "A virtio NIC. May be repeated, as may --disk");
  add_each("--vfio", "MODEL[=COUNT]", add_vfio, "Real devices of its host's");
  const auto set_vcpus = [&spec](uint32_t vcpus) { spec.mutable_qemu()->set_vcpus(vcpus); };
  create.add_option_function<uint32_t>("--vcpus", set_vcpus, "Default 1")
      ->check(CLI::Range(1U, 255U).description(""))
      ->group(kGroup);
  add_text("--kernel", "IMAGE", &Settings::mutable_kernel, "Boot this Linux kernel instead");
  add_text("--initrd", "IMAGE", &Settings::mutable_initrd, "With this initial RAM disk");
  add_text("--append", "TEXT", &Settings::mutable_command_line, "And this command line");
  add_one("--uefi", "IMAGE,vars=IMAGE", set_uefi, "OVMF's code and this guest's variables; then ,secure");
  add_text("--uuid", "UUID", &Settings::mutable_uuid, "By default it follows from the name");
  add_each("--smbios", "KEY=TEXT", add_smbios, "manufacturer, product, version, serial, sku or family");
  create
      .add_flag_callback(
          "--guest-agent", [&spec] { spec.mutable_qemu()->set_guest_agent(true); },
          "Set its clock after a long pause, by qemu-guest-agent")
      ->group(kGroup);
  add_one("--cpu", "MODEL[,+FLAG,-FLAG]", set_cpu, "best, or one that 'baton host show' lists (default Nehalem)");
  add_text("--machine", "TYPE", &Settings::mutable_machine_type, "One that it lists (default pc-q35-10.0)");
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
  // A controller of 0.3.0 would drop the settings that it does not know, and create the guest without them.
  if (spec.has_qemu()) qemu::mark_machine_type(*spec.mutable_qemu());
  if (group.count.value_or(1) > 1 && !spec.qemu().uuid().empty())
    throw Error(Exit::kBadInput, "VMs cannot share a UUID; leave out --uuid, or create each by itself");
  const bool has_own_disk = std::ranges::any_of(qemu::images_of(spec.qemu()), &qemu::NamedImage::is_written);
  const bool has_own_mac = std::ranges::any_of(spec.qemu().nics(), [](const auto& nic) { return !nic.mac().empty(); });
  if (group.count.value_or(1) > 1 && (has_own_disk || has_own_mac)) {
    throw Error(Exit::kBadInput, "VMs cannot share a MAC address or a disk that they write; create each by itself");
  }
}

}  // namespace baton::cli
