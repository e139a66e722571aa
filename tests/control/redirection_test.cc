// When an attempt is taken away from a slow destination.
#include <gtest/gtest-spi.h>

#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

constexpr uint64_t kFast = 90'000'000;
constexpr uint64_t kSlow = 10'000'000;

class RedirectionTest : public DrainTest {
 protected:
  void SetUp() override { place_blind(/*racks=*/2); }
  // Places twenty VMs of host a, half on each destination.
  void place_blind(int racks) {
    DrainTest::SetUp();
    add_destinations(racks, 2 / racks);
    add_vms(20, "a", vm_spec(64_MiB));
    start_drain(kAllAtOnce);
    wait(1s);
    ASSERT_EQ(open_to("n1"), 10);
    for (const cluster::VmRecord& vm : open_attempts()) first_attempts_[vm.name()] = vm.attempt().number();
  }
  // The source sends n0 and n1 all that they receive. `to_n1` is taken in turn, each for 400 ms.
  struct Traffic {
    uint64_t to_n0 = kFast;
    std::vector<uint64_t> to_n1{kSlow};
    // The destinations that the source says it is limited by.
    std::set<std::string> limits{"n1"};
    Bytes sent_of_each;
    // More of each report on a VM that is on its way to n0, and to n1.
    std::string on_n0;
    std::string on_n1;
    std::string phase = "PHASE_PRECOPY";
    Duration lasts = 8s;
  };
  void keep_reporting(const Traffic& traffic) {
    const Bytes left = 64_MiB - traffic.sent_of_each;
    report_backlog("a", fmt::format("attempts: 20 unsent_attempts: 20 unsent_bytes: {}", (left * 20).count()));
    const std::string progress =
        fmt::format("phase: {} total_bytes: {} left_bytes: {} tally {{ sent_bytes: {} }}", traffic.phase,
                    (64_MiB).count(), left.count(), traffic.sent_of_each.count());
    for (int64_t beat = 0; beat < traffic.lasts / 100ms; ++beat) {
      const uint64_t to_n1 = traffic.to_n1[beat / 4 % traffic.to_n1.size()];
      host("a").traffic.emplace().set_bytes_per_s(traffic.to_n0 + to_n1);
      host("n0").received_bytes_per_s = traffic.to_n0;
      host("n1").received_bytes_per_s = to_n1;
      for (const cluster::VmRecord& vm : open_attempts()) {
        const std::string& to = vm.attempt().destination();
        report_progress(vm.name(), progress,
                        fmt::format("path_bytes_per_s: {} limited_by_destination: {} {}", host(to).received_bytes_per_s,
                                    traffic.limits.contains(to), to == "n0" ? traffic.on_n0 : traffic.on_n1));
      }
      wait(100ms);
    }
  }
  size_t open_to(const std::string& destination) const {
    return std::ranges::count(open_attempts(), destination, [](const auto& vm) { return vm.attempt().destination(); });
  }
  // Counting by destination would miss attempts that change places.
  size_t started_again() const {
    return std::ranges::count_if(
        open_attempts(), [&](const auto& vm) { return vm.attempt().number() != first_attempts_.at(vm.name()); });
  }
  // A device that has taken 1 MB, and has 60 to go.
  static std::string device_taking(uint64_t bytes_per_s, bool backed_up = true) {
    return fmt::format("device_loads {{ bytes_per_s: {} bytes_taken: 1000000 bytes_left: 60000000 backed_up: {} }}",
                       bytes_per_s, backed_up);
  }

 private:
  std::map<std::string, uint64_t> first_attempts_;
};

TEST_F(RedirectionTest, AttemptsLeaveASlowDestinationUntilItIsNoLongerTheLastToFinish) {
  keep_reporting({});
  EXPECT_EQ(open_to("n1"), 2);
  EXPECT_EQ(open_to("n0"), 18);
}

TEST_F(RedirectionTest, TheyStayWithAnEqualHostWhosePathHasASmallerWindow) {
  keep_reporting({.to_n0 = 4 * kSlow, .limits = {}});
  EXPECT_EQ(started_again(), 0);
}

