// An order against an armed attempt is confirmed only once its source has heard it, or the attempt has ended.
#include <fmt/core.h>

#include "tests/control/rig.h"

namespace baton::control {
namespace {

using cluster::Change;
using testing::HasSubstr;

// VM "vm" is on host "a", and can go only to "b".
class PendingTest : public Rig {
 protected:
  void SetUp() override {
    start_controllers(2);
    add_host("a");
    add_host("b");
    add_vm("vm", "a");
    wait(7s);
  }

  std::string armed_migration() {
    std::string name = migrate("vm");
    arm("vm");
    return name;
  }
  std::string armed_drain() {
    std::string name = start_drain("selector { hosts: 'a' } settings { deadline_ms: 60000 }");
    arm("vm");
    return name;
  }
  // Each try of the order goes to the other controller, with the same key.
  auto order(auto method, const std::string& request, const std::string& etag = "") {
    const std::string whole = request + " idempotency_key: 'order' " + (etag.empty() ? etag_of_cluster() : etag);
    return [this, method, whole] {
      asked = &other_than(*asked);
      return call(method, whole);
    };
  }
  void expect_pending(const auto& order, const std::string& why = "host a has yet to confirm it") {
    for (int repeat = 0; repeat < 2; ++repeat) {
      const absl::Status status = order().status();
      EXPECT_TRUE(absl::IsUnavailable(status) && status.GetPayload(kPending)) << status;
      EXPECT_THAT(status.message(), HasSubstr(why));
    }
  }
  void expect_pending_until_closed(const auto& order) {
    expect_pending(order);
    fail("vm", v1::REASON_CANCELLED, /*retry=*/false);
    EXPECT_EQ(order().status(), absl::OkStatus());
  }
  void hear(uint32_t tightenings) {
    host("a").send(parse<cluster::HostMessage>(
        fmt::format("change {{ vm: 'vm' change {{ kind: HEARD attempt: {} tightenings: {} }} }}",
                    record("vm").last_attempt(), tightenings)));
  }
};

TEST_F(PendingTest, ACancel) {
  expect_pending_until_closed(order(&Api::cancel_migration, named(armed_migration())));
}

TEST_F(PendingTest, ACancelThatWasNotHeardInTimeShowsTheMove) {
  const auto cancel = order(&Api::cancel_migration, named(armed_migration()));
  expect_pending(cancel);
  host("b").change("vm", Change::CLAIM);
  EXPECT_EQ(cancel().value().state(), v1::Migration::COMPLETED);
}

TEST_F(PendingTest, ACancelOfAnAttemptThatIsNotArmedNeedsNoWordFromItsHosts) {
  const std::string name = migrate("vm");
  host("a").go_silent();
  EXPECT_TRUE(call(&Api::cancel_migration, named(name)).ok());
}

TEST_F(PendingTest, ADrainsCancel) {
  expect_pending_until_closed(order(&Api::cancel_drain, named(armed_drain())));
}

TEST_F(PendingTest, AnUndrain) {
  armed_drain();
  expect_pending_until_closed(order(&Api::undrain_hosts, "selector { hosts: 'a' }"));
}

TEST_F(PendingTest, ARolloutsCancel) {
  call(&Api::start_rollout, "name: 'r' selector { hosts: 'a' } limits { max_hosts: 1 }").value();
  wait(2s);
  arm("vm");
  expect_pending_until_closed(order(&Api::cancel_rollout, named("r")));
}

TEST_F(PendingTest, AReportThatAHostHasFailed) {
  call(&Api::start_rollout, "name: 'r' selector { hosts: 'a' } limits { max_hosts: 1 }").value();
  wait(2s);
  arm("vm");
  expect_pending_until_closed(order(&Api::report_rollout_host, "rollout: 'r' host: 'a' state: FAILED"));
}

TEST_F(PendingTest, ACordonOfTheDestination) {
  armed_migration();
  expect_pending_until_closed(order(&Api::cordon_hosts, "selector { hosts: 'b' } reason: 'repairs'"));
  EXPECT_EQ(call(&Api::get_host, named("b"))->cordons_size(), 1);
}

TEST_F(PendingTest, ACordonOfTheSourceWaitsForNothing) {
  armed_migration();
  EXPECT_TRUE(call(&Api::cordon_hosts, "selector { hosts: 'a' } reason: 'repairs'").ok());
}

TEST_F(PendingTest, ACordonOfADeadDestinationThatMayRunTheVmWaitsForItsFence) {
  armed_migration();
  host("b").go_silent();
  host("a").change("vm", Change::ASK);
  wait(10s);
  const auto cordon = order(&Api::cordon_hosts, "selector { hosts: 'b' } reason: 'repairs'");
  expect_pending(cordon, "host b has yet to say whether it runs VM vm; that host is unreachable");
  fence("b");
  EXPECT_TRUE(cordon().ok());
}

TEST_F(PendingTest, ADrainOfTheDestination) {
  armed_migration();
  expect_pending_until_closed(order(&Api::start_drain, "selector { hosts: 'b' }"));
}

TEST_F(PendingTest, ALabelThatBringsTheDestinationUnderACordon) {
  armed_migration();
  add_host("c", {.labels = {{"fan", "bad"}}});
  call(&Api::cordon_hosts, "selector { labels { key: 'fan' value: 'bad' } } reason: 'repairs'").value();
  expect_pending_until_closed(order(&Api::set_host_labels, "selector { hosts: 'b' } set { key: 'fan' value: 'bad' }"));
}

TEST_F(PendingTest, AChangeOfPoolButNoOtherLabel) {
  armed_migration();
  EXPECT_TRUE(call(&Api::set_host_labels, "selector { hosts: 'a' } set { key: 'kernel' value: '6' }").ok());
  expect_pending_until_closed(order(&Api::set_host_labels, "selector { hosts: 'a' } set { key: 'pool' value: 'x' }"));
}

TEST_F(PendingTest, APlannerThatHasYetToSeeAChangeOfPoolOpensNoAttemptAgainstIt) {
  asked = &other_than(planner());
  planner().store->set_lag(900ms);
  const std::string name = call(&Api::start_migration, "vm: 'vm'").value().name();
  wait(100ms);
  call(&Api::set_host_labels, "selector { hosts: 'b' } set { key: 'pool' value: 'x' }").value();
  ASSERT_EQ(migration(name).attempts(), 0);
  wait(5s);
  EXPECT_EQ(migration(name).attempts(), 0);
}

TEST_F(PendingTest, AStricterBudgetUntilTheSourceHasHeardThatOne) {
  const std::string name = armed_migration();
  EXPECT_TRUE(call(&Api::update_migration, named(name) + "settings { pause_budget_ms: 900 }").ok());
  expect_pending(order(&Api::update_migration, named(name) + "settings { pause_budget_ms: 200 }"));
  const std::string stricter = "name: 'vm' fields: 'pause_budget_ms' policy { pause_budget_ms: 50 } ";
  const auto set = [this, whole = stricter + "idempotency_key: 'set'" + etag_of_vm("vm")] {
    return call(&Api::set_vm_policy, whole);
  };
  expect_pending(set);
  hear(1);
  expect_pending(set);
  hear(2);
  EXPECT_TRUE(set().ok());
  EXPECT_EQ(record("vm").attempt().settings().pause_budget_ms(), 50);
}

TEST_F(PendingTest, AWithdrawnLongPause) {
  const std::string fields = "name: 'vm' fields: ['when_stuck', 'longest_pause_ms'] ";
  call(&Api::set_vm_policy, fields + "policy { when_stuck: PAUSE longest_pause_ms: 9000 }" + etag_of_vm("vm")).value();
  armed_drain();
  fail("vm", v1::REASON_STALLED, /*retry=*/false);
  wait(1s);
  arm("vm");
  ASSERT_TRUE(record("vm").attempt().long_pause());
  expect_pending_until_closed(order(&Api::set_vm_policy, fields, etag_of_vm("vm")));
}

}  // namespace
}  // namespace baton::control
