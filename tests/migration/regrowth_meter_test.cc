// What is made of devices that regrow at known times.
#include "migration/convergence/regrowth_meter.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "tests/support/text_format.h"

namespace baton::migration {
namespace {

class RegrowthMeterTest : public testing::Test {
 protected:
  void wait(Duration time) { meter.observe(now += time, devices); }
  void regrow_and_load(int device, Duration load) {
    offset += 100;
    devices.on_status(now, parse<vm::DeviceStatus>(fmt::format("device: {} offset: {} regrew: true", device, offset)));
    meter.observe(now, devices);
    const std::string report = fmt::format("devices {{ device: {0} taken: {1} loaded: {1} }}", device, offset);
    ASSERT_TRUE(devices.on_loading(now + load, parse<peer::Loading>(report)));
    wait(load);
  }

  Time now = Time{} + 1s;
  uint64_t offset = 0;
  DeviceWatch devices{parse<v1::VmSpec>("devices { count: 2 can_regrow: true }")};
  RegrowthMeter meter;
};

TEST_F(RegrowthMeterTest, MeasuresOnlyWhatFollowsItsRestart) {
  for (const int device : {0, 1}) regrow_and_load(device, 100ms);
  wait(10s);
  meter.restart(now, devices);
  for (int cycle = 0; cycle < 4; ++cycle) {
    regrow_and_load(0, 100ms);
    regrow_and_load(1, 100ms);
    wait(800ms);
  }
  EXPECT_EQ(meter.count(), 8);
  EXPECT_EQ(meter.count(1), 4);
  EXPECT_EQ(meter.interval(), 500ms);
  EXPECT_EQ(meter.cycle(), 1s);
  EXPECT_EQ(meter.longest_lull(), 900ms);
  EXPECT_NEAR(meter.ready_fraction(), 0.8, 1e-6);
}

TEST_F(RegrowthMeterTest, DevicesThatNeverRegrowAreAlwaysReady) {
  wait(0s);
  wait(5s);
  EXPECT_EQ(meter.count(0), 0);
  EXPECT_EQ(meter.lull(), 5s);
  EXPECT_EQ(meter.ready_fraction(), 1);
}

}  // namespace
}  // namespace baton::migration
