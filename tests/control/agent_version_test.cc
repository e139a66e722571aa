// Which agents a controller of version 0.9.1 serves.
#include "control/state/agent_version.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/support/text_format.h"

namespace baton::control {
namespace {

using testing::HasSubstr;

std::string refusal_of(const std::string& hello) {
  return std::string(check_agent_version(parse<cluster::Hello>(hello), "0.9.1").message());
}

TEST(AgentVersion, EveryReleaseUpToTheControllersMinorVersionIsServed) {
  for (const char* hello : {"syncs_position: true", "spec { version: '0.2.0' }", "spec { version: '0.9.7' }",
                            "spec { protocol: PROTOCOL_LEGACY }"}) {
    EXPECT_EQ(refusal_of(hello), "") << hello;
  }
}

TEST(AgentVersion, AnyOtherIsToldWhatToUpgrade) {
  EXPECT_THAT(refusal_of("processes: 1"), HasSubstr("older than version 0.1"));
  EXPECT_THAT(refusal_of("spec { version: 'nonsense' }"), HasSubstr("upgrade it"));
  EXPECT_THAT(refusal_of("spec { version: '0.10.0' }"), HasSubstr("upgrade the controllers"));
  EXPECT_THAT(refusal_of("spec { version: '1.0.0' protocol: PROTOCOL_LEGACY }"), HasSubstr("upgrade the controllers"));
}

}  // namespace
}  // namespace baton::control
