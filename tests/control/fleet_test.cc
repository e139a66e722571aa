// The mirror learns of a key from the watch, and sooner from the outcomes of its controller's own writes.
#include "control/state/fleet.h"

#include <gtest/gtest.h>

#include "control/state/keys.h"

namespace baton::control {
namespace {

class FleetTest : public testing::Test {
 protected:
  FleetTest() {
    cluster::VmRecord record;
    record.set_name("vm");
    record.set_owner("a");
    created.value = record.SerializeAsString();
    fleet.on_caught_up(90);
  }

  Fleet fleet;
  store::Entry created{.key = keys::kVm + "vm", .revision = 100};
};

TEST_F(FleetTest, DropsAKeyThatWasCreatedAndErasedWhileTheWatchWasDown) {
  fleet.absorb(created, 100);
  fleet.on_caught_up(99);
  EXPECT_TRUE(fleet.vm("vm"));
  // A new listing says nothing of a key that it neither holds nor ever delivered.
  fleet.on_caught_up(120);
  EXPECT_FALSE(fleet.vm("vm"));
}

TEST_F(FleetTest, KeepsAKeyThatTheWatchDeliversAfterTheOutcome) {
  fleet.absorb(created, 100);
  fleet.on_put(created);
  fleet.on_caught_up(120);
  EXPECT_TRUE(fleet.vm("vm"));
}

TEST_F(FleetTest, KeepsAKeyThatAListingDeliversBeforeTheOutcome) {
  fleet.on_put(created);
  fleet.absorb(created, 100);
  fleet.on_caught_up(120);
  EXPECT_TRUE(fleet.vm("vm"));
}

}  // namespace
}  // namespace baton::control
