// One device's stream, fed by hand.
#include "transport/scheduling/outflow.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "tests/support/text_format.h"

namespace baton::transport {
namespace {

class NoMemory : public hypervisor::DirtyLog {
  Bytes round_left() const override { return {}; }
  Bytes dirtied() const override { return {}; }
  void begin_round() override {}
  void take(Bytes /*most*/, peer::Chunk& /*chunk*/) override {}
};

TEST(Outflow, OneWildEstimateDoesNotHideAFlood) {
  constexpr uint64_t kBatch = 60'000;
  NoMemory memory;
  Outflow outflow(parse<v1::VmSpec>("devices { count: 1 initial_bytes: 60000 can_regrow: true }"), 1_MiB, memory);
  outflow.on_demand({.round = 1});
  outflow.release_devices();
  outflow.on_devices(parse<vm::Devices>("devices { regrew: true initial_bytes: 1000000000 }"));
  for (uint64_t offset = 0; offset < 20 * kBatch; offset += kBatch) {
    outflow.on_devices(
        parse<vm::Devices>(fmt::format("devices {{ offset: {} regrew: true initial_bytes: {} }}", offset, kBatch)));
    outflow.on_devices(parse<vm::Devices>(fmt::format("devices {{ offset: {} read: true }}", offset + kBatch)));
    ASSERT_TRUE(outflow.next_chunk(Outflow::Scope::kInitial, 1_MiB));
  }
  EXPECT_TRUE(outflow.flooding());
}

TEST(Outflow, BulkStateThatKeepsARegrowthFromBeingReadGoesAsInitialStateDoes) {
  NoMemory memory;
  Outflow outflow(parse<v1::VmSpec>("devices { count: 1 state_bytes: 500000 can_regrow: true }"), 64_KiB, memory);
  outflow.on_demand({.round = 1});
  outflow.release_devices();
  outflow.on_devices(parse<vm::Devices>("devices { dirty_bytes: 500000 }"));
  outflow.on_devices(parse<vm::Devices>("devices { offset: 65536 read: true dirty_bytes: 400000 }"));
  EXPECT_FALSE(outflow.has_work(Outflow::Scope::kInitial));
  outflow.on_devices(parse<vm::Devices>("devices { offset: 65536 regrew: true initial_bytes: 100 }"));
  EXPECT_EQ(outflow.next_chunk(Outflow::Scope::kInitial, 1_MiB).value().chunk.bytes(), 65536);
}

class EndlessMemory final : public NoMemory {
  Bytes round_left() const override { return 1_GiB; }
  void take(Bytes most, peer::Chunk& chunk) override { chunk.set_bytes(most.count()); }
};

TEST(Outflow, MemoryThatGoesAheadOfInitialStateIsNoFlood) {
  EndlessMemory memory;
  Outflow outflow(parse<v1::VmSpec>("devices { count: 1 initial_bytes: 60000 can_regrow: true }"), 1_MiB, memory);
  outflow.on_demand({.round = 1});
  outflow.on_devices(parse<vm::Devices>("devices { initial_bytes: 60000 }"));
  for (int chunks = 0; chunks < 100; ++chunks) ASSERT_TRUE(outflow.next_chunk(Outflow::Scope::kEverything, 1_MiB));
  outflow.release_devices();
  EXPECT_FALSE(outflow.flooding());
}

TEST(Outflow, AReadThatIsNotAnsweredStopsCountingAsWork) {
  constexpr auto kScope = Outflow::Scope::kEverything;
  NoMemory memory;
  Outflow outflow(parse<v1::VmSpec>("devices { count: 1 state_bytes: 60000 }"), 1_MiB, memory);
  outflow.on_demand({.round = 1});
  outflow.release_devices();
  vm::Read read;
  ASSERT_TRUE(outflow.plan_read(kScope, read));
  outflow.watch_reads(Time{1s}, 100ms);
  EXPECT_TRUE(outflow.has_work(kScope));
  outflow.watch_reads(Time{1100ms}, 100ms);
  EXPECT_FALSE(outflow.has_work(kScope));
  outflow.on_devices(parse<vm::Devices>("devices { offset: 60000 read: true }"));
  EXPECT_TRUE(outflow.has_work(kScope));
}

// A device regrows by 1 MB every 100 ms, while `sent` goes out in that time.
struct Regrowing {
  void run(Duration time, Bytes sent) {
    for (const Time end = now + time; now < end; now += 100ms)
      ground.on_regrowth(now, pending = pending + Bytes{1'000'000} - sent);
  }
  Time now = Time{} + 1h;
  Bytes pending{50'000'000};
  LosingGround ground;
};

TEST(LosingGround, AnAttemptThatGainsEvenALittleNeverYields) {
  Regrowing attempt;
  for (int second = 0; second < 60; ++second) {
    attempt.run(1s, Bytes{1'010'000});
    ASSERT_FALSE(attempt.ground.yields(attempt.now));
  }
}

TEST(LosingGround, WhatIsLostByYieldingIsNoReasonToYieldAgain) {
  Regrowing attempt;
  attempt.run(2s, Bytes{900'000});
  ASSERT_TRUE(attempt.ground.yields(attempt.now));
  attempt.run(9s, Bytes{10'000});
  EXPECT_FALSE(attempt.ground.yields(attempt.now));
  attempt.run(5s, Bytes{1'010'000});
  EXPECT_FALSE(attempt.ground.yields(attempt.now));
}

}  // namespace
}  // namespace baton::transport
