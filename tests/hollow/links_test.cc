// Hollow hosts' links, over real trunks. Only lower bounds on time are checked, so load cannot fail a test.
#include "simulation/hollow/links.h"

#include <gtest/gtest.h>

#include <list>

#include "security/authority.h"
#include "tests/support/scratch.h"

namespace baton::hollow {
namespace {

constexpr Rate kUncapped;
constexpr Rate kSlow = Rate::of(1_MiB, 50ms);

// A host with a process to itself, and no agent but a note of what one would hear.
struct Endpoint final : transport::Peers::Listener {
  Endpoint(boost::asio::io_context& io, const security::Certificates& certificates, const std::string& rack, Rate link,
           Rate uplink_rate)
      : timeline(io),
        uplink(uplink_rate),
        wiring{.link = Cable{link}, .uplink = uplink},
        trunks(io, "127.0.0.1:0", certificates,
               {.on_parcel = [this](Parcel parcel) { links.on_parcel(std::move(parcel)); },
                .on_broken = [this](const auto& address, const auto& why) { links.on_trunk_broken(address, why); }}),
        links({spec, wiring, lane, trunks, hypervisor, std::hash<std::string>{}(certificates.identity.name)}) {
    spec.set_name(certificates.identity.name);
    spec.set_rack(rack);
    spec.set_protocol(v1::PROTOCOL_REUSABLE);
    links.listen(*this);
  }

  void on_link_up(LinkId /*link*/, const HostName& /*peer*/, uint32_t agreed) override {
    version = agreed;
    ++ups;
  }
  void on_link_down(LinkId /*link*/, const std::string& why, transport::LinkFailure /*failure*/) override {
    ++(why == "the peer did not answer" ? unanswered : downs);
  }
  void on_frame(LinkId /*link*/, transport::Channel /*channel*/, const peer::Frame& frame) override {
    attempts.push_back(frame.attempt());
  }

  v1::HostSpec spec;
  Timeline timeline;
  Timeline::Lane lane{timeline};
  Cable uplink;
  Wiring wiring;
  model::Observer observer;
  model::Hypervisor hypervisor{lane, observer};
  Trunks trunks;
  Links links;

  uint32_t version = 0;
  int ups = 0;
  int unanswered = 0;
  int downs = 0;
  // Of the frames that arrived.
  std::vector<uint64_t> attempts;
};

class HollowLinks : public ::testing::Test {
 protected:
  Endpoint& add(const std::string& rack, Rate link = kUncapped, Rate uplink = kUncapped,
                security::Role role = security::Role::kHost) {
    const security::Identity identity{role, "host-" + std::to_string(endpoints_.size())};
    const auto certificates = security::Authority::open(scratch_.path(), role).issue(identity);
    return endpoints_.emplace_back(io_, certificates, rack, link, uplink);
  }

  void run_until(const std::function<bool()>& done) {
    const Time deadline = Time::clock::now() + 60s;
    while (!done()) ASSERT_GT(io_.run_one_until(deadline), 0U);
  }

  // On a starved machine a dial times out during the trunks' handshakes. An agent would dial again, and so does this.
  LinkId connect(Endpoint& from, Endpoint& to) {
    constexpr int kMostDials = 30;
    const auto answered = [&] { return from.version != 0 || from.downs > 0; };
    LinkId link;
    const int ups_before = to.ups;
    int dials = 0;
    for (; dials < kMostDials && !answered(); ++dials) {
      link = from.links.dial(HostName{to.spec.name()}, to.trunks.address());
      run_until([&, before = from.unanswered] { return answered() || from.unanswered > before; });
    }
    // A dial may be late, but not lost.
    if (from.version != 0) run_until([&] { return to.ups - ups_before == dials; });
    return link;
  }

  // Each source sends four chunks of 1 MiB.
  Duration time_to_send(const std::vector<Endpoint*>& sources, Endpoint& destination) {
    std::vector<LinkId> links;
    for (Endpoint* source : sources) links.push_back(connect(*source, destination));
    const Time began = Time::clock::now();
    for (size_t i = 0; i < 4 * sources.size(); ++i) sources[i / 4]->links.send_chunk(links[i / 4], 1, chunk(i % 4));
    run_until([&] { return destination.attempts.size() == 4 * sources.size(); });
    return Time::clock::now() - began;
  }

  static peer::Frame chunk(uint64_t attempt) {
    peer::Frame frame;
    frame.set_attempt(attempt);
    frame.mutable_chunk()->set_bytes((1_MiB).count());
    return frame;
  }

 private:
  testing::Scratch scratch_;
  boost::asio::io_context io_;
  std::list<Endpoint> endpoints_;
};

TEST_F(HollowLinks, ChunksArriveInOrderAndNoFasterThanTheSendersLink) {
  Endpoint& destination = add("a");
  EXPECT_GE(time_to_send({&add("a", kSlow)}, destination), 199ms);
  EXPECT_EQ(destination.attempts, (std::vector<uint64_t>{0, 1, 2, 3}));
}

TEST_F(HollowLinks, TwoSendersShareTheReceiversLink) {
  EXPECT_GE(time_to_send({&add("a"), &add("a")}, add("a", kSlow)), 399ms);
}

TEST_F(HollowLinks, AnUplinkHoldsBackOnlyWhatLeavesTheRack) {
  EXPECT_GE(time_to_send({&add("a", kUncapped, kSlow)}, add("b")), 199ms);
  EXPECT_LT(time_to_send({&add("a", kUncapped, Rate::of(1_MiB, 1h))}, add("a")), 1h);
}

TEST_F(HollowLinks, ALegacyPeerGetsTheLegacyVersion) {
  Endpoint& source = add("a");
  Endpoint& destination = add("a");
  destination.spec.set_protocol(v1::PROTOCOL_LEGACY);
  connect(source, destination);
  EXPECT_EQ(source.version, 1U);
  EXPECT_EQ(destination.version, 1U);
}

TEST_F(HollowLinks, ALinkThatLostAFrameToACutDeliversNoLaterOne) {
  Endpoint& source = add("a");
  Endpoint& destination = add("a");
  const LinkId cut = connect(source, destination);
  source.wiring.cut_off = 1;
  source.links.send_chunk(cut, 1, chunk(1));
  source.wiring.cut_off = 0;
  source.links.send_chunk(cut, 1, chunk(2));
  source.version = 0;
  source.links.send_chunk(connect(source, destination), 1, chunk(3));
  run_until([&] { return !destination.attempts.empty(); });
  EXPECT_EQ(destination.attempts, std::vector<uint64_t>{3});
}

TEST_F(HollowLinks, ATrunkRefusesACertificateThatIsNotAHosts) {
  Endpoint& stranger = add("a", kUncapped, kUncapped, security::Role::kViewer);
  Endpoint& destination = add("a");
  connect(stranger, destination);
  EXPECT_EQ(stranger.downs, 1);
  EXPECT_EQ(destination.version, 0U);
}

}  // namespace
}  // namespace baton::hollow
