// Scarce room is kept for the VMs that need it, and made for one that fits nowhere.
#include <fmt/core.h>

#include <random>

#include "tests/control/rig.h"

namespace baton::control {
namespace {

v1::VmSpec with_devices(uint32_t count) {
  v1::VmSpec spec = vm_spec(1_MiB * count);
  spec.mutable_devices(0)->set_count(count);
  return spec;
}

class PackingTest : public Rig {
 protected:
  void SetUp() override { start_controllers(2); }

  // A host of eight devices, with a VM of each of these numbers of devices.
  void add_host_with(const std::string& name, const std::vector<uint32_t>& vms, const std::string& rack = "r0") {
    add_host(name, {.rack = rack, .device_counts = {{"a1", 8}}});
    for (size_t i = 0; i < vms.size(); ++i) add_vm(fmt::format("{}-vm{}", name, i), name, with_devices(vms[i]));
  }
  // Eight devices are free in all, for "from-vm0".
  void scatter_the_room() {
    add_host_with("from", {8});
    add_host_with("x", {2, 1});
    add_host_with("y", {4, 1});
  }
  void run_everything() {
    for (int i = 0; i < 4; ++i) complete_all();
  }
  std::vector<v1::Migration> moves_for(const std::string& vm) {
    std::vector<v1::Migration> moves;
    const auto listed = call(&Api::list_migrations, "page { size: 1000 }").value();
    std::ranges::copy_if(listed.migrations(), std::back_inserter(moves),
                         [&](const v1::Migration& each) { return each.makes_room_for() == vm; });
    return moves;
  }

