// Compares dry runs with the drains that follow them, in small fleets with almost no room to spare.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "tests/control/rig.h"

namespace baton::control {
namespace {

constexpr uint32_t kFleetsDrawn = 2000;

struct Size {
  uint32_t memory_mib = 1;
  uint32_t devices = 1;
};
struct Leaver {
  Size size;
  bool in_group = false;
  std::string source = "from0";
};
struct Destination {
  uint32_t slots = 64;
  Size size;
};
struct TightFleet {
  std::vector<Leaver> vms;
  std::vector<Destination> hosts;
  bool at_once = true;
};
struct Verdicts {
  bool dry_run_passed = false;
  bool drain_finished = false;
};

// Each has a cluster of its own.
class Comparison : public Rig {
 public:
  Verdicts run(const TightFleet& fleet) {
    start_controllers(1);
    for (const char* name : {"from0", "from1"}) add_host(name, {.rack = "old"});
    for (size_t i = 0; i < fleet.hosts.size(); ++i) {
      const auto& [slots, size] = fleet.hosts[i];
      add_host(fmt::format("to{}", i),
               {.slots = slots, .memory = 1_MiB * size.memory_mib, .device_counts = {{"a1", size.devices}}});
    }
    for (size_t i = 0; i < fleet.vms.size(); ++i) add(fmt::format("vm{}", i), fleet.vms[i]);
    const std::string request =
        fmt::format("selector {{ racks: 'old' }} limits {{ {} }} ", fleet.at_once ? "at_once: true" : "parallel: 1");
    const bool passed = call(&Api::start_drain, request + "dry_run: true")->blockers_size() == 0;
    const std::string name = start_drain(request);
    for (int round = 0; round < 20 && drain(name).state() == v1::Drain::RUNNING; ++round) complete_all();
    return {passed, drain(name).state() == v1::Drain::FINISHED};
  }

 private:
  void TestBody() override {}

  void add(const std::string& name, const Leaver& vm) {
    v1::VmSpec spec = vm_spec(1_MiB * vm.size.memory_mib);
    spec.mutable_devices(0)->set_count(vm.size.devices);
    add_vm(name, vm.source, spec);
    if (vm.in_group)
      call(&Api::set_vm_policy, named(name) + "fields: 'group' policy { group: 'g' }" + etag_of_vm(name)).value();
  }
};

// The destinations are cut to fit some placement of the VMs, so there always is one.
TightFleet draw(uint32_t seed) {
  std::mt19937 random(seed);
  const auto up_to = [&](uint32_t most) { return 1 + static_cast<uint32_t>(random() % most); };
  const bool slots_count = up_to(2) == 1;
  const bool devices_count = up_to(2) == 1;
  TightFleet fleet{.at_once = up_to(2) == 1};
  size_t in_group = 0;
  for (uint32_t hosts = 1 + up_to(3); hosts > 0; --hosts) {
    Destination host{0, {up_to(2) - 1, devices_count ? 0U : 64U}};
    for (uint32_t vms = up_to(3); vms > 0; --vms) {
      Leaver vm{{up_to(6), up_to(3)}, vms == 1 && in_group < 2 && up_to(4) == 1};
      vm.source = fmt::format("from{}", vm.in_group ? in_group++ : up_to(2) - 1);
      host = {host.slots + 1, {host.size.memory_mib + vm.size.memory_mib, host.size.devices + vm.size.devices}};
      fleet.vms.push_back(vm);
    }
    if (!slots_count) host.slots = 64;
    fleet.hosts.push_back(host);
  }
  return fleet;
}

// The last three are expected to fail (journal/bugs/dry-run-and-drain-pack-differently.md).
TEST(TightFleets, BothSucceedWithRoomToSpareAndBothFailWithTooLittle) {
  const std::vector<Leaver> vms{{{5, 2}}, {{4, 1}}, {{6, 1}}};
  const Verdicts roomy = Comparison().run({vms, {{2, {11, 3}}, {2, {11, 3}}}});
  EXPECT_TRUE(roomy.dry_run_passed && roomy.drain_finished);
  const Verdicts full = Comparison().run({vms, {{2, {7, 3}}, {2, {7, 3}}}});
  EXPECT_FALSE(full.dry_run_passed || full.drain_finished);
}

TEST(TightFleets, ADrainFinishesIfItsDryRunPassed) {
  const Verdicts verdicts = Comparison().run(
      {.vms = {{{5, 2}, false, "from1"}, {{4, 1}}, {{6, 1}}}, .hosts = {{1, {6, 2}}, {2, {11, 2}}}, .at_once = false});
  ASSERT_TRUE(verdicts.dry_run_passed);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(verdicts.drain_finished), "drain_finished");
}

TEST(TightFleets, ADryRunPassesIfItsDrainWouldFinish) {
  const Verdicts verdicts = Comparison().run(
      {.vms = {{{4, 2}, false, "from1"}, {{5, 1}}}, .hosts = {{64, {4, 66}}, {64, {6, 65}}}, .at_once = false});
  ASSERT_TRUE(verdicts.drain_finished);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(verdicts.dry_run_passed), "dry_run_passed");
}

TEST(TightFleets, TheyAgreeInEveryDrawnFleet) {
  const auto agree = [](uint32_t seed) {
    const Verdicts verdicts = Comparison().run(draw(seed));
    return verdicts.dry_run_passed == verdicts.drain_finished;
  };
  uint32_t seed = 1;
  while (seed <= kFleetsDrawn && agree(seed)) ++seed;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(seed, kFleetsDrawn), "kFleetsDrawn");
}

}  // namespace
}  // namespace baton::control
