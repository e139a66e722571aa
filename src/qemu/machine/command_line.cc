// A q35 machine with a serial port, and virtio disks and NICs.
#include "qemu/machine/command_line.h"

#include <fmt/core.h>

#include "qemu/hardware/pci.h"
#include "qemu/machine/disk_devices.h"
#include "qemu/machine/halt_watch.h"
#include "qemu/settings/identity.h"
#include "qemu/settings/settings.h"
#include "qemu/settings/vfio.h"
#include "qemu/shim/flash.h"

namespace baton::qemu {
namespace {

void add_memory(CommandLine& command, const v1::VmSpec& spec, int file) {
  const char* name = memory_block_of(spec.qemu());
  command.add("-m", fmt::format("{}B", spec.memory_bytes()));
  command.add("-object", fmt::format("memory-backend-file,id={},size={},mem-path=/proc/self/fd/{},share=on{}", name,
                                     spec.memory_bytes(), command.pass(file),
                                     spec.qemu().compare_memory() ? "" : ",x-use-canonical-path-for-ramblock-id=off"));
  command.add("-machine", fmt::format("memory-backend={}", name));
  // Machine types up to 8.0 would otherwise synchronize the channels in another way than the Splitter follows.
  command.add("-global", "migration.multifd-flush-after-each-section=off");
}

void add_nic(CommandLine& command, const VmName& vm, const v1::QemuSettings& settings, int number, const Nic& nic) {
  const size_t queues = nic.queues().size();
  const auto pass = [&](const char* option, const std::vector<Descriptor>& files) {
    std::string text = fmt::format(",{}{}", option, queues > 1 ? "s" : "");
    for (char before = '='; const Descriptor& file : files)
      text += std::exchange(before, ':') + command.pass(file.get());
    return text;
  };
  std::string backend = fmt::format("tap,id=nic{}", number) + pass("fd", nic.queues());
  std::string device =
      fmt::format("virtio-net-pci,netdev=nic{},mac={},romfile=", number, to_string(mac_of(vm, settings, number)));
  // Of a NIC's offloads, only these are missing from some of the kernels that hosts may have.
  if (settings.hardware_version() > 0) device += ",host_uso=off,guest_uso4=off,guest_uso6=off";
  // An interrupt for each ring, and two for the device's own use.
  if (queues > 1) device += fmt::format(",mq=on,vectors={}", 2 * queues + 2);
  if (!nic.vhost().empty()) {
    backend += ",vhost=on" + pass("vhostfd", nic.vhost());
    // Linux 6.1's vhost lacks it, and a guest that had accepted it would not load there.
    device += ",queue_reset=off";
  }
  command.add("-netdev", backend);
  command.add("-device", device + pci_address_of(settings.nics(number)));
}

// QEMU is given no name, which might lead to another file by the time that it looks.
void add_images(CommandLine& command, const v1::QemuSettings& settings, std::span<const ImageFile> images) {
  for (const ImageFile& image : images) {
    const std::string path =
        "/proc/self/fd/" + command.pass(image.boot_file ? image.boot_file->copy() : image.descriptor.get());
    command.names.emplace(path, image.name);
    if (image.is_disk()) command.files.push_back({image.descriptor.get(), image.is_written()});
    if (image.use == ImageFile::Use::kKernel) command.add("-kernel", path);
    if (image.use == ImageFile::Use::kInitrd) command.add("-initrd", path);
    if (image.use == ImageFile::Use::kFirmware) add_uefi(command, settings.uefi(), path);
    if (image.use == ImageFile::Use::kUefiVariables)
      command.environment[kFlashVariable] = std::to_string(image.descriptor.get());
  }
  if (!settings.kernel().empty()) command.add("-append", settings.command_line());
}

// Each has a PCI Express port to itself, as a card's drivers expect. The ports' addresses are fixed, and lie above
// those that QEMU gives to the most disks and NICs, so a guest finds its devices in the same places on every host.
void add_vfio_devices(CommandLine& command, const Attachments& attachments, uint64_t memory_bytes) {
  const vfio::Assignment& assignment = *attachments.vfio;
  constexpr size_t kFirstSlot = 0x1b;
  constexpr size_t kPortsInASlot = 8;
  static_assert(kFirstSlot + kMostVfioDevices / kPortsInASlot <= 0x1f, "the chipset has that slot");
  // The firmware and the devices' own tables are mapped too. It is the margin that libvirt allows.
  constexpr uint64_t kPinnedBesidesMemory = 1 << 30;
  for (size_t port = 0; const vfio::Assignment::Slot& slot : assignment.slots()) {
    command.add("-device", fmt::format("pcie-root-port,id=port{0},chassis={1},addr={2:x}.{3},multifunction=on,"
                                       "hotplug=off",
                                       port, port + 1, kFirstSlot + port / kPortsInASlot, port % kPortsInASlot));
    // With migration off, QEMU itself refuses to move the guest, whoever asks.
    for (size_t number = 0; const std::filesystem::path& function : slot.device.functions) {
      command.add("-device",
                  fmt::format("vfio-pci,id=vfio{0}.{1},sysfsdev={2},bus=port{0},addr=0.{1},multifunction={3},"
                              "enable-migration={4}",
                              port, number++, function.native(), slot.device.functions.size() > 1 ? "on" : "off",
                              attachments.vfio_is_lent ? "on" : "off"));
    }
    command.files.push_back({slot.node.get(), true});
    ++port;
  }
  // The shim's channels carry only pages.
  command.add("-global", "vfio-pci.x-migration-multifd-transfer=off");
  command.files.push_back({assignment.container().get(), true});
  command.pinned_bytes = memory_bytes + kPinnedBesidesMemory;
}

void add_identity(CommandLine& command, const VmName& vm, const v1::QemuSettings& settings) {
  if (const std::string uuid = uuid_of(vm, settings); !uuid.empty()) command.add("-uuid", uuid);
  if (!settings.smbios().empty()) command.add("-smbios", smbios_option_of(settings));
}

// By default the device has two queues for each of 31 ports, which a pause would save and load.
void add_guest_agent(CommandLine& command, int socket) {
  command.add("-device", "virtio-serial-pci,max_ports=2");
  command.add("-chardev", "socket,id=agent,fd=" + command.pass(socket));
  command.add("-device", "virtserialport,chardev=agent,name=org.qemu.guest_agent.0");
}

// Neither device has any state to migrate, or a PCI slot.
void add_signs_of_failure(CommandLine& command, const v1::QemuSettings& settings) {
  command.add("-chardev", fmt::format("ringbuf,id={},size=64", kFirmwareLog));
  command.add("-device", fmt::format("isa-debugcon,iobase=0x402,chardev={}", kFirmwareLog));
  if (settings.hardware_version() == 0) return;
  // What follows a panic, such as a reboot, stays the guest's choice.
  command.add("-device", "pvpanic");
  command.add("-action", "panic=none");
}

}  // namespace

const char* memory_block_of(const v1::QemuSettings& settings) {
  return settings.compare_memory() ? "ram" : "pc.ram";
}

CommandLine command_line(const v1::VmSpec& spec, const hypervisor::VmArguments& arguments,
                         const Attachments& attachments, bool incoming) {
  const v1::QemuSettings& settings = spec.qemu();
  CommandLine command = bare_qemu(arguments.features.contains(kKvm));
  command.add("-name", "guest=" + arguments.vm.value + ",debug-threads=on");
  command.add("-machine", machine_type_of(settings));
  command.add("-cpu", cpu_option_of(settings));
  add_identity(command, arguments.vm, settings);
  command.add("-smp", std::to_string(vcpus_of(settings)));
  add_memory(command, spec, attachments.memory);
  // A guest that suspended itself could not be told from one that is paused.
  command.add("-global", "ICH9-LPC.disable_s3=1");
  command.add("-chardev", "socket,id=console,fd=" + command.pass(attachments.console));
  command.add("-serial", "chardev:console");
  if (attachments.device_port >= 0) {
    command.add("-chardev", "socket,id=devices,fd=" + command.pass(attachments.device_port));
    command.add("-serial", "chardev:devices");
  }
  add_root_ports(command, settings);
  for (int number = 0; const Nic& nic : attachments.nics) add_nic(command, arguments.vm, settings, number++, nic);
  add_images(command, settings, attachments.images);
  add_disks(command, attachments.disks);
  command.add("-device", "virtio-rng-pci");
  if (!settings.vfio().empty()) add_vfio_devices(command, attachments, spec.memory_bytes());
  // The guest reports the memory that it frees, which then takes no room and is not sent. QEMU does not count that as a
  // write, so two copies may differ there. Memory that is pinned for a device cannot be given back.
  if (settings.hardware_version() > 0 && !settings.compare_memory() && settings.vfio().empty())
    command.add("-device", "virtio-balloon-pci,free-page-reporting=on");
  if (attachments.guest_agent >= 0) add_guest_agent(command, attachments.guest_agent);
  add_signs_of_failure(command, settings);
  if (incoming) command.add("-incoming", "defer");
  return command;
}

}  // namespace baton::qemu
