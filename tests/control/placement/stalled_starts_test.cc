// A VM does not wait on a new host whose mount has failed, if another host can reach the shared storage.
#include "tests/control/rig.h"

namespace baton::control {
namespace {

class StalledStartsTest : public Rig {
 protected:
  void SetUp() override {
    start_controllers(2);
    for (const char* name : {"a", "b", "c"}) add_host(name, {.rack = name});
    host("a").boots = false;
    host("a").storage_error = "it is not mounted";
    add_vm("db", "a");
  }
  void complain_for(Duration time, const std::string& more = "") {
    for (const Time limit = queue.now() + time; queue.now() < limit; wait(100ms)) {
      host("a").reports = {
          parse<cluster::HostHeartbeat::VmReport>("vm: 'db' claim_obstacle { why: 'no storage' " + more + " }")};
    }
  }
};

TEST_F(StalledStartsTest, TheVmSoonGoesToAHostThatReachesTheStorage) {
  host("b").storage_error = "it is not mounted";
  complain_for(2s);
  EXPECT_EQ(record("db").owner(), "c");
  EXPECT_EQ(record("db").epoch(), record("db").first_epoch() + 1) << "that is still its first boot";
  EXPECT_THAT(call(&Api::get_host, named("a"))->last_failure(), testing::HasSubstr("no storage"));
}

TEST_F(StalledStartsTest, MountsThatHangCountAsFailed) {
  for (const char* name : {"a", "b"}) host(name).storage_error.reset();
  complain_for(4s);
  EXPECT_EQ(record("db").owner(), "c");
}

TEST_F(StalledStartsTest, TheVmStaysThroughAnOutageOfAllHostsThoughItsOwnIsTheLastToRecover) {
  for (const char* name : {"b", "c"}) host(name).storage_error.reset();
  complain_for(10s);
  host("b").storage_error = "";
  complain_for(900ms);
  host("a").storage_error = "";
  complain_for(5s);
  EXPECT_EQ(record("db").owner(), "a");
}

TEST_F(StalledStartsTest, TheVmStaysOnceItsOwnerMayHaveStartedIt) {
  host("a").change("db", cluster::Change::RECOVER);
  complain_for(10s);
  EXPECT_EQ(record("db").owner(), "a");
}

TEST_F(StalledStartsTest, TheVmStaysIfAnotherCopyHoldsItsClaim) {
  complain_for(10s, "claimed_by { host: 'b' run: 1 }");
  EXPECT_EQ(record("db").owner(), "a");
}

}  // namespace
}  // namespace baton::control
