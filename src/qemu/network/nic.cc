// Makes the tap with ioctls, and records with a packet socket.
#include "qemu/network/nic.h"

#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <xxhash.h>

#include <cstring>
#include <filesystem>
#include <fstream>

#include "base/log.h"
#include "base/system_error.h"

namespace baton::qemu {
namespace {

// So that a bridge takes the address of any other port before a tap's.
constexpr uint8_t kHighestOctet = 0xfe;
// The header that carries checksum and segmentation offloads, as a packet socket has it.
constexpr size_t kVirtioHeader = 10;
constexpr size_t kLargestFrame = 65 << 10;
constexpr int kMostRecordedBytes = 4 << 20;
// As many as a tap's queue holds.
constexpr int kMostFramesAtOnce = 1000;
// The kernel enables a new port within a second.
constexpr Duration kLongestDisabled = 10s;
constexpr Duration kLookEvery = 1s;

// A bridge with no address of its own takes the lowest of its ports', and its guests would go on sending to the old one
// if that changed. So the taps of one bridge all have the same. Another machine's differ, for the sake of send_again().
Mac address_of_taps_on(const std::string& bridge) {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code unknown;
  const std::string place = boot + std::filesystem::read_symlink("/proc/thread-self/ns/net", unknown).native() + bridge;
  const uint64_t bits = XXH3_64bits(place.data(), place.size());
  Mac address{kHighestOctet};
  std::memcpy(&address[1], &bits, address.size() - 1);
  return address;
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
      tap_address_(address_of_taps_on(bridge)),
      tap_index_(static_cast<int>(::if_nametoindex(tap_.name.c_str()))) {
  prepare_to_announce();
  ifreq tap = request_for(tap_.name);
  tap.ifr_hwaddr.sa_family = ARPHRD_ETHER;
  std::memcpy(tap.ifr_hwaddr.sa_data, tap_address_.data(), tap_address_.size());
  control(SIOCSIFHWADDR, tap);
  join_bridge();
}

void Nic::control(unsigned long call, ifreq& request) const {
  if (!control_link(call, request)) throw_system_error("cannot put a tap on bridge " + bridge_);
}

void Nic::join_bridge() {
  bridge_index_ = static_cast<int>(::if_nametoindex(bridge_.c_str()));
  if (bridge_index_ == 0) throw std::runtime_error("there is no bridge " + bridge_ + " on this host; create it");
  follow_mtu();
  ifreq master = request_for(bridge_);
  master.ifr_ifindex = tap_index_;
  control(SIOCBRADDIF, master);
  ifreq tap = request_for(tap_.name);
  control(SIOCGIFFLAGS, tap);
  tap.ifr_flags |= IFF_UP;
  control(SIOCSIFFLAGS, tap);
  enabled_at_ = Time::clock::now();
}

// A bridge takes the lowest MTU of its ports, so the tap's never falls: a new bridge may not have its uplink yet.
void Nic::follow_mtu() {
  const uint32_t mtu = mtu_of(bridge_).value_or(0);
  if (mtu <= tap_mtu_) return;
  ifreq tap = request_for(tap_.name);
  tap.ifr_mtu = static_cast<int>(mtu);
  control(SIOCSIFMTU, tap);
  tap_mtu_ = mtu;
}

bool Nic::forwards() {
  const std::optional<Port> port = port_at(tap_index_);
  if (std::array<char, IF_NAMESIZE> name{}; !port && !::if_indextoname(tap_index_, name.data()) && errno == ENXIO)
    throw std::runtime_error("tap " + tap_.name + " has been deleted; migrate or restart the guest to give it another");
  if (!port) return true;
  if (port->master == 0) {
    join_bridge();
    return false;
  }
  if (port->master != bridge_index_) {
    bridge_index_ = static_cast<int>(::if_nametoindex(bridge_.c_str()));
    if (port->master != bridge_index_) {
      throw std::runtime_error("tap " + tap_.name + " has been taken off bridge " + bridge_ + "; put it back");
    }
  }
  if (port->state != kPortDisabled) enabled_at_ = Time::clock::now();
  if (Time::clock::now() > enabled_at_ + kLongestDisabled) {
    throw std::runtime_error("bridge " + bridge_ + " or its tap " + tap_.name + " is down; bring it up");
  }
  return port->state == kPortForwarding;
}

void Nic::look_after() {
  if (Time::clock::now() < look_at_) return;
  look_at_ = Time::clock::now() + kLookEvery;
  try {
    forwards();
    follow_mtu();
    trouble_.clear();
  } catch (const std::exception& error) {
    if (std::exchange(trouble_, error.what()).empty()) log::warning("nic_has_no_network", {{"detail", trouble_}});
  }
}

void Nic::add_levels_to(Levels& levels) const {
  const uint32_t mtu = mtu_of(bridge_).value_or(0);
  levels[mtu_level(bridge_)] = mtu > 0 ? mtu : tap_mtu_;
  levels[kUdpSegmentation] = tap_.udp_segmentation;
}

void Nic::prepare_to_announce() {
  ::ioctl(tap(), TUNGETVNETHDRSZ, &header_size_);
}

void Nic::announce() const {
  // These are broadcasts that the guest has had already, on the source.
  std::array<char, 64> stale{};
  for (int count = 0; count<kMostFramesAtOnce&& ::read(tap(), stale.data(), stale.size())> 0;) ++count;

  std::vector<uint8_t> frame = announcement_of(guest_);
  frame.insert(frame.begin(), header_size_, 0);
  std::ignore = ::write(tap(), frame.data(), frame.size());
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
