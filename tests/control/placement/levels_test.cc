// A running guest moves only to a host whose network gives it all that it has had.
#include "qemu/settings/levels.h"

#include "tests/control/rig.h"

namespace baton::control {
namespace {

using ::testing::HasSubstr;

class LevelsTest : public Rig {
 protected:
  LevelsTest() { start_controller(); }

  void add_qemu_host(const std::string& name, const qemu::Levels& levels, bool of_this_version = true) {
    PuppetHost& added = add_host(name, {.backends = {"qemu"}});
    for (const char* feature : {"machine:pc-q35-10.0", "cpu:qemu64", "bridge:br0"}) added.spec.add_features(feature);
    if (of_this_version) added.spec.add_features("hardware:1");
    added.spec.mutable_levels()->insert(levels.begin(), levels.end());
    added.restart();
    wait(1s);
  }

  void add_guest(const std::string& on, const std::string& nics = "nics { bridge: 'br0' }") {
    add_vm("vm", on, parse<v1::VmSpec>("memory_bytes: 16777216 backend: 'qemu' qemu { kernel: 'k' " + nics + " }"));
  }

  std::string refusal_to_move_to(const std::string& host) {
    return std::string(call(&Api::start_migration, "vm: 'vm' destination: '" + host + "'").status().message());
  }
};

TEST_F(LevelsTest, ADrainPassesOverBridgesWithASmallerMtu) {
  add_qemu_host("a", {{"mtu:br0", 9000}});
  for (const char* name : {"b", "c", "e"}) add_qemu_host(name, {{"mtu:br0", 1500}});
  add_qemu_host("d", {{"mtu:br0", 9216}});
  add_guest("a");
  EXPECT_THAT(refusal_to_move_to("b"), HasSubstr("host b lacks an MTU of 9000 on bridge br0"));
  start_drain("selector { hosts: 'a' }");
  complete_all();
  EXPECT_EQ(record("vm").owner(), "d");
}

// "stable" has QEMU 10.0.13, "old" has 10.0.2, and "new" has 11.1.
class VirtioQueuesTest : public LevelsTest {
 protected:
  VirtioQueuesTest() {
    for (const char* name : {"old", "stable"}) add_qemu_host(name, {});
    add_qemu_host("new", {{"long-virtio-queues", 0}});
    install_stable_qemu("stable");
  }

