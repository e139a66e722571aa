// Power is cut to real file systems under a write load, so whatever was not synced is really lost.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "base/descriptor.h"
#include "tests/store/client.h"
#include "tests/store/cluster.h"

namespace baton::store {
namespace {

bool run(const std::string& command) {
  return std::system(command.c_str()) == 0;
}

// ext4 on a loop device.
class Volume {
 public:
  explicit Volume(const std::string& path) : path_(path) {
    std::filesystem::create_directories(path);
    mounted_ = run("truncate -s 2G " + path + ".image && mkfs.ext4 -q " + path + ".image") && mount();
  }
  Volume(const Volume&) = delete;
  Volume& operator=(const Volume&) = delete;
  ~Volume() { ::umount2(path_.c_str(), MNT_DETACH); }

  bool mounted() const { return mounted_; }

  void cut_power() const {
    constexpr unsigned long kShutDown = _IOR('X', 125, uint32_t);
    const uint32_t without_flushing_the_log = 2;
    BATON_CHECK(::ioctl(Descriptor{::open(path_.c_str(), O_RDONLY)}.get(), kShutDown, &without_flushing_the_log) == 0);
  }

  // A killed etcd may let go of the disk's lock before the last of its other files.
  void restore_power() const {
    BATON_CHECK(run("timeout 30 sh -c 'until umount " + path_ + "; do sleep 0.05; done'") && mount());
  }

 private:
  bool mount() const { return run("mount -o loop " + path_ + ".image " + path_); }

  std::string path_;
  bool mounted_ = false;
};

// Each member has a volume of its own.
class PowerLossTest : public ::testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    // The mounts then vanish with this process, however it ends.
    if (::unshare(CLONE_NEWNS) != 0 || !run("mount --make-rprivate /")) GTEST_SKIP() << "mounting needs root";
    cluster_ = std::make_unique<Cluster>(GetParam());
    cluster_->kill_all();
    for (size_t member = 0; member < cluster_->size(); ++member) {
      if (!volumes_.emplace_back(cluster_->disk(member)).mounted()) GTEST_SKIP() << "cannot mount a loop device";
    }
    ASSERT_TRUE(cluster_->run_once(0, "--create"));
  }

  void cut_power() {
    for (size_t member = 0; member < cluster_->size(); ++member) cluster_->signal(member, SIGSTOP);
    for (const Volume& volume : volumes_) volume.cut_power();
    cluster_->kill_all();
    for (const Volume& volume : volumes_) volume.restore_power();
  }

  // A member that is joining again has its kept one. A member with none marks its disk before it begins to copy.
  bool all_have_a_copy() const {
    for (size_t member = 0; member < cluster_->size(); ++member) {
      const std::filesystem::path disk = cluster_->disk(member);
      if ((!exists(disk / "live") && !exists(disk / "kept")) || exists(disk / "incomplete")) return false;
    }
    return true;
  }

  std::unique_ptr<Cluster> cluster_;
  std::deque<Volume> volumes_;
};
INSTANTIATE_TEST_SUITE_P(Members, PowerLossTest, ::testing::Values(1, 3), ::testing::PrintToStringParamName());

TEST_P(PowerLossTest, NoConfirmedWriteIsLost) {
  Client client{cluster_->options()};
  Counters counters{client.store, 200};
  for (size_t round = 0; round < 5; ++round) {
    cluster_->start_all();
    counters.mark();
    ASSERT_TRUE(client.run_until([&] { return counters.least_since_mark() >= 2 + 20 * round; }));
    ASSERT_EQ(counters.wrong(), 0) << "in round " << round;

    // The store must outlive the loss of one copy. With a member that has yet to get its own, that would be two.
    const bool loses_a_copy = cluster_->size() > 1 && round % 2 == 1;
    ASSERT_TRUE(!loses_a_copy || client.run_until([&] { return all_have_a_copy(); }));
    cut_power();
    if (loses_a_copy) std::filesystem::remove_all(cluster_->disk(round % 3) / "live");
  }
}

using PowerLossWhileJoiningTest = PowerLossTest;
INSTANTIATE_TEST_SUITE_P(Members, PowerLossWhileJoiningTest, ::testing::Values(3), ::testing::PrintToStringParamName());

TEST_P(PowerLossWhileJoiningTest, TheJoinersKeptCopyMakesUpForAnotherThatIsLost) {
  Client client{cluster_->options()};
  Counters counters{client.store, 200};
  const auto await_writes = [&] {
    counters.mark();
    return client.run_until([&] { return counters.least_since_mark() >= 5; });
  };
  // The joiner's etcd freezes at once, so it is still joining whenever the power fails.
  const std::string script = cluster_->certificates() / "etcd";
  std::ofstream{script} << "#!/bin/sh\n[ $1 = --version ] && exec etcd $1\n: >$0.froze; kill -STOP $$\n";
  std::filesystem::permissions(script, std::filesystem::perms::owner_all);
  cluster_->start_all();
  for (const size_t unlucky : {0, 1}) {
    ASSERT_TRUE(client.run_until([&] { return cluster_->all_serve() && all_have_a_copy(); }, 100ms));
    cluster_->kill(2);
    std::filesystem::remove(script + ".froze");
    cluster_->start(2, ("--etcd=" + script).c_str());
    ASSERT_TRUE(client.run_until([&] { return std::filesystem::exists(script + ".froze"); }));
    ASSERT_TRUE(await_writes());
    cut_power();
    ASSERT_TRUE(exists(cluster_->disk(2) / "kept"));
    std::filesystem::remove_all(cluster_->disk(unlucky) / "live");
    cluster_->start_all();
    ASSERT_TRUE(await_writes());
    EXPECT_EQ(counters.wrong(), 0);
  }
}

}  // namespace
}  // namespace baton::store
