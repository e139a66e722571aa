// Guests with real devices go only where enough are free, and move while they run only if their drivers allow.
#include <fmt/core.h>

#include "qemu/settings/settings.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

class VfioTest : public Rig {
 protected:
  VfioTest() { start_controller(); }

  // `model` is a VfioModel, or empty for a host that has none, as every host of 0.3.0.
  void add_qemu_host(const std::string& name, const std::string& model) {
    PuppetHost& added = add_host(name, {.models = {"gpu"}, .backends = {"simulated", "qemu"}});
    for (const char* feature : {"machine:pc-q35-10.0", "cpu:qemu64"}) added.spec.add_features(feature);
    if (!model.empty()) *added.spec.add_vfio_models() = parse<v1::VfioModel>(model);
    added.restart();
    wait(3s);
  }

  static std::string spec(const std::string& settings) {
    return "memory_bytes: 16777216 backend: 'qemu' qemu { kernel: 'k' " + settings + " }";
  }
  static std::string gpus(int count) { return fmt::format("vfio {{ model: 'gpu' count: {} }}", count); }

  // Empty if it was created.
  std::string create(const std::string& name, const std::string& settings, const std::string& on = "") {
    const auto answer = call(&Api::create_vm, named(name) + "host: '" + on + "' spec { " + spec(settings) + " }");
    wait(1s);
    return std::string(answer.status().message());
  }
  uint32_t used_on(const std::string& host) {
    const v1::Host shown = call(&Api::get_host, named(host)).value();
    return shown.used_devices().contains("vfio:gpu") ? shown.used_devices().at("vfio:gpu") : 0;
  }
};

TEST_F(VfioTest, NoHostIsGivenMoreThanItHas) {
  add_qemu_host("a", "name: 'gpu' count: 3");
  add_qemu_host("b", "name: 'gpu' count: 1");
  EXPECT_EQ(create("two", gpus(2)), "");
  EXPECT_EQ(record("two").owner(), "a");
  EXPECT_THAT(create("more", gpus(2)), HasSubstr("enough free devices (2 of model vfio:gpu)"));
  EXPECT_THAT(create("more", gpus(2), "a"), HasSubstr("too few free devices"));
  EXPECT_EQ(create("one", gpus(1)), "");
  EXPECT_EQ(create("last", gpus(1)), "");
  EXPECT_NE(create("more", gpus(1)), "");
  EXPECT_EQ(used_on("a"), 3);
  EXPECT_EQ(used_on("b"), 1);
}

TEST_F(VfioTest, ASimulatedModelOfTheSameNameIsAnotherThing) {
  add_qemu_host("old", "");
  EXPECT_THAT(create("vm", gpus(1)), HasSubstr("device models [vfio:gpu]"));
  EXPECT_THAT(create("vm", gpus(1), "old"), HasSubstr("does not offer"));
  add_qemu_host("a", "name: 'gpu' count: 1");
  add_vm("simulated", "a", vm_spec(1_MiB, "gpu"));
  EXPECT_EQ(create("vm", gpus(1)), "");
}

TEST_F(VfioTest, AProgramThatOverlooksTheDevicesFindsNoHostForTheGuestAndWillNotBootIt) {
  add_qemu_host("a", "name: 'gpu' count: 2");
  ASSERT_EQ(create("vm", gpus(1)), "");
  v1::VmSpec stored = record("vm").spec();
  EXPECT_EQ(create("copy", stored.qemu().ShortDebugString().substr(std::size("kernel: 'k'"))), "");
  EXPECT_EQ(record("copy").spec().qemu().machine_type(), "pc-q35-10.0+0.4");
  stored.mutable_qemu()->clear_vfio();
  EXPECT_TRUE(qemu::features_needed_by(stored).contains("machine:pc-q35-10.0+0.4"));
  EXPECT_THAT(qemu::problem_with(stored), HasSubstr("is not a machine type"));
}

TEST_F(VfioTest, ABadSpecIsRefused) {
  add_qemu_host("a", "name: 'gpu' count: 64");
  EXPECT_THAT(create("vm", gpus(0)), HasSubstr("at least 1"));
  EXPECT_THAT(create("vm", gpus(33)), HasSubstr("32 VFIO devices at most"));
  EXPECT_THAT(create("vm", gpus(1) + "vfio { model: 'b' count: 4294967295 }"), HasSubstr("at most"));
  EXPECT_THAT(create("vm", gpus(1) + gpus(1)), HasSubstr("given twice"));
  EXPECT_THAT(create("vm", "vfio { model: '0000:3b:00.0' count: 1 }"), HasSubstr("not the name of a VFIO model"));
}

