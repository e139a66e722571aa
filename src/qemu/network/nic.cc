// Makes the tap with ioctls, and records with a packet socket.
#include "qemu/network/nic.h"

#include <fcntl.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <linux/rtnetlink.h>
#include <linux/sockios.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cstring>
#include <optional>
#include <span>

#include "base/system_error.h"

namespace baton::qemu {
namespace {

// A bridge takes the lowest address of its ports as its own, and must not change that for a tap.
constexpr uint8_t kHighestOctet = 0xfe;
// The header that carries checksum and segmentation offloads, as a packet socket has it.
constexpr size_t kVirtioHeader = 10;
constexpr size_t kLargestFrame = 65 << 10;
constexpr int kMostRecordedBytes = 4 << 20;
// As many as a tap's queue holds.
constexpr int kMostFramesAtOnce = 1000;
// As in <linux/if_bridge.h>, which clashes with the C library's headers.
constexpr uint8_t kPortDisabled = 0;
constexpr uint8_t kPortForwarding = 3;
// The kernel enables a new port within a second.
constexpr Duration kLongestDisabled = 10s;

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

// Nothing if the kernel will not say. /sys may be another network namespace's.
std::optional<uint8_t> state_of_port(int index) {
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
  const auto kind = attribute_in(std::span(answer).first(length).subspan(sizeof head), IFLA_LINKINFO);
  const auto state = attribute_in(attribute_in(kind, IFLA_INFO_SLAVE_DATA), IFLA_BRPORT_STATE);
  return state.empty() ? kPortDisabled : state[0];
}

ifreq request_for(const std::string& name) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

bool is_at(const Mac& address, const std::string& frame, size_t offset) {
  return std::memcmp(frame.data() + kVirtioHeader + offset, address.data(), address.size()) == 0;
}

// A reverse ARP request, which is what QEMU itself announces a guest with.
std::vector<uint8_t> announcement_of(const Mac& guest) {
  std::vector<uint8_t> frame(ETH_ALEN, 0xff);
  const auto add = [&](const auto& bytes) { frame.insert(frame.end(), bytes.begin(), bytes.end()); };
  add(guest);
  add(std::array<uint8_t, 10>{0x80, 0x35, 0, ARPHRD_ETHER, 0x08, 0, ETH_ALEN, sizeof(in_addr), 0, ARPOP_RREQUEST});
  add(guest);
  add(std::array<uint8_t, sizeof(in_addr)>{});
  add(guest);
  frame.resize(ETH_ZLEN);
  return frame;
}

}  // namespace

Nic::Nic(const std::string& bridge, const Mac& guest)
    : bridge_(bridge),
      guest_(guest),
      tap_(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC)),
      bridge_index_(static_cast<int>(::if_nametoindex(bridge.c_str()))) {
  if (bridge_index_ == 0) throw std::runtime_error("there is no bridge " + bridge + " on this host; create it");
  ifreq tap = request_for("baton%d");
  tap.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  if (!tap_ || ::ioctl(tap_.get(), TUNSETIFF, &tap) != 0) {
    throw_system_error("cannot create a tap, which takes /dev/net/tun and CAP_NET_ADMIN");
  }
  tap_index_ = static_cast<int>(::if_nametoindex(tap.ifr_name));
  prepare_to_announce();

  const Descriptor socket{::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  const auto control = [&](unsigned long call, ifreq& request) {
    if (::ioctl(socket.get(), call, &request) != 0) throw_system_error("cannot put a tap on bridge " + bridge);
  };
  control(SIOCGIFHWADDR, tap);
  tap.ifr_hwaddr.sa_data[0] = static_cast<char>(kHighestOctet);
  std::memcpy(tap_address_.data(), tap.ifr_hwaddr.sa_data, tap_address_.size());
  control(SIOCSIFHWADDR, tap);
  // It takes the lowest MTU of its ports too.
  ifreq master = request_for(bridge);
  control(SIOCGIFMTU, master);
  tap.ifr_mtu = master.ifr_mtu;
  control(SIOCSIFMTU, tap);
  master.ifr_ifindex = tap_index_;
  control(SIOCBRADDIF, master);
  control(SIOCGIFFLAGS, tap);
  tap.ifr_flags |= IFF_UP;
  control(SIOCSIFFLAGS, tap);
}

bool Nic::forwards() const {
  const uint8_t state = state_of_port(tap_index_).value_or(kPortForwarding);
  if (state == kPortDisabled && Time::clock::now() > made_at_ + kLongestDisabled) {
    throw std::runtime_error("bridge " + bridge_ + " is down, or has lost the guest's tap; bring it up");
  }
  return state == kPortForwarding;
}

void Nic::prepare_to_announce() {
  ::ioctl(tap_.get(), TUNGETVNETHDRSZ, &header_size_);
}

void Nic::announce() const {
  // These are broadcasts that the guest has had already, on the source.
  std::array<char, 64> stale{};
  for (int count = 0; count<kMostFramesAtOnce&& ::read(tap_.get(), stale.data(), stale.size())> 0;) ++count;

  std::vector<uint8_t> frame = announcement_of(guest_);
  frame.insert(frame.begin(), header_size_, 0);
  std::ignore = ::write(tap_.get(), frame.data(), frame.size());
}

void Nic::open_recorder() {
  if (recorder_) return;
  Descriptor socket{::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  const int on = 1;
  const sockaddr_ll tap{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = tap_index_};
  if (!socket || ::setsockopt(socket.get(), SOL_PACKET, PACKET_VNET_HDR, &on, sizeof on) != 0) return;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kMostRecordedBytes, sizeof kMostRecordedBytes);
  ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUFFORCE, &kMostRecordedBytes, sizeof kMostRecordedBytes);
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&tap), sizeof tap) == 0) recorder_ = std::move(socket);
}

