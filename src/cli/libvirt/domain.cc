// Has each part read, and then accounts for all that is left.
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "cli/error.h"
#include "cli/libvirt/reading.h"
#include "hypervisor/backends.h"

namespace baton::cli::libvirt {
namespace {

// Every guest of Baton's has the same, or it is only libvirt's record of its own doings. A match takes all that is
// within it, so a path names attributes wherever an element could also hold something that matters.
constexpr const char* kNoLoss[] = {
    "@id",
    "resource/partition[.='/machine']",
    "seclabel[@type='dynamic' or @type='none'] | devices/disk/source/seclabel",
    "vcpu/@placement[.='static']",
    "features/acpi[not(@*|*)] | features/apic[not(@*|*)] | features/pae[not(@*|*)] | features/vmport/@state",
    "clock/@offset[.='utc']",
    "on_poweroff[.='destroy'] | on_reboot[.='restart'] | on_crash[.='destroy' or .='preserve']",
    "pm/*[self::suspend-to-mem or self::suspend-to-disk]/@enabled[.='no']",
    "os/bootmenu/@enable[.='no']",
    "devices/emulator",
    "devices/controller[@type='pci' or @type='sata' or @type='ide' or @type='virtio-serial' or @model='none']",
    "devices/input[@bus='ps2']",
    "devices/audio[@type='none']",
    "devices/video[model/@type='none']",
    "devices/watchdog[@model='itco' and @action='reset']",
    "devices/panic[@model='isa']",
    "devices/serial[@type='pty' and not(log)][not(target/@port != 0 or target/@type != 'isa-serial')]",
    "devices/console[@type='pty' and not(log)][not(target/@port != 0 or target/@type != 'serial')]",
    "devices/controller[@type='scsi' and @model='virtio-scsi']/@*",
    "devices/memballoon[@model='virtio']/@*[name()='model' or (name()='freePageReporting' and .='on')]",
    "devices/rng[@model='virtio']/@model | devices/rng[@model='virtio']/backend[@model='random']",
    "devices/*[self::disk or self::interface]/alias | devices/disk/address[@type='drive']",
    "devices/*[self::controller[@model='virtio-scsi'] or self::memballoon or self::rng]/alias",
    "devices/*[self::controller[@model='virtio-scsi'] or self::memballoon or self::rng]/address",
};

// What it means to lose the commoner things.
constexpr std::pair<const char*, const char*> kLosses[] = {
    {"title | description | metadata/*", "Baton keeps no notes on a VM"},
    {"devices/graphics | devices/video | devices/sound | devices/audio | devices/channel[@type='spicevmc']",
     "the guest has no display or sound, only a serial console"},
    {"devices/controller[@type='usb'] | devices/input | devices/redirdev | devices/hub",
     "the guest has no USB or mouse"},
    {"devices/tpm", "the guest has no TPM, so what it has sealed there, such as a disk's key, is out of reach"},
    {"devices/hostdev", "give the guest a device of its host's with --vfio"},
    {"devices/filesystem", "the guest cannot mount its host's folders"},
    {"devices/disk/address", "disks keep their order, but not their PCI addresses or their names in /dev/disk/by-path"},
    {"devices/interface/filterref | devices/interface/port", "nothing filters this NIC's frames"},
    {"devices/interface/bandwidth | devices/disk/iotune | cputune | memtune | blkiotune", "Baton sets no such limits"},
    {"devices/interface/mtu", "the tap has its bridge's MTU; set the same in the guest"},
    {"devices/interface/virtualport/parameters", "a controller such as OVN or Neutron will not know this port"},
    {"devices/memballoon/stats", "Baton reads no statistics from the guest"},
    {"devices/memballoon[@model='none'] | devices/memballoon/@freePageReporting",
     "the guest gets a balloon, through which it gives back the memory that it frees"},
    {"devices/*[self::serial or self::console][@type='file' or log]",
     "what the guest writes to its serial port goes to `baton vm console`, and not to this file"},
    {"memoryBacking | numatune | cpu/numa | vcpu/@cpuset", "Baton neither reserves huge pages nor pins a guest"},
    {"cpu/topology", "the vCPUs become cores of one socket"},
    {"clock/@offset", "the guest's hardware clock is in UTC"},
    {"clock/timer", "timers have QEMU's defaults"},
};

}  // namespace

std::optional<uint64_t> Reading::take_number(Element from, const std::string& path, uint64_t most) {
  const pugi::xpath_node match = from.select_node(path.c_str());
  if (!match) return std::nullopt;
  const std::string text = xml.take(from, path);
  uint64_t number = 0;
  const bool is_number = text.starts_with("0x") ? absl::SimpleHexAtoi(text, &number) : absl::SimpleAtoi(text, &number);
  if (is_number && number <= most) return number;
  const Part part = xml.part(match);
  throw Error(Exit::kBadInput,
              fmt::format("line {}: the value of {} must be a whole number up to {}", part.line, part.what, most));
}

void Reading::lose(Element from, const std::string& path, const std::string& meaning) {
  for (Part& part : xml.take_all(from, path)) domain.losses.push_back({std::move(part), meaning});
}

void Reading::lose(Element element, const std::string& meaning) {
  domain.losses.push_back({xml.part(element), meaning});
}

bool Reading::refuse(Element from, const std::string& path, const std::string& advice) {
  const pugi::xpath_node match = from.select_node(path.c_str());
  if (match) domain.obstacles.push_back({xml.part(match), advice});
  xml.take_all(from, path);
  return static_cast<bool>(match);
}

Domain read_domain(Xml& xml, const Choices& choices) {
  Reading reading{xml, {.name = xml.take(xml.root(), "name")}};
  reading.domain.spec.set_backend(hypervisor::kQemuBackend);
  read_machine(reading, choices);
  read_disks(reading);
  read_nics(reading, choices);
  for (const char* path : kNoLoss) xml.take_all(xml.root(), path);
  for (const auto& [path, meaning] : kLosses) reading.lose(xml.root(), path, meaning);
  std::vector<Finding>& losses = reading.domain.losses;
  for (Part& part : xml.unread()) losses.push_back({std::move(part), "Baton has no such setting"});
  std::ranges::stable_sort(losses, {}, [](const Finding& loss) { return loss.part.line; });
  return std::move(reading.domain);
}

}  // namespace baton::cli::libvirt