TEST_F(VfioTest, AFencedHostsGuestsRestartWhereDevicesAreFreeOrWaitForSome) {
  add_qemu_host("a", "name: 'gpu' count: 4 tag: 'one'");
  add_qemu_host("b", "name: 'gpu' count: 3 tag: 'another'");
  add_qemu_host("old", "");
  for (const char* name : {"x", "y"}) ASSERT_EQ(create(name, gpus(2), "a"), "");
  fence("a");
  wait(5s);
  EXPECT_EQ((std::set{record("x").owner(), record("y").owner()}), (std::set<std::string>{"a", "b"}));
  add_qemu_host("c", "name: 'gpu' count: 2");
  EXPECT_EQ((std::set{record("x").owner(), record("y").owner()}), (std::set<std::string>{"b", "c"}));
}

TEST_F(VfioTest, ADryRunAMigrationAndADrainAllRefuseAGuestWhoseDevicesCannotMove) {
  for (const char* name : {"a", "b"}) add_qemu_host(name, "name: 'gpu' count: 2");
  ASSERT_EQ(create("vm", gpus(2), "a"), "");
  add_vm("plain", "a", parse<v1::VmSpec>(spec("")));
  const v1::Failure why = call(&Api::get_vm, named("vm"))->blockers().at(0);
  EXPECT_EQ(why.reason(), v1::REASON_VM_BLOCKED);
  EXPECT_THAT(why.detail(), HasSubstr("VFIO devices have a driver that cannot save"));

  const v1::Drain dry_run = call(&Api::start_drain, "selector { hosts: 'a' } dry_run: true").value();
  ASSERT_EQ(dry_run.blockers_size(), 1);
  EXPECT_EQ(dry_run.blockers(0).failure().detail(), why.detail());

  const v1::Migration refused = migration(migrate("vm"));
  EXPECT_EQ(refused.state(), v1::Migration::FAILED);
  EXPECT_EQ(refused.failure().detail(), why.detail());

  const std::string name = start_drain("selector { hosts: 'a' }");
  complete_all();
  wait(1s);
  EXPECT_EQ(drain(name).state(), v1::Drain::INCOMPLETE);
  EXPECT_EQ(drain(name).blockers().at(0).failure().detail(), why.detail());
  EXPECT_EQ(record("plain").owner(), "b");
  EXPECT_EQ(record("vm").last_attempt(), record("vm").first_epoch());
}

TEST_F(VfioTest, ADryRunFailsAGuestWhoseDevicesTakeTooLongToStop) {
  for (const char* name : {"a", "b"})
    add_qemu_host(name, "name: 'gpu' count: 1 migration { stop_copy: true mediated: true }");
  ASSERT_EQ(create("vm", gpus(1), "a"), "");
  const auto dry_run = [&](const std::string& settings) {
    return call(&Api::start_drain, "selector { hosts: 'a' } dry_run: true " + settings).value();
  };
  EXPECT_THAT(dry_run("").blockers(), IsEmpty());

  host("a").vfio_stop_time = 400ms;
  const v1::Drain refused = dry_run("");
  ASSERT_EQ(refused.blockers_size(), 1);
  EXPECT_EQ(refused.blockers(0).failure().reason(), v1::REASON_PAUSE_BUDGET);
  EXPECT_THAT(dry_run("settings { pause_budget_ms: 1000 }").blockers(), IsEmpty());
}

TEST_F(VfioTest, AStoppedGuestKeepsItsDevicesAndMovesToAHostThatHasEnough) {
  add_qemu_host("a", "name: 'gpu' count: 2 tag: 'one'");
  add_qemu_host("few", "name: 'gpu' count: 1 tag: 'one'");
  add_qemu_host("z", "name: 'gpu' count: 2 tag: 'another'");
  ASSERT_EQ(create("vm", gpus(2), "a"), "");
  ASSERT_TRUE(call(&Api::stop_vm, named("vm") + "force: true" + etag_of_vm("vm")).ok());
  wait(100ms);
  host("a").change("vm", cluster::Change::POWERED_OFF);
  wait(1s);
  EXPECT_THAT(call(&Api::get_vm, named("vm"))->blockers(), IsEmpty());
  EXPECT_EQ(used_on("a"), 2);
  start_drain("selector { hosts: 'a' }");
  wait(1s);
  EXPECT_EQ(record("vm").owner(), "z");
}

