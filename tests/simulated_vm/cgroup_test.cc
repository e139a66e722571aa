// Admission in a container, whose memory limit is far below what its machine has. The kernel's files are written by
// hand, since few machines have both versions of cgroups or let a test make one.
#include <gtest/gtest.h>

#include <fstream>

#include "simulation/vm/process/admission.h"
#include "tests/support/scratch.h"

namespace baton::sim {
namespace {

class CgroupTest : public ::testing::Test {
 protected:
  CgroupTest() { set_free_swap(Bytes{}); }

  void write(const std::string& file, const std::string& text) const {
    const std::filesystem::path path = root_.path() / file;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text;
  }
  void set_free_swap(Bytes swap) const {
    write("proc/meminfo", "MemAvailable: 67108864 kB\nSwapFree: " + std::to_string(swap.count() / 1024) + " kB\n");
  }
  void set(const std::string& file, Bytes value) const {
    write("sys/fs/cgroup/" + file, std::to_string(value.count()) + "\n");
  }
  void set_stat(const std::string& cgroup, const std::map<std::string, Bytes>& figures) const {
    std::string text;
    for (const auto& [name, value] : figures) text += name + " " + std::to_string(value.count()) + "\n";
    write("sys/fs/cgroup/" + cgroup + "/memory.stat", text);
  }

  std::optional<Bytes> room() const { return hypervisor::available_memory(root_.path()).cgroup; }

  // Empty if it is admitted.
  std::string refusal(const v1::VmSpec& spec, Bytes promised = {}) const try {
    check_room_for(spec, promised, hypervisor::available_memory(root_.path()));
    return "";
  } catch (const std::runtime_error& error) {
    return error.what();
  }

 private:
  baton::testing::Scratch root_;
};

v1::VmSpec vm_of(Bytes memory, double zero_fraction = 0) {
  v1::VmSpec spec;
  spec.set_memory_bytes(memory.count());
  spec.mutable_behaviour()->set_zero_fraction(zero_fraction);
  return spec;
}

TEST_F(CgroupTest, AVmThatFitsTheMachineButNotTheContainerIsRefused) {
  write("proc/self/cgroup", "0::/\n");
  set("memory.max", 4_GiB);
  set_stat("", {{"inactive_anon", 3_GiB}});
  EXPECT_EQ(refusal(vm_of(1_GiB)), "");
  EXPECT_NE(refusal(vm_of(2_GiB)).find("the host's cgroup has"), std::string::npos);
}

TEST_F(CgroupTest, WhatIsPromisedToOthersCountsButZeroPagesDoNot) {
  write("proc/self/cgroup", "0::/\n");
  set("memory.max", 4_GiB);
  EXPECT_EQ(refusal(vm_of(8_GiB, 0.75), 8_GiB), "");
  EXPECT_NE(refusal(vm_of(8_GiB, 0.75), 9_GiB).find("is promised to other VMs"), std::string::npos);
}

TEST_F(CgroupTest, CachesThatFillItToItsLimitAreRoom) {
  write("proc/self/cgroup", "0::/\n");
  set("memory.max", 8_GiB);
  set("memory.current", 8_GiB);
  set_stat("", {{"active_anon", 1_GiB},
                {"inactive_anon", 1_GiB},
                {"pagetables", 1_GiB},
                {"active_file", 2_GiB},
                {"inactive_file", 2_GiB},
                {"slab_reclaimable", 1_GiB}});
  EXPECT_EQ(room(), 5_GiB);
}

TEST_F(CgroupTest, TheTightestOfThoseAboveItCounts) {
  write("proc/self/cgroup", "0::/pods/pod/agent\n");
  set("pods/memory.max", 32_GiB);
  set_stat("pods", {{"active_anon", 30_GiB}});
  set("pods/pod/memory.max", 8_GiB);
  write("sys/fs/cgroup/pods/pod/agent/memory.max", "max\n");
  EXPECT_EQ(room(), 2_GiB);
}

TEST_F(CgroupTest, InVersion1AContainerSeesItsOwnAtTheTopOfTheMount) {
  write("proc/self/cgroup", "5:cpu,cpuacct:/docker/a\n4:memory:/docker/a\n0::/\n");
  set("memory/memory.limit_in_bytes", 8_GiB);
  set_stat("memory", {{"total_active_anon", 1_GiB}, {"total_inactive_anon", 2_GiB}, {"total_active_file", 5_GiB}});
  EXPECT_EQ(room(), 5_GiB);
}

TEST_F(CgroupTest, SwapIsRoomAsFarAsItIsBothAllowedAndFree) {
  set("memory.max", 8_GiB);
  set("memory.swap.max", 4_GiB);
  set("memory.swap.current", 1_GiB);
  set("memory/memory.limit_in_bytes", 8_GiB);
  set("memory/memory.memsw.limit_in_bytes", 12_GiB);
  set_stat("memory", {{"total_swap", 1_GiB}});
  for (const char* membership : {"0::/\n", "4:memory:/\n"}) {
    write("proc/self/cgroup", membership);
    set_free_swap(16_GiB);
    EXPECT_EQ(room(), 11_GiB) << membership;
    set_free_swap(1_GiB);
    EXPECT_EQ(room(), 9_GiB) << membership;
  }
}

TEST_F(CgroupTest, WithNoLimitOfItsOwnOnlyTheMachineCounts) {
  EXPECT_EQ(room(), std::nullopt);
  write("proc/self/cgroup", "4:memory:/\n0::/../elsewhere\n");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  set("memory.max", 1_GiB);
  EXPECT_EQ(room(), std::nullopt);
  EXPECT_EQ(refusal(vm_of(64_GiB)), "");
  EXPECT_NE(refusal(vm_of(65_GiB)).find("the host has"), std::string::npos);
}

}  // namespace
}  // namespace baton::sim
