// A scheduler on a link of a fixed rate, with a compressor whose speed and yield each test sets.
#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "hypervisor/peer_messages.h"
#include "hypervisor/shape.h"
#include "tests/support/text_format.h"
#include "transport/scheduling/scheduler.h"

namespace baton::transport {
namespace {

const VmName kVm{"vm"};
constexpr Rate kLinkRate{100e6};
constexpr uint64_t kPages = 25'000;
constexpr Bytes kMemory = hypervisor::kPage * kPages;

// Each round sends every page.
class Guest final : public hypervisor::Hypervisor, public hypervisor::DirtyLog {
 public:
  Bytes round_left() const override { return hypervisor::kPage * (kPages - next_); }
  Bytes dirtied() const override { return {}; }
  void begin_round() override { next_ = 0; }
  void take(Bytes most, peer::Chunk& chunk) override {
    const uint64_t count = std::min(most, round_left()).count() / hypervisor::kPage.count();
    chunk.add_pages(std::exchange(next_, next_ + count));
    chunk.add_pages(count);
    chunk.set_bytes(count * hypervisor::kPage.count());
  }

  std::vector<VmName> adopt(Listener& /*listener*/) override { return {}; }
  void launch(const VmName& /*vm*/, const std::string& /*backend*/) override {}
  void send(const VmName& /*vm*/, vm::Command /*command*/) override {}
  void kill(const VmName& /*vm*/) override {}
  void write_note(const VmName& /*vm*/, const std::string& /*name*/, const std::string& /*bytes*/) override {}
  std::string read_note(const VmName& /*vm*/, const std::string& /*name*/) const override { return ""; }
  void forget(const VmName& /*vm*/) override {}
  std::vector<VmName> checkpoints() const override { return {}; }
  DirtyLog& dirty_log(const VmName& /*vm*/) override { return *this; }

 private:
  uint64_t next_ = 0;
};

class Compressing : public ::testing::Test, public Peers, public Compressor {
 protected:
  struct Work final : Compression {
    Work(const Compressing& test, size_t size) : test(test), done_at(test.now + test.takes), size(size) {}
    Stage stage() const override {
      if (test.is_starved) return Stage::kWaiting;
      return test.now >= done_at ? Stage::kDone : Stage::kRunning;
    }
    Compressed result() const override { return {std::span{test.zeros}.first(size), nullptr}; }

    const Compressing& test;
    Time done_at;
    size_t size;
  };
  struct InFlight {
    Time lands_at;
    Channel channel;
    peer::Chunk chunk;
  };

  size_t depth() const override { return 16; }
  std::unique_ptr<Compression> start(const VmName& /*vm*/, const peer::Chunk& chunk) override {
    ++tried;
    return declines ? nullptr : std::make_unique<Work>(*this, shrinks ? chunk.bytes() / 4 : 0);
  }

  void listen(Listener& /*listener*/) override {}
  LinkId dial(const HostName& /*peer*/, const std::string& /*address*/) override { return link; }
  void hang_up(LinkId /*link*/) override {}
  void send(LinkId /*link*/, const peer::Frame& /*frame*/) override {}
  void send_twice(LinkId /*link*/, const peer::Frame& /*frame*/) override {}
  void admit(LinkId /*link*/, const VmName& /*vm*/, AttemptNumber /*attempt*/) override {}
  void revoke(const VmName& /*vm*/) override {}
  Compressor* compressor(LinkId /*link*/) override { return peer_takes_it ? this : nullptr; }
  void send_chunk(LinkId id, Channel channel, peer::Frame frame) override {
    send_compressed(id, channel, std::move(frame), {});
  }
  void send_compressed(LinkId /*link*/, Channel channel, peer::Frame frame, Compressed payload) override {
    EXPECT_EQ(frame.chunk().compressed_bytes(), payload.bytes.size());
    link_free_at = std::max(link_free_at, now) + kLinkRate.time_for(Bytes{wire_bytes(frame.chunk())});
    in_flight.push_back({link_free_at + 1ms, channel, frame.chunk()});
  }

