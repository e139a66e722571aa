// Cordons and their owners, and when a host is safe to reboot.
#include "control/state/keys.h"
#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

using absl::StatusCode;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const std::string kHostA = "selector { hosts: 'a' } ";
const Caller kBob{"operator:bob"};

class CordonTest : public DrainTest {
 protected:
  std::string cordon(const std::string& hosts) { return call(&Api::cordon_hosts, hosts + "reason: 'repairs'")->name(); }
  std::vector<std::string> cordons_on(const std::string& host) {
    const v1::Host shown = call(&Api::get_host, named(host)).value();
    std::vector<std::string> names;
    for (const v1::Cordon& each : shown.cordons()) names.push_back(each.name());
    return names;
  }
  // Empty if it is safe. Every controller must say the same.
  std::string why_not_safe(const std::string& host) {
    wait(300ms);
    std::set<std::string> answers;
    for (Node& node : nodes) {
      asked = &node;
      const v1::Host shown = call(&Api::get_host, named(host)).value();
      EXPECT_EQ(shown.safe_to_reboot(), shown.why_not_safe().empty());
      answers.insert(shown.why_not_safe());
    }
    EXPECT_EQ(answers.size(), 1);
    return *answers.begin();
  }
};

TEST_F(CordonTest, ARenamedHostKeepsItsCordonsLabelsAndCap) {
  const auto machine = [](const std::string& text) { return HostPlan{.machine = parse<cluster::Machine>(text)}; };
  const std::string old = "selector { hosts: 'old' } ";
  add_host("old", machine("mac_addresses: 'card' boot_id: 'first' lock_id: 1"));
  cordon(old);
  call(&Api::set_host_labels, old + "set { key: 'pool' value: 'db' }").value();
  call(&Api::set_host_bandwidth, old + "bandwidth { cap_bytes_per_s: 20000000 }").value();
  host("old").go_silent();

  add_host("new", machine("mac_addresses: 'card' boot_id: 'second' lock_id: 2"));
  const v1::Host renamed = call(&Api::get_host, named("new")).value();
  EXPECT_TRUE(renamed.cordoned());
  EXPECT_TRUE(renamed.spec().labels().contains("pool"));
  EXPECT_EQ(renamed.link().cap_bytes_per_s(), 20000000);
  add_host("other", machine("mac_addresses: 'another' boot_id: 'third' lock_id: 3"));
  EXPECT_THAT(cordons_on("other"), IsEmpty());

  call(&Api::uncordon_hosts, "selector { hosts: 'new' }").value();
  EXPECT_THAT(cordons_on("new"), IsEmpty());
}

TEST_F(CordonTest, UndrainingLeavesAnotherOperatorsCordonAndDrainAlone) {
  add_destinations(1, 1);
  add_vms(1, "a");
  const std::string alices = start_drain(kHostA);
  caller = kBob;
  const std::string bobs = start_drain(kHostA + "reason: 'new kernel'");
  caller = kCaller;

  const auto response = call(&Api::undrain_hosts, kHostA).value();
  EXPECT_THAT(response.lifted(), ElementsAre(alices));
  EXPECT_THAT(response.hosts(), IsEmpty());
  ASSERT_EQ(response.remaining_size(), 1);
  EXPECT_EQ(response.remaining(0).cordon().owner(), kBob.value);
  EXPECT_EQ(response.remaining(0).cordon().reason(), "new kernel");
  EXPECT_EQ(drain(alices).state(), v1::Drain::CANCELLED);

  // Alice's migration is cancelled with her drain, and Bob's drain starts another.
  wait(50ms);
  fail("a-vm0", v1::REASON_CANCELLED, /*retry=*/false);
  wait(1s);
  complete_all();
  EXPECT_EQ(drain(bobs).state(), v1::Drain::FINISHED);
  EXPECT_EQ(why_not_safe("a"), "");
}

TEST_F(CordonTest, LiftingAnothersCordonTakesTheOwnersNameAndIsAudited) {
  caller = kBob;
  const std::string name = cordon(kHostA);
  caller = kCaller;
  EXPECT_THAT(call(&Api::uncordon_hosts, kHostA)->lifted(), IsEmpty());
  EXPECT_THAT(call(&Api::uncordon_hosts, "cordon: '" + name + "'"), Fails(StatusCode::kFailedPrecondition));
  wait(10ms);
  EXPECT_THAT(call(&Api::uncordon_hosts, "cordon: '" + name + "' owner: 'operator:bob'")->hosts(), ElementsAre("a"));
  const v1::AuditEntry entry = call(&Api::list_audit, "")->entries(0);
  EXPECT_EQ(entry.caller(), kCaller.value);
  EXPECT_EQ(entry.subject(), name + " of a: owned by operator:bob");
}

TEST_F(CordonTest, OneOperatorsCordonsCanBeLiftedOneAtATime) {
  const std::string by_hand = cordon(kHostA);
  const std::string first = start_drain(kOld + "force: true");
  const std::string second = start_drain(kHostA);
  EXPECT_THAT(call(&Api::undrain_hosts, "cordon: '" + first + "'")->hosts(), ElementsAre("b"));
  EXPECT_THAT(cordons_on("a"), ElementsAre(by_hand, second));
  call(&Api::undrain_hosts, kHostA).value();
  EXPECT_THAT(cordons_on("a"), ElementsAre(by_hand));
  call(&Api::uncordon_hosts, kHostA).value();
  EXPECT_THAT(cordons_on("a"), IsEmpty());
}

TEST_F(CordonTest, ARepeatedCallDoesNotLiftANewerCordon) {
  const std::string first = start_drain(kHostA);
  const std::string request = kHostA + "idempotency_key: 'k'";
  call(&Api::undrain_hosts, request).value();
  const std::string second = start_drain(kHostA);
  EXPECT_THAT(call(&Api::undrain_hosts, request)->lifted(), ElementsAre(first));
  EXPECT_THAT(cordons_on("a"), ElementsAre(second));
}

