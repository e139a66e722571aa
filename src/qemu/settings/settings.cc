// Fills in defaults, and checks each setting.
#include "qemu/settings/settings.h"

#include <fmt/format.h>
#include <net/if.h>
#include <netinet/ether.h>
#include <xxhash.h>

#include <optional>

#include "hypervisor/backends.h"
#include "qemu/settings/identity.h"
#include "qemu/settings/images.h"
#include "qemu/settings/nics.h"
#include "qemu/settings/vfio.h"

namespace baton::qemu {
namespace {

constexpr uint32_t kMostVcpus = 255;
constexpr uint32_t kMostPciBuses = 16;
constexpr int kMostNics = 8;
constexpr uint64_t kMiB = 1 << 20;
constexpr uint64_t kLeastMemory = 16 * kMiB;
constexpr uint8_t kMulticastBit = 1;
constexpr uint8_t kLocallyAdministeredBit = 2;

std::optional<Mac> parse_mac(const std::string& text) {
  ether_addr address{};
  if (text.size() != std::size("00:00:00:00:00:00") - 1 || !::ether_aton_r(text.c_str(), &address)) return std::nullopt;
  return std::to_array(address.ether_addr_octet);
}

std::string problem_with_nics(const v1::QemuSettings& settings) {
  if (settings.nics_size() > kMostNics) return fmt::format("a guest can have {} NICs at most", kMostNics);
  for (const v1::QemuNic& nic : settings.nics()) {
    if (!is_valid_name(nic.bridge()) || nic.bridge().size() >= IFNAMSIZ) {
      return fmt::format("\"{}\" is not the name of a bridge, which has 15 characters at most", nic.bridge());
    }
    if (std::string problem = problem_with_port(nic); !problem.empty()) return problem;
    if (nic.mac().empty()) continue;
    if (const auto mac = parse_mac(nic.mac()); !mac || (mac->front() & kMulticastBit) != 0 || *mac == Mac{}) {
      return fmt::format("\"{}\" is not a unicast MAC address, such as 52:54:00:12:34:56", nic.mac());
    }
  }
  return "";
}

std::string problem_with_pci_buses(const v1::QemuSettings& settings) {
  for (const v1::QemuNic& nic : settings.nics()) {
    if (nic.pci_bus() > kMostPciBuses) return fmt::format("a NIC's PCI bus can be {} at most", kMostPciBuses);
    if (nic.pci_bus() > 0 && std::ranges::count(settings.nics(), nic.pci_bus(), &v1::QemuNic::pci_bus) > 1)
      return fmt::format("only one NIC can be on PCI bus {}", nic.pci_bus());
  }
  return "";
}

// Those that no host of 0.3.0 has.
std::set<std::string> newer_features_needed_by(const v1::QemuSettings& settings) {
  std::set<std::string> features = features_of_nics(settings);
  for (const v1::QemuDisk& disk : settings.disks()) {
    if (!disk.bases().empty()) features.insert(kDiskBases);
    if (is_on_scsi(disk) || !disk.serial().empty() || disk.write_through()) features.insert(kDiskOptions);
  }
  for (const std::string& flag : settings.cpu_flags())
    features.insert(flag.starts_with('+') ? cpu_flag_feature(flag.substr(1)) : kCpuFlags);
  if (settings.has_uefi()) features.insert(kUefi);
  if (!settings.uuid().empty() || !settings.smbios().empty()) features.insert(kIdentity);
  if (settings.guest_agent()) features.insert(kGuestAgent);
  if (root_ports_of(settings) > 0) features.insert(kPciBuses);
  return features;
}

bool needs_mark(const v1::QemuSettings& settings) {
  return !settings.vfio().empty() || !newer_features_needed_by(settings).empty();
}

std::string without_mark(std::string type) {
  if (type.ends_with(kNewerMachine)) type.resize(type.size() - kNewerMachine.size());
  return type;
}

}  // namespace

std::string hardware_feature(uint32_t version) {
  return fmt::format("hardware:{}", version);
}

uint32_t vcpus_of(const v1::QemuSettings& settings) {
  return std::max(settings.vcpus(), 1U);
}

// A mark with nothing to need it shows that a program of 0.3.0 has dropped those settings. It stays, and no host will
// do.
std::string machine_type_of(const v1::QemuSettings& settings) {
  const std::string type = needs_mark(settings) ? without_mark(settings.machine_type()) : settings.machine_type();
  return type.empty() ? kDefaultMachineType : type;
}

void mark_machine_type(v1::QemuSettings& settings) {
  settings.set_machine_type(without_mark(settings.machine_type()));
  if (needs_mark(settings)) settings.set_machine_type(machine_type_of(settings).append(kNewerMachine));
}

uint32_t root_ports_of(const v1::QemuSettings& settings) {
  uint32_t ports = 0;
  for (const v1::QemuNic& nic : settings.nics()) ports = std::max(ports, nic.pci_bus());
  return ports;
}

Mac mac_of(const VmName& vm, const v1::QemuSettings& settings, int nic) {
  if (const auto given = parse_mac(settings.nics(nic).mac())) return *given;
  uint64_t bits = XXH64(vm.value.data(), vm.value.size(), static_cast<uint64_t>(nic));
  Mac mac{kLocallyAdministeredBit};
  for (size_t octet = 1; octet < mac.size(); ++octet, bits >>= CHAR_BIT) mac.at(octet) = static_cast<uint8_t>(bits);
  return mac;
}

std::string to_string(const Mac& mac) {
  return fmt::format("{:02x}", fmt::join(mac, ":"));
}

std::vector<std::string> addresses_of(const VmName& vm, const v1::QemuSettings& settings) {
  std::vector<std::string> addresses;
  addresses.reserve(settings.nics_size());
  for (int nic = 0; nic < settings.nics_size(); ++nic) {
    addresses.push_back(to_string(mac_of(vm, settings, nic)) + " on " + settings.nics(nic).bridge());
  }
  return addresses;
}

std::set<std::string> features_needed_by(const v1::VmSpec& spec) {
  if (!hypervisor::is_real_guest(spec)) return {};
  std::set<std::string> features = newer_features_needed_by(spec.qemu());
  features.insert("machine:" + machine_type_of(spec.qemu()));
  if (spec.qemu().cpu_model() != kBestCpuModel) features.insert(cpu_model_feature(cpu_model_of(spec.qemu())));
  for (const v1::QemuNic& nic : spec.qemu().nics()) features.insert("bridge:" + nic.bridge());
  if (spec.qemu().hardware_version() > 0) features.insert(hardware_feature(spec.qemu().hardware_version()));
  return features;
}

std::string problem_with(const v1::VmSpec& spec) {
  if (!hypervisor::is_real_guest(spec)) {
    return spec.has_qemu() ? "settings such as --disk, --kernel and --vcpus are only for the backend \"qemu\"" : "";
  }
  const v1::QemuSettings& settings = spec.qemu();
  if (spec.memory_bytes() < kLeastMemory || spec.memory_bytes() % kMiB != 0) {
    return "a real guest's memory must be a whole number of MiB, and at least 16MiB";
  }
  if (settings.vcpus() > kMostVcpus) return fmt::format("a guest can have {} vCPUs at most", kMostVcpus);
  for (const std::string& name : {machine_type_of(settings), cpu_model_of(settings)}) {
    if (!is_valid_name(name)) return fmt::format("\"{}\" is not a machine type or CPU model; give no options", name);
  }
  for (const auto check : {problem_with_images, problem_with_cpu_flags, problem_with_identity, problem_with_pci_buses,
                           problem_with_nics, problem_with_vfio}) {
    if (std::string problem = check(settings); !problem.empty()) return problem;
  }
  return "";
}

}  // namespace baton::qemu
