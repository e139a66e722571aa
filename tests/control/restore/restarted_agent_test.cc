// That a VM's agent has just restarted changes neither where the VM starts again, nor whether it can be restarted.
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using cluster::Change;

class RestartedAgentTest : public Rig {
 protected:
  void SetUp() override {
    start_controller();
    for (const char* name : {"a", "b"}) add_host(name);
    add_vm("db", "a");
    report(Change::STARTED);
    host("a").boots = false;
    host("a").restart();
    wait(1s);
  }
  void report(Change::Kind kind) {
    host("a").change("db", kind);
    wait(1s);
  }
  void cordon() {
    call(&Api::cordon_hosts, "selector { hosts: 'a' } reason: 'test'").value();
    wait(100ms);
  }
};

TEST_F(RestartedAgentTest, AVmThatDiedMeanwhileLeavesItsCordonedHost) {
  cordon();
  report(Change::RECOVER);
  EXPECT_EQ(record("db").owner(), "b");
}

TEST_F(RestartedAgentTest, SoDoesOneThatWasFirstReportedAsDown) {
  cordon();
  report(Change::STOPPED);
  report(Change::RECOVER);
  EXPECT_EQ(record("db").owner(), "b");
}

TEST_F(RestartedAgentTest, ARestartWaitsForItsReportAndIsNotRefusedForIt) {
  const std::string request = named("db") + etag_of_vm("db");
  queue.at(queue.now() + 500ms, [this] { host("a").change("db", Change::STARTED); });
  EXPECT_THAT(call(&Api::restart_vm, request), Fails(absl::StatusCode::kOk));
  EXPECT_THAT(call(&Api::restart_vm, request), Fails(absl::StatusCode::kFailedPrecondition));
}

TEST_F(RestartedAgentTest, ARestartIsStillRefusedIfTheProcessIsAnother) {
  const std::string request = named("db") + etag_of_vm("db");
  report(Change::RECOVER);
  report(Change::STARTED);
  EXPECT_THAT(call(&Api::restart_vm, request).status().message(), testing::HasSubstr("may have changed"));
}

}  // namespace
}  // namespace baton::control
