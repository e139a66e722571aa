// What a spec may say of a guest's hardware, and what becomes of it.
#include "qemu/settings/settings.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "qemu/settings/identity.h"
#include "qemu/settings/levels.h"

namespace baton::qemu {
namespace {

using ::testing::HasSubstr;

v1::VmSpec spec_with(const std::string& settings) {
  v1::VmSpec spec;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(
      "memory_bytes: 16777216 backend: 'qemu' qemu { kernel: 'k' " + settings + " }", &spec));
  return spec;
}

TEST(HardwareSettings, EachThatTheLastReleaseWouldOverlookMarksTheMachineType) {
  for (const char* settings :
       {"disks { image: 'a.qcow2' bases: 'b' }", "disks { image: 'a' bus: SCSI }", "disks { image: 'a' serial: 's' }",
        "disks { image: 'a' write_through: true }", "disks { image: 'a' bus: CDROM read_only: true }",
        "cpu_flags: '+aes'", "cpu_flags: '-svm'", "uefi { firmware: 'f' variables: 'v' }", "guest_agent: true",
        "uuid: '5f0c2a1e-8b1d-4c3a-9e57-0123456789ab'", "smbios { key: 'sku' value: 'x' }",
        "nics { bridge: 'br0' pci_bus: 1 }"}) {
    SCOPED_TRACE(settings);
    v1::VmSpec spec = spec_with(settings);
    mark_machine_type(*spec.mutable_qemu());
    EXPECT_EQ(spec.qemu().machine_type(), "pc-q35-10.0+0.4");
    EXPECT_EQ(problem_with(spec), "");
    EXPECT_TRUE(features_needed_by(spec).contains("machine:pc-q35-10.0"));
  }
}

TEST(HardwareSettings, ASpecThatHasLostThemBootsNowhereUntilAnOperatorChangesIt) {
  v1::VmSpec spec = spec_with("machine_type: 'pc-q35-10.0+0.4'");
  EXPECT_THAT(problem_with(spec), HasSubstr("is not a machine type"));
  mark_machine_type(*spec.mutable_qemu());
  EXPECT_EQ(problem_with(spec), "");
}

TEST(HardwareSettings, BadOnesAreRefused) {
  const std::pair<const char*, const char*> cases[] = {
      {"disks { image: 'a.raw' bases: 'b' }", "can have no base"},
      {"disks { image: 'a.qcow2' bases: ['b.raw', 'c'] }", "b.raw can have no base"},
      {"disks { image: 'a.qcow2' bases: '../b' }", "cannot name an image"},
      {"disks { image: 'a.qcow2' bases: '' }", "cannot name an image"},
      {"disks { image: 'a.qcow2' bases: 'a.qcow2' }", "no other use"},
      {"disks { image: 'a.qcow2' bases: 'b' } disks { image: 'b' }", "no other use"},
      {"disks { image: 'a' serial: 'x,drive=y' }", "serial number"},
      {"disks { image: 'a' bus: CDROM }", "must be read-only"},
      {"disks { image: 'a' bus: 9 }", "unknown bus"},
      {"uefi { firmware: 'f' }", "needs its firmware and its variables"},
      {"uefi { firmware: 'f' variables: 'f' }", "no other use"},
      {"uefi { firmware: 'f' variables: 'v.qcow2' }", "must be raw"},
      {"cpu_flags: 'aes'", "not a CPU flag"},
      {"cpu_flags: '+aes,level=1'", "not a CPU flag"},
      {"cpu_flags: ['+sse4_1', '-sse4.1']", "given twice"},
      {"uuid: '5f0c2a1e-8b1d-4c3a-9e57-0123456789a,'", "not a UUID"},
      {"smbios { key: 'file' value: '/etc/passwd' }", "not one of SMBIOS's"},
      {"smbios { key: 'sku' value: 'a\\0b' }", "one line"},
      {"nics { bridge: 'a' pci_bus: 17 }", "16 at most"},
      {"nics { bridge: 'a' pci_bus: 2 } nics { bridge: 'b' pci_bus: 2 }", "only one NIC"}};
  for (const auto& [settings, why] : cases) EXPECT_THAT(problem_with(spec_with(settings)), HasSubstr(why)) << settings;
}

TEST(HardwareSettings, NoTextBecomesAnOptionOfQemus) {
  EXPECT_EQ(smbios_option_of(spec_with("smbios { key: 'sku' value: 'a,file=b' }").qemu()), "type=1,sku=a,,file=b");
  EXPECT_EQ(cpu_option_of(spec_with("cpu_flags: ['+sse4_2', '-enforce']").qemu()),
            "qemu64,sse4.2=on,enforce=off,enforce");
}

// A guest takes another UUID for another machine.
TEST(HardwareSettings, AUuidFollowsFromTheNameAlikeInEveryVersion) {
  EXPECT_EQ(uuid_of(VmName{"db"}, spec_with("hardware_version: 1").qemu()), "ee58d507-a8fe-8b2f-8147-36afa73f9fe9");
  EXPECT_EQ(uuid_of(VmName{"db"}, spec_with("").qemu()), "");
}

TEST(VirtioQueues, FollowFromQemusVersion) {
  for (const char* version : {"10.0.13", "10.0.100"}) EXPECT_TRUE(makes_long_queues(version)) << version;
  for (const char* version : {"10.0.2", "11.1.14"}) EXPECT_FALSE(makes_long_queues(version)) << version;
  for (const char* version : {"10.0.2", "10.0.13", "10.2.0"}) EXPECT_TRUE(loads_long_queues(version)) << version;
  for (const char* version : {"11.1.0", "12.0.0"}) EXPECT_FALSE(loads_long_queues(version)) << version;
}

}  // namespace
}  // namespace baton::qemu
