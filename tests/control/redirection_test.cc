// When an attempt that was placed blind is taken back from a slow destination.
#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

constexpr uint64_t kFast = 90'000'000;
constexpr uint64_t kSlow = 10'000'000;

class RedirectionTest : public DrainTest {
 protected:
  // Places twenty VMs blind, ten on each destination.
  void SetUp() override {
    DrainTest::SetUp();
    add_destinations(2, 1);
    add_vms(20, "a", vm_spec(64_MiB));
    start_drain(kAllAtOnce);
    wait(1s);
    ASSERT_EQ(open_to("n1"), 10);
  }
  // The source sends n0 and n1 all that they receive. `to_n1` is taken in turn, one for each heartbeat.
  struct Traffic {
    uint64_t to_n0 = kFast;
    std::vector<uint64_t> to_n1{kSlow};
    // If not, the source has been giving n1 only the odd turn.
    bool keeps_n1_busy = true;
    Bytes sent_of_each;
  };
  void keep_reporting(const Traffic& traffic) {
    const Bytes sent = traffic.sent_of_each;
    report_backlog("a",
                   fmt::format("attempts: 20 unsent_attempts: 20 unsent_bytes: {}", ((64_MiB - sent) * 20).count()));
    for (size_t beat = 0; beat < 50; ++beat) {
      const uint64_t to_n1 = traffic.to_n1[beat % traffic.to_n1.size()];
      host("n0").received_bytes_per_s = traffic.to_n0;
      host("n1").received_bytes_per_s = to_n1;
      for (const cluster::VmRecord& vm : open_attempts()) {
        const uint64_t path = vm.attempt().destination() == "n0" ? traffic.to_n0 : traffic.keeps_n1_busy ? to_n1 : 0;
        report_progress(vm.name(),
                        fmt::format("left_bytes: {} tally {{ sent_bytes: {} }}", (64_MiB - sent).count(), sent.count()),
                        fmt::format("path_bytes_per_s: {}", path));
      }
      wait(100ms);
    }
  }
  size_t open_to(const std::string& destination) const {
    return std::ranges::count(open_attempts(), destination, [](const auto& vm) { return vm.attempt().destination(); });
  }
};

TEST_F(RedirectionTest, AttemptsLeaveASlowDestinationUntilItIsNoLongerTheLastToFinish) {
  keep_reporting({});
  EXPECT_EQ(open_to("n1"), 2);
  EXPECT_EQ(open_to("n0"), 18);
}

TEST_F(RedirectionTest, TheyStayWithAHostThatHasMerelyNotBeenSentMuch) {
  keep_reporting({.keeps_n1_busy = false});
  EXPECT_EQ(open_to("n1"), 10);
}

TEST_F(RedirectionTest, TheyStayWithAHostWhoseRateComesAndGoesAsBehindAFullUplink) {
  keep_reporting({.to_n1 = {kSlow, kSlow * 11 / 10, kSlow * 12 / 10, kSlow * 9 / 10, kSlow * 8 / 10}});
  EXPECT_EQ(open_to("n1"), 10);
}

TEST_F(RedirectionTest, TheyStayOnceMostOfTheirStateIsThere) {
  keep_reporting({.sent_of_each = 40_MiB});
  EXPECT_EQ(open_to("n1"), 10);
}

TEST_F(RedirectionTest, TheyStayWhereTheDestinationsDifferLittle) {
  keep_reporting({.to_n0 = kSlow * 25 / 10});
  EXPECT_EQ(open_to("n1"), 10);
}

}  // namespace
}  // namespace baton::control
