// Power is cut to real file systems under a write load, so whatever was not synced is really lost.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <csignal>
#include <deque>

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

class PowerLossTest : public ::testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Members, PowerLossTest, ::testing::Values(1, 3), ::testing::PrintToStringParamName());

TEST_P(PowerLossTest, NoConfirmedWriteIsLost) {
  // The mounts then vanish with this process, however it ends.
  if (::unshare(CLONE_NEWNS) != 0 || !run("mount --make-rprivate /")) GTEST_SKIP() << "mounting needs root";
  Cluster cluster{GetParam()};
  cluster.kill_all();
  std::deque<Volume> volumes;
  for (size_t member = 0; member < cluster.size(); ++member) {
    if (!volumes.emplace_back(cluster.disk(member)).mounted()) GTEST_SKIP() << "cannot mount a loop device";
  }
  ASSERT_TRUE(cluster.run_once(0, "--create"));
  Client client{cluster.options()};
  Counters counters{client.store, 200};
  for (size_t round = 0; round < 5; ++round) {
    cluster.start_all();
    counters.mark();
    ASSERT_TRUE(client.run_until([&] { return counters.least_since_mark() >= 2 + 20 * round; }));
    ASSERT_EQ(counters.wrong(), 0) << "in round " << round;

    // The store must outlive the loss of one copy. With a member that has yet to get its own, that would be two.
    const bool loses_a_copy = cluster.size() > 1 && round % 2 == 1;
    ASSERT_TRUE(!loses_a_copy || client.run_until([&] { return cluster.all_serve(); }, 100ms));
    for (size_t member = 0; member < cluster.size(); ++member) cluster.signal(member, SIGSTOP);
    for (const Volume& volume : volumes) volume.cut_power();
    cluster.kill_all();
    for (const Volume& volume : volumes) volume.restore_power();
    if (loses_a_copy) std::filesystem::remove_all(cluster.disk(round % 3) / "live");
  }
}

}  // namespace
}  // namespace baton::store