  static constexpr const char* kFrom = "selector { hosts: 'from' } ";
};

TEST_F(PackingTest, NewVmsLeaveARareModelsHostAloneWhileOthersHaveRoom) {
  add_host("rare", {.models = {"a1", "b2"}});
  add_host("x", {.slots = 2});
  add_host("y", {.slots = 2});
  for (int i = 0; i < 5; ++i) {
    add_vm(fmt::format("vm{}", i), "");
    EXPECT_EQ(record(fmt::format("vm{}", i)).owner() == "rare", i == 4);
  }
}

TEST_F(PackingTest, NewVmsLeaveTheLastWholeHostToAVmThatWillNeedIt) {
  add_host_with("full", {8});
  add_host_with("empty", {});
  add_host_with("used", {1, 1});
  for (int i = 0; i < 7; ++i) {
    add_vm(fmt::format("vm{}", i), "");
    EXPECT_EQ(record(fmt::format("vm{}", i)).owner(), i < 6 ? "used" : "empty");
  }
}

TEST_F(PackingTest, ADrainKeepsAWholeHostForTheVmThatLeavesLast) {
  add_host_with("first", {});
  add_vms(6, "first", vm_spec(64_MiB));
  add_host_with("last", {8});
  add_host_with("empty", {});
  add_host_with("used", {1, 1});
  const std::string name = start_drain("selector { hosts: 'first' hosts: 'last' } limits { at_once: true }");
  run_everything();
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
  EXPECT_THAT(moves_for("last-vm0"), testing::IsEmpty());
}

TEST_F(PackingTest, ADrainUsesTheLinkOfAWholeHostThatNoWaitingVmNeeds) {
  add_host_with("from", {1, 1, 1, 1, 1, 1});
  add_host_with("full", {8});
  add_host_with("empty", {});
  add_host_with("used", {1, 1});
  start_drain(kFrom + std::string{"limits { at_once: true }"});
  EXPECT_GE(call(&Api::get_host, named("empty"))->reserved_slots(), 2);
}

TEST_F(PackingTest, ADrainMovesOthersAsideAsItsDryRunForesaw) {
  scatter_the_room();
  EXPECT_EQ(call(&Api::start_drain, kFrom + std::string{"dry_run: true"})->blockers_size(), 0);
  EXPECT_THAT(moves_for("from-vm0"), testing::IsEmpty());
  const std::string name =
      start_drain(kFrom + std::string{"settings { pause_budget_ms: 5000 } limits { parallel: 1 }"});
  run_everything();
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
  EXPECT_EQ(drain(name).vms_moved(), 1);
  EXPECT_EQ(record("from-vm0").owner(), "x");
  ASSERT_EQ(moves_for("from-vm0").size(), 2);
  EXPECT_EQ(moves_for("from-vm0")[0].settings().pause_budget_ms(), 300);
}

TEST_F(PackingTest, TheMovesThatMakeRoomShareTheirDrainsCap) {
  scatter_the_room();
  add_host("also");
  add_vm("small", "also", parse<v1::VmSpec>("memory_bytes: 1"));
  constexpr uint64_t kCap = 10'000'000;
  start_drain(fmt::format("selector {{ hosts: 'from' hosts: 'also' }} limits {{ cap_bytes_per_s: {} }}", kCap));
  ASSERT_THAT(moves_for("from-vm0"), testing::Not(testing::IsEmpty()));
  const PuppetHost& cleared = host(moves_for("from-vm0")[0].source());
  EXPECT_NE(cleared.allowance.cap_bytes_per_s(), 0) << "from its first byte";
  wait(1s);
  EXPECT_NE(cleared.allowance.cap_bytes_per_s(), 0);
  EXPECT_LE(cleared.allowance.cap_bytes_per_s() + host("also").allowance.cap_bytes_per_s(), kCap);
}

TEST_F(PackingTest, TheyShareItWhileAControllerDoesNotHearThePlannerToo) {
  scatter_the_room();
  planner().gossip_is_lost = true;
  wait(3s);
  constexpr uint64_t kCap = 10'000'000;
  start_drain(fmt::format("{} limits {{ cap_bytes_per_s: {} }}", kFrom, kCap));
  ASSERT_THAT(moves_for("from-vm0"), testing::Not(testing::IsEmpty()));
  PuppetHost& cleared = host(moves_for("from-vm0")[0].source());
  for (Node& node : nodes) {
    for (PuppetHost* each : {&cleared, &host("from")}) each->call(node);
    wait(1s);
    EXPECT_NE(cleared.allowance.cap_bytes_per_s(), 0);
    EXPECT_LE(cleared.allowance.cap_bytes_per_s() + host("from").allowance.cap_bytes_per_s(), kCap);
  }
}

TEST_F(PackingTest, AVmThatAsksForNoticeIsNotMovedAside) {
  scatter_the_room();
  for (const char* vm : {"x-vm0", "y-vm0"})
    call(&Api::set_vm_policy, named(vm) + "fields: 'notice_ms' policy { notice_ms: 1 }" + etag_of_vm(vm)).value();
  const std::string name = start_drain(kFrom);
  run_everything();
  EXPECT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
  EXPECT_THAT(moves_for("from-vm0"), testing::IsEmpty());
}

TEST_F(PackingTest, ACancelledDrainMovesNoVmAsideAndTheNextOneDoes) {
  scatter_the_room();
  const std::string name = start_drain(kFrom);
  wait(2s);
  EXPECT_THAT(drain(name).waiting_for(), testing::HasSubstr("to make room for from-vm0"));
  call(&Api::cancel_drain, named(name)).value();
  wait(1s);
  ASSERT_EQ(open_attempts().size(), 2);
  for (const cluster::VmRecord& open : open_attempts()) {
    ASSERT_TRUE(open.attempt().cancel());
    fail(open.name(), v1::REASON_CANCELLED, /*retry=*/false);
  }
  wait(1s);
  EXPECT_THAT(moves_for("from-vm0")[0].failure().detail(), testing::HasSubstr("no longer needed"));
  start_drain(kFrom);
  run_everything();
  EXPECT_EQ(record("from-vm0").owner(), "x");
}

TEST_F(PackingTest, NoRoomIsKeptForADrainThatHasStopped) {
  scatter_the_room();
  const std::string name = start_drain(kFrom);
  wait(1s);
  call(&Api::pause_drain, named(name)).value();
  run_everything();
  ASSERT_EQ(call(&Api::get_host, named("x"))->vms(), 0);
  add_vm("new", "x", with_devices(8));
}

TEST_F(PackingTest, AHostThatCannotCleanUpAfterAMoveAsideGivesWayToAnother) {
  add_host_with("from", {8});
  add_host_with("x", {1});
  for (const char* name : {"y", "z", "w"}) add_host_with(name, {2});
  host("x").releases = false;
  const std::string name = start_drain(kFrom);
  wait(1s);
  fail("x-vm0", v1::REASON_STALLED, /*retry=*/false);
  wait(2s);
  run_everything();
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
}

TEST_F(PackingTest, AVmCanBeMovedAsideBeforeItsLastSourceHasCleanedUp) {
  add_host_with("from", {8});
  add_host_with("whole", {});
  for (const char* name : {"first", "small"}) add_host(name, {.device_counts = {{"a1", 1}}});
  add_vm("bystander", "first");
  host("first").releases = false;
  migrate("bystander", "destination: 'whole'");
  complete("bystander");
  const std::string name = start_drain(kFrom);
  run_everything();
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
  EXPECT_EQ(record("bystander").owner(), "small");
}

TEST_F(PackingTest, RoomIsMadeForAFencedHostsVm) {
  scatter_the_room();
  fence("from");
  run_everything();
  EXPECT_EQ(record("from-vm0").owner(), "x");
}

TEST_F(PackingTest, ANewPlannerUsesTheRoomThatTheLastBeganToMake) {
  scatter_the_room();
  const std::string name = migrate("from-vm0");
  wait(300ms);
  ASSERT_EQ(open_attempts().size(), 2);
  asked = &other_than(planner());
  planner().kill();
  wait(10s);
  run_everything();
  EXPECT_EQ(migration(name).state(), v1::Migration::COMPLETED);
  EXPECT_EQ(moves_for("from-vm0").size(), 2);
}

TEST_F(PackingTest, AVmThatCannotBeMovedAsideIsAskedOnceAndTheDrainSaysWhyItStops) {
  scatter_the_room();
  const std::string name = start_drain(kFrom);
  for (int i = 0; i < 40; ++i) {
    wait(250ms);
    for (const cluster::VmRecord& open : open_attempts()) fail(open.name(), v1::REASON_STALLED, /*retry=*/false);
  }
  ASSERT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
  EXPECT_EQ(drain(name).blockers(0).failure().reason(), v1::REASON_NO_CAPACITY);
  EXPECT_EQ(moves_for("from-vm0").size(), 4);
}

TEST_F(PackingTest, NothingIsMovedIfThatCouldNotMakeEnoughRoom) {
  scatter_the_room();
  add_vm("one-more", "y");
  const std::string name = start_drain(kFrom);
  run_everything();
  EXPECT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
  EXPECT_THAT(moves_for("from-vm0"), testing::IsEmpty());
}

// By the percentage of devices in use, whether operators chose the VMs' hosts at random, and a seed. Its properties are
// the figures of journal/packing-devices.md.
class DrawnFleetTest : public PackingTest, public testing::WithParamInterface<std::tuple<int, bool, int>> {
 protected:
  static constexpr int kHosts = 48;
  static constexpr int kOutAtOnce = 3;

