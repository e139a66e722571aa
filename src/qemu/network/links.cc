// Asks with ioctls and netlink, since /sys may be another network namespace's.
#include "qemu/network/links.h"

#include <fcntl.h>
#include <libmnl/libmnl.h>
#include <linux/if_tun.h>
#include <linux/rtnetlink.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <span>
#include <utility>

#include "base/system_error.h"

namespace baton::qemu {
namespace {

// TUN_F_USO4 and TUN_F_USO6, which came with Linux 6.2.
constexpr unsigned kUdpSegmentationOffloads = 0x20 | 0x40;

// As in <linux/if_bridge.h>.
constexpr uint16_t kBridgeVlanInfo = 2;
constexpr uint16_t kVlanOfUntaggedFrames = (1 << 1) | (1 << 2);
struct VlanInfo {
  uint16_t flags = 0;
  uint16_t id = 0;
};

// A request about one link, and then the kernel's answer.
class Exchange {
 public:
  Exchange(uint16_t type, uint16_t flags, const ifinfomsg& link) {
    message_->nlmsg_type = type;
    message_->nlmsg_flags = NLM_F_REQUEST | flags;
    std::memcpy(mnl_nlmsg_put_extra_header(message_, sizeof link), &link, sizeof link);
  }

  nlmsghdr* message() const { return message_; }

  // False, with errno set, if it fails.
  bool make() {
    const Descriptor socket{::socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE)};
    if (!socket || ::send(socket.get(), message_, message_->nlmsg_len, 0) < 0) return false;
    const ssize_t length = ::recv(socket.get(), buffer_.data(), buffer_.size(), 0);
    return length > 0 && mnl_nlmsg_ok(message_, static_cast<int>(length)) &&
           mnl_cb_run(buffer_.data(), length, 0, 0, nullptr, nullptr) != MNL_CB_ERROR;
  }

 private:
  alignas(nlmsghdr) std::array<char, 16 << 10> buffer_{};
  nlmsghdr* const message_ = mnl_nlmsg_put_header(buffer_.data());
};

using Payload = std::span<const char>;

// That of the attribute of this type, if it is among these.
Payload attribute_in(Payload attributes, uint16_t type) {
  for (const auto* next = reinterpret_cast<const nlattr*>(attributes.data());
       mnl_attr_ok(next, static_cast<int>(attributes.data() + attributes.size() - reinterpret_cast<const char*>(next)));
       next = mnl_attr_next(next)) {
    if (mnl_attr_get_type(next) == type)
      return {static_cast<const char*>(mnl_attr_get_payload(next)), mnl_attr_get_payload_len(next)};
  }
  return {};
}

// 0 if it is absent.
template <typename Number>
Number number_in(Payload attributes, uint16_t type) {
  Number number = 0;
  if (const Payload bytes = attribute_in(attributes, type); bytes.size() == sizeof number)
    std::memcpy(&number, bytes.data(), sizeof number);
  return number;
}

void change_vlans(uint16_t how, int port, const std::vector<VlanInfo>& vlans) {
  Exchange exchange(how, NLM_F_ACK, {.ifi_family = AF_BRIDGE, .ifi_index = port});
  nlattr* list = mnl_attr_nest_start(exchange.message(), IFLA_AF_SPEC);
  for (const VlanInfo& vlan : vlans) mnl_attr_put(exchange.message(), kBridgeVlanInfo, sizeof vlan, &vlan);
  mnl_attr_nest_end(exchange.message(), list);
  if (!exchange.make()) throw_system_error("cannot put a tap in its VLANs");
}

}  // namespace

int index_of(const std::string& name) {
  return static_cast<int>(::if_nametoindex(name.c_str()));
}

std::optional<Link> link_at(int index) {
  Exchange exchange(RTM_GETLINK, 0, {.ifi_index = index});
  if (!exchange.make() || exchange.message()->nlmsg_type != RTM_NEWLINK) return std::nullopt;
  const Payload attributes(static_cast<char*>(mnl_nlmsg_get_payload_offset(exchange.message(), sizeof(ifinfomsg))),
                           static_cast<char*>(mnl_nlmsg_get_payload_tail(exchange.message())));
  const Payload about = attribute_in(attributes, IFLA_LINKINFO);
  const Payload kind = attribute_in(about, IFLA_INFO_KIND);
  Link link{.kind = {kind.begin(), std::ranges::find(kind, '\0')},
            .promiscuity = number_in<uint32_t>(attributes, IFLA_PROMISCUITY),
            .master = number_in<int>(attributes, IFLA_MASTER),
            .state = number_in<uint8_t>(attribute_in(about, IFLA_INFO_SLAVE_DATA), IFLA_BRPORT_STATE)};
  if (link.kind != "bridge") return link;
  const Payload as_bridge = attribute_in(about, IFLA_INFO_DATA);
  link.filters_vlans = number_in<uint8_t>(as_bridge, IFLA_BR_VLAN_FILTERING) != 0;
  link.default_vlan = number_in<uint16_t>(as_bridge, IFLA_BR_VLAN_DEFAULT_PVID);
  return link;
}

void set_vlans(int port, const Link& bridge, const v1::QemuNic& nic) {
  std::vector<VlanInfo> vlans;
  if (nic.vlan() != 0) vlans.push_back({kVlanOfUntaggedFrames, static_cast<uint16_t>(nic.vlan())});
  for (const uint32_t id : nic.trunk()) vlans.push_back({0, static_cast<uint16_t>(id)});
  if (bridge.default_vlan != 0 && std::ranges::count(vlans, bridge.default_vlan, &VlanInfo::id) == 0)
    change_vlans(RTM_DELLINK, port, {{0, bridge.default_vlan}});
  change_vlans(RTM_SETLINK, port, vlans);
}

ifreq request_for(const std::string& name) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

bool control_link(unsigned long call, ifreq& request) {
  // It is the socket's network namespace that counts.
  const Descriptor socket{::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  return socket && ::ioctl(socket.get(), call, &request) == 0;
}

std::optional<uint32_t> mtu_of(const std::string& name) {
  ifreq request = request_for(name);
  if (control_link(SIOCGIFMTU, request)) return request.ifr_mtu;
  return errno == ENODEV ? std::optional(0U) : std::nullopt;
}

Tap::Tap(std::string wanted_name, uint32_t queue_count) : name(std::move(wanted_name)) {
  while (queues.size() < queue_count) {
    ifreq request = request_for(name);
    request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR | (queue_count > 1 ? IFF_MULTI_QUEUE : 0);
    const Descriptor& queue = queues.emplace_back(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
    if (!queue || ::ioctl(queue.get(), TUNSETIFF, &request) != 0) {
      throw_system_error("cannot create a tap, which takes /dev/net/tun and CAP_NET_ADMIN");
    }
    name = request.ifr_name;
  }
  index = index_of(name);
  // QEMU finds out in the same way.
  const int file = queues.front().get();
  udp_segmentation = ::ioctl(file, TUNSETOFFLOAD, TUN_F_CSUM | kUdpSegmentationOffloads) == 0 ? 1 : 0;
  ::ioctl(file, TUNSETOFFLOAD, 0);
}

void Tap::set_up(bool up) const {
  ifreq request = request_for(name);
  const bool is_read = control_link(SIOCGIFFLAGS, request);
  request.ifr_flags = static_cast<int16_t>(up ? request.ifr_flags | IFF_UP : request.ifr_flags & ~IFF_UP);
  if (!is_read || !control_link(SIOCSIFFLAGS, request)) throw_system_error("cannot set up tap " + name);
}

}  // namespace baton::qemu