TEST_F(CordonTest, ADrainThatIsTriedAgainLeavesTheCordonOfTheTryThatFailed) {
  add_vms(1, "a");
  const std::string first = start_drain(kOld + "force: true");
  wait(1s);
  ASSERT_EQ(drain(first).state(), v1::Drain::INCOMPLETE);
  const std::string second = start_drain(kOld + "force: true");
  EXPECT_THAT(cordons_on("a"), ElementsAre(first, second));
}

TEST_F(CordonTest, AnOwnerWhoLeaksCordonsIsStoppedAndOthersAreNot) {
  for (int made = 0; made < 32; ++made) cordon(kHostA);
  EXPECT_THAT(call(&Api::start_drain, kHostA), Fails(StatusCode::kFailedPrecondition));
  caller = kBob;
  EXPECT_TRUE(call(&Api::start_drain, kHostA).ok());
}

TEST_F(CordonTest, ACordonNeedsAShortReason) {
  EXPECT_THAT(call(&Api::cordon_hosts, kHostA), Fails(StatusCode::kInvalidArgument));
  EXPECT_THAT(call(&Api::cordon_hosts, kHostA + "reason: '" + std::string(201, 'x') + "'"),
              Fails(StatusCode::kInvalidArgument));
}

TEST_F(CordonTest, FortyThousandHostsAreCordonedAndLiftedWithAFewWrites) {
  constexpr int kHosts = 40'000;
  store::Transaction fleet;
  for (int i = 0; i < kHosts; ++i) {
    cluster::HostRecord record;
    record.mutable_spec()->set_name(fmt::format("big-{}", i));
    record.mutable_spec()->set_rack("big");
    record.set_unreachable(true);
    fleet.puts.push_back({keys::kHost + record.spec().name(), record.SerializeAsString()});
  }
  const auto client = store.connect(queue);
  client->commit(std::move(fleet), [](const auto&) {});
  wait(100ms);
  const size_t keys_before = store.entries().size();

  const std::string name = start_drain("selector { racks: 'big' }");
  EXPECT_LT(store.entries().size(), keys_before + 10);
  EXPECT_THAT(call(&Api::undrain_hosts, "selector { hosts: 'big-7' }")->hosts(), ElementsAre("big-7"));
  EXPECT_THAT(cordons_on("big-8"), ElementsAre(name));
  caller = kBob;
  const auto untouched = call(&Api::undrain_hosts, "selector { racks: 'big' }").value();
  EXPECT_EQ(untouched.remaining(0).host_count(), kHosts - 1);
  EXPECT_LT(untouched.ByteSizeLong(), 1000);
  caller = kCaller;
  EXPECT_EQ(call(&Api::undrain_hosts, "selector { racks: 'big' }")->hosts_size(), kHosts);
}

TEST_F(CordonTest, AHostIsSafeToRebootOnlyWhileItIsCordonedAndEmpty) {
  EXPECT_THAT(why_not_safe("a"), HasSubstr("not cordoned"));
  add_vm("vm", "a");
  cordon(kHostA);
  EXPECT_EQ(why_not_safe("a"), "it holds VM vm");
  host("a").releases = false;
  migrate("vm");
  complete("vm");
  EXPECT_EQ(why_not_safe("a"), "it has yet to drop its copy of VM vm");
  host("a").release_leftovers();
  EXPECT_EQ(why_not_safe("a"), "");
  call(&Api::uncordon_hosts, kHostA).value();
  EXPECT_THAT(why_not_safe("a"), HasSubstr("not cordoned"));
}

TEST_F(CordonTest, AHostIsNotSafeWhileAnAttemptCanStillLandOnIt) {
  add_vm("vm", "b");
  migrate("vm", "destination: 'a'");
  arm("vm");
  ASSERT_TRUE(call(&Api::cordon_hosts, kHostA + " reason: 'repairs'").status().GetPayload(kPending));
  EXPECT_EQ(why_not_safe("a"), "VM vm is migrating to it");
  // Not even an operator's choice of destination opens another attempt to it.
  fail("vm", v1::REASON_PEER_LOST, /*retry=*/true);
  wait(5s);
  EXPECT_THAT(open_attempts(), IsEmpty());
  EXPECT_EQ(why_not_safe("a"), "");
}

TEST_F(CordonTest, AHostIsNotSafeWhileItsAgentHoldsAVmThatHasNoRecord) {
  host("a").stray_vms = 2;
  cordon(kHostA);
  EXPECT_EQ(why_not_safe("a"), "its agent still holds VM stray and 1 more");
}

TEST_F(CordonTest, WhatAnAgentSaidUnderAnEarlierCordonDoesNotCount) {
  cordon(kHostA);
  ASSERT_EQ(why_not_safe("a"), "");
  host("a").go_silent();
  call(&Api::uncordon_hosts, kHostA).value();
  cordon(kHostA);
  EXPECT_THAT(why_not_safe("a"), HasSubstr("has not recently confirmed"));
}

TEST_F(CordonTest, AHostStopsBeingSafeWhenItsAgentFallsSilent) {
  cordon(kHostA);
  ASSERT_EQ(why_not_safe("a"), "");
  host("a").go_silent();
  wait(2s);
  EXPECT_THAT(why_not_safe("a"), HasSubstr("has not recently confirmed"));
  wait(15s);
  EXPECT_THAT(why_not_safe("a"), HasSubstr("unreachable"));
  host("a").restart();
  wait(1s);
  EXPECT_EQ(why_not_safe("a"), "");
}

}  // namespace
}  // namespace baton::control
