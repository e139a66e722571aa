// SCSI disks have the addresses and ids that libvirt gives them, so a guest that comes from there keeps their names.
#include "qemu/machine/disk_devices.h"

#include <fmt/core.h>

namespace baton::qemu {
namespace {

// The guest hears of every error but a lack of room, for which QEMU pauses it.
std::string common_options(const Disks::Disk& disk, int boot_index) {
  const v1::QemuDisk& settings = disk.settings;
  return fmt::format("id={},drive={},bootindex={},werror=enospc,rerror=report{}{}", disk.device, disk.node(),
                     boot_index, settings.serial().empty() ? "" : ",serial=" + settings.serial(),
                     settings.write_through() ? ",write-cache=off" : "");
}

// Without FUA, an error that a sync returns to the guest is that of a flush, and not of one write.
std::string scsi_device(const v1::QemuDisk& disk, int unit) {
  return fmt::format("{},bus=scsi.0,channel=0,scsi-id=0,lun={},device_id={}",
                     disk.bus() == v1::QemuDisk::CDROM ? "scsi-cd" : "scsi-hd,dpofua=off", unit,
                     disk.serial().empty() ? fmt::format("drive-scsi0-0-0-{}", unit) : disk.serial());
}

// A guest cannot flush flash, so each write is synced. Only -drive can ask for that. The page cache is used, since with
// direct I/O QEMU may have to read a block for each byte that it writes.
void add_variables(CommandLine& command, const Disks::Disk& disk) {
  command.add("-drive", fmt::format("if=pflash,unit=1,driver=raw,cache=writethrough,node-name={},file.driver=file,"
                                    "file.filename={}",
                                    disk.node(), disk.options.at("file").at("filename").get<std::string>()));
}

}  // namespace

void add_disks(CommandLine& command, std::span<const Disks::Disk> disks) {
  int boot_index = 0;
  int units = 0;
  for (const Disks::Disk& disk : disks) {
    if (disk.kind == Disks::Kind::kFlash) {
      add_variables(command, disk);
      continue;
    }
    std::string device = disk.kind == Disks::Kind::kVirtio ? "virtio-blk-pci" : "virtio-blk-pci,config-wce=off";
    if (disk.kind == Disks::Kind::kScsi) {
      if (units == 0) command.add("-device", "virtio-scsi-pci,id=scsi");
      device = scsi_device(disk.settings, units++);
    }
    command.add("-blockdev", disk.options.dump());
    command.add("-device", device + "," + common_options(disk, ++boot_index));
  }
}

void add_uefi(CommandLine& command, const v1::QemuUefi& uefi, const std::string& firmware) {
  command.add("-drive", "if=pflash,unit=0,readonly=on,driver=raw,file.driver=file,file.filename=" + firmware);
  if (!uefi.secure()) return;
  command.add("-machine", "smm=on");
  command.add("-global", "driver=cfi.pflash01,property=secure,value=on");
}

}  // namespace baton::qemu
