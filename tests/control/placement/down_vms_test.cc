// Which of many VMs that are down gets the room that appears, and what their restarts leave to a drain.
#include <fmt/core.h>

#include <random>

#include "control/state/keys.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

// More than are looked at by the clock in a second, so that only news can bring a VM its room in time.
constexpr int kMany = 200;

class DownVmsTest : public Rig {
 protected:
  // The first three hosts take no VM, and keep a majority of the voters up.
  void SetUp() override {
    start_controllers(2);
    for (const char* name : {"v0", "v1", "v2"}) add_host(name, {.slots = 0});
    add_host("lost", {.rack = "lost", .slots = 10 * kMany});
    wait(2s);
  }

  void add(const std::string& name, Bytes memory, const std::string& policy = "", const std::string& host = "lost") {
    const std::string spec = fmt::format("spec {{ memory_bytes: {} }} policy {{ {} }}", memory.count(), policy);
    call(&Api::create_vm, fmt::format("name: '{}' host: '{}' {}", name, host, spec)).value();
  }
  // They come first by name, and fit nowhere.
  void add_giants() {
    for (int i = 0; i < kMany; ++i) add(fmt::format("a{}", i), 1_GiB + 1_MiB * i);
  }
  void lose_them() {
    wait(1s);
    fence("lost");
    wait(2s);
  }
  bool is_down(const std::string& vm) const { return record(vm).owner() == "lost"; }
};

TEST_F(DownVmsTest, RoomThatAppearsGoesAtOnceToTheMostUrgentThatFit) {
  add_giants();
  add("low", 8_MiB);
  add("too-large", 32_MiB, "priority: 9");
  add("urgent", 8_MiB, "priority: 5");
  add("usual", 8_MiB, "priority: 1");
  lose_them();
  add_host("new", {.memory = 16_MiB});
  wait(100ms);
  EXPECT_EQ(record("urgent").owner(), "new");
  EXPECT_EQ(record("usual").owner(), "new");
  EXPECT_TRUE(is_down("low"));
}

TEST_F(DownVmsTest, OneThatItsGroupKeepsFromTheRoomHoldsUpNoOther) {
  add_giants();
  add_host("spare", {.slots = 2, .memory = 64_MiB});
  add("rival", 1_MiB, "group: 'db'", "spare");
  add("filler", 1_MiB, "", "spare");
  add("member", 1_MiB, "group: 'db'");
  add("other", 2_MiB);
  lose_them();
  call(&Api::delete_vm, named("filler")).value();
  wait(100ms);
  EXPECT_EQ(record("other").owner(), "spare");
  EXPECT_TRUE(is_down("member"));
}

TEST_F(DownVmsTest, OneGetsTheRoomOfItsRackOnceItsRivalHasLeftAnotherHost) {
  add_giants();
  add_host("cordoned", {.slots = 1});
  add_host("spare", {.slots = 1, .memory = 64_MiB});
  add("rival", 1_MiB, "group: 'db' spread: RACKS", "cordoned");
  add("member", 1_MiB, "group: 'db' spread: RACKS");
  call(&Api::cordon_hosts, "selector { hosts: 'cordoned' } reason: 'test'").value();
  lose_them();
  ASSERT_TRUE(is_down("member"));
  call(&Api::delete_vm, named("rival")).value();
  wait(100ms);
  EXPECT_EQ(record("member").owner(), "spare");
}

TEST_F(DownVmsTest, NoNewVmGetsRoomThatOneOfThemFitsWhateverComesAndGoes) {
  std::mt19937 random(1);
  for (int i = 0; i < kMany; ++i)
    add(fmt::format("vm{}", i), 1_MiB * (8 + random() % 24), fmt::format("priority: {}", i % 3));
  lose_them();
  asked = &other_than(planner());
  for (int round = 0; round < 40; ++round) {
    const std::string name = fmt::format("h{}", round);
    add_host(name, {.memory = 1_MiB * (8 + random() % 60)});
    const auto created =
        call(&Api::create_vm, fmt::format("name: 'new{}' spec {{ memory_bytes: {} }}", round, (32_MiB).count()));
    EXPECT_THAT(created, Fails(absl::StatusCode::kResourceExhausted)) << round;
    if (round % 3 == 2) fence(fmt::format("h{}", round - 1));
  }
}

// "first" needs "aside" to move to h2, whose room "second" then overbooks. Each look at "first" finds that out, gives
// its room back, and so has both placed again as they were.
TEST_F(DownVmsTest, TwoThatUnsettleEachOtherDoNotKeepThePlannerBusy) {
  add_host("h1", {.memory = 12_MiB});
  add_host("h2", {.memory = 11_MiB});
  add_host("h3", {.memory = 9_MiB});
  add("aside", 2_MiB, "group: 'db'", "h1");
  add("leaving", 9_MiB, "", "h2");
  add("urgent", 1_GiB, "priority: 1");
  add("first", 12_MiB);
  add("second", 8_MiB, "group: 'db'");
  wait(3s);
  host("h2").releases = false;
  migrate("leaving", "destination: 'h3'");
  complete("leaving");
  wait(3s);
  fence("lost");
  int events = 0;
  for (const Time end = queue.now() + 1s; queue.run_one(end);) ASSERT_LT(++events, 2000);
  host("h2").release_leftovers();
  wait(1s);
  EXPECT_EQ(record("second").owner(), "h2");
}

TEST_F(DownVmsTest, TheirRestartsDoNotHoldUpADrain) {
  for (int i = 0; i < 10 * kMany; ++i) add(fmt::format("vm{}", i), 1_MiB);
  add_host("old", {.slots = 1});
  add("leaving", 1_MiB, "", "old");
  for (int i = 0; i < 10; ++i) add_host(fmt::format("h{}", i), {.slots = 10 * kMany});
  wait(2s);
  store.weather.service = 1ms;
  fence("lost");
  start_drain("selector { hosts: 'old' }");
  while (!record("leaving").has_attempt() && is_down("vm999")) wait(10ms);
  int still_down = 0;
  for (int i = 0; i < 10 * kMany; ++i) still_down += is_down(fmt::format("vm{}", i));
  EXPECT_GT(still_down, 5 * kMany);
}

}  // namespace
}  // namespace baton::control