  // A VM that is refused is left out.
  void fill() {
    const auto [percent, scattered, seed] = GetParam();
    for (int i = 0; i < kHosts; ++i) add_host_with(fmt::format("h{}", i), {}, fmt::format("r{}", i / 12));
    std::mt19937 random(seed);
    int refused = 0;
    int vms = 0;
    for (uint32_t left = kHosts * 8 * percent / 100; left > 0;) {
      constexpr std::array<uint32_t, 10> kSizes{1, 1, 1, 1, 2, 2, 2, 4, 4, 8};
      const uint32_t devices = std::min(left, kSizes.at(random() % kSizes.size()));
      const std::string request = fmt::format("name: 'vm{}' spec {{ {} }} ", vms, with_devices(devices).DebugString());
      bool created = !scattered && call(&Api::create_vm, request).ok();
      for (int tries = 0; scattered && !created && tries < kHosts; ++tries) {
        created = call(&Api::create_vm, request + fmt::format("host: 'h{}'", random() % kHosts)).ok();
      }
      ++(created ? vms : refused);
      if (created) left -= devices;
    }
    wait(1s);
    RecordProperty("vms", vms);
    RecordProperty("creations_refused", refused);
  }

  // Returns the most devices that any one host received.
  uint32_t run_to_its_end(const std::string& name) {
    std::map<std::string, uint32_t> received;
    uint32_t most = 0;
    for (int round = 0; round < 100 && drain(name).state() == v1::Drain::RUNNING; ++round) {
      wait(300ms);
      for (const cluster::VmRecord& open : open_attempts()) {
        const std::string& to = open.attempt().destination();
        EXPECT_LE(call(&Api::get_host, named(to))->used_devices().at("a1"), 8);
        most = std::max(most, received[to] += open.spec().devices(0).count());
        ++(migration(open.migration()).makes_room_for().empty() ? moves_ : moves_aside_);
        complete(open.name());
      }
    }
    return most;
  }

