// The firmware goes through each bus by slot and function, and numbers all that is behind a bridge before it goes on.
#include "cli/libvirt/pci.h"

#include <algorithm>
#include <tuple>

namespace baton::cli::libvirt {
namespace {

constexpr char kBridges[] = "devices/controller[@type='pci' and @model!='pcie-root' and @model!='pci-root']";
// libvirt adds a bridge for these, on its first port.
constexpr char kOldPciDevices[] =
    "devices/watchdog[@model='i6300esb'] | devices/sound[@model!='ich9'] | "
    "devices/controller[@type='usb' and not(contains(@model, 'xhci') or contains(@model, 'ich9') or @model='none') and "
    "@model] | devices/controller[@type='scsi' and @model!='virtio-scsi'] | "
    "devices/interface[model/@type!='virtio' and model/@type!='e1000e']";

std::tuple<unsigned, unsigned> place_of(Element bridge) {
  const Element address = bridge.child("address");
  return {address.attribute("slot").as_uint(), address.attribute("function").as_uint()};
}

// Those that it reaches leave `bridges`, which are in the order of their places.
void add_buses_behind(unsigned index, std::vector<Element>& bridges, std::vector<unsigned>& found) {
  const auto is_on_it = [&](Element bridge) { return bridge.child("address").attribute("bus").as_uint() == index; };
  for (auto next = bridges.end(); (next = std::ranges::find_if(bridges, is_on_it)) != bridges.end();) {
    found.push_back(next->attribute("index").as_uint());
    bridges.erase(next);
    add_buses_behind(found.back(), bridges, found);
  }
}

bool has_only_root_ports(Element domain) {
  return !Xml::has(domain, std::string(kBridges) + "[@model!='pcie-root-port']") &&
         !Xml::has(domain, std::string("(") + kOldPciDevices + ")[not(address)]");
}

}  // namespace

std::optional<uint32_t> guests_bus_number(Element domain, uint64_t index) {
  constexpr size_t kMostBuses = 255;
  std::vector<Element> bridges = Xml::all(domain, kBridges);
  if (index == 0) return 0;
  // libvirt places the ports in the order of their indexes.
  if (std::ranges::none_of(bridges, [](Element bridge) { return Xml::has(bridge, "address"); }))
    return has_only_root_ports(domain) ? std::optional<uint32_t>(index) : std::nullopt;
  const auto is_placed = [](Element bridge) {
    return Xml::has(bridge, "@index and address/@slot and not(contains(@model, 'expander'))");
  };
  if (bridges.size() > kMostBuses || !std::ranges::all_of(bridges, is_placed)) return std::nullopt;
  std::ranges::sort(bridges, {}, place_of);
  std::vector<unsigned> found{0};
  add_buses_behind(0, bridges, found);
  const auto number = std::ranges::find(found, index);
  return number == found.end() ? std::nullopt : std::optional<uint32_t>(number - found.begin());
}

bool leaves_first_buses_to_nics(Element domain) {
  return has_only_root_ports(domain) &&
         !Xml::has(domain, "devices/*/address[@type='pci' and @bus!='0x00' and @bus!='0']");
}

}  // namespace baton::cli::libvirt
