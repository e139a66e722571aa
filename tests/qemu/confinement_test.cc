// A child of the test stands in for a QEMU that its guest has taken over.
#include "qemu/process/confinement.h"

#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "tests/support/scratch.h"

namespace baton::qemu {
namespace {

namespace fs = std::filesystem;

// The parameter: the child gives up root first.
class Confined : public ::testing::TestWithParam<bool> {
 protected:
  static constexpr uid_t kNobody = 65534;

  void SetUp() override {
    if (!can_confine_files()) GTEST_SKIP() << "this needs Landlock";
    if (GetParam() && ::chown(scratch.path().c_str(), kNobody, kNobody) != 0) GTEST_SKIP() << "this needs root";
    for (const fs::path& file : {disk, kernel, key}) {
      std::ofstream(file) << "bytes";
      ASSERT_TRUE(!GetParam() || ::chown(file.c_str(), kNobody, kNobody) == 0);
    }
    given_disk = Descriptor{::open(disk.c_str(), O_PATH)};
    given_kernel = Descriptor{::open(kernel.c_str(), O_PATH)};
  }

  bool may(const std::function<long()>& call) {
    Confinement confinement("/bin/sh", {{given_disk.get(), true}, {given_kernel.get(), false}});
    const pid_t child = ::fork();
    if (child == 0) {
      if ((GetParam() && ::setuid(kNobody) != 0) || !confinement.enter()) ::_exit(2);
      ::_exit(call() >= 0 ? 0 : 1);
    }
    int status = 0;
    ::waitpid(child, &status, 0);
    EXPECT_TRUE(WIFEXITED(status) && WEXITSTATUS(status) < 2) << status;
    return status == 0;
  }
  bool may_open(const fs::path& path, int flags) {
    return may([&] { return ::open(path.c_str(), flags, 0600); });
  }
  static fs::path path_of(const Descriptor& file) { return "/proc/self/fd/" + std::to_string(file.get()); }

  testing::Scratch scratch;
  const fs::path disk = scratch.path() / "disk";
  const fs::path kernel = scratch.path() / "kernel";
  const fs::path key = scratch.path() / "key";
  Descriptor given_disk;
  Descriptor given_kernel;
};

TEST_P(Confined, UsesItsImagesOnlyAsItWasGivenThem) {
  EXPECT_TRUE(may_open(path_of(given_disk), O_RDWR));
  EXPECT_TRUE(may_open(path_of(given_kernel), O_RDONLY));
  EXPECT_FALSE(may_open(path_of(given_kernel), O_RDWR));
}

TEST_P(Confined, NeitherReadsNorChangesAnyOtherFile) {
  EXPECT_FALSE(may_open(key, O_RDONLY));
  EXPECT_FALSE(may_open(key, O_WRONLY));
  EXPECT_FALSE(may_open(key, O_ACCMODE));
  EXPECT_FALSE(may_open(scratch.path(), O_RDONLY));
  EXPECT_FALSE(may_open(scratch.path() / "claim", O_WRONLY | O_CREAT));
  EXPECT_FALSE(may([&] { return ::unlink(key.c_str()); }));
  EXPECT_FALSE(may([&] { return ::rename(key.c_str(), disk.c_str()); }));
  EXPECT_FALSE(may([&] { return ::truncate(key.c_str(), 0); }));
  EXPECT_FALSE(may([&] { return ::chmod(key.c_str(), 0777); }));
}

TEST_P(Confined, ReachesNoOtherProcess) {
  EXPECT_FALSE(may([] { return ::socket(AF_UNIX, SOCK_STREAM, 0); }));
  EXPECT_FALSE(may([] { return ::kill(::getppid(), 0); }));
  EXPECT_TRUE(may([] { return ::kill(::getpid(), 0); }));
  EXPECT_FALSE(may_open("/proc/" + std::to_string(::getpid()) + "/mem", O_RDONLY));
}

INSTANTIATE_TEST_SUITE_P(Qemu, Confined, ::testing::Bool());

// Expected to fail: the bug is open, and among the README's known issues.
TEST_P(Confined, WithoutLandlockItStillCannotReadTheHostsKey) {
  bool reads_the_key = false;
  // To this thread and its children, the kernel has no Landlock.
  std::thread([&] {
    sock_filter filter[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                            BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_landlock_create_ruleset, 0, 1),
                            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
                            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
    const sock_fprog program{.len = std::size(filter), .filter = filter};
    ASSERT_EQ(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
    reads_the_key = may_open(key, O_RDONLY);
  }).join();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(reads_the_key), "reads_the_key");
}

}  // namespace
}  // namespace baton::qemu
