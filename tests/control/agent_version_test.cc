// Which agents a controller of version 0.9.1 serves.
#include "control/requests/agent_version.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/support/text_format.h"

namespace baton::control {
namespace {

using testing::HasSubstr;

std::string refusal_of(const std::string& hello) {
  return std::string(check_agent_version(parse<cluster::Hello>(hello), "0.9.1").message());
}

TEST(AgentVersion, EveryReleaseFromTheOldestToTheControllersMinorVersionIsServed) {
  for (const char* hello : {"spec { version: '0.2.0' } heeds_backed_up: true", "spec { version: '0.4.0' }",
                            "spec { version: '0.9.7' }", "spec { protocol: PROTOCOL_LEGACY }"}) {
    EXPECT_EQ(refusal_of(hello), "") << hello;
  }
}

TEST(AgentVersion, AnyOtherIsToldWhatToUpgrade) {
  for (const char* hello :
       {"processes: 1", "syncs_position: true", "spec { version: 'nonsense' }",
        "spec { protocol: PROTOCOL_LEGACY } syncs_position: true", "spec { version: '0.2.0' } syncs_position: true",
        "spec { version: '0.2.0' protocol: PROTOCOL_LEGACY } syncs_position: true"}) {
    EXPECT_THAT(refusal_of(hello), HasSubstr("Upgrade it to 0.3.0 first")) << hello;
  }
  EXPECT_THAT(refusal_of("spec { version: '0.10.0' }"), HasSubstr("upgrade the controllers"));
  EXPECT_THAT(refusal_of("spec { version: '1.0.0' protocol: PROTOCOL_LEGACY }"), HasSubstr("upgrade the controllers"));
}

}  // namespace
}  // namespace baton::control
