// What controllers do about a store that may have been replaced, in the cases that need exact timing.
#include <fmt/core.h>

#include "control/timelines.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

cluster::StorePosition position(uint64_t timeline, uint64_t revision) {
  return parse<cluster::StorePosition>(fmt::format("timeline: {} revision: {}", timeline, revision));
}

TEST(Timelines, APositionStaysCheckableHoweverFarTheStoreAdvances) {
  const auto record = parse<cluster::ClusterRecord>("timelines { id: 1 began: 2 } timelines { id: 2 began: 100 }");
  EXPECT_EQ(continuity(position(1, 99), record, 5000), Continuity::kKept);
  EXPECT_EQ(continuity(position(1, 100), record, 5000), Continuity::kLost);
  EXPECT_EQ(continuity(position(2, 5000), record, 5000), Continuity::kKept);
  EXPECT_EQ(continuity(position(2, 5001), record, 5000), Continuity::kLost);
  EXPECT_EQ(continuity(position(3, 50), record, 5000), Continuity::kLost);
}

TEST_F(Rig, AControllerWritesNothingToAStoreThatWasEmptiedUnderIt) {
  start_controller();
  add_host("a");
  add_vm("vm", "a");
  store.set_down(true);
  store.swap_disk({});
  store.set_down(false);
  wait(10s);
  EXPECT_THAT(store.entries(), testing::IsEmpty());
}

TEST_F(Rig, TheVmsOfAFencedHostWaitForAHostThatHasNotReportedSinceTheControllersStarted) {
  Node& first = start_controller();
  for (const char* name : {"dead", "away", "spare"}) add_host(name);
  add_vm("vm", "dead");
  host("dead").go_silent();
  host("away").go_silent();
  first.kill();
  asked = &start_controller();
  wait(15s);

  ASSERT_TRUE(call(&Api::fence_host, named("dead")).ok());
  wait(5s);
  EXPECT_EQ(record("vm").owner(), "dead");
  EXPECT_THAT(call(&Api::get_vm, named("vm"))->waiting_for(), testing::HasSubstr("waiting for host away"));

  ASSERT_TRUE(call(&Api::fence_host, named("away")).ok());
  wait(2s);
  EXPECT_EQ(record("vm").owner(), "spare");
}

TEST_F(Rig, ACopyThatHasArrivedShowsARollbackAlthoughItsAttemptHasBeenOpenedAgain) {
  Node& first = start_controller();
  for (const char* name : {"a", "b"}) add_host(name);
  add_vm("vm", "a");
  migrate("vm");
  const cluster::VmRecord opened = record("vm");
  host("b").copies = parse<cluster::CopyList>(fmt::format("copies {{ vm: 'vm' vm_id: {} epoch: {} arrived_by: {} }}",
                                                          opened.id(), opened.epoch() + 1, opened.attempt().number()));
  first.kill();
  asked = &start_controller();
  wait(5s);
  EXPECT_NE(call(&Api::get_cluster, "")->restore(), 0);
}

TEST_F(Rig, NoVmIsCreatedAfterARestoreUntilEveryHostHasReported) {
  Node& first = start_controller();
  for (const char* name : {"a", "b", "away"}) add_host(name);
  add_vm("vm", "a");
  const cluster::VmRecord old = record("vm");
  host("b").copies =
      parse<cluster::CopyList>(fmt::format("copies {{ vm: 'vm' vm_id: {} epoch: {} }}", old.id(), old.epoch() + 1));
  host("away").go_silent();
  first.kill();
  asked = &start_controller();
  wait(15s);
  ASSERT_NE(call(&Api::get_cluster, "")->restore(), 0);

  const std::string request = "name: 'retried' host: 'a' spec { memory_bytes: 4096 }";
  EXPECT_THAT(call(&Api::create_vm, request).status().message(), testing::HasSubstr("away has yet to say"));
  ASSERT_TRUE(call(&Api::fence_host, named("away")).ok());
  wait(10s);
  EXPECT_THAT(call(&Api::create_vm, request).status().message(), testing::Not(testing::HasSubstr("away")));
}

TEST_F(Rig, ACopyIsAdoptedOnlyIfItsHostHasReportedItSinceTheStoreCouldHaveBeenReplaced) {
  const auto report_copy = [this] {
    cluster::HostMessage message;
    cluster::Copy& copy = *message.mutable_inventory()->add_copies();
    copy = parse<cluster::Copy>("vm: 'vm' vm_id: 7 epoch: 3 unrecorded: true spec { memory_bytes: 4096 }");
    copy.set_cluster_id(simulator::MemoryStore::kCluster.value);
    host("a").send(message);
    wait(1s);
  };
  Node& first = start_controller();
  add_host("a");
  report_copy();
  host("a").go_silent();
  first.kill();
  asked = &start_controller();
  wait(15s);
  EXPECT_THAT(call(&Api::adopt_vm, "name: 'vm' host: 'a'"), Fails(absl::StatusCode::kFailedPrecondition));

  host("a").speak_again();
  wait(5s);
  report_copy();
  EXPECT_TRUE(call(&Api::adopt_vm, "name: 'vm' host: 'a'").ok());
}

TEST_F(Rig, ACopyThatWasGivenUpIsNotAdoptedBeforeUnknownHostsHaveHadTimeToCall) {
  start_controller();
  add_host("source");
  cluster::HostMessage message;
  cluster::Copy& copy = *message.mutable_inventory()->add_copies();
  copy = parse<cluster::Copy>("vm: 'vm' vm_id: 7 epoch: 3 unrecorded: true given_up: true spec { memory_bytes: 1 }");
  copy.set_cluster_id(simulator::MemoryStore::kCluster.value);
  host("source").send(message);
  wait(10s);
  EXPECT_THAT(call(&Api::adopt_vm, "name: 'vm' host: 'source'"), Fails(absl::StatusCode::kFailedPrecondition));
  wait(30s);
  EXPECT_TRUE(call(&Api::adopt_vm, "name: 'vm' host: 'source'").ok());
}

}  // namespace
}  // namespace baton::control
