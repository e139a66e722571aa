// What becomes of a disk's user, and of its files, when a call hangs or the process that makes it dies.
#include "hypervisor/disk/disk.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "tests/support/scratch.h"

namespace baton::hypervisor {
namespace {

pid_t only_child() {
  pid_t child = 0;
  std::ifstream("/proc/thread-self/children") >> child;
  return child;
}

class DataDisk : public ::testing::Test {
 protected:
  // An earlier test's process is reaped in the background, and until then would be taken for this one's.
  void SetUp() override {
    for (const Time give_up = Time::clock::now() + 30s; only_child() != 0; std::this_thread::sleep_for(1ms)) {
      ASSERT_LT(Time::clock::now(), give_up) << "an earlier test has left a process behind";
    }
  }
  bool put(Disk& user, const std::string& bytes) const {
    return user.with_lock(file, [&] { return user.overwrite(file, bytes); });
  }
  void kill_its_process() const {
    const pid_t process = only_child();
    ASSERT_GT(process, 0);
    ::kill(process, SIGKILL);
    siginfo_t ended = {};
    ::waitid(P_PID, static_cast<id_t>(process), &ended, WEXITED | WNOWAIT);
  }

  const testing::Scratch scratch;
  const std::filesystem::path file = scratch.path() / "file";
  Disk disk;
};

TEST_F(DataDisk, ANewerWriteWaitsForAnOlderOneThatIsLate) {
  std::future<bool> newer;
  ASSERT_TRUE(disk.with_lock(file, [&] {
    newer = std::async(std::launch::async, [&] {
      Disk successor;
      return put(successor, "newer");
    });
    EXPECT_EQ(newer.wait_for(300ms), std::future_status::timeout);
    return disk.overwrite(file, "an older one");
  }));
  EXPECT_TRUE(newer.get());
  EXPECT_EQ(disk.read_small_file(file), "newer");
}

TEST_F(DataDisk, AReplacementWaitsForAnOlderWriteToo) {
  for (const Replacement how : {Replacement::kNewFile, Replacement::kExchange, Replacement::kSyncedExchange}) {
    std::future<bool> newer;
    ASSERT_TRUE(disk.with_lock(file, [&] {
      newer = std::async(std::launch::async, [&] { return Disk().replace(file, "newer", how); });
      EXPECT_EQ(newer.wait_for(100ms), std::future_status::timeout);
      return disk.overwrite(file, "an older one");
    }));
    EXPECT_TRUE(newer.get());
    EXPECT_EQ(disk.read_small_file(file), "newer");
  }
}

TEST_F(DataDisk, AnExchangeLeavesNothingOfLongerContents) {
  for (const std::string& bytes : {std::string(20'000, 'a'), std::string("b\0b", 3), std::string("c"), std::string()}) {
    ASSERT_TRUE(disk.replace(file, bytes, Replacement::kExchange));
    EXPECT_EQ(disk.read_small_file(file), bytes);
  }
}

TEST_F(DataDisk, OneFilesLockHoldsUpNoOther) {
  EXPECT_TRUE(disk.with_lock(scratch.path() / "other", [&] {
    Disk second;
    return put(second, "bytes");
  }));
}

TEST_F(DataDisk, AJobThatLosesItsLockChangesNothingMore) {
  ASSERT_TRUE(put(disk, "first"));
  EXPECT_FALSE(disk.with_lock(file, [&] {
    kill_its_process();
    return disk.sync() || disk.overwrite(file, "unlocked");
  }));
  EXPECT_EQ(Disk().read_small_file(file), "first");
  EXPECT_TRUE(put(disk, "second"));
}

TEST_F(DataDisk, AProcessThatDiedWhileIdleCostsNoWrite) {
  ASSERT_TRUE(put(disk, "first"));
  kill_its_process();
  EXPECT_TRUE(put(disk, "second"));
}

TEST_F(DataDisk, ALostProcessDoesNotPassForAnEmptyDisk) {
  EXPECT_EQ(disk.read_small_file(file), "");
  kill_its_process();
  EXPECT_THROW(disk.read_small_file(file), std::system_error);
  EXPECT_THROW(disk.list_files(scratch.path()), std::system_error);
}

TEST_F(DataDisk, ACallThatHangsIsGivenUp) {
  ASSERT_EQ(::mkfifo(file.c_str(), 0600), 0);
  EXPECT_FALSE(Disk(100ms).open(file, O_RDONLY));
}

}  // namespace
}  // namespace baton::hypervisor
