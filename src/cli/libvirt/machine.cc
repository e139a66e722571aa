// A domain's memory, processors, firmware and identity.
#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include <array>

#include "base/units.h"
#include "cli/error.h"
#include "cli/libvirt/reading.h"
#include "qemu/settings/settings.h"

namespace baton::cli::libvirt {
namespace {

// libvirt knows them, and leaves them out of QEMU's command line.
constexpr auto kFlagsThatQemuLacks =
    std::to_array<std::string_view>({"cmt", "mbm_local", "mbm_total", "ospke", "osxsave", "pconfig"});

// In libvirt, "K" and "KiB" are 1,024 bytes, and "KB" is 1,000.
uint64_t take_size(Reading& reading, const std::string& path) {
  const Element root = reading.xml.root();
  const std::string given = absl::AsciiStrToLower(reading.xml.take(root, path + "/@unit"));
  const std::string unit = given.empty() ? "k" : given;
  const bool is_bytes = unit == "b" || unit == "byte" || unit == "bytes";
  const size_t power = is_bytes ? 0 : std::string_view("bkmgt").find(unit.front(), 1);
  const std::string rest = is_bytes ? "" : unit.substr(1);
  if (power == std::string::npos || (!rest.empty() && rest != "ib" && rest != "b"))
    throw Error(Exit::kBadInput, fmt::format("the unit of <{}> must be one such as KiB, MiB or GiB", path));
  uint64_t bytes = 1;
  for (size_t step = 0; step < power; ++step) bytes *= rest == "b" ? 1000 : 1024;
  return bytes * reading.take_number(root, path, INT64_MAX / bytes).value_or(0);
}

void read_memory(Reading& reading) {
  const uint64_t mib = (1_MiB).count();
  const uint64_t most = take_size(reading, "memory");
  const uint64_t current = take_size(reading, "currentMemory");
  if (most == 0) throw Error(Exit::kBadInput, "the domain has no <memory>");
  reading.domain.spec.set_memory_bytes((most + mib - 1) / mib * mib);
  if (current != 0 && current + mib <= most)
    reading.lose(reading.xml.root().child("currentMemory"), "no balloon holds memory back, so the guest has all of it");
}

void read_cpu(Reading& reading) {
  Xml& xml = reading.xml;
  v1::QemuSettings& settings = reading.settings();
  const uint64_t most = reading.take_number(xml.root(), "vcpu").value_or(1);
  settings.set_vcpus(reading.take_number(xml.root(), "vcpu/@current", most).value_or(most));
  if (settings.vcpus() < most) reading.lose(xml.root().child("vcpu"), "vCPUs cannot be added while the guest runs");

  const Element cpu = xml.root().child("cpu");
  xml.take_all(cpu, "@check | @migratable | @match[.='exact'] | @mode[.='custom'] | model/@fallback");
  xml.take_all(cpu, "topology[not(@*[name() != 'cores'] != 1)]");
  const bool follows_host = Xml::has(cpu, "@mode[. != 'custom']");
  reading.lose(cpu, "@mode", "the guest gets the best CPU model that all of its pool's hosts have");
  // Hosts offer a model's first version under its plain name.
  const std::string model{absl::StripSuffix(xml.take(cpu, "model"), "-v1")};
  settings.set_cpu_model(follows_host ? qemu::kBestCpuModel : model.empty() ? qemu::kDefaultCpuModel : model);
  for (const Element feature : Xml::all(cpu, "feature[@name and not(@policy='optional')]")) {
    const std::string policy = xml.take(feature, "@policy");
    const std::string name = xml.take(feature, "@name");
    if (std::ranges::count(kFlagsThatQemuLacks, name) > 0) continue;
    settings.add_cpu_flags((policy == "disable" || policy == "forbid" ? "-" : "+") + name);
  }
}

void read_firmware(Reading& reading, Element os) {
  Xml& xml = reading.xml;
  if (!Xml::has(os, "loader[@type='pflash' and text()] and nvram[text() or source/@file]")) {
    reading.refuse(
        os, "@firmware[.='efi'] | loader[@type='pflash' or @secure='yes']",
        "the XML does not name both of UEFI's files; `virsh define` it, and import what `virsh dumpxml` prints");
    xml.take_all(os, "@firmware[.='bios']");
    return;
  }
  reading.refuse(os, "*[self::loader or self::nvram]/@format[. != 'raw']",
                 "make a raw copy with `qemu-img convert`, and name that in the XML");
  // Those by which libvirt chose the files that it names.
  xml.take_all(os, "@firmware | firmware");
  xml.take_all(os, "loader/@readonly[.='yes'] | loader/@type | */@format | nvram/@templateFormat | nvram/@type");
  v1::QemuUefi& uefi = *reading.settings().mutable_uefi();
  uefi.set_firmware(xml.take(os, "loader"));
  uefi.set_variables(xml.take(os, Xml::has(os, "nvram/source") ? "nvram/source/@file" : "nvram"));
  uefi.set_secure(xml.take(os, "loader/@secure") == "yes");
  reading.domain.variables = xml.part(os.child("nvram"));
  reading.domain.variables_template = xml.take(os, "nvram/@template");
  if (uefi.secure()) xml.take_all(xml.root(), "features/smm/@state[.='on']");
}

void read_identity(Reading& reading) {
  Xml& xml = reading.xml;
  reading.settings().set_uuid(absl::AsciiStrToLower(xml.take(xml.root(), "uuid")));
  if (xml.take(xml.root(), "os/smbios/@mode[.='sysinfo']").empty()) return;
  const Element system = xml.root().select_node("sysinfo[@type='smbios']/system").node();
  xml.take_all(system, "../@type | entry[@name='uuid']");
  for (const char* key : {"manufacturer", "product", "version", "serial", "sku", "family"}) {
    const Element entry = system.find_child_by_attribute("entry", "name", key);
    if (entry) (*reading.settings().mutable_smbios())[xml.take(entry, "@name")] = xml.take(entry, ".");
  }
}

}  // namespace

void read_machine(Reading& reading, const Choices& choices) {
  Xml& xml = reading.xml;
  const Element os = xml.root().child("os");
  reading.refuse(
      xml.root(),
      "@type[. != 'kvm' and . != 'qemu'] | os/type[. != 'hvm'] | os/type/@arch[. != 'x86_64' and . != 'i686']",
      "Baton runs only QEMU's x86 guests");
  reading.refuse(xml.root(), "launchSecurity", "Baton cannot keep a guest's memory from its host");
  xml.take(os, "type");
  if (choices.a_host_emulates) {
    reading.lose(
        xml.root(), "@type[.='kvm']",
        "a host that may get the guest has no KVM, and would emulate it; see 'baton host show', and give --on");
  }
  xml.take_all(xml.root(), "@type | os/type/@arch");
  xml.take_all(os, fmt::format("type/@machine[.='q35' or .='{}']", qemu::kDefaultMachineType));
  reading.lose(os, "type/@machine", fmt::format("the machine becomes a {}", qemu::kDefaultMachineType));
  read_memory(reading);
  read_cpu(reading);
  read_firmware(reading, os);
  read_identity(reading);
  v1::QemuSettings& settings = reading.settings();
  settings.set_kernel(xml.take(os, "kernel"));
  settings.set_initrd(xml.take(os, "initrd"));
  settings.set_command_line(xml.take(os, "cmdline"));
  settings.set_guest_agent(!xml.take_all(xml.root(), "devices/channel[target/@name='org.qemu.guest_agent.0']").empty());
}

}  // namespace baton::cli::libvirt
