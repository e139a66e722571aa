// What an operator is told of a device's loads.
#include "migration/convergence/device_watch.h"

#include <gmock/gmock.h>

#include "tests/support/text_format.h"

namespace baton::migration {
namespace {

TEST(DeviceWatch, ALoadIsTimedFromWhenTheDestinationHasItsStateAndHasNoLengthUntilItEnds) {
  DeviceWatch watch(parse<v1::VmSpec>("devices { count: 1 initial_bytes: 100 }"));
  const Time start{};
  const auto hear = [&](Duration at, const std::string& fields) {
    ASSERT_TRUE(watch.on_loading(start + at, parse<peer::Loading>("devices { " + fields + " }")));
  };
  watch.on_status(start, parse<vm::DeviceStatus>("offset: 100"));
  hear(1s, "taken: 50");
  EXPECT_EQ(watch.describe_loads(start + 9s), "no load has been timed yet");
  hear(10s, "taken: 100");
  EXPECT_EQ(watch.describe_loads(start + 15s), "a load has lasted 5 s so far, and its end is not known");
  hear(50s, "taken: 100 loaded: 100");
  EXPECT_EQ(watch.describe_loads(start + 60s), "recent loads took up to 40 s");
}

}  // namespace
}  // namespace baton::migration
