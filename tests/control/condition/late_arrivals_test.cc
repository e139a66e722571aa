// A VM that the service sends to a host which is cordoned meanwhile does not stay there.
#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

TEST_F(DrainTest, ACordonKeepsOffAVmThatHasNoTimeToStartAgain) {
  add_destinations(1, 1);
  add_vm("vm", "a");
  migrate("vm", "settings { deadline_ms: 10000 }");
  const std::string cordoned = record("vm").attempt().destination();
  wait(3s);
  call(&Api::cordon_hosts, "selector { hosts: '" + cordoned + "' } reason: 'test'").value();
  wait(1s);
  complete_all();
  EXPECT_NE(record("vm").owner(), cordoned);
}

class LateArrivalTest : public DrainTest {
 protected:
  // On host "b", which is the only other.
  void land_despite_a_cordon(const std::string& request) {
    add_vm("vm", "a");
    migrate("vm", request + " settings { deadline_ms: 10000 }");
    wait(3s);
    call(&Api::cordon_hosts, "selector { hosts: ['a', 'b'] } reason: 'test' force: true").value();
    complete("vm");
    wait(5s);
    ASSERT_EQ(record("vm").owner(), "b");
  }
  std::string owner_once_there_is_room() {
    add_destinations(1, 1);
    wait(2s);
    complete_all();
    return record("vm").owner();
  }
};

TEST_F(LateArrivalTest, ItIsMovedOnOnceAnotherHostHasRoom) {
  land_despite_a_cordon("");
  EXPECT_EQ(owner_once_there_is_room(), "n0");
}

TEST_F(LateArrivalTest, ItStaysIfTheCordonIsLiftedFirst) {
  land_despite_a_cordon("");
  call(&Api::uncordon_hosts, "selector { hosts: 'b' }").value();
  EXPECT_EQ(owner_once_there_is_room(), "b");
}

TEST_F(LateArrivalTest, ItStaysWhereAnOperatorSentIt) {
  land_despite_a_cordon("destination: 'b'");
  EXPECT_EQ(owner_once_there_is_room(), "b");
}

TEST_F(LateArrivalTest, OneThatArrivedBeforeTheCordonStays) {
  add_vm("vm", "a");
  migrate("vm");
  complete("vm");
  call(&Api::cordon_hosts, "selector { hosts: 'b' } reason: 'test'").value();
  EXPECT_EQ(owner_once_there_is_room(), "b");
}

}  // namespace
}  // namespace baton::control
