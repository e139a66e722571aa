// Two taps on one bridge, as a guest has while it moves. The test plays QEMU, and a client on the bridge.
#include "qemu/network/nic.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sched.h>
#include <sys/socket.h>

#include <thread>

namespace baton::qemu {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::ThrowsMessage;

constexpr Mac kGuest{2, 0, 0, 0, 0, 2};
constexpr size_t kVirtioHeader = 10;
// Two addresses, and a type that is set aside for experiments.
const std::string kToGuest("\2\0\0\0\0\2\2\0\0\0\0\1\x88\xb5", 14);

v1::QemuNic nic_with(const std::string& settings) {
  v1::QemuNic nic;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString("bridge: 'br0' " + settings, &nic));
  return nic;
}

void send_to_guest(const std::string& text) {
  const Descriptor socket{::socket(AF_PACKET, SOCK_RAW, 0)};
  const sockaddr_ll bridge{.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(::if_nametoindex("br0"))};
  const std::string frame = kToGuest + text;
  ASSERT_GT(
      ::sendto(socket.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&bridge), sizeof bridge),
      0);
}

// Up to the one that says "end".
std::vector<std::string> frames_heard_by(const Nic& guest, Nic& source) {
  std::vector<std::string> frames;
  hypervisor::Poller poller;
  for (const Time give_up = Time::clock::now() + 60s; Time::clock::now() < give_up;) {
    poller.watch(guest.tap());
    source.watch(poller);
    poller.wake_by(give_up);
    poller.wait();
    source.on_wake(poller);
    std::string frame(2000, '\0');
    frame.resize(std::max<ssize_t>(::read(guest.tap(), frame.data(), frame.size()), 0));
    if (frame.ends_with(kToGuest.substr(12) + "end")) return frames;
    if (frame.size() >= kVirtioHeader + kToGuest.size()) frames.push_back(frame.substr(kVirtioHeader));
  }
  throw std::runtime_error("the last frame never came");
}

// What the test's own frames among those say.
std::vector<std::string> heard_by(const Nic& guest, Nic& source) {
  std::vector<std::string> texts;
  for (const std::string& frame : frames_heard_by(guest, source)) {
    if (frame.substr(12, 2) == kToGuest.substr(12)) texts.push_back(frame.substr(kToGuest.size()));
  }
  return texts;
}

// In a thread, whose network namespace goes away with it.
void on_a_bridge(const std::function<void()>& test) {
  bool possible = false;
  std::jthread([&] {
    possible = ::access("/dev/net/tun", W_OK) == 0 && ::unshare(CLONE_NEWNET) == 0 &&
               std::system("ip link add br0 address 02:00:00:00:00:01 up type bridge") == 0;
    if (!possible) return;
    EXPECT_NO_THROW(test());
  }).join();
  if (!possible) GTEST_SKIP() << "this needs root, for a network namespace and a tap";
}

TEST(Nic, WhatCameDuringThePauseReachesTheDestinationOnceAndInOrder) {
  on_a_bridge([] {
    Nic source(nic_with(""), kGuest);
    Nic destination(nic_with(""), kGuest);
    // A bridge's port forwards a moment after it has come up.
    while (std::system("test $(bridge link | grep -c forwarding) = 2") != 0) continue;
    source.announce();
    source.open_recorder();
    send_to_guest("before the pause");
    send_to_guest("end");
    EXPECT_THAT(heard_by(source, source), ElementsAre("before the pause"));

    source.start_recording();
    for (const char* text : {"first", "second", "end"}) send_to_guest(text);
    destination.announce();
    EXPECT_THAT(heard_by(destination, source), ElementsAre("first", "second"));

    destination.announce();
    send_to_guest("end");
    EXPECT_THAT(heard_by(destination, source), IsEmpty());
  });
}

// A bridge takes the tag off a frame that comes in by a port, and the kernel then keeps it apart.
TEST(Nic, AFrameIsSentAgainWithItsTag) {
  on_a_bridge([] {
    Nic source(nic_with(""), kGuest);
    Nic destination(nic_with(""), kGuest);
    const Nic client(nic_with(""), {2, 0, 0, 0, 0, 3});
    while (std::system("test $(bridge link | grep -c forwarding) = 3") != 0) continue;
    source.announce();
    source.open_recorder();
    source.start_recording();
    const std::string tagged = std::string("\2\0\0\0\0\2\2\0\0\0\0\3\x81\0\0\x0a\x88\xb5", 18) + "tagged";
    const std::string written = std::string(kVirtioHeader, '\0') + tagged;
    ASSERT_GT(::write(client.tap(), written.data(), written.size()), 0);
    send_to_guest("end");
    ASSERT_THAT(frames_heard_by(source, source), Contains(EndsWith(tagged.substr(12))));
    destination.announce();
    EXPECT_THAT(frames_heard_by(destination, source), Contains(EndsWith(tagged.substr(12))));
  });
}

TEST(Nic, ABridgeThatDoesNotFilterNeverGetsAPortThatHasVlans) {
  on_a_bridge([] {
    for (const char* settings : {"vlan: 10", "trunk: 10"}) {
      EXPECT_THAT([&] { Nic(nic_with(settings), kGuest); },
                  ThrowsMessage<std::runtime_error>(HasSubstr("br0 does not keep VLANs apart")));
    }
  });
}

TEST(Nic, APauseThatWasUndoneLeavesNothingToSendAgain) {
  on_a_bridge([] {
    Nic source(nic_with(""), kGuest);
    Nic destination(nic_with(""), kGuest);
    while (std::system("test $(bridge link | grep -c forwarding) = 2") != 0) continue;
    source.announce();
    source.open_recorder();
    source.start_recording();
    for (const char* text : {"in the first pause", "end"}) send_to_guest(text);
    EXPECT_THAT(heard_by(source, source), ElementsAre("in the first pause"));
    source.stop_recording();
    for (const char* text : {"between the pauses", "end"}) send_to_guest(text);
    EXPECT_THAT(heard_by(source, source), ElementsAre("between the pauses"));

    source.start_recording();
    for (const char* text : {"in the last pause", "end"}) send_to_guest(text);
    destination.announce();
    EXPECT_THAT(heard_by(destination, source), ElementsAre("in the last pause"));
  });
}

}  // namespace
}  // namespace baton::qemu
