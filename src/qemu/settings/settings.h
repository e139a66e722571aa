// What a real guest's spec means: its defaults, its limits, and what it needs of a host.
#pragma once

#include <array>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "baton/v1/spec.pb.h"
#include "qemu/settings/cpu.h"

namespace baton::qemu {

// A running guest depends on this, so it never changes.
inline constexpr const char* kDefaultMachineType = "pc-q35-10.0";
// Ends the machine type of a guest that needs more than 0.3.0 has. Controllers and agents of that version would
// overlook those settings, and boot the guest without them, but they place and boot no guest whose machine type they do
// not know.
inline constexpr std::string_view kNewerMachine = "+0.4";

// Within the storage that the hosts share.
inline constexpr const char* kImageFolder = "images";

// Of v1.HostSpec.features. A guest moves only between hosts that have the same one of these two.
inline constexpr const char* kKvm = "accelerator:kvm";
inline constexpr const char* kEmulation = "accelerator:emulation";

// The newest v1.QemuSettings.hardware_version. A host has a feature for each but 0.
inline constexpr uint32_t kHardwareVersion = 1;
std::string hardware_feature(uint32_t version);

// What every host of this version offers, and none of 0.3.0.
inline constexpr const char* kDiskBases = "disk:bases";
inline constexpr const char* kDiskOptions = "disk:options";
inline constexpr const char* kCpuFlags = "cpu-flags";
inline constexpr const char* kUefi = "uefi";
inline constexpr const char* kIdentity = "smbios";
inline constexpr const char* kGuestAgent = "guest-agent";
inline constexpr const char* kPciBuses = "pci-buses";
inline constexpr std::array kFeaturesOfThisVersion{kDiskBases, kDiskOptions, kCpuFlags, kUefi,
                                                   kIdentity,  kGuestAgent,  kPciBuses};

using Mac = std::array<uint8_t, 6>;

uint32_t vcpus_of(const v1::QemuSettings& settings);
// As QEMU knows it.
std::string machine_type_of(const v1::QemuSettings& settings);
// For a spec that is new or changed: see kNewerMachine.
void mark_machine_type(v1::QemuSettings& settings);
// As many as the highest bus that a NIC is on.
uint32_t root_ports_of(const v1::QemuSettings& settings);
Mac mac_of(const VmName& vm, const v1::QemuSettings& settings, int nic);
std::string to_string(const Mac& mac);
// "MAC on BRIDGE", for each NIC.
std::vector<std::string> addresses_of(const VmName& vm, const v1::QemuSettings& settings);

// None, for a VM of another backend.
std::set<std::string> features_needed_by(const v1::VmSpec& spec);

// Empty if there is none. Every word that passes is safe on QEMU's command line.
std::string problem_with(const v1::VmSpec& spec);

}  // namespace baton::qemu