  void begin(bool allowed = true, const std::string& spec = "") {
    open_link();
    scheduler.add(kVm, AttemptNumber{1}, parse<v1::VmSpec>(spec), link, now);
    if (allowed) scheduler.allow_compression(kVm);
    demand({.round = 1});
  }
  void open_link() {
    ++link.value;
    received.clear();
    scheduler.add_link(now, link);
    scheduler.on_link_up(link, kRepeatsSince);
    scheduler.on_pong(now, link, now - 1ms, parse<peer::Ping>("stamp: 1"));
  }
  void demand(const migration::Demand& wanted) { scheduler.outflow(kVm)->on_demand(wanted); }
  migration::Flow flow() { return scheduler.describe(now, kVm); }

  void step() {
    now += 100us;
    for (; !in_flight.empty() && in_flight.front().lands_at <= now; in_flight.pop_front()) {
      const auto& [at, channel, chunk] = in_flight.front();
      peer::Received answer;
      answer.set_channel(channel);
      answer.set_chunks(++received[channel]);
      EXPECT_TRUE(scheduler.on_received(now, link, answer));
      if (!is_padding(chunk)) landed.push_back(chunk);
    }
    scheduler.pump(now, /*controller_listens=*/true, /*lateness=*/{});
  }
  // Returns how long it took, over what its bytes need of the link without compression.
  double finish_round() {
    const Time began = now;
    do step();
    while (!flow().round_landed && now - began < 1min);
    return to_seconds(now - began) / to_seconds(kLinkRate.time_for(kMemory));
  }
  // In order, and each once.
  void expect_every_page() {
    uint64_t next = 0;
    for (const peer::Chunk& chunk : std::exchange(landed, {}))
      ASSERT_EQ(chunk.pages(0), std::exchange(next, next + chunk.pages(1)));
    EXPECT_EQ(next, kPages);
  }

  bool peer_takes_it = true;
  bool declines = false;
  bool shrinks = true;
  bool is_starved = false;
  Duration takes = 1ms;
  size_t tried = 0;
  const std::vector<std::byte> zeros = std::vector<std::byte>(kLargestCompressedChunk.count());

