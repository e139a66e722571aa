// Which devices a guest gets, and what its QEMU is then allowed.
#include "qemu/vfio/assignment.h"

#include <gmock/gmock.h>

#include <barrier>
#include <thread>

#include "qemu/machine/command_line.h"
#include "tests/qemu/vfio/fake_kernel.h"
#include "tests/support/text_format.h"

namespace baton::qemu::vfio {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

// Device N of model gpu is in group N, on bus N.
class VfioAssignment : public ::testing::Test, protected FakeKernel {
 protected:
  static constexpr int kDevices = 8;

  VfioAssignment() {
    create_directory(host.data_dir);
    for (int number = 0; number < kDevices; ++number) {
      const std::string address = "0000:0" + std::to_string(number) + ":00.0";
      add_function(address, {.group = std::to_string(number)});
      host.devices.push_back({"gpu", {kernel.pci_functions() / address}});
    }
  }

  Assignment start(const std::string& vm, int count, const std::string& more = "") const {
    const auto settings = parse<v1::QemuSettings>("vfio { model: 'gpu' count: " + std::to_string(count) + " } " + more);
    return {VmName{vm}, settings, host};
  }

  static std::vector<int> groups(const Assignment& assignment) {
    std::vector<int> numbers;
    for (const Assignment::Slot& slot : assignment.slots())
      numbers.push_back(std::stoi(group_of(slot.device.functions.front()).value_or("")));
    return numbers;
  }

  Host host{.run_dir = run_dir, .data_dir = scratch.path() / "data", .kernel = kernel};
};

TEST_F(VfioAssignment, GuestsThatStartTogetherShareNoDeviceAndAllFit) {
  for (int round = 0; round < 20; ++round) {
    std::array<std::optional<Assignment>, kDevices / 2> guests;
    std::barrier together(guests.size());
    std::vector<std::jthread> starts;
    starts.reserve(guests.size());
    for (size_t guest = 0; guest < guests.size(); ++guest) {
      starts.emplace_back([&, guest] {
        together.arrive_and_wait();
        EXPECT_NO_THROW(guests.at(guest).emplace(start("vm" + std::to_string(round + guest), 2)));
      });
    }
    starts.clear();
    std::set<int> taken;
    for (const std::optional<Assignment>& guest : guests) {
      if (guest) std::ranges::copy(groups(*guest), std::inserter(taken, taken.end()));
    }
    ASSERT_EQ(taken.size(), kDevices);
  }
}

TEST_F(VfioAssignment, AGuestThatFindsTooFewHoldsNone) {
  const Assignment first = start("a", 6);
  EXPECT_THAT([&] { start("b", 3); }, ThrowsMessage<std::runtime_error>(HasSubstr("3 VFIO devices of model gpu")));
  EXPECT_THAT([&] { start("b", 1, "vfio { model: 'nic' count: 1 }"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("model nic")));
  EXPECT_THAT(groups(start("c", 2)), ElementsAre(6, 7));
}

TEST_F(VfioAssignment, AfterARebootEachGuestHasItsOwnAgainInWhateverOrderTheyStart) {
  {
    const Assignment a = start("a", 2);
    const Assignment b = start("b", 3);
  }
  remove_all(run_dir);
  std::ranges::reverse(host.devices);
  const Assignment newcomer = start("c", 2);
  EXPECT_THAT(groups(newcomer), ElementsAre(7, 6));
  const Assignment b = start("b", 3);
  EXPECT_THAT(groups(b), ElementsAre(2, 3, 4));
  EXPECT_THAT(groups(start("a", 2)), ElementsAre(0, 1));
}

TEST_F(VfioAssignment, ADeviceThatIsGoneOrCannotBeOpenedIsPassedOver) {
  remove_all(host.devices[0].functions.front());
  remove(kernel.nodes() / "1");
  EXPECT_THAT(groups(start("a", 2)), ElementsAre(2, 3));
}

TEST_F(VfioAssignment, AFailedDataDiskKeepsNoGuestDown) {
  host.data_dir = "/dev/null/failed";
  const Assignment a = start("a", 2);
  EXPECT_THAT(groups(start("b", 2)), ElementsAre(2, 3));
}

TEST_F(VfioAssignment, QemuGetsEveryFunctionAndMayOpenOnlyItsOwnGroups) {
  add_function("0000:01:00.1", {.group = "1"});
  host.devices[1].functions.push_back(kernel.pci_functions() / "0000:01:00.1");
  const auto spec = parse<v1::VmSpec>(
      "memory_bytes: 1073741824 qemu { machine_type: 'pc-q35-10.0+0.4' vfio { model: 'gpu' count: 2 } }");
  const Assignment assignment = start("a", 2);
  const CommandLine command = command_line(spec, {.vm = VmName{"a"}}, {.vfio = &assignment}, /*incoming=*/false);
  EXPECT_THAT(command.words, Contains("pc-q35-10.0"));
  EXPECT_THAT(command.words,
              Contains(HasSubstr("0000:00:00.0,bus=port0,addr=0.0,multifunction=off,enable-migration=off")));
  EXPECT_THAT(command.words, Contains(HasSubstr("0000:01:00.1,bus=port1,addr=0.1,multifunction=on")));
  std::vector<std::string> allowed;
  allowed.reserve(command.files.size());
  for (const Confinement::File& file : command.files)
    allowed.push_back(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file.descriptor)).filename());
  EXPECT_THAT(allowed, ElementsAre("0", "1", "vfio"));
  EXPECT_EQ(command.pinned_bytes, uint64_t{2} << 30);
}

}  // namespace
}  // namespace baton::qemu::vfio
