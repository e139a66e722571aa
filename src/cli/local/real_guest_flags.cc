// Maps those flags onto QemuSettings. The controller checks the values.
#include "cli/local/real_guest_flags.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <CLI/CLI.hpp>
#include <span>

#include "base/check.h"
#include "cli/error.h"
#include "hypervisor/backends.h"
#include "qemu/settings/changes.h"
#include "qemu/settings/images.h"
#include "qemu/settings/settings.h"
#include "settings/flags.h"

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
  *settings.add_nics() = parse_nic("--nic", text);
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
  add_each("--nic", "BRIDGE[,OPTION]...", add_nic,
           "A virtio NIC. May be repeated, as may --disk. Options:\n"
           "mac=MAC vlan=ID trunk=ID+ID queues=N vhost pci-bus=N");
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

v1::QemuNic parse_nic(const std::string& flag, const std::string& text) {
  const auto number = [&](absl::string_view digits) {
    if (uint32_t value = 0; absl::SimpleAtoi(digits, &value) && value > 0) return value;
    throw CLI::ValidationError(flag, "'" + std::string(digits) + "' in " + text + " is not a number above 0");
  };
  const std::vector<std::string> parts = absl::StrSplit(text, ',');
  v1::QemuNic nic;
  nic.set_bridge(parts.front());
  std::set<std::string> given;
  for (const std::string& part : std::span(parts).subspan(1)) {
    const auto [key, value] = std::pair<std::string, std::string>(absl::StrSplit(part, absl::MaxSplits('=', 1)));
    if (!given.insert(key).second) throw CLI::ValidationError(flag, key + " is given twice in " + text);
    if (key == "mac") {
      nic.set_mac(value);
    } else if (key == "vlan") {
      nic.set_vlan(number(value));
    } else if (key == "trunk") {
      for (const absl::string_view vlan : absl::StrSplit(value, '+')) nic.add_trunk(number(vlan));
    } else if (key == "queues") {
      nic.set_queues(number(value));
    } else if (key == "pci-bus") {
      nic.set_pci_bus(number(value));
    } else if (part == "vhost") {
      nic.set_vhost(true);
    } else {
      throw CLI::ValidationError(
          flag, "'" + part + "' is none of mac=MAC, vlan=ID, trunk=ID+ID, queues=N, vhost and pci-bus=N");
    }
  }
  return nic;
}

void add_flags_to_change_a_guest(CLI::App& command, v1::VmSpec& spec) {
  add_real_guest_flags(command, spec);
  settings::add_size(
      command, "--memory", [&spec](Bytes size) { spec.set_memory_bytes(size.count()); }, "Its memory")
      ->group(kGroup);
}

std::set<std::string> fields_set_by(const std::string& flag) {
  static const std::map<std::string, std::set<std::string>> kNamedOtherwise = {
      {"memory", {"memory_bytes"}}, {"disk", {"disks"}},           {"nic", {"nics"}},
      {"append", {"command_line"}}, {"machine", {"machine_type"}}, {"cpu", {"cpu_model", "cpu_flags"}}};
  if (const auto known = kNamedOtherwise.find(flag); known != kNamedOtherwise.end()) return known->second;
  const std::string field = absl::StrReplaceAll(flag, {{"-", "_"}});
  return qemu::is_changeable(field) ? std::set{field} : std::set<std::string>{};
}

std::set<std::string> fields_given_to(const CLI::App& command) {
  std::set<std::string> fields;
  for (const CLI::Option* option : command.get_options()) {
    if (option->get_group() != kGroup) continue;
    std::set<std::string> its_fields = fields_set_by(option->get_single_name());
    BATON_CHECK(!its_fields.empty());
    if (option->count() > 0) fields.merge(its_fields);
  }
  return fields;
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