  void install_stable_qemu(const std::string& name) {
    host(name).spec.add_features("virtio:long-queues");
    host(name).restart();
    wait(1s);
  }
  void move_to(const std::string& name) {
    migrate("vm", "destination: '" + name + "'");
    complete_all();
    ASSERT_EQ(record("vm").owner(), name);
  }
};

TEST_F(VirtioQueuesTest, AGuestThatBootedWithLongOnesIsRefusedWhereverItHasBeenSince) {
  add_guest("stable");
  EXPECT_THAT(refusal_to_move_to("new"), HasSubstr("host new lacks a QEMU that loads the virtio queues of 10.0.13"));
  const v1::Drain dry_run = call(&Api::start_drain, "selector { hosts: ['old', 'stable'] } dry_run: true").value();
  ASSERT_EQ(dry_run.blockers_size(), 1);
  EXPECT_THAT(dry_run.blockers(0).failure().detail(), HasSubstr("virtio queues of 10.0.13"));
  move_to("old");
  EXPECT_THAT(refusal_to_move_to("new"), HasSubstr("virtio queues"));
}

TEST_F(VirtioQueuesTest, AnotherGuestGetsNoneByAnUpgradeOfItsHostOrByAMove) {
  add_guest("old");
  install_stable_qemu("old");
  for (const char* name : {"stable", "new"}) move_to(name);
}

TEST_F(LevelsTest, ARefusalNamesOnlyWhatNoHostHasAndEndsOnceOneHasIt) {
  add_qemu_host("a", {{"mtu:br0", 9000}});
  add_qemu_host("b", {{"mtu:br0", 1500}});
  add_guest("a");
  EXPECT_THAT(migration(migrate("vm")).failure().detail(),
              HasSubstr("offers backend qemu and an MTU of 9000 on bridge br0"));
  host("b").send(parse<cluster::HostMessage>("heartbeat { levels { key: 'mtu:br0' value: 9000 } }"));
  wait(100ms);
  EXPECT_EQ(refusal_to_move_to("b"), "");
}

TEST_F(LevelsTest, AGuestWhoseBridgeIsGoneStillNeedsItsMtuAndNoGuestMovesThere) {
  for (const char* name : {"a", "b", "c"}) add_qemu_host(name, {{"has-bridge:br0", 1}, {"mtu:br0", 9000}});
  add_qemu_host("small", {{"has-bridge:br0", 1}, {"mtu:br0", 1500}});
  add_guest("a");
  for (const char* name : {"a", "b"})
    host(name).send(parse<cluster::HostMessage>("heartbeat { levels { key: 'has-bridge:br0' value: 0 } }"));
  wait(100ms);
  EXPECT_THAT(refusal_to_move_to("small"), HasSubstr("lacks an MTU of 9000"));
  EXPECT_THAT(refusal_to_move_to("b"), HasSubstr("lacks bridge br0"));
  EXPECT_EQ(refusal_to_move_to("c"), "");
}

TEST_F(LevelsTest, AGuestMovesBackFromALargerMtuUnlessThatWasRaisedUnderItOrItBootedThere) {
  add_qemu_host("small", {{"mtu:br0", 1500}});
  add_qemu_host("large", {{"mtu:br0", 9000}});
  add_guest("small");
  const auto move_to = [&](const std::string& name) {
    ASSERT_EQ(refusal_to_move_to(name), "");
    complete_all();
    ASSERT_EQ(record("vm").owner(), name);
  };
  const auto set_mtu = [&](const std::string& mtu) {
    host("large").send(parse<cluster::HostMessage>("heartbeat { levels { key: 'mtu:br0' value: " + mtu + " } }"));
    wait(100ms);
  };
  for (const char* name : {"large", "small", "large"}) move_to(name);
  set_mtu("9216");
  EXPECT_THAT(refusal_to_move_to("small"), HasSubstr("lacks an MTU of 9216"));
  set_mtu("9000");
  host("large").change("vm", cluster::Change::RECOVER);
  wait(100ms);
  EXPECT_THAT(refusal_to_move_to("small"), HasSubstr("lacks an MTU of 9000"));
}

TEST_F(LevelsTest, AGuestWithNoNicDependsOnNone) {
  add_qemu_host("a", {{"mtu:br0", 9000}, {qemu::kUdpSegmentation, 1}}, /*of_this_version=*/false);
  add_qemu_host("b", {{"mtu:br0", 1500}, {qemu::kUdpSegmentation, 0}});
  add_guest("a", "");
  EXPECT_EQ(refusal_to_move_to("b"), "");
}

TEST_F(LevelsTest, AGuestWhoseOffloadsFollowTheKernelDoesNotMoveToAnOlderOne) {
  add_qemu_host("a", {{qemu::kUdpSegmentation, 1}}, /*of_this_version=*/false);
  add_qemu_host("b", {{qemu::kUdpSegmentation, 0}});
  add_qemu_host("silent", {}, /*of_this_version=*/false);
  add_guest("a");
  EXPECT_THAT(refusal_to_move_to("b"), HasSubstr("UDP segmentation"));
  EXPECT_EQ(refusal_to_move_to("silent"), "");
}

TEST_F(LevelsTest, ANewGuestMovesToAnyKernelButOnlyToAgentsThatKnowItsHardware) {
  add_qemu_host("a", {{qemu::kUdpSegmentation, 1}});
  add_qemu_host("b", {{qemu::kUdpSegmentation, 0}});
  add_qemu_host("older", {}, /*of_this_version=*/false);
  add_guest("a");
  EXPECT_THAT(refusal_to_move_to("older"), HasSubstr("hardware:1"));
  EXPECT_EQ(refusal_to_move_to("b"), "");
}

}  // namespace
}  // namespace baton::control
