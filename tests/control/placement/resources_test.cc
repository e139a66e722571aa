// Hosts' memory and devices bound creation, drains, dry runs and recovery alike, and a refusal says what is lacking.
#include <fmt/core.h>

#include "tests/control/rig.h"

namespace baton::control {
namespace {

using testing::HasSubstr;

v1::VmSpec with_devices(uint32_t count, const std::string& model = "a1") {
  v1::VmSpec spec = vm_spec(1_MiB, model);
  spec.mutable_devices(0)->set_count(count);
  return spec;
}

class ResourcesTest : public Rig {
 protected:
  void SetUp() override {
    start_controllers(3);
    add_host("from", {.models = {"a1", "b2"}});
  }

  std::string refusal_to_create(const v1::VmSpec& spec, const std::string& host = "") {
    const std::string request = fmt::format("name: 'new' host: '{}' spec {{ {} }}", host, spec.DebugString());
    return std::string{call(&Api::create_vm, request).status().message()};
  }
  v1::Drain dry_run() { return call(&Api::start_drain, "selector { hosts: 'from' } dry_run: true").value(); }
  v1::Drain drain_it() {
    const std::string name = start_drain("selector { hosts: 'from' }");
    complete_all();
    return drain(name);
  }
  // Both a dry run and the drain leave one VM behind, for this reason.
  void expect_one_blocked(const std::string& why) {
    for (const v1::Drain& result : {dry_run(), drain_it()}) {
      ASSERT_EQ(result.blockers_size(), 1);
      EXPECT_THAT(result.blockers(0).failure().detail(), HasSubstr(why));
    }
  }
  // It does not wait for the answer.
  static void create_through(Node& node, const std::string& request) {
    node.controller.api().create_vm(kCaller, parse<v1::CreateVmRequest>(request), [](const auto&) {});
  }
};

TEST_F(ResourcesTest, ACreationIsRefusedForWhatTheHostLacks) {
  add_host("to", {.models = {"a1", "b2"}, .memory = 8_MiB, .device_counts = {{"a1", 4}}, .device_slots = 6});
  add_vm("first", "to", with_devices(3));
  EXPECT_THAT(refusal_to_create(vm_spec(8_MiB), "to"), HasSubstr("has 7 MiB of free memory, and the VM needs 8 MiB"));
  EXPECT_THAT(refusal_to_create(with_devices(2), "to"), HasSubstr("too few free devices: the VM needs 2 of model a1"));
  EXPECT_THAT(refusal_to_create(with_devices(4, "b2"), "to"), HasSubstr("too few free devices"));
  EXPECT_EQ(refusal_to_create(with_devices(3, "b2"), "to"), "");

  const v1::Host shown = call(&Api::get_host, named("to")).value();
  EXPECT_EQ(Bytes{shown.used_memory_bytes()}, 2_MiB);
  EXPECT_EQ(shown.used_devices().at("a1"), 3);
  EXPECT_EQ(shown.used_devices().at("b2"), 3);
}

TEST_F(ResourcesTest, ADeletedVmGivesItsRoomBack) {
  add_host("to", {.memory = 8_MiB});
  add_vm("first", "to", vm_spec(8_MiB));
  call(&Api::delete_vm, named("first")).value();
  wait(1s);
  EXPECT_EQ(refusal_to_create(vm_spec(8_MiB), "to"), "");
}

TEST_F(ResourcesTest, ADrainAndItsDryRunStopAtTheDestinationsMemory) {
  add_host("to", {.memory = 10_MiB});
  add_vms(3, "from", vm_spec(4_MiB));
  expect_one_blocked("has 4 MiB of free memory");
}

TEST_F(ResourcesTest, ADrainAndItsDryRunStopAtTheDestinationsDevices) {
  add_host("to", {.device_counts = {{"a1", 5}}});
  add_vms(3, "from", with_devices(2));
  expect_one_blocked("enough free devices (2 of model a1)");
}

TEST_F(ResourcesTest, RoomInAnotherPoolIsNamedAsTheReason) {
  add_host("to", {.labels = {{"pool", "batch"}}});
  add_vms(1, "from");
  expect_one_blocked(
      "the only room is in another pool: the VM must stay in the default pool, and host to is in pool batch");
}

TEST_F(ResourcesTest, AVmGoesOnlyToAHostWithItsBackend) {
  add_host("to", {.backends = {"other"}});
  add_vm("db", "from", parse<v1::VmSpec>("memory_bytes: 4096"));
  expect_one_blocked("offers backend simulated");
}

TEST_F(ResourcesTest, AFencedHostsVmWaitsForAHostWithEnoughMemory) {
  add_host("small", {.memory = 3_MiB});
  add_host("smaller", {.memory = 2_MiB});
  add_vm("db", "from", vm_spec(4_MiB));
  fence("from");
  wait(2s);
  EXPECT_EQ(record("db").owner(), "from");
  EXPECT_THAT(call(&Api::get_vm, named("db"))->waiting_for(), HasSubstr("4 MiB of free memory"));
  add_host("large", {.memory = 4_MiB});
  wait(2s);
  EXPECT_EQ(record("db").owner(), "large");
}

TEST_F(ResourcesTest, TheOneHostWithRoomIsFoundAmongHundredsThatNearlyHaveIt) {
  for (int i = 0; i < 300; ++i) add_host(fmt::format("n{}", i), {.rack = fmt::format("r{}", i % 5), .memory = 5_MiB});
  add_host("roomy", {.rack = "r4", .memory = 7_MiB});
  add_vms(1, "roomy");
  add_vm("db", "from", vm_spec(6_MiB));
  EXPECT_EQ(dry_run().blockers_size(), 0);
  drain_it();
  EXPECT_EQ(record("db").owner(), "roomy");
}

TEST_F(ResourcesTest, CreationsOnEveryControllerAndAMigrationDoNotOverfillAHost) {
  for (int round = 0; round < 40; ++round) {
    const std::string host = fmt::format("to{}", round);
    const std::string mover = fmt::format("mover{}", round);
    add_host(host, {.memory = 8_MiB});
    add_vm(mover, "from", vm_spec(2_MiB));
    const std::string creation =
        fmt::format("host: '{}' spec {{ memory_bytes: {} }} {}", host, 7 << 20, etag_of_cluster());
    call(&Api::start_migration, fmt::format("vm: '{}' destination: '{}'", mover, host)).value();
    for (Node& node : nodes) create_through(node, named(host + node.name) + creation);
    wait(1s);
    EXPECT_THAT(Bytes{call(&Api::get_host, named(host))->used_memory_bytes()}, testing::AnyOf(2_MiB, 7_MiB));
  }
}

}  // namespace
}  // namespace baton::control