TEST_F(VfioTest, ADrainRestartsAGuestWhoseOwnerAllowsItAndKeepsDevicesForItMeanwhile) {
  add_qemu_host("a", "name: 'gpu' count: 2 tag: 'one'");
  add_qemu_host("old", "");
  add_qemu_host("z", "name: 'gpu' count: 2 tag: 'another'");
  ASSERT_EQ(create("vm", gpus(2), "a"), "");
  host("a").change("vm", cluster::Change::STARTED);
  wait(100ms);
  const std::string policy = "fields: 'when_stuck' policy { when_stuck: RESTART }";
  ASSERT_TRUE(call(&Api::set_vm_policy, named("vm") + policy + etag_of_vm("vm")).ok());
  EXPECT_EQ(call(&Api::start_drain, "selector { hosts: 'a' } dry_run: true")->vms_blocked(), 0);
  const std::string name = start_drain("selector { hosts: 'a' }");
  wait(3s);
  EXPECT_EQ(record("vm").restart_host(), "z");
  EXPECT_THAT(create("rival", gpus(1), "z"), HasSubstr("too few free devices"));
  host("a").change("vm", cluster::Change::POWERED_OFF);
  wait(1s);
  host("z").change("vm", cluster::Change::STARTED);
  wait(1s);
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
  EXPECT_EQ(used_on("z"), 2);
}

TEST_F(VfioTest, ARunningGuestsStateFitsOnlyTheSameHardwareAndTag) {
  add_qemu_host("a", "name: 'gpu' count: 1 hardware: '15b3:101e' tag: 'one'");
  add_qemu_host("same", "name: 'gpu' count: 1 hardware: '15b3:101e' tag: 'one'");
  add_qemu_host("tag", "name: 'gpu' count: 1 hardware: '15b3:101e' tag: 'two'");
  add_qemu_host("card", "name: 'gpu' count: 1 hardware: '15b3:101c' tag: 'one'");
  ASSERT_EQ(create("vm", gpus(1), "a"), "");
  const auto refusal = [&](const std::string& host) {
    return std::string(call(&Api::start_migration, "vm: 'vm' destination: '" + host + "'").status().message());
  };
  EXPECT_THAT(refusal("tag"), HasSubstr("vfio:gpu/15b3:101e/one"));
  EXPECT_THAT(refusal("card"), HasSubstr("vfio:gpu/15b3:101e/one"));
  EXPECT_EQ(refusal("same"), "");
}

TEST_F(VfioTest, AGuestIsRefusedBeforehandForWhatItsDriversLack) {
  struct Case {
    std::string offers;
    int count;
    std::string refusal;
    std::string hardware = "15b3:101e";
  };
  const std::string mlx5 = "precopy: true p2p: true reports_regrowth: true logs_dma: true";
  const std::vector<Case> cases{
      {mlx5, 8, ""},
      {mlx5, 1, "several PCI functions", "10de:20b0+10de:10f7"},
      {"p2p: true logs_dma: true", 2, ""},
      {"precopy: true reports_regrowth: true logs_dma: true", 1, ""},
      {"precopy: true reports_regrowth: true logs_dma: true", 2, "lack P2P"},
      {"precopy: true p2p: true logs_dma: true", 1, ""},
      {"p2p: true", 1, "no log of their DMA"},
      {"p2p: true mediated: true", 2, ""},
  };
  for (int number = 0; const Case& each : cases) {
    const std::string name = fmt::format("n{}", number++);
    add_qemu_host(name, fmt::format("name: 'gpu' count: 8 hardware: '{}' migration {{ stop_copy: true {} }}",
                                    each.hardware, each.offers));
    ASSERT_EQ(create(name, gpus(each.count), name), "");
    const v1::Vm vm = call(&Api::get_vm, named(name)).value();
    const auto refusal = std::ranges::find(vm.blockers(), v1::REASON_VM_BLOCKED, &v1::Failure::reason);
    ASSERT_EQ(refusal == vm.blockers().end(), each.refusal.empty()) << name;
    if (!each.refusal.empty()) {
      EXPECT_THAT(refusal->detail(), HasSubstr(each.refusal));
    }
  }
}

TEST_F(VfioTest, ARunningGuestGoesOnlyWhereItsDriversOfferAsMuch) {
  const std::string model = "name: 'gpu' count: 2 migration { stop_copy: true p2p: true precopy: true mediated: true ";
  add_qemu_host("a", model + "reports_regrowth: true }");
  add_qemu_host("better", model + "reports_regrowth: true logs_dma: true }");
  add_qemu_host("older", model + "}");
  ASSERT_EQ(create("vm", gpus(2), "a"), "");
  EXPECT_THAT(std::string(call(&Api::start_migration, "vm: 'vm' destination: 'older'").status().message()),
              HasSubstr("vfio:gpu+regrowth"));
  start_drain("selector { hosts: 'a' }");
  complete_all();
  EXPECT_EQ(record("vm").owner(), "better");
  EXPECT_EQ(used_on("better"), 2);
}

}  // namespace
}  // namespace baton::control
