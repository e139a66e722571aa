// Fills in defaults, and checks each setting.
#include "qemu/settings/settings.h"

#include <fmt/format.h>
#include <net/if.h>
#include <netinet/ether.h>
#include <xxhash.h>

#include <filesystem>
#include <optional>

#include "hypervisor/backends.h"
#include "qemu/settings/nics.h"
#include "qemu/settings/vfio.h"

namespace baton::qemu {
namespace {

constexpr uint32_t kMostVcpus = 255;
constexpr int kMostDisks = 16;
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

// QEMU splits some of its options at commas and spaces.
std::string problem_with_image(const std::string& name) {
  const std::filesystem::path path = name;
  const auto is_plain = [](const std::filesystem::path& part) {
    const auto is_special = [](unsigned char letter) { return letter <= ' ' || letter == ','; };
    return !part.empty() && !part.native().starts_with('.') && std::ranges::none_of(part.native(), is_special);
  };
  if (!name.empty() && path.is_relative() && std::ranges::all_of(path, is_plain)) return "";
  return fmt::format(
      "\"{}\" cannot name an image: give its path within the folder \"{}\" of the hosts' storage, such as "
      "web/root.qcow2, with no comma, space or leading dot",
      name, kImageFolder);
}

std::string problem_with_images(const v1::QemuSettings& settings) {
  if (settings.kernel().empty() && settings.disks().empty()) return "a real guest needs a --disk or a --kernel";
  if (settings.kernel().empty() && !(settings.initrd().empty() && settings.command_line().empty())) {
    return "--initrd and --append need a --kernel";
  }
  if (settings.disks_size() > kMostDisks) return fmt::format("a guest can have {} disks at most", kMostDisks);
  std::vector<std::string> names;
  for (const v1::QemuDisk& disk : settings.disks()) {
    if (std::ranges::count(names, disk.image()) > 0) return fmt::format("disk {} is given twice", disk.image());
    names.push_back(disk.image());
  }
  for (const std::string& name : {settings.kernel(), settings.initrd()}) {
    if (!name.empty()) names.push_back(name);
  }
  for (const std::string& name : names) {
    if (std::string problem = problem_with_image(name); !problem.empty()) return problem;
  }
  return settings.command_line().find('\0') == std::string::npos ? "" : "the kernel's command line holds a NUL";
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

}  // namespace

std::string hardware_feature(uint32_t version) {
  return fmt::format("hardware:{}", version);
}

uint32_t vcpus_of(const v1::QemuSettings& settings) {
  return std::max(settings.vcpus(), 1U);
}

std::string machine_type_of(const v1::QemuSettings& settings) {
  std::string type = settings.machine_type();
  if (!settings.vfio().empty() && type.ends_with(kVfioMachine)) type.resize(type.size() - kVfioMachine.size());
  return type.empty() ? kDefaultMachineType : type;
}

void mark_machine_type(v1::QemuSettings& settings) {
  if (!settings.vfio().empty()) settings.set_machine_type(machine_type_of(settings).append(kVfioMachine));
}

std::string cpu_model_of(const v1::QemuSettings& settings) {
  return settings.cpu_model().empty() ? kDefaultCpuModel : settings.cpu_model();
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
  std::set<std::string> features{"machine:" + machine_type_of(spec.qemu()), "cpu:" + cpu_model_of(spec.qemu())};
  features.merge(features_of_nics(spec.qemu()));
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
  for (const auto check : {problem_with_images, problem_with_nics, problem_with_vfio}) {
    if (std::string problem = check(settings); !problem.empty()) return problem;
  }
  return "";
}

}  // namespace baton::qemu
