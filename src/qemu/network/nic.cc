// Makes the tap with ioctls, and records with a packet socket.
#include "qemu/network/nic.h"

#include <fcntl.h>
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
#include "qemu/settings/nics.h"

namespace baton::qemu {
namespace {

// So that a bridge takes the address of any other port before a tap's.
constexpr uint8_t kHighestOctet = 0xfe;
// Begins the address that frames are sent again from, which otherwise is the tap's. A bridge warns of its ports' own.
constexpr uint8_t kOctetOfRepeats = 0xfa;
// It carries checksum and segmentation offloads. This is how a packet socket has it.
struct VirtioHeader {
  uint8_t flags;
  uint8_t segmentation;
  uint16_t length_of_headers;
  uint16_t segment_size;
  uint16_t checksum_start;
  uint16_t checksum_offset;
};
constexpr size_t kVirtioHeader = sizeof(VirtioHeader);
constexpr uint16_t kVlanIdMask = 0xfff;
constexpr size_t kLargestFrame = 65 << 10;
constexpr int kMostRecordedBytes = 4 << 20;
// As many as a tap's queue holds.
constexpr int kMostFramesAtOnce = 1000;
constexpr Duration kLookEvery = 1s;
constexpr Duration kLookForHeaderSizeEvery = 1ms;

// A bridge with no address of its own takes the lowest of its ports', and its guests would go on sending to the old one
// if that changed. So the taps of one bridge all have the same. Another machine's differ, for the sake of repeats.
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

int header_size_of(int tap) {
  int size = 0;
  ::ioctl(tap, TUNGETVNETHDRSZ, &size);
  return size;
}

bool is_at(const Mac& address, const std::string& frame, size_t offset) {
  return std::memcmp(frame.data() + kVirtioHeader + offset, address.data(), address.size()) == 0;
}

void add_tag(std::string& frame, uint16_t protocol, uint16_t control) {
  const std::array<uint16_t, 2> tag{htons(protocol), htons(control)};
  frame.insert(kVirtioHeader + 2 * size_t{ETH_ALEN}, reinterpret_cast<const char*>(tag.data()), sizeof tag);
  VirtioHeader header{};
  std::memcpy(&header, frame.data(), sizeof header);
  for (uint16_t* offset : {&header.length_of_headers, &header.checksum_start}) *offset += *offset != 0 ? sizeof tag : 0;
  std::memcpy(frame.data(), &header, sizeof header);
}

// A reverse ARP request, which is what QEMU itself announces a guest with.
std::string announcement_of(const Mac& guest) {
  std::string frame = std::string(kVirtioHeader, '\0') + std::string(ETH_ALEN, '\xff');
  const auto add = [&](const auto& bytes) { frame.append(bytes.begin(), bytes.end()); };
  add(guest);
  add(std::array<uint8_t, 10>{0x80, 0x35, 0, ARPHRD_ETHER, 0x08, 0, ETH_ALEN, sizeof(in_addr), 0, ARPOP_RREQUEST});
  add(guest);
  add(std::array<uint8_t, sizeof(in_addr)>{});
  add(guest);
  frame.resize(kVirtioHeader + ETH_ZLEN);
  return frame;
}

struct Recorded {
  // With its virtio header, and its tag if it had one.
  std::string frame;
  uint32_t vlan = 0;
  bool goes_to_guest = false;
};

std::optional<Recorded> receive_frame(const Descriptor& recorder) {
  static std::array<char, kLargestFrame> bytes;
  sockaddr_ll from{};
  iovec room{bytes.data(), bytes.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(tpacket_auxdata))> control{};
  msghdr message{&from, sizeof from, &room, 1, control.data(), control.size(), 0};
  const ssize_t length = ::recvmsg(recorder.get(), &message, 0);
  if (length < 0) return std::nullopt;
  // What leaves the host by the tap goes to the guest.
  if (from.sll_pkttype != PACKET_OUTGOING || std::cmp_less(length, kVirtioHeader + ETH_HLEN)) return Recorded{};
  Recorded recorded{.frame = std::string(bytes.data(), length), .goes_to_guest = true};
  // The kernel may keep a tag apart from its frame.
  tpacket_auxdata apart{};
  if (const cmsghdr* first = CMSG_FIRSTHDR(&message)) std::memcpy(&apart, CMSG_DATA(first), sizeof apart);
  if ((apart.tp_status & TP_STATUS_VLAN_VALID) != 0) add_tag(recorded.frame, apart.tp_vlan_tpid, apart.tp_vlan_tci);
  std::array<uint16_t, 2> tag{};
  recorded.frame.copy(reinterpret_cast<char*>(tag.data()), sizeof tag, kVirtioHeader + 2 * size_t{ETH_ALEN});
  if (ntohs(tag[0]) == ETH_P_8021Q) recorded.vlan = ntohs(tag[1]) & kVlanIdMask;
  return recorded;
}

}  // namespace

Nic::Nic(const v1::QemuNic& settings, const Mac& guest)
    : settings_(settings), guest_(guest), tap_address_(address_of_taps_on(settings.bridge())) {
  const bool is_open_vswitch = link_at(index_of(settings.bridge())).value_or(Link{}).is_open_vswitch();
  tap_ = std::make_unique<Tap>(is_open_vswitch ? new_name_for_open_vswitch() : kNumberedTap, queues_of(settings));
  port_ = (is_open_vswitch ? open_vswitch_port : linux_bridge_port)(*tap_, settings);
  while (settings.vhost() && vhost_.size() < tap_->queues.size()) {
    if (!vhost_.emplace_back(::open(kVhostDevice, O_RDWR | O_NONBLOCK | O_CLOEXEC)))
      throw_system_error(std::string("cannot open ") + kVhostDevice);
  }
  prepare_to_announce();
  ifreq tap = request_for(tap_->name);
  tap.ifr_hwaddr.sa_family = ARPHRD_ETHER;
  std::memcpy(tap.ifr_hwaddr.sa_data, tap_address_.data(), tap_address_.size());
  control(SIOCSIFHWADDR, tap);
  follow_mtu();
  port_->join();
}

void Nic::control(unsigned long call, ifreq& request) const {
  if (!control_link(call, request)) throw_system_error("cannot put a tap on bridge " + settings_.bridge());
}

// A bridge takes the lowest MTU of its ports, so the tap's never falls: a new bridge may not have its uplink yet.
void Nic::follow_mtu() {
  const uint32_t mtu = mtu_of(settings_.bridge()).value_or(0);
  if (mtu <= tap_mtu_) return;
  ifreq tap = request_for(tap_->name);
  tap.ifr_mtu = static_cast<int>(mtu);
  control(SIOCSIFMTU, tap);
  tap_mtu_ = mtu;
}

bool Nic::forwards() {
  const std::optional<Link> tap = link_at(tap_->index);
  if (std::array<char, IF_NAMESIZE> name{}; !tap && !::if_indextoname(tap_->index, name.data()) && errno == ENXIO)
    throw std::runtime_error("tap " + tap_->name +
                             " has been deleted; migrate or restart the guest to give it another");
  if (!tap) return true;
  follow_mtu();
  return port_->forwards(*tap);
}

void Nic::look_after() {
  if (Time::clock::now() < look_at_) return;
  look_at_ = Time::clock::now() + kLookEvery;
  try {
    forwards();
    trouble_.clear();
  } catch (const std::exception& error) {
    if (std::exchange(trouble_, error.what()).empty()) log::warning("nic_has_no_network", {{"detail", trouble_}});
  }
}

void Nic::add_levels_to(Levels& levels) const {
  const uint32_t mtu = mtu_of(settings_.bridge()).value_or(0);
  levels[mtu_level(settings_.bridge())] = mtu > 0 ? mtu : tap_mtu_;
  levels[kUdpSegmentation] = tap_->udp_segmentation;
}

void Nic::prepare_to_announce() {
  header_size_ = header_size_of(tap());
}

void Nic::announce() const {
  // These are broadcasts that the guest has had already, on the source.
  std::array<char, 64> stale{};
  for (const Descriptor& queue : tap_->queues) {
    for (int count = 0; count < kMostFramesAtOnce; ++count) {
      if (::read(queue.get(), stale.data(), stale.size()) <= 0) break;
    }
  }
  send_announcements();
}

void Nic::announce_again() {
  prepare_to_announce();
  send_announcements();
}

// A switch learns an address for each VLAN apart.
void Nic::send_announcements() const {
  if (settings_.vlan() != 0 || settings_.trunk().empty()) send(announcement_of(guest_));
  for (const uint32_t vlan : settings_.trunk()) {
    std::string frame = announcement_of(guest_);
    add_tag(frame, ETH_P_8021Q, static_cast<uint16_t>(vlan));
    send(std::move(frame));
  }
}

// As if from the guest. QEMU may have given the tap a longer header.
void Nic::send(std::string frame) const {
  frame.insert(kVirtioHeader, std::max<size_t>(header_size_, kVirtioHeader) - kVirtioHeader, '\0');
  std::ignore = ::write(tap(), frame.data(), frame.size());
}

void Nic::open_recorder() {
  if (recorder_) return;
  // The header's size follows from the guest's driver. To ask waits for the kernel's lock on all network devices.
  if (!next_header_size_.valid() || next_header_size_.wait_for(0s) == std::future_status::ready)
    next_header_size_ = std::async(std::launch::async, header_size_of, tap());
  Descriptor socket{::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  const int on = 1;
  const sockaddr_ll tap{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = tap_->index};
  if (!socket || ::setsockopt(socket.get(), SOL_PACKET, PACKET_VNET_HDR, &on, sizeof on) != 0) return;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kMostRecordedBytes, sizeof kMostRecordedBytes);
  ::setsockopt(socket.get(), SOL_PACKET, PACKET_AUXDATA, &on, sizeof on);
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
  if (runs_elsewhere_ && !frames_.empty()) poller.wake_by(Time::clock::now() + kLookForHeaderSizeEvery);
}

void Nic::on_wake(const hypervisor::Poller& poller) {
  if (recorder_ && poller.ready(recorder_.get())) take_frames();
  if (runs_elsewhere_ && !frames_.empty()) send_frames_again();
}

void Nic::take_frames() {
  const auto& trunk = settings_.trunk();
  for (int count = 0; count < kMostFramesAtOnce; ++count) {
    std::optional<Recorded> recorded = receive_frame(recorder_);
    if (!recorded) break;
    // Once the guest has been announced, a frame comes this way only by being flooded to every port.
    if (!recording_ || !recorded->goes_to_guest || runs_elsewhere_) continue;
    std::string& frame = recorded->frame;
    runs_elsewhere_ = is_at(guest_, frame, ETH_ALEN) && (trunk.empty() || recorded->vlan == *trunk.rbegin());
    if (!is_at(guest_, frame, 0) || recorded_bytes_ + frame.size() > kMostRecordedBytes) continue;
    recorded_bytes_ += frame.size();
    frames_.push_back(std::move(frame));
  }
}

void Nic::send_frames_again() {
  if (next_header_size_.valid() && next_header_size_.wait_for(0s) != std::future_status::ready) return;
  if (next_header_size_.valid()) header_size_ = next_header_size_.get();
  // Under its sender's address, a frame would teach the switches that the sender is on this host.
  Mac from = tap_address_;
  from.front() = kOctetOfRepeats;
  for (std::string& frame : std::exchange(frames_, {})) {
    std::ranges::copy(from, frame.begin() + kVirtioHeader + ETH_ALEN);
    send(std::move(frame));
  }
}

}  // namespace baton::qemu
