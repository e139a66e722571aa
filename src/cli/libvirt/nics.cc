// A domain's NICs. One whose network the XML does not fully describe needs the operator's word.
#include "qemu/settings/nics.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "cli/error.h"
#include "cli/libvirt/pci.h"
#include "cli/libvirt/reading.h"

namespace baton::cli::libvirt {
namespace {

constexpr uint32_t kLastPciBus = 16;

void read_vlans(Reading& reading, Element interface, v1::QemuNic& nic) {
  const std::vector<Element> tags = Xml::all(interface, "vlan/tag");
  const bool is_trunk = reading.xml.take(interface, "vlan/@trunk") == "yes" || tags.size() > 1;
  reading.refuse(interface, "vlan[not(tag)] | vlan/*[not(self::tag) or not(@id > 0)]",
                 "give each tag an id from 1 to 4094");
  for (const Element tag : tags) {
    const auto id = static_cast<uint32_t>(reading.take_number(tag, "@id").value_or(0));
    const bool is_untagged =
        !reading.xml.take(tag, "@nativeMode[.='untagged']").empty() || (!is_trunk && !Xml::has(tag, "@nativeMode"));
    is_untagged&& nic.vlan() == 0 ? nic.set_vlan(id) : nic.add_trunk(id);
  }
}

// Linux names a NIC after its PCI address.
void read_address(Reading& reading, Element interface, v1::QemuNic& nic) {
  const Element address = interface.child("address");
  const Element root = reading.xml.root();
  if (Xml::has(root, "contains(os/type/@machine, 'q35')")) {
    const uint64_t unsaid = leaves_first_buses_to_nics(root) ? reading.settings().nics_size() : 0;
    const uint32_t bus = guests_bus_number(root, reading.take_number(address, "@bus").value_or(unsaid)).value_or(0);
    const bool is_alone = reading.take_number(address, "@slot").value_or(0) == 0 &&
                          reading.take_number(address, "@function").value_or(0) == 0;
    if (is_alone && bus <= kLastPciBus) nic.set_pci_bus(bus);
  }
  reading.xml.take_all(address, "@*");
  if (nic.pci_bus() == 0)
    reading.lose(address ? address : interface,
                 "the NIC gets another PCI address, so its name in the guest may change");
}

void read_device(Reading& reading, Element interface, const Choices& choices, v1::QemuNic& nic) {
  Xml& xml = reading.xml;
  nic.set_mac(absl::AsciiStrToLower(xml.take(interface, "mac/@address")));
  nic.set_queues(reading.take_number(interface, "driver/@queues").value_or(0));
  const std::string driver = xml.take(interface, "driver/@name");
  nic.set_vhost(driver == "vhost" ||
                (driver.empty() && choices.hosts_have_vhost && Xml::has(xml.root(), "@type='kvm'")));
  const std::string model = xml.take(interface, "model/@type");
  if (model != "virtio") {
    reading.lose(model.empty() ? interface : interface.child("model"),
                 "the NIC becomes virtio, for which the guest needs a driver");
  }
  // Baton names its taps itself.
  xml.take_all(interface, "target | link/@state[.='up']");
  read_address(reading, interface, nic);
}

// Returns the key that it used.
std::string choose_network(Reading& reading, Element interface, const Choices& choices, v1::QemuNic& nic) {
  Xml& xml = reading.xml;
  // A port group's VLANs are in its network's XML. Only the XML of a running domain repeats them.
  const std::string group = Xml::peek(interface, "source/@portgroup");
  const bool has_unknown_vlans = !group.empty() && !qemu::has_vlans(nic);
  std::vector<std::string> keys{nic.mac(), group};
  for (const char* path : {"source/@network", "source/@bridge", "source/@dev"}) {
    if (!has_unknown_vlans) keys.push_back(Xml::peek(interface, path));
  }
  std::erase(keys, "");
  const bool is_on_bridge = xml.take(interface, "@type") == "bridge" && !has_unknown_vlans;
  nic.set_bridge(xml.take(interface, "source/@bridge"));
  xml.take_all(interface, "source/@* | virtualport/@type[.='openvswitch']");

  const auto key = std::ranges::find_if(keys, [&](const std::string& key) { return choices.networks.contains(key); });
  if (key != keys.end()) {
    const v1::QemuNic& chosen = choices.networks.at(*key);
    if (qemu::has_vlans(chosen)) {
      nic.clear_vlan();
      nic.clear_trunk();
    }
    nic.MergeFrom(chosen);
    return *key;
  }
  // Without a tag, a port of Neutron's integration bridge would be in every tenant's network.
  const bool is_neutrons = Xml::has(xml.root(), "metadata/*[contains(namespace-uri(), 'openstack.org')]");
  if (is_on_bridge && !is_neutrons) return "";
  const char* why = is_neutrons         ? "only Neutron knows this NIC's network"
                    : has_unknown_vlans ? "only libvirt knows the VLANs of this NIC's port group"
                                        : "this NIC is not on a bridge of its host's";
  reading.domain.obstacles.push_back({xml.part(interface), fmt::format("{}; give --network {}=BRIDGE[,vlan=ID]", why,
                                                                       keys.empty() ? "MAC" : keys.front())});
  return "";
}

}  // namespace

void read_nics(Reading& reading, const Choices& choices) {
  std::set<std::string> used;
  for (const Element interface : Xml::all(reading.xml.root(), "devices/interface")) {
    v1::QemuNic& nic = *reading.settings().add_nics();
    read_device(reading, interface, choices, nic);
    read_vlans(reading, interface, nic);
    used.insert(choose_network(reading, interface, choices, nic));
    if (Xml::has(interface, "source/@portgroup")) used.insert(Xml::peek(interface, "source/@network"));
  }
  for (const auto& [key, unused] : choices.networks) {
    if (used.contains(key)) continue;
    throw Error(Exit::kBadInput,
                fmt::format("--network {}: no NIC has that MAC address, network, bridge or device", key));
  }
}

}  // namespace baton::cli::libvirt
