// A VM's process must be counted whatever else goes wrong, since one that is missed is started again.
#include "hypervisor/client/process_locks.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <random>

namespace baton::hypervisor {
namespace {

class Locks : public testing::Test {
 protected:
  Locks() { agent.lock_as_agent(id); }
  ~Locks() override {
    if (child <= 0) return;
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);
  }

  void start_process_of(const VmName& vm) {
    const std::vector<Descriptor> held = agent.lock_for(vm);
    child = ::fork();
    if (child == 0) ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    while (child == 0) ::pause();
  }

  static off_t byte_of(const Descriptor& lock) {
    std::ifstream info{"/proc/self/fdinfo/" + std::to_string(lock.get())};
    std::string last;
    for (std::string word; info >> word;) last = word;
    return std::stoll(last);
  }

  const uint32_t id = std::random_device{}();
  ProcessLocks agent{testing::TempDir()};
  pid_t child = 0;
};

TEST_F(Locks, AProcessIsCountedHoweverFewDescriptorsAreLeft) {
  if (BATON_SANITIZED) GTEST_SKIP() << "UBSan itself needs two descriptors to check a virtual call";
  start_process_of(VmName{"lost"});
  rlimit before{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &before), 0);
  const rlimit few{128, before.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &few), 0);
  std::vector<Descriptor> taken;
  while (Descriptor next{::open("/dev/null", O_RDONLY | O_CLOEXEC)}) taken.push_back(std::move(next));
  for (int left = 1; left <= 4; ++left) {
    taken.pop_back();
    EXPECT_EQ(agent.count_others_in_scope(id, {}), 1) << left << " left";
  }
  ::setrlimit(RLIMIT_NOFILE, &before);
}

TEST_F(Locks, AProcessIsCountedAlthoughItHasNoFileInCommonWithTheAgent) {
  const VmName vm{"hidden"};
  const off_t vms_byte = byte_of(agent.lock_for(vm).front());
  const Descriptor file{::memfd_create("of another container", MFD_CLOEXEC)};
  const auto lock = [&](off_t byte) {
    struct flock lock = {.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
    return ::fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
  };
  EXPECT_EQ(agent.count_others_anywhere(id, {}), 0);
  ASSERT_TRUE(lock(vms_byte));
  EXPECT_EQ(agent.count_others_anywhere(id, {}), 1);
  EXPECT_EQ(agent.count_others_anywhere(id, {vm}), 0);
  EXPECT_EQ(agent.count_others_anywhere(id + 1, {}), 0);
  const off_t agents_byte = off_t{id} << 30;
  ASSERT_TRUE(lock(agents_byte));
  EXPECT_EQ(agent.count_others_anywhere(id, {vm}), 1);
}

TEST_F(Locks, AProcessIsInScopeOnlyAsTheVmWhoseLockItHolds) {
  start_process_of(VmName{"a"});
  EXPECT_TRUE(agent.is_in_scope(child, VmName{"a"}));
  EXPECT_FALSE(agent.is_in_scope(child, VmName{"b"}));
  EXPECT_FALSE(agent.is_in_scope(::getpid(), VmName{"a"}));
  EXPECT_FALSE(agent.is_in_scope(0, VmName{"a"}));
}

TEST_F(Locks, AProcessIsNotInScopeIfItLacksTheLockOnTheUserNamespace) {
  const VmName vm{"a"};
  std::vector<Descriptor> held = agent.lock_for(vm);
  EXPECT_TRUE(agent.is_in_scope(::getpid(), vm));
  held.erase(held.begin());
  EXPECT_FALSE(agent.is_in_scope(::getpid(), vm));
}

TEST_F(Locks, ALongLockThatStartsAtAKnownVmsByteHidesNoOtherVm) {
  std::array vms{VmName{"a"}, VmName{"b"}};
  std::ranges::sort(vms, {}, [&](const VmName& vm) { return byte_of(agent.lock_for(vm).front()); });
  const auto& [known, lost] = vms;
  const std::vector<Descriptor> strangers = agent.lock_for(known);
  for (const Descriptor& file : strangers) {
    struct flock lock = {.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = byte_of(file), .l_len = 2};
    ASSERT_EQ(::fcntl(file.get(), F_OFD_SETLK, &lock), 0);
  }
  start_process_of(lost);
  EXPECT_GT(agent.count_others(id, {known}), 0);
  EXPECT_GT(agent.count_others_in_scope(id, {known}), 0);
}

}  // namespace
}  // namespace baton::hypervisor
