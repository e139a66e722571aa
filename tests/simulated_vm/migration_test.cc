// A VM's bytes reach another host intact, whatever its guest and devices do on the way.
#include "tests/simulated_vm/two_hosts.h"

namespace baton::sim::testing {
namespace {

using ::testing::HasSubstr;
using vm::Event;

struct Variant {
  std::string name;
  std::function<void(v1::VmSpec&)> change;
};

void repeat(auto& rule, double every_ms, uint32_t times) {
  rule.set_every_ms(every_ms);
  rule.set_times(times);
}

void slow_devices_down(v1::VmSpec& spec) {
  spec.mutable_devices(0)->set_stop_ms(30);
  spec.mutable_devices(0)->set_resume_ms(60);
  device_behaviour(spec).set_bulk_load_bytes_per_s((4_MiB).real());
}

const std::vector<Variant> kVariants{
    {"WithAProcessForEachDevice", [](v1::VmSpec&) {}},
    {"Packed", [](v1::VmSpec& spec) { spec.mutable_behaviour()->set_packed(true); }},
    {"WithSlowDevices", slow_devices_down},
    {"WithSlowPackedDevices",
     [](v1::VmSpec& spec) {
       slow_devices_down(spec);
       spec.mutable_behaviour()->set_packed(true);
     }},
    {"WithNoDevices", [](v1::VmSpec& spec) { spec.clear_devices(); }},
    {"WithOnePage", [](v1::VmSpec& spec) { spec.set_memory_bytes(1); }},
    {"WithEmptyDevices", [](v1::VmSpec& spec) { spec.add_devices()->set_count(2); }},
    {"WithAllZeroMemory", [](v1::VmSpec& spec) { spec.mutable_behaviour()->set_zero_fraction(1); }},
    {"InHugePages",
     [](v1::VmSpec& spec) {
       spec.set_memory_bytes((300_MiB).count());
       spec.mutable_behaviour()->set_zero_fraction(0.7);
     }},
    {"HashedInTheBackground", [](v1::VmSpec& spec) { spec.set_memory_bytes((260_MiB).count()); }},
    {"WithADeviceInHugePages",
     [](v1::VmSpec& spec) {
       v1::DeviceGroup& large = *spec.add_devices() = spec.devices(0);
       large.set_count(1);
       large.set_state_bytes((37_MiB).count());
     }},
    {"WorkingInPhases",
     [](v1::VmSpec& spec) {
       spec.mutable_behaviour()->set_period_ms(7.5);
       spec.mutable_behaviour()->set_busy_share(0.3);
     }},
    {"WritingFasterThanAHostCan", [](v1::VmSpec& spec) { spec.mutable_behaviour()->set_dirty_bytes_per_s(1e11); }},
    {"Regrowing", [](v1::VmSpec& spec) { repeat(add_regrowth(spec, 70_KiB), 2, 20); }},
    {"RegrowingBeyondItsSize", [](v1::VmSpec& spec) { repeat(add_regrowth(spec, 300_KiB), 3, 4); }},
    {"RegrowingAsItPauses", [](v1::VmSpec& spec) { add_regrowth(spec, 50_KiB, v1::Regrowth::PAUSE); }},
    {"ShrinkingToNothing",
     [](v1::VmSpec& spec) {
       repeat(add_shrink(spec, 1_GiB, kInitial), 5, 0);
       repeat(add_shrink(spec, 1_GiB, kBulk), 5, 0);
     }},
    {"ShrinkingAndRefilling",
     [](v1::VmSpec& spec) {
       repeat(add_shrink(spec, 90_KiB, kInitial), 3, 10);
       repeat(add_shrink(spec, 4_KiB, kBulk), 1, 0);
       repeat(add_regrowth(spec, 30_KiB), 2, 20);
     }},
};

class AnyVm : public TwoHosts, public ::testing::WithParamInterface<size_t> {};

TEST_P(AnyVm, MovesThereAndBackAndStillMatchesTheReference) {
  kVariants[GetParam()].change(spec);
  Mover there = begin();
  EXPECT_EQ(source.ask_guest("write 5 1234"), "ok");
  there.copy_devices();
  world.run_for(50ms);
  there.complete();
  EXPECT_TRUE(destination.matches_reference(spec));
  EXPECT_EQ(destination.ask_guest("write 255 18446744073709551615"), "ok");

  Mover(world, destination, source, spec, 2, "m-2").complete();
  EXPECT_EQ(source.ask_guest("read 5"), "ok 1234");
  EXPECT_EQ(source.ask_guest("read 255"), "ok 18446744073709551615");
  EXPECT_TRUE(source.matches_reference(spec));
  const nlohmann::json arrival = events("run").back();
  EXPECT_EQ(arrival["from"], "migration");
  EXPECT_EQ(arrival["digest"], events("stop").back()["digest"]);
  EXPECT_EQ(arrival["digest"], expected_digest(world.history, spec, arrival["step"], arrival["sequence"]));
}

INSTANTIATE_TEST_SUITE_P(, AnyVm, ::testing::Range<size_t>(0, kVariants.size()),
                         [](const auto& info) { return kVariants[info.param].name; });

using Precopy = TwoHosts;

TEST_F(Precopy, SendsNoZeroPages) {
  spec.mutable_behaviour()->set_dirty_bytes_per_s(0);
  Mover mover = begin();
  mover.complete();
  EXPECT_EQ(mover.memory_sent(), 3_MiB);
  EXPECT_EQ(destination.stat()["nonzero_bytes"], (3_MiB + (200_KiB + 512_KiB + 8_KiB) * 3).count());
}

TEST_F(Precopy, SlowDevicesTakeTheirTimeToLoadToStopAndToResume) {
  slow_devices_down(spec);
  Mover mover = begin();
  mover.complete();

  const vm::Loading::Device& loading = mover.loading(0);
  EXPECT_GT(loading.bulk_bytes(), 0);
  EXPECT_GE(from_us(loading.bulk_us()) + 1ms, Rate::of(4_MiB, 1s).time_for(Bytes{loading.bulk_bytes()}));
  const auto seconds_until_all = [](const auto& event) { return double{event["t_all"]} - double{event["t"]}; };
  EXPECT_GE(seconds_until_all(events("stop").back()), 0.029);
  EXPECT_GE(seconds_until_all(events("run").back()), 0.059);
}

TEST_F(Precopy, DeclaresEachGenerationBeforeItIsLoaded) {
  spec.mutable_devices(0)->set_count(1);
  device_behaviour(spec).set_load_ms(40);
  add_regrowth(spec, 50_KiB, v1::Regrowth::ACK_IN_FLIGHT);
  Mover mover = begin();
  mover.load_initial_state();
  for (int provocations = 0; provocations < 2; ++provocations) {
    source.send(1, "provoke { devices: 0 }");
    source.await(Event::kProvoked);
  }
  mover.load_initial_state();

  EXPECT_EQ(mover.regrowths(), 1);
  const auto declared = events("declare");
  const auto loaded = events("loaded");
  ASSERT_EQ(declared.size(), 2);
  ASSERT_EQ(loaded.size(), 2);
  EXPECT_GT(declared[1]["generation"], declared[0]["generation"]);
  for (size_t batch = 0; batch < 2; ++batch) {
    EXPECT_EQ(loaded[batch]["generation"], declared[batch]["generation"]);
    EXPECT_GE(loaded[batch]["t"].get<double>() - declared[batch]["t"].get<double>(), 0.040);
    EXPECT_EQ(loaded[batch]["attempt"], "accel-0#1");
  }
}

TEST_F(Precopy, RegrowsAsItPausesButNotOnceQuiesced) {
  add_regrowth(spec, 50_KiB, v1::Regrowth::PAUSE);
  add_regrowth(spec, 50_KiB, v1::Regrowth::ACK_IN_FLIGHT);
  Mover mover = begin();
  mover.load_initial_state();
  mover.pause();
  EXPECT_EQ(mover.regrowths(), 3);
  EXPECT_GT(mover.status(0).initial_bytes(), 0);

  source.send(1, "provoke { devices: 0 }");
  source.await(Event::kProvoked);
  EXPECT_EQ(events("declare").size(), 6);
}

TEST_F(Precopy, KeepsAMigrationsScheduleAcrossItsAttempts) {
  add_regrowth(spec, 50_KiB);
  begin();
  await_events("input", 3);
  destination.crash();
  Mover(world, source, destination, spec, 2, "m-1").load_initial_state();
  EXPECT_EQ(events("input").size(), 3);

  destination.crash();
  Mover(world, source, destination, spec, 3, "m-2").load_initial_state();
  await_events("input", 6);
}

TEST_F(Precopy, LiftsAThrottleByItselfWhenItsTimeIsUp) {
  begin();
  source.send(1, "throttle: 50 throttle_for_us: 50000");
  await_events("throttled", 1);
  world.run_until([&] { return source.stat()["throttle_percent"] == 0; });
  EXPECT_EQ(source.stat()["tracking"], true);
}

TEST_F(Precopy, RecordsWhatThrottlingCostsAndUndoesIt) {
  begin();
  source.send(1, "throttle: 50");
  await_events("throttled", 1);
  EXPECT_EQ(source.stat()["throttle_percent"], 50);
  EXPECT_GT(events("throttled")[0]["lost_ms"], 0);

  source.send(1, "renounce {}");
  source.await(Event::kRenounced);
  EXPECT_EQ(source.stat()["throttle_percent"], 0);
  EXPECT_EQ(source.stat()["tracking"], false);
  EXPECT_EQ(source.hypervisor().shared_state(kVm), nullptr);
}

TEST_F(Precopy, ShowsAFlippedBitOfMemoryInTheDigest) {
  spec.mutable_behaviour()->set_dirty_bytes_per_s(0);
  Mover mover = begin();
  mover.corrupt_next_chunk(5000);
  mover.copy_memory();
  mover.pause();
  const vm::Stopped stopped = mover.stop_copy();
  EXPECT_NE(mover.finish(stopped).digest(), stopped.seal().digest());
}

TEST_F(Precopy, FailsADestinationWhoseStreamIsGarbled) {
  Mover mover = begin();
  mover.corrupt_next_chunk(2);
  mover.copy_devices();
  const Event failed = destination.await(Event::kFailed);
  EXPECT_TRUE(failed.corrupt());
  EXPECT_EQ(failed.attempt(), 1);
  EXPECT_THAT(failed.failed(), HasSubstr("device 0 is garbled"));
  destination.await_exit();
}

TEST_F(Precopy, SaysWhyADestinationHasNoRoom) {
  destination.launch();
  destination.send(1, "receive { spec { memory_bytes: 1125899906842624 } }");
  const Event failed = destination.await(Event::kFailed);
  EXPECT_THAT(failed.failed(), HasSubstr("cannot allocate 1024 TiB"));
  EXPECT_FALSE(failed.corrupt());
  destination.await_exit();
}

}  // namespace
}  // namespace baton::sim::testing
