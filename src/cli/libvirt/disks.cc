// A domain's disks, in the order in which the guest finds them.
#include <fmt/core.h>

#include "cli/libvirt/pci.h"
#include "cli/libvirt/reading.h"
#include "qemu/settings/images.h"

namespace baton::cli::libvirt {
namespace {

// libvirt orders a bus's disks by their targets: vda, ..., vdz, vdaa.
std::vector<Element> in_libvirts_order(std::vector<Element> disks) {
  std::map<std::string, size_t> buses;
  for (const Element disk : disks) buses.emplace(Xml::peek(disk, "target/@bus"), buses.size());
  std::ranges::stable_sort(disks, {}, [&](Element disk) {
    const std::string name = Xml::peek(disk, "target/@dev");
    return std::tuple(buses.at(Xml::peek(disk, "target/@bus")), name.size(), name);
  });
  return disks;
}

bool is_virtio(Element disk) {
  return Xml::has(disk, "target[@bus='virtio' or (not(@bus) and starts-with(@dev, 'vd'))]");
}

// The guest never sees a target. It names virtio disks in the order of their PCI addresses, and libvirt gives a new
// disk the address of one that was detached. Where the XML lacks some addresses, libvirt assigns them in its own order.
void put_in_guests_order(Element domain, std::vector<Element>& disks) {
  const auto address_of = [&](Element disk) {
    const Element address = disk.child("address");
    const unsigned index = address.attribute("bus").as_uint();
    return std::tuple(guests_bus_number(domain, index).value_or(index), address.attribute("slot").as_uint(),
                      address.attribute("function").as_uint());
  };
  std::vector<Element> sorted = disks;
  std::erase_if(sorted, std::not_fn(is_virtio));
  if (!std::ranges::all_of(sorted, [](Element disk) { return Xml::has(disk, "address/@slot"); })) return;
  std::ranges::stable_sort(sorted, {}, address_of);
  for (auto next = sorted.begin(); Element & disk : disks) {
    if (is_virtio(disk)) disk = *next++;
  }
}

// A disk that the firmware tries, and the <boot> that says so.
struct BootEntry {
  Element disk;
  Element boot;
};

// Of `disks`, which are in libvirt's order.
std::vector<BootEntry> boot_order_of(Element domain, const std::vector<Element>& disks) {
  std::vector<BootEntry> entries;
  for (const Element disk : disks) {
    if (Xml::has(disk, "boot/@order")) entries.push_back({disk, disk.child("boot")});
  }
  std::ranges::stable_sort(entries, {}, [](const BootEntry& entry) { return entry.boot.attribute("order").as_uint(); });
  for (const Element boot : Xml::all(domain, "os/boot[@dev='hd' or @dev='cdrom']")) {
    const auto disk = std::ranges::find_if(disks, [&](Element each) {
      return Xml::has(each, "@device='cdrom'") == Xml::has(boot, "@dev='cdrom'") &&
             std::ranges::count(entries, each, &BootEntry::disk) == 0;
    });
    if (disk != disks.end()) entries.push_back({*disk, boot});
  }
  return entries;
}

// Baton tries them in their order.
void put_in_order(Reading& reading, std::vector<Element>& disks) {
  const Element root = reading.xml.root();
  reading.xml.take_all(root, "os/boot/@dev[.='hd' or .='cdrom'] | devices/disk/boot/@order");
  if (disks.empty()) return;
  const std::vector<BootEntry> boot_order = boot_order_of(root, disks);
  const Element boot_disk =
      !boot_order.empty() ? boot_order.front().disk
                          : std::ranges::min(disks, {}, [](Element disk) { return Xml::has(disk, "@device='cdrom'"); });
  put_in_guests_order(root, disks);
  const auto first = std::ranges::find(disks, boot_disk);
  const auto is_named_alike = [&](Element disk) {
    return is_virtio(disk) == is_virtio(*first) &&
           Xml::has(disk, "@device='cdrom'") == Xml::has(*first, "@device='cdrom'");
  };
  if (std::any_of(disks.begin(), first, is_named_alike))
    reading.lose(first->child("target"), "the disk that the guest boots from becomes its first, so their names change");
  std::rotate(disks.begin(), first, first + 1);
  const auto [entry, disk] = std::ranges::mismatch(boot_order, disks, {}, &BootEntry::disk);
  if (entry == boot_order.end()) return;
  reading.lose(entry->boot, fmt::format("if the disks before it do not boot, the guest tries {}, and not {}",
                                        Xml::peek(*disk, "target/@dev"), Xml::peek(entry->disk, "target/@dev")));
}

bool can_be_carried(Reading& reading, Element disk) {
  bool refused = reading.refuse(
      disk, "self::*[not(source/@file) or @device='lun' or driver/@type[. != 'raw' and . != 'qcow2']]",
      "Baton's disks are raw or qcow2 files; name the file in the XML, or make one with `qemu-img convert`");
  refused |= reading.refuse(disk, ".//encryption | .//slices | .//dataStore | mirror | transient | shareable | blockio",
                            "the guest would not find its data as it left it, since Baton lacks this");
  return !refused;
}

void read_bus(Reading& reading, Element element, v1::QemuDisk& disk) {
  Xml& xml = reading.xml;
  const bool is_cdrom = xml.take(element, "@device") == "cdrom";
  disk.set_bus(is_cdrom ? v1::QemuDisk::CDROM : is_virtio(element) ? v1::QemuDisk::VIRTIO : v1::QemuDisk::SCSI);
  disk.set_read_only(!xml.take_all(element, "readonly").empty() || is_cdrom);
  xml.take_all(element, "target/@dev | target/@bus[.='virtio' or (.='scsi' and //controller/@model='virtio-scsi')]");
  if (!is_virtio(element) && !Xml::has(element, "target/@bus")) reading.lose(element, "it moves to virtio-scsi");
  reading.lose(element, "target/@bus", "it moves to virtio-scsi, for which the guest needs a driver");
}

// Baton numbers its SCSI disks from 0, with no gap. A disk's names in /dev/disk follow from that number.
void read_scsi_address(Reading& reading, Element element) {
  const auto unit = std::ranges::count_if(reading.settings().disks(), qemu::is_on_scsi) - 1;
  const bool is_kept =
      Xml::has(element, fmt::format("address[@unit={} and not(@*[name()!='type' and name()!='unit'] != 0)] or "
                                    "(not(address) and target/@dev='sd{}')",
                                    unit, static_cast<char>('a' + unit)));
  if (is_kept || !Xml::has(element, "target/@bus='scsi'")) return;
  reading.lose(element.child("target"),
               fmt::format("it becomes SCSI unit {}, so its names in /dev/disk may lead to another disk", unit));
}

void read_disk(Reading& reading, Element element) {
  Xml& xml = reading.xml;
  v1::QemuDisk& disk = *reading.settings().add_disks();
  disk.set_image(xml.take(element, "source/@file"));
  disk.set_serial(xml.take(element, "serial"));
  disk.set_write_through(!xml.take(element, "driver/@cache[.='writethrough' or .='directsync']").empty());
  read_bus(reading, element, disk);
  read_scsi_address(reading, element);
  xml.take_all(element,
               "@type | source/@index | driver/@name[.='qemu'] | driver/@io | driver/@discard[.='unmap'] | "
               "driver/@cache[.='none' or .='writeback' or .='default']");

  DiskFile file{.is_qcow2 = xml.take(element, "driver/@type") == "qcow2",
                .has_no_more_bases = Xml::has(element, ".//backingStore[not(*)]")};
  for (const Element base : Xml::all(element, ".//backingStore[*]"))
    file.bases.push_back(Xml::peek(base, "source/@file"));
  xml.take_all(element, "backingStore");
  reading.domain.disk_files[disk.image()] = std::move(file);
}

}  // namespace

void read_disks(Reading& reading) {
  const Element root = reading.xml.root();
  const std::string is_empty_drive =
      "(@device='cdrom' and not(source/@*[name() != 'index' and name() != 'startupPolicy' and . != ''])) or "
      "@device='floppy'";
  reading.lose(root, "devices/disk[" + is_empty_drive + "]", "the guest has no floppy, and no drive that is empty");
  std::vector<Element> disks = in_libvirts_order(Xml::all(root, "devices/disk[not(" + is_empty_drive + ")]"));
  std::erase_if(disks, [&](Element disk) {
    if (can_be_carried(reading, disk)) return false;
    reading.xml.take_all(disk, ". | @* | *");
    return true;
  });
  put_in_order(reading, disks);
  for (const Element disk : disks) read_disk(reading, disk);
}

}  // namespace baton::cli::libvirt
