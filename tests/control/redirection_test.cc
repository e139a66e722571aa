// When an attempt that was placed blind is taken back from a slow destination.
#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

class RedirectionTest : public DrainTest {
 protected:
  // Places twenty VMs blind, ten on each destination. Then the links show how fast they are.
  void drain_to_links_of(uint64_t first, uint64_t second) {
    add_destinations(2, 1);
    add_vms(20, "a", vm_spec(64_MiB));
    start_drain(kAllAtOnce);
    wait(1s);
    ASSERT_EQ(open_to("n1"), 10);
    host("n0").received_bytes_per_s = first;
    host("n1").received_bytes_per_s = second;
  }
  void keep_reporting(const std::string& backlog, Bytes sent) {
    for (int second = 0; second < 5; ++second) {
      for (const cluster::VmRecord& vm : open_attempts()) {
        report_progress(
            vm.name(), fmt::format("left_bytes: {} tally {{ sent_bytes: {} }}", (64_MiB - sent).count(), sent.count()));
      }
      report_backlog("a", backlog);
      wait(1s);
    }
  }
  size_t open_to(const std::string& destination) const {
    return std::ranges::count(open_attempts(), destination, [](const auto& vm) { return vm.attempt().destination(); });
  }
};

TEST_F(RedirectionTest, AttemptsLeaveASlowDestinationUntilItIsNoLongerTheLastToFinish) {
  drain_to_links_of(90'000'000, 10'000'000);
  keep_reporting("has_room: true", {});
  EXPECT_EQ(open_to("n1"), 2);
  EXPECT_EQ(open_to("n0"), 18);
}

TEST_F(RedirectionTest, TheyStayWhileTheSourcesOwnLinkIsFull) {
  drain_to_links_of(90'000'000, 10'000'000);
  keep_reporting("has_room: false", {});
  EXPECT_EQ(open_to("n1"), 10);
}

TEST_F(RedirectionTest, TheyStayOnceMostOfTheirStateIsThere) {
  drain_to_links_of(90'000'000, 10'000'000);
  keep_reporting("has_room: true", 40_MiB);
  EXPECT_EQ(open_to("n1"), 10);
}

TEST_F(RedirectionTest, TheyStayWhereTheDestinationsDifferLittle) {
  drain_to_links_of(18'000'000, 10'000'000);
  keep_reporting("has_room: true", {});
  EXPECT_EQ(open_to("n1"), 10);
}

}  // namespace
}  // namespace baton::control
