// From a file's [[vms]] tables to the requests that create those VMs.
#include "simulation/settings/workload_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/units.h"
#include "cli/error.h"
#include "tests/support/scratch.h"

namespace baton::cli {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

VmGroup group_with(const std::string& keys) {
  const testing::Scratch scratch;
  std::ofstream(scratch.path() / "vms.toml") << "[[vms]]\ngroup = 'web'\n" << keys;
  return sim::read_vm_groups(scratch.path() / "vms.toml").at(0);
}

TEST(WorkloadFile, KeysThatAreLeftOutTakeTheirDefaults) {
  const v1::VmSpec spec = group_with("devices = [{}]").spec;
  EXPECT_EQ(Bytes{spec.memory_bytes()}, 64_MiB);
  EXPECT_EQ(spec.devices(0).model(), "a1");
  EXPECT_EQ(Bytes{spec.devices(0).final_bytes()}, 4_KiB);
  EXPECT_FALSE(spec.devices(0).can_regrow());
}

TEST(WorkloadFile, ADeviceWithARegrowthRuleSaysThatItCanRegrow) {
  const v1::DeviceGroup devices =
      group_with("devices = [{ regrow = [{ mib = 0.5, on = 'pause', driven_by = 'device' }] }]").spec.devices(0);
  EXPECT_TRUE(devices.can_regrow());
  EXPECT_EQ(Bytes{devices.behaviour().regrow(0).bytes()}, 512_KiB);
  EXPECT_EQ(devices.behaviour().regrow(0).on(), v1::Regrowth::PAUSE);
  EXPECT_TRUE(devices.behaviour().regrow(0).device_driven());
}

TEST(WorkloadFile, AnErrorNamesTheLineAndTheKey) {
  for (const auto& [keys, message] : std::map<std::string, std::string>{
           {"memory_mb = 1", ":3: 'memory_mb' is not a key"},
           {"count = -1", ":3: 'count' must be a whole number"},
           {"memory_mib = nan", ":3: 'memory_mib' must be between"},
           {"devices = [{ shrink = [{ part = 'all' }] }]", ":3: 'part' must be one of: bulk, initial"},
           {"devices = 3", ":3: 'devices' must be an array of tables"},
       }) {
    EXPECT_THAT([&keys = keys] { group_with(keys); }, ThrowsMessage<Error>(HasSubstr(message)));
  }
}

TEST(VmGroup, ItsVmsAreDealtOverItsHostsAndDifferInContent) {
  const auto requests = requests_for(group_with("count = 3"), {"a", "b"});
  ASSERT_EQ(requests.size(), 3);
  EXPECT_EQ(requests[2].name(), "web-2");
  EXPECT_THAT((std::array{requests[0].host(), requests[1].host(), requests[2].host()}), ElementsAre("a", "b", "a"));
  EXPECT_NE(requests[0].spec().behaviour().seed(), requests[1].spec().behaviour().seed());
}

TEST(VmGroup, SizesFillTheirSpreadAndStayWithinIt) {
  std::set<Bytes> sizes;
  for (const auto& request : requests_for(group_with("count = 200\nsize_spread = 2"), {})) {
    sizes.emplace(request.spec().memory_bytes());
  }
  EXPECT_TRUE(*sizes.begin() >= 32_MiB && *sizes.begin() < 40_MiB);
  EXPECT_TRUE(*sizes.rbegin() <= 128_MiB && *sizes.rbegin() > 100_MiB);
}

TEST(VmGroup, OnMeansOneHostOrANumberedGroup) {
  std::vector<v1::Host> hosts;
  for (const auto* name : {"old-0", "old-12", "old-spare", "older-0"}) {
    hosts.emplace_back().mutable_spec()->set_name(name);
  }
  EXPECT_THAT(hosts_meant_by("old", hosts), ElementsAre("old-0", "old-12"));
  EXPECT_THAT(hosts_meant_by("old-spare", hosts), ElementsAre("old-spare"));
}

}  // namespace
}  // namespace baton::cli
