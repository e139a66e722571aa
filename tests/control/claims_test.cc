// What controllers do for claims: they say which runs are fenced, and show why a VM waits.
#include <fmt/core.h>

#include "tests/control/rig.h"

namespace baton::control {
namespace {

class ClaimsTest : public Rig {
 protected:
  void SetUp() override {
    start_controller();
    for (const char* name : {"a", "b", "c"}) add_host(name);
    add_vm("vm", "a");
    wait(1s);
  }

  bool is_fenced(const std::string& name, uint64_t run) {
    host("a").last_fence_answer.reset();
    host("a").send(parse<cluster::HostMessage>(fmt::format("fence_question {{ host: '{}' run: {} }}", name, run)));
    wait(100ms);
    return host("a").last_fence_answer.value();
  }
  void report(const std::string& fields) {
    host("a").send(parse<cluster::HostMessage>("heartbeat { vms { vm: 'vm' " + fields + " } }"));
    wait(100ms);
  }
  void report_refusal(const std::string& name, uint64_t run) {
    report(fmt::format("claim_obstacle {{ why: 'it is taken' claimed_by {{ host: '{}' run: {} }} }}", name, run));
  }
  absl::StatusOr<v1::Host> fence_run(const std::string& name, uint64_t run) {
    return call(&Api::fence_host, fmt::format("name: '{}' run: {}", name, run));
  }
};

TEST_F(ClaimsTest, AFenceCoversTheEarlierRunsOnRecordAndNoOther) {
  const uint64_t first = host("b").run;
  host("b").restart();
  wait(2s);
  EXPECT_FALSE(is_fenced("b", first));
  fence("b");
  EXPECT_TRUE(is_fenced("b", first));
  EXPECT_FALSE(is_fenced("b", first - 1));

  host("b").restart();
  wait(2s);
  EXPECT_TRUE(is_fenced("b", first));
  EXPECT_FALSE(is_fenced("b", host("b").run));
}

TEST_F(ClaimsTest, AVmShowsWhyItWaitsUntilItsHostSaysThatItDoesNot) {
  report_refusal("b", 7);
  EXPECT_EQ(call(&Api::get_vm, named("vm"))->waiting_for(), "it is taken");
  report("");
  EXPECT_EQ(call(&Api::get_vm, named("vm"))->waiting_for(), "");
}

TEST_F(ClaimsTest, AVmIsDownForItsClaimOnlyWhileItsHostGoesOnSayingSo) {
  host("a").change("vm", cluster::Change::STARTED);
  for (int i = 0; i < 30; ++i) {
    report_refusal("b", 7);
    wait(1s);
  }
  EXPECT_EQ(call(&Api::list_vms, "only_down: true")->vms_size(), 1);
  wait(20s);
  EXPECT_EQ(call(&Api::list_vms, "only_down: true")->vms_size(), 0);
  EXPECT_EQ(call(&Api::get_vm, named("vm"))->waiting_for(), "");
}

TEST_F(ClaimsTest, AHostThatOnlyAClaimNamesCanBeFencedAndCanJoinAfterwards) {
  EXPECT_FALSE(fence_run("lost", 7).ok());
  report_refusal("lost", 7);
  EXPECT_FALSE(fence_run("lost", 8).ok());
  ASSERT_TRUE(fence_run("lost", 7).ok());
  EXPECT_TRUE(is_fenced("lost", 7));
  EXPECT_EQ(call(&Api::list_hosts, "")->hosts_size(), 3);

  add_host("lost");
  wait(1s);
  EXPECT_EQ(call(&Api::get_host, named("lost"))->state(), v1::Host::UP);
  EXPECT_FALSE(is_fenced("lost", host("lost").run));
}

TEST_F(ClaimsTest, TheFenceOfALostRunLeavesTheHostsPresentRunAlone) {
  report_refusal("b", 7);
  ASSERT_TRUE(fence_run("b", 7).ok());
  EXPECT_TRUE(is_fenced("b", 7));
  EXPECT_FALSE(is_fenced("b", host("b").run));
  EXPECT_EQ(call(&Api::get_host, named("b"))->state(), v1::Host::UP);
}

}  // namespace
}  // namespace baton::control