void Nic::close_recorder() {
  recorder_ = {};
  stop_recording();
}

void Nic::stop_recording() {
  recording_ = runs_elsewhere_ = false;
  frames_ = {};
  recorded_bytes_ = 0;
}

void Nic::start_recording() {
  if (recorder_) take_frames();
  recording_ = true;
}

void Nic::watch(hypervisor::Poller& poller) const {
  if (recorder_) poller.watch(recorder_.get());
}

void Nic::on_wake(const hypervisor::Poller& poller) {
  if (recorder_ && poller.ready(recorder_.get())) take_frames();
}

void Nic::take_frames() {
  static std::array<char, kLargestFrame> bytes;
  for (int count = 0; count < kMostFramesAtOnce; ++count) {
    sockaddr_ll from{};
    socklen_t size = sizeof from;
    const ssize_t length =
        ::recvfrom(recorder_.get(), bytes.data(), bytes.size(), 0, reinterpret_cast<sockaddr*>(&from), &size);
    if (length < 0) break;
    // What leaves the host by the tap goes to the guest.
    if (!recording_ || from.sll_pkttype != PACKET_OUTGOING || std::cmp_less(length, kVirtioHeader + ETH_HLEN)) continue;
    std::string frame(bytes.data(), length);
    // Only the first announcement counts: after it, a frame comes this way only by being flooded to every port.
    if (runs_elsewhere_) continue;
    runs_elsewhere_ = is_at(guest_, frame, ETH_ALEN);
    if (!is_at(guest_, frame, 0) || recorded_bytes_ + frame.size() > kMostRecordedBytes) continue;
    recorded_bytes_ += frame.size();
    frames_.push_back(std::move(frame));
  }
  if (!runs_elsewhere_) return;
  for (std::string& frame : std::exchange(frames_, {})) send_again(frame);
}

// Under its sender's address, it would teach the switches that the sender is on this host.
void Nic::send_again(std::string& frame) const {
  std::ranges::copy(tap_address_, frame.begin() + kVirtioHeader + ETH_ALEN);
  const sockaddr_ll bridge{.sll_family = AF_PACKET, .sll_ifindex = bridge_index_};
  ::sendto(recorder_.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&bridge), sizeof bridge);
}

}  // namespace baton::qemu