  int moves_ = 0;
  int moves_aside_ = 0;
};

TEST_P(DrawnFleetTest, EveryHostCanBeEmptiedInTurnAndEachDryRunSaysSo) {
  fill();
  uint32_t busiest_destinations = 0;
  for (int first = 0; first < kHosts; first += kOutAtOnce) {
    std::string selector = "selector {";
    for (int i = first; i < first + kOutAtOnce; ++i) selector += fmt::format(" hosts: 'h{}'", i);
    selector += " } ";
    EXPECT_EQ(call(&Api::start_drain, selector + "dry_run: true")->blockers_size(), 0) << selector;
    const std::string name = start_drain(selector + "limits { at_once: true }");
    busiest_destinations += run_to_its_end(name);
    EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED) << selector;
    call(&Api::undrain_hosts, selector).value();
  }
  RecordProperty("moves", moves_);
  RecordProperty("moves_aside", moves_aside_);
  RecordProperty("busiest_destinations", static_cast<int>(busiest_destinations));
}

TEST_P(DrawnFleetTest, ARolloutMaintainsEveryHost) {
  fill();
  v1::Rollout rollout = call(&Api::start_rollout, "name: 'r' all_hosts: true limits { max_hosts: 4 }").value();
  for (int round = 0; round < 400 && rollout.state() == v1::Rollout::RUNNING; ++round) {
    wait(300ms);
    for (const cluster::VmRecord& open : open_attempts()) {
      ++(migration(open.migration()).makes_room_for().empty() ? moves_ : moves_aside_);
      complete(open.name());
    }
    const auto taken = call(&Api::take_rollout_host, "rollout: 'r'").value();
    rollout = taken.rollout();
    if (taken.host().empty()) continue;
    EXPECT_EQ(call(&Api::get_host, named(taken.host()))->vms(), 0);
    const std::string report =
        fmt::format("rollout: 'r' state: DONE host: '{}' lease: '{}'", taken.host(), taken.lease());
    call(&Api::report_rollout_host, report).value();
  }
  EXPECT_EQ(rollout.state(), v1::Rollout::FINISHED) << call(&Api::get_rollout, named("r"))->DebugString();
  RecordProperty("moves", moves_);
  RecordProperty("moves_aside", moves_aside_);
}

INSTANTIATE_TEST_SUITE_P(, DrawnFleetTest,
                         testing::Combine(testing::Values(85, 90), testing::Bool(), testing::Range(1, 6)));

}  // namespace
}  // namespace baton::control