  Time now = Time{} + 1h;
  LinkId link;
  Time link_free_at;
  std::deque<InFlight> in_flight;
  std::map<Channel, uint64_t> received;
  std::vector<peer::Chunk> landed;
  const Tuning tuning;
  Guest guest;
  Scheduler scheduler{tuning, *this, guest};
};

TEST_F(Compressing, AFirstRoundTakesOnlyAsLongAsItsCompressedBytes) {
  begin();
  EXPECT_LT(finish_round(), 0.27);
  expect_every_page();
  EXPECT_EQ(flow().arrived, kMemory);
  EXPECT_NEAR(flow().saved.real() / kMemory.real(), 0.75, 0.01);
  EXPECT_EQ(Bytes{scheduler.traffic().delivered_bytes()}, kMemory - flow().saved);
}

TEST_F(Compressing, ALaterRoundIsNotCompressedAndItsRateWasForeseen) {
  begin();
  finish_round();
  const migration::Flow first = flow();
  for (const Rate rate : {first.pause_rate, first.ordinary_rate, first.best_rate, first.host_rate})
    EXPECT_NEAR(rate.bytes_per_s / kLinkRate.bytes_per_s, 1, 0.05);
  demand({.urgency = migration::Urgency::kLaterRound, .round = 2});
  EXPECT_NEAR(finish_round(), 1, 0.03);
  EXPECT_EQ(flow().saved, first.saved);
}

TEST_F(Compressing, ACapIsChargedForWhatCrosses) {
  begin();
  scheduler.on_heartbeat(now, parse<cluster::ControllerHeartbeat>("allowance { cap_bytes_per_s: 10000000 }"));
  EXPECT_NEAR(finish_round(), 10 * 0.25, 0.15);
}

TEST_F(Compressing, AVmThatHasOptedOutIsNotLookedAt) {
  begin(/*allowed=*/false);
  EXPECT_NEAR(finish_round(), 1, 0.03);
  EXPECT_EQ(tried, 0);
}

TEST_F(Compressing, AnOlderPeerGetsEveryChunkAsItIs) {
  peer_takes_it = false;
  begin();
  EXPECT_NEAR(finish_round(), 1, 0.03);
  EXPECT_EQ(tried, 0);
}

TEST_F(Compressing, AHostWithNoIdleProcessorStillFillsItsLink) {
  is_starved = true;
  begin();
  EXPECT_LT(finish_round(), 1.03);
  expect_every_page();
}

TEST_F(Compressing, StateThatLooksRandomIsSeldomSampledAndNeverTakenEarly) {
  declines = true;
  begin();
  for (int steps = 0; steps < 1000; ++steps) step();
  EXPECT_EQ(guest.round_left() + flow().sent, kMemory);
  finish_round();
  EXPECT_LT(tried, 2 * std::sqrt(landed.size()) + 2);
}

TEST_F(Compressing, StateThatOnlyLooksAsIfItWouldShrinkIsSeldomTried) {
  shrinks = false;
  begin();
  EXPECT_LT(finish_round(), 1.03);
  EXPECT_LT(tried, landed.size() / 5);
}

TEST_F(Compressing, TextIsNoticedSoonAfterMuchThatWasRandom) {
  declines = true;
  begin();
  while (flow().sent < kMemory / 2) step();
  declines = false;
  finish_round();
  EXPECT_GT(flow().saved.real() / kMemory.real(), 0.75 * 0.43);
}

TEST_F(Compressing, ChunksThatWereTakenAheadCountAsLeftToSend) {
  begin();
  while (!flow().round_sent) {
    ASSERT_EQ(flow().memory_left + flow().sent, kMemory);
    ASSERT_FALSE(flow().first_copy_sent);
    step();
  }
  EXPECT_EQ(flow().sent, kMemory);
}

TEST_F(Compressing, APauseSendsThoseThatWereTakenAheadAtOnceAndAsTheyAre) {
  begin();
  while (!guest.round_left().none()) step();
  ASSERT_FALSE(flow().memory_left.none());
  const size_t before = in_flight.size() + landed.size();
  demand({.urgency = migration::Urgency::kPaused, .round = 1, .to_the_end = true});
  step();
  EXPECT_TRUE(flow().round_sent);
  finish_round();
  for (const peer::Chunk& chunk : std::span{landed}.subspan(before)) EXPECT_EQ(chunk.compressed_bytes(), 0);
  expect_every_page();
}

TEST_F(Compressing, ANewLinkGetsWhatWasLostAndThenWhatWasTakenAhead) {
  begin();
  while (flow().sent < kMemory / 2) step();
  ASSERT_FALSE(in_flight.empty());
  in_flight.clear();
  peer::Resumed resumed;
  resumed.add_chunks(received[1]);
  scheduler.suspend(kVm);
  scheduler.remove_link(link);
  open_link();
  ASSERT_TRUE(scheduler.resume(kVm, link, resumed));
  finish_round();
  EXPECT_EQ(flow().arrived, kMemory);
  Bytes saved;
  for (const peer::Chunk& chunk : landed) saved += Bytes{chunk.bytes() - wire_bytes(chunk)};
  EXPECT_EQ(flow().saved, saved);
  EXPECT_GT(saved.real() / kMemory.real(), 0.7);
  expect_every_page();
}

TEST_F(Compressing, ADevicesFirstCopyIsCompressedAndWhatItRewritesIsNot) {
  begin(/*allowed=*/true, "devices { count: 1 state_bytes: 8000000 }");
  while (flow().sent < kMemory) step();
  landed.clear();
  scheduler.outflow(kVm)->on_devices(parse<vm::Devices>("devices { dirty_bytes: 3000000 }"));
  scheduler.outflow(kVm)->on_devices(parse<vm::Devices>("devices { offset: 6000000 read: true }"));
  finish_round();
  std::set<std::pair<bool, bool>> kinds;
  for (const peer::Chunk& chunk : landed) {
    if (chunk.has_device()) kinds.emplace(chunk.offset() < 3'000'000, chunk.compressed_bytes() != 0);
  }
  EXPECT_TRUE(kinds.contains({true, true}) && kinds.contains({false, false}) && !kinds.contains({false, true}));
}

}  // namespace
}  // namespace baton::transport
