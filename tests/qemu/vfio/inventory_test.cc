// Which devices a host offers, and what it does as root beforehand.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "qemu/vfio/examination.h"
#include "qemu/vfio/preparation.h"
#include "tests/qemu/vfio/fake_kernel.h"
#include "tests/support/text_format.h"

namespace baton::qemu::vfio {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class VfioInventory : public ::testing::Test, protected FakeKernel {
 protected:
  void offer(const std::string& model, const std::string& address, const Function& function) {
    add_function(address, function);
    settings.add_address(model + "=" + address);
  }
  Inventory take() { return take_inventory(settings, kernel, ask_once(kernel, run_dir, examine)); }
  std::string contents(const std::filesystem::path& file) {
    return (std::ostringstream() << std::ifstream(file).rdbuf()).str();
  }

  HostSettings settings;
  int questions = 0;
  Examine examine = [this](const Device&, const std::string&) {
    ++questions;
    return parse<v1::VfioMigration>("stop_copy: true precopy: true p2p: true");
  };
};

TEST_F(VfioInventory, AnAddressStandsForItsWholeGroup) {
  add_function("0000:00:01.0", {.group = "7", .driver = "pcieport"});
  add_function("0000:01:00.0", {.group = "7"});
  add_function("0000:01:00.2", {.group = "7", .driver = ""});
  offer("gpu", "0000:01:00.1", {.group = "7", .id = "0x10f7"});
  settings.add_address("gpu=01:00.0");
  settings.set_tag("gpu=fw-1");
  const Inventory inventory = take();
  const Device whole{"gpu", {kernel.pci_functions() / "0000:01:00.0", kernel.pci_functions() / "0000:01:00.1"}};
  EXPECT_THAT(inventory.devices, ElementsAre(whole));
  EXPECT_EQ(from_word(to_word(whole)), whole);
  EXPECT_EQ(inventory.models.at(0).DebugString(),
            parse<v1::VfioModel>("name: 'gpu' count: 1 hardware: '10de:20b0+10de:10f7' tag: 'fw-1' "
                                 "migration { stop_copy: true precopy: true p2p: true }")
                .DebugString());
}

TEST_F(VfioInventory, EachDeviceThatNoGuestCouldHaveIsLeftOutWithItsReason) {
  offer("gpu", "0000:01:00.0", {.group = "1", .driver = "mlx5_vfio_pci"});
  settings.add_address("gpu=0000:02:00.0");
  offer("gpu", "0000:03:00.0", {});
  offer("gpu", "0000:04:00.0", {.group = "4", .driver = "nouveau"});
  offer("gpu", "0000:05:00.0", {.group = "5"});
  add_function("0000:05:00.1", {.group = "5", .driver = "nvme"});
  offer("gpu", "0000:06:00.0", {.group = "6", .id = "0x2330"});
  offer("gpu", "0000:07:00.0", {.group = "7"});
  remove(kernel.nodes() / "7");
  offer("gpu", "0000:08:00.0", {.group = "8"});
  for (int number = 0; number < 8; ++number) add_function("0000:08:01." + std::to_string(number), {.group = "8"});
  const Inventory inventory = take();
  EXPECT_EQ(inventory.devices.size(), 1);
  EXPECT_EQ(inventory.models.at(0).count(), 1);
  EXPECT_THAT(inventory.models.at(0).problems(),
              ElementsAre(HasSubstr("there is no PCI device 0000:02:00.0"), HasSubstr("turn the IOMMU on"),
                          HasSubstr("0000:04:00.0 has no VFIO driver"),
                          HasSubstr("with 0000:05:00.1, which the host's driver nvme has"),
                          HasSubstr("is 10de:2330, and the others are 10de:20b0"), HasSubstr("--prepare-vfio"),
                          HasSubstr("group of 9 functions")));
}

TEST_F(VfioInventory, TwoModelsCannotDivideAGroup) {
  offer("a", "0000:01:00.0", {.group = "1"});
  offer("b", "0000:01:00.1", {.group = "1"});
  const Inventory inventory = take();
  EXPECT_EQ(inventory.devices.size(), 1);
  EXPECT_EQ(inventory.models.at(1).count(), 0);
  EXPECT_THAT(inventory.models.at(1).problems(), ElementsAre(HasSubstr("group 1 belongs to model a")));
}

TEST_F(VfioInventory, AModelHasOnlyTheMigrationFeaturesThatAllItsDevicesHave) {
  offer("nic", "0000:01:00.0", {.group = "1"});
  offer("nic", "0000:02:00.0", {.group = "2"});
  examine = [](const Device&, const std::string& group) {
    return parse<v1::VfioMigration>(group == "1" ? "stop_copy: true p2p: true" : "stop_copy: true logs_dma: true");
  };
  EXPECT_EQ(take().models.at(0).migration().ShortDebugString(), "stop_copy: true");
}

TEST_F(VfioInventory, OnlyBatonsOwnMediatedDevicesCount) {
  settings.add_mediated("vgpu=0000:3b:00.0/nvidia-222/4");
  settings.add_mediated("vgpu=0000:5e:00.0/nvidia-222/1");
  add_type("0000:3b:00.0", "nvidia-222");
  const std::vector<std::string> uuids = settings.models().at("vgpu").mediated.at(0).uuids();
  // Hosts have made devices under these names, so they never change.
  EXPECT_EQ(uuids.at(1), "ba70ba70-ba70-8a70-8001-81a5786966ea");
  add_mediated(uuids[0], "10");
  add_mediated(uuids[2], "11");
  add_mediated("83b8f4f2-509f-382f-3c1e-e6bfe0fa1001", "12");
  const v1::VfioModel model = take().models.at(0);
  EXPECT_EQ(model.count(), 2);
  EXPECT_EQ(model.hardware(), "nvidia-222");
  EXPECT_THAT(model.problems(), ElementsAre(HasSubstr("not all 4 devices"), HasSubstr("0000:5e:00.0 offers no")));
}

TEST_F(VfioInventory, ANewAgentReportsAGuestsDeviceWithoutTouchingIt) {
  offer("gpu", "0000:01:00.0", {.group = "1"});
  const std::string first = take().models.at(0).DebugString();
  GroupLock guest(run_dir, "1");
  ASSERT_TRUE(guest.try_lock());
  EXPECT_EQ(take().models.at(0).DebugString(), first);
  guest.write_note("damaged");
  EXPECT_EQ(take().models.at(0).count(), 1);
  EXPECT_EQ(questions, 1);
}

TEST_F(VfioInventory, ADeviceIsAskedAgainOnceItsDriverHasChanged) {
  offer("gpu", "0000:01:00.0", {.group = "1"});
  take();
  take();
  EXPECT_EQ(questions, 1);
  write(kernel.nodes() / "new", "");
  rename(kernel.nodes() / "new", kernel.nodes() / "1");
  take();
  EXPECT_EQ(questions, 2);
}

TEST_F(VfioInventory, ADeviceThatTheKernelWillNotOpenIsLeftOut) {
  offer("gpu", "0000:01:00.0", {.group = "1"});
  examine = ask_driver(kernel);
  const Inventory inventory = take();
  EXPECT_THAT(inventory.devices, IsEmpty());
  EXPECT_THAT(inventory.models.at(0).problems(), ElementsAre(HasSubstr("will not isolate 0000:01:00.0")));
}

TEST_F(VfioInventory, PreparationMakesWhatIsMissingAndRemovesOnlyItsOwnUnusedDevices) {
  settings.add_mediated("vgpu=card/small/2");
  add_type("card", "small");
  const std::vector<std::string> uuids = Mediated{"card", "small", 4}.uuids();
  const std::string anothers = "83b8f4f2-509f-382f-3c1e-e6bfe0fa1001";
  for (int group = 0; const std::string& uuid : {uuids[0], uuids[2], uuids[3], anothers})
    add_mediated(uuid, std::to_string(group++));
  // A group that is in use cannot be opened either.
  remove(kernel.nodes() / "2");
  prepare(settings, kernel, ::getuid());
  EXPECT_EQ(contents(kernel.mediated_type("card", "small") / "create"), uuids[1]);
  EXPECT_EQ(contents(kernel.mediated_devices() / uuids[2] / "remove"), "1");
  for (const std::string& kept : {uuids[0], uuids[3], anothers})
    EXPECT_EQ(contents(kernel.mediated_devices() / kept / "remove"), "");
}

TEST_F(VfioInventory, PreparationGivesTheAgentTheGroupsOfItsSettingsAndNoOthers) {
  constexpr uid_t kAgent = 900;
  constexpr uid_t kAnother = 901;
  offer("gpu", "0000:01:00.0", {.group = "1"});
  offer("gpu", "0000:02:00.0", {.group = "2"});
  add_function("0000:02:00.1", {.group = "2", .driver = "nvme"});
  add_function("0000:03:00.0", {.group = "3"});
  add_function("0000:04:00.0", {.group = "4"});
  if (::chown((kernel.nodes() / "3").c_str(), kAgent, -1) != 0) GTEST_SKIP() << "this needs root";
  ASSERT_EQ(::chown((kernel.nodes() / "4").c_str(), kAnother, -1), 0);
  EXPECT_THAT(prepare(settings, kernel, kAgent), ElementsAre(HasSubstr("driver nvme")));
  std::vector<uid_t> owners;
  for (const char* node : {"1", "2", "3", "4", "vfio"}) {
    struct stat status = {};
    ASSERT_EQ(::stat((kernel.nodes() / node).c_str(), &status), 0);
    owners.push_back(status.st_uid);
  }
  EXPECT_THAT(owners, ElementsAre(kAgent, 0, 0, kAnother, 0));
}

}  // namespace
}  // namespace baton::qemu::vfio
