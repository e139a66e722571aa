// What a drain says of its time left and its bottleneck, and when it says that it does not know.
#include <gmock/gmock.h>

#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

using cluster::Traffic;
using testing::HasSubstr;
using v1::Bottleneck;

// Hosts "a" and "b" each have 1,000 MB to send, however much they have sent.
class DrainForecastTest : public DrainTest {
 protected:
  void SetUp() override {
    DrainTest::SetUp();
    add_destinations(1, 2);
    for (const char* name : {"a", "b"}) {
      add_vm(name, name, vm_spec(Bytes{1'000'000'000}));
      host(name).backlog.set_attempts(1);
      host(name).traffic.emplace().set_limit(Traffic::NETWORK);
    }
    name_ = start_drain(kOld);
  }

  // The rates are in MB/s. `device` has the fields of each VM's DeviceProgress.
  v1::Drain after(Duration time, uint64_t rate_of_a, uint64_t rate_of_b, const std::string& device = "") {
    for (const Time end = queue.now() + time; queue.now() < end; wait(100ms)) {
      for (const auto& [name, rate] : {std::pair{"a", rate_of_a}, std::pair{"b", rate_of_b}}) {
        host(name).traffic->set_delivered_bytes(host(name).traffic->delivered_bytes() + rate * 100'000);
        report_progress(name, "total_bytes: 1000000000 left_bytes: 1000000000 devices { " + device + " }");
      }
    }
    return drain(name_);
  }

 private:
  std::string name_;
};

TEST_F(DrainForecastTest, NoTimeIsGivenUntilARateHasBeenMeasured) {
  EXPECT_FALSE(after(2s, 10, 10).has_seconds_left());
  EXPECT_NEAR(after(5s, 10, 10).seconds_left(), 100, 5);
}

class LargeFleetForecastTest : public DrainForecastTest {
 protected:
  LargeFleetForecastTest() { options.large_from_hosts = 0; }
};

TEST_F(LargeFleetForecastTest, EveryControllerShowsThePlannersForecast) {
  const v1::Drain expected = after(20s, 10, 10);
  for (Node& node : nodes) {
    asked = &node;
    const v1::Drain shown = after(200ms, 10, 10);
    EXPECT_NEAR(shown.seconds_left(), 100, 5) << node.name;
    EXPECT_EQ(shown.bottleneck().kind(), expected.bottleneck().kind()) << node.name;
  }
}

TEST_F(LargeFleetForecastTest, ANewPlannerGivesNoTimeUntilItHasMeasuredEveryHost) {
  after(20s, 10, 10);
  asked = &other_than(planner());
  planner().kill();
  v1::Drain shown;
  for (int look = 0; look < 40; ++look) {
    shown = after(500ms, 10, 10);
    if (shown.has_seconds_left()) {
      EXPECT_NEAR(shown.seconds_left(), 100, 15) << look;
    }
  }
  EXPECT_TRUE(shown.has_seconds_left());
}

TEST_F(DrainForecastTest, ARateThatHasJustChangedGivesNoTime) {
  after(20s, 10, 10);
  const v1::Drain changed = after(4s, 2, 2);
  EXPECT_FALSE(changed.has_seconds_left());
  EXPECT_NEAR(after(200s, 2, 2).seconds_left(), 500, 25);
}

TEST_F(DrainForecastTest, AHostThatMayOnlyBeLosingToItsNeighbourGivesNoTime) {
  const v1::Drain uneven = after(20s, 18, 2);
  EXPECT_FALSE(uneven.has_seconds_left());
  EXPECT_EQ(uneven.bottleneck().host(), "b");
}

TEST_F(DrainForecastTest, NoTimeIsGivenWhileALoadMayOutlastTheBytes) {
  EXPECT_TRUE(after(10s, 10, 10, "load_us: 7000000 loading_for_us: 5000000").has_seconds_left());
  EXPECT_FALSE(after(1s, 10, 10, "loading_for_us: 5000000").has_seconds_left());
  EXPECT_FALSE(after(1s, 10, 10, "load_us: 200000000 loading_for_us: 1000000").has_seconds_left());
}

TEST_F(DrainForecastTest, ARoundTripThatVariesIsNotTakenForOtherTraffic) {
  for (const char* name : {"a", "b"}) host(name).traffic->set_competing(true);
  const Bottleneck named = after(20s, 10, 10).bottleneck();
  EXPECT_EQ(named.kind(), Bottleneck::UNKNOWN);
  EXPECT_THAT(named.description(), testing::StartsWith("not known"));
}

TEST_F(DrainForecastTest, LoadsAreBlamedOnlyWhileLinksAreIdleAndDevicesAreLoading) {
  const std::string loading = "loading_for_us: 5000000";
  EXPECT_EQ(after(5s, 10, 10, loading).bottleneck().kind(), Bottleneck::UNKNOWN);
  for (const char* name : {"a", "b"}) host(name).traffic->set_limit(Traffic::IDLE);
  EXPECT_EQ(after(5s, 0, 0, "load_us: 5000000").bottleneck().kind(), Bottleneck::UNKNOWN);
  const Bottleneck named = after(1s, 0, 0, loading).bottleneck();
  EXPECT_EQ(named.kind(), Bottleneck::DEVICE_LOADS);
  EXPECT_THAT(named.description(), HasSubstr("has lasted 5 s so far"));
}

}  // namespace
}  // namespace baton::control
