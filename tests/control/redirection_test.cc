// When an attempt that was placed blind is taken back from a slow destination.
#include <gtest/gtest-spi.h>

#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

constexpr uint64_t kFast = 90'000'000;
constexpr uint64_t kSlow = 10'000'000;

class RedirectionTest : public DrainTest {
 protected:
  void SetUp() override { place_blind(/*from_b=*/0); }
  // Places twenty VMs of host a, and any of host b, half on each destination.
  void place_blind(int from_b) {
    DrainTest::SetUp();
    add_destinations(2, 1);
    add_vms(20, "a", vm_spec(64_MiB));
    add_vms(from_b, "b", vm_spec(64_MiB));
    start_drain(kAllAtOnce);
    wait(1s);
    ASSERT_EQ(open_to("n1"), 10 + from_b / 2);
  }
  // The source sends n0 and n1 all that they receive. `to_n1` is taken in turn, each for 400 ms.
  struct Traffic {
    uint64_t to_n0 = kFast;
    std::vector<uint64_t> to_n1{kSlow};
    // If not, the source has been giving n1 only the odd turn.
    bool keeps_n1_busy = true;
    Bytes sent_of_each;
    // In each of the first two seconds.
    uint64_t source_once_sent = 0;
    // Host b sends whatever the source sends less than it once did.
    bool neighbour_takes_the_rest = false;
  };
  void keep_reporting(const Traffic& traffic) {
    const Bytes sent = traffic.sent_of_each;
    report_backlog("a",
                   fmt::format("attempts: 20 unsent_attempts: 20 unsent_bytes: {}", ((64_MiB - sent) * 20).count()));
    cluster::Traffic& report = host("a").traffic.emplace();
    for (size_t beat = 0; beat < 80; ++beat) {
      const uint64_t to_n1 = traffic.to_n1[beat / 4 % traffic.to_n1.size()];
      const uint64_t sending = beat < 20 ? traffic.source_once_sent : traffic.to_n0 + to_n1;
      report.set_bytes_per_s(sending);
      report.set_delivered_bytes(report.delivered_bytes() + sending / 10);
      if (traffic.neighbour_takes_the_rest) {
        cluster::Traffic& of_b = host("b").traffic.value();
        of_b.set_bytes_per_s(traffic.source_once_sent - sending);
        of_b.set_delivered_bytes(of_b.delivered_bytes() + of_b.bytes_per_s() / 10);
      }
      host("n0").received_bytes_per_s = traffic.to_n0;
      host("n1").received_bytes_per_s = to_n1;
      for (const cluster::VmRecord& vm : open_attempts()) {
        if (vm.owner() != "a") continue;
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

// An open bug: see journal/bugs/equal-destinations-are-taken-for-slow.md.
TEST_F(RedirectionTest, TheyStayWithAnEqualHostWhosePathHasASmallerWindow) {
  keep_reporting({.to_n0 = 4 * kSlow, .source_once_sent = 5 * kSlow});
  const size_t stayed = open_to("n1");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stayed, 10), "stayed");
}

TEST_F(RedirectionTest, TheyStayWithAHostThatHasMerelyNotBeenSentMuch) {
  keep_reporting({.keeps_n1_busy = false});
  EXPECT_EQ(open_to("n1"), 10);
}

TEST_F(RedirectionTest, TheyLeaveAHostThatIsHalfAsFastIfItsSourceHasShownThatItCanSendMore) {
  keep_reporting({.to_n0 = 2 * kSlow, .source_once_sent = kFast});
  EXPECT_LT(open_to("n1"), 9);
}

TEST_F(RedirectionTest, TheyStayWithAHostThatGetsHalfAsMuchFromASourceThatHasNoMoreToGive) {
  keep_reporting({.to_n0 = 2 * kSlow, .source_once_sent = 3 * kSlow});
  EXPECT_EQ(open_to("n1"), 10);
}

TEST_F(RedirectionTest, TheyStayWithAHostWhoseRateComesAndGoesAsBehindAFullUplink) {
  keep_reporting({.to_n1 = {kSlow, kSlow * 12 / 10, kSlow * 7 / 10}});
  EXPECT_EQ(open_to("n1"), 10);
}

TEST_F(RedirectionTest, TheyStayWhereTheDestinationsDifferLittleThoughTheSourceCanSendMore) {
  // Counting by destination would miss attempts that change places.
  const auto numbers = [&] {
    std::map<std::string, uint64_t> by_vm;
    for (const cluster::VmRecord& vm : open_attempts()) by_vm[vm.name()] = vm.attempt().number();
    return by_vm;
  };
  const auto before = numbers();
  keep_reporting({.to_n0 = kSlow * 11 / 10, .source_once_sent = kFast});
  EXPECT_EQ(numbers(), before);
}

TEST_F(RedirectionTest, TheyStayOnceAThirdOfTheirStateIsThere) {
  keep_reporting({.sent_of_each = 22_MiB});
  EXPECT_EQ(open_to("n1"), 10);
}

class RedirectionWithTwoSourcesTest : public RedirectionTest {
 protected:
  void SetUp() override { place_blind(/*from_b=*/2); }
};

TEST_F(RedirectionWithTwoSourcesTest, AttemptsStayIfTheirSourceHasOnlyLeftItsRacksUplinkToANeighbour) {
  host("b").traffic.emplace();
  keep_reporting({.to_n0 = 2 * kSlow, .source_once_sent = kFast, .neighbour_takes_the_rest = true});
  EXPECT_EQ(open_to("n1"), 11);
}

TEST_F(RedirectionWithTwoSourcesTest, AttemptsStayForAsLongAsAnotherHostOfTheRackHasAReservation) {
  host("b").traffic.emplace().set_reservation(1);
  keep_reporting({});
  EXPECT_EQ(open_to("n1"), 11);
  host("b").traffic->clear_reservation();
  keep_reporting({});
  EXPECT_LT(open_to("n1"), 11);
}

}  // namespace
}  // namespace baton::control
