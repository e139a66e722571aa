// Which of the VMs that are coming to a host may pause together.
#include "transport/pause_turns.h"

#include <gtest/gtest.h>

namespace baton::transport {
namespace {

TEST(PauseTurns, LetShortPausesGoTogetherAndALongOneAlone) {
  PauseTurns turns(2ms);
  const VmName first{"first"};
  const VmName second{"second"};
  const VmName slow{"slow"};
  turns.wish(first, 1, 1ms);
  turns.wish(second, 1, 1ms);
  turns.wish(slow, 1, 100ms);
  EXPECT_EQ(turns.grant(), (std::vector{first, second}));
  turns.drop(first);
  EXPECT_TRUE(turns.grant().empty());
  turns.drop(second);
  EXPECT_EQ(turns.grant(), std::vector{slow});
}

}  // namespace
}  // namespace baton::transport