TEST_F(RedirectionTest, TheyStayWithAHostThatHasMerelyNotBeenSentMuch) {
  keep_reporting({.limits = {"n0"}});
  EXPECT_EQ(started_again(), 0);
}

TEST_F(RedirectionTest, TheyLeaveAHostThatIsHalfAsFast) {
  keep_reporting({.to_n0 = 2 * kSlow, .limits = {"n0", "n1"}});
  EXPECT_LT(open_to("n1"), 9);
}

TEST_F(RedirectionTest, TheyStayWhereTheDestinationsDifferLittle) {
  keep_reporting({.to_n0 = kSlow * 11 / 10, .limits = {"n0", "n1"}});
  EXPECT_EQ(started_again(), 0);
}

TEST_F(RedirectionTest, TheyStayIfTheOtherHostWasFasterOnlyBeforeALoadSlowedAll) {
  keep_reporting({.limits = {}, .lasts = 1s});
  keep_reporting({.to_n0 = kSlow * 14 / 10, .limits = {}, .lasts = 16s});
  keep_reporting({.to_n0 = kSlow * 14 / 10});
  EXPECT_EQ(started_again(), 0);
}

// Expected to fail: the bug is open, and among the known issues (journal/leaving-a-destination.md).
TEST_F(RedirectionTest, TheyStayWithAnEqualHostThatTenantsCrowdOutForAFewSeconds) {
  keep_reporting({.to_n1 = {kFast}, .limits = {}, .lasts = 2s});
  keep_reporting({.lasts = 4s});
  keep_reporting({.to_n1 = {kFast}, .limits = {}, .lasts = 2s});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(started_again(), 0), "started_again");
}

TEST_F(RedirectionTest, TheyStayWithAHostWhoseRateComesAndGoes) {
  keep_reporting({.to_n1 = {kFast, kSlow, kFast / 2}});
  EXPECT_EQ(started_again(), 0);
}

TEST_F(RedirectionTest, TheyLeaveThoughHalfOfTheirStateIsThere) {
  keep_reporting({.sent_of_each = 32_MiB});
  EXPECT_LT(open_to("n1"), 5);
}

TEST_F(RedirectionTest, TheyStayIfTheyWouldBeDoneBeforeAnotherAttempt) {
  keep_reporting({.sent_of_each = 63_MiB});
  EXPECT_EQ(started_again(), 0);
}

TEST_F(RedirectionTest, TheyStayOnceTheirVmsArePaused) {
  keep_reporting({.phase = "PHASE_PAUSED"});
  EXPECT_EQ(started_again(), 0);
}

TEST_F(RedirectionTest, TheyLeaveAHostWhoseDevicesTakeFarLessThanThoseOfAnother) {
  keep_reporting({.to_n1 = {kFast}, .limits = {}, .on_n0 = device_taking(kSlow), .on_n1 = device_taking(kSlow / 20)});
  EXPECT_EQ(open_to("n1"), 0);
}

TEST_F(RedirectionTest, TheyStayIfTheirDevicesAreSlowEverywhereOrAreOnlyFedSlowly) {
  const std::string slow = device_taking(kSlow / 20);
  keep_reporting({.to_n1 = {kFast}, .limits = {}, .on_n0 = slow, .on_n1 = slow});
  keep_reporting({.to_n1 = {kFast},
                  .limits = {},
                  .on_n0 = device_taking(kSlow),
                  .on_n1 = device_taking(kSlow / 20, /*backed_up=*/false)});
  EXPECT_EQ(started_again(), 0);
}

class RedirectionInOneRackTest : public RedirectionTest {
 protected:
  void SetUp() override { place_blind(/*racks=*/1); }
};

TEST_F(RedirectionInOneRackTest, AttemptsStayWithAHostThatHasTheSmallerPartOfAFullUplink) {
  keep_reporting({.to_n0 = 3 * kSlow, .limits = {"n0", "n1"}});
  EXPECT_EQ(started_again(), 0);
}

TEST_F(RedirectionInOneRackTest, TheyLeaveOneThatGetsLessThanAnyUplinkExplains) {
  keep_reporting({.to_n1 = {kSlow / 5}, .limits = {"n0", "n1"}});
  EXPECT_LT(open_to("n1"), 3);
}

}  // namespace
}  // namespace baton::control
