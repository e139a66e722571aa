// Asks with ioctls and netlink, since /sys may be another network namespace's.
#include "qemu/network/links.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/rtnetlink.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <span>
#include <utility>

#include "base/system_error.h"

namespace baton::qemu {
namespace {

// TUN_F_USO4 and TUN_F_USO6, which came with Linux 6.2.
constexpr unsigned kUdpSegmentationOffloads = 0x20 | 0x40;

// The contents of the netlink attribute of that type, if it is among these.
std::span<const char> attribute_in(std::span<const char> attributes, uint16_t type) {
  for (rtattr header{}; attributes.size() >= sizeof header;) {
    std::memcpy(&header, attributes.data(), sizeof header);
    if (header.rta_len < sizeof header || header.rta_len > attributes.size()) break;
    if ((header.rta_type & NLA_TYPE_MASK) == type) return attributes.first(header.rta_len).subspan(sizeof header);
    attributes = attributes.subspan(std::min<size_t>(RTA_ALIGN(header.rta_len), attributes.size()));
  }
  return {};
}

}  // namespace

std::optional<Port> port_at(int index) {
  struct Head {
    nlmsghdr message;
    ifinfomsg link;
  } head{{.nlmsg_len = sizeof(Head), .nlmsg_type = RTM_GETLINK, .nlmsg_flags = NLM_F_REQUEST}, {.ifi_index = index}};
  const Descriptor socket{::socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE)};
  ::send(socket.get(), &head, sizeof head, 0);
  std::array<char, 16 << 10> answer{};
  const ssize_t length = ::recv(socket.get(), answer.data(), answer.size(), 0);
  std::memcpy(&head, answer.data(), sizeof head);
  if (std::cmp_less(length, sizeof head) || head.message.nlmsg_type != RTM_NEWLINK) return std::nullopt;

  const auto attributes = std::span<const char>(answer).first(length).subspan(sizeof head);
  Port port;
  if (const auto master = attribute_in(attributes, IFLA_MASTER); master.size() == sizeof port.master)
    std::memcpy(&port.master, master.data(), master.size());
  const auto as_port = attribute_in(attribute_in(attributes, IFLA_LINKINFO), IFLA_INFO_SLAVE_DATA);
  if (const auto state = attribute_in(as_port, IFLA_BRPORT_STATE); !state.empty()) port.state = state[0];
  return port;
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

Tap::Tap() : file(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC)) {
  ifreq request = request_for("baton%d");
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  if (!file || ::ioctl(file.get(), TUNSETIFF, &request) != 0) {
    throw_system_error("cannot create a tap, which takes /dev/net/tun and CAP_NET_ADMIN");
  }
  name = request.ifr_name;
  // QEMU finds out in the same way.
  udp_segmentation = ::ioctl(file.get(), TUNSETOFFLOAD, TUN_F_CSUM | kUdpSegmentationOffloads) == 0 ? 1 : 0;
  ::ioctl(file.get(), TUNSETOFFLOAD, 0);
}

}  // namespace baton::qemu
