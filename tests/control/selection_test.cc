// Which hosts a selector means, now and later; and that drains keep nobody from draining again or deleting a VM.
#include "control/state/keys.h"
#include "migration/ending.h"
#include "tests/control/drain_rig.h"

namespace baton::control {
namespace {

using absl::StatusCode;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

const std::string kHostA = "selector { hosts: 'a' } ";
const std::string kOldKernel = "labels { key: 'kernel' value: 'old' } ";

class SelectionTest : public DrainTest {
 protected:
  void add_labelled(const std::string& name, const std::string& rack) {
    add_host(name, {.rack = rack, .labels = {{"kernel", "old"}}});
  }
  std::vector<std::string> listed(const std::string& request) {
    const v1::ListHostsResponse response = call(&Api::list_hosts, request).value();
    std::vector<std::string> names;
    for (const v1::Host& each : response.hosts()) names.push_back(each.spec().name());
    return names;
  }
  std::vector<std::string> cordoned() { return listed("only_cordoned: true"); }
  std::vector<std::string> cordons_on(const std::string& host) {
    const v1::Host shown = call(&Api::get_host, named(host)).value();
    std::vector<std::string> names;
    for (const v1::Cordon& each : shown.cordons()) names.push_back(each.name());
    return names;
  }
  std::string drain_to_its_end(const std::string& request) {
    std::string name = start_drain(request);
    wait(1s);
    EXPECT_NE(drain(name).state(), v1::Drain::RUNNING);
    return name;
  }
};

TEST_F(SelectionTest, LabelsNarrowARack) {
  add_labelled("c", "old");
  add_labelled("d", "new");
  EXPECT_THAT(listed("selector { " + kOldKernel + "}"), ElementsAre("c", "d"));
  const std::string both = "selector { racks: 'old' " + kOldKernel + "} ";
  EXPECT_THAT(listed(both), ElementsAre("c"));
  EXPECT_THAT(call(&Api::set_host_bandwidth, both + "bandwidth { cap_bytes_per_s: 1000000 }")->names(),
              ElementsAre("c"));
  start_drain(both);
  EXPECT_THAT(cordoned(), ElementsAre("c"));
}

TEST_F(SelectionTest, ANamedHostThatLacksTheLabelsIsNotLeftOutInSilence) {
  add_labelled("c", "old");
  const std::string selector = "selector { hosts: ['a', 'c'] " + kOldKernel + "} ";
  EXPECT_THAT(call(&Api::start_drain, selector), Fails(StatusCode::kNotFound));
  EXPECT_THAT(call(&Api::list_hosts, selector + "strict: true"), Fails(StatusCode::kNotFound));
}

TEST_F(SelectionTest, EveryHostInServiceIsCordonedOnlyByForce) {
  add_destinations(1, 1);
  fence("n0");
  for (const std::string& all : {kOld, std::string{"selector { hosts: ['a', 'b'] } "}}) {
    EXPECT_THAT(call(&Api::start_drain, all), Fails(StatusCode::kFailedPrecondition));
    EXPECT_THAT(call(&Api::start_drain, all + "dry_run: true"), Fails(StatusCode::kFailedPrecondition));
    EXPECT_THAT(call(&Api::cordon_hosts, all + "reason: 'x'"), Fails(StatusCode::kFailedPrecondition));
  }
  EXPECT_THAT(cordoned(), IsEmpty());
  start_drain(kOld + "force: true");
  EXPECT_THAT(cordoned(), ElementsAre("a", "b"));
}

TEST_F(SelectionTest, AHostThatJoinsADrainingRackIsCordonedAtOnceAndTakesNoVm) {
  add_destinations(1, 1);
  add_vms(4, "a");
  const std::string name = start_drain(kOld + "limits { parallel: 1 }");
  add_host("c", {.rack = "old"});
  EXPECT_THAT(cordoned(), ElementsAre("a", "b", "c"));
  EXPECT_EQ(drain(name).hosts(), 3);
  complete_all();
  wait(2s);
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
  EXPECT_EQ(call(&Api::get_host, named("n0"))->vms(), 4);
  EXPECT_EQ(call(&Api::list_migrations, "")->migrations_size(), 4);
  EXPECT_TRUE(call(&Api::get_host, named("c"))->safe_to_reboot());
}

TEST_F(SelectionTest, AHostThatMovesIntoADrainingRackIsEmptiedToo) {
  add_destinations(1, 2);
  add_vms(1, "a");
  add_vms(1, "n0");
  const std::string name = start_drain(kOld);
  host("n0").spec.set_rack("old");
  host("n0").restart();
  for (int ms = 0; ms < 2000 && cordons_on("n0").empty(); ++ms) wait(1ms);
  complete_all();
  wait(2s);
  complete_all();
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
  EXPECT_EQ(record("n0-vm0").owner(), "n1");
}

TEST_F(SelectionTest, AHostThatHasJoinedKeepsTheCordonWhenItsLabelChanges) {
  add_labelled("c", "old");
  drain_to_its_end("selector { " + kOldKernel + "}");
  add_labelled("d", "new");
  add_host("e", {.rack = "new"});
  wait(2s);
  host("d").spec.clear_labels();
  host("d").restart();
  asked = &start_controller();
  wait(3s);
  EXPECT_THAT(cordoned(), ElementsAre("c", "d"));
}

TEST_F(SelectionTest, ALabelDoesNotExtendACordonToEveryHost) {
  add_labelled("c", "new");
  const std::string name = drain_to_its_end("selector { " + kOldKernel + "}");
  const std::string change = "set { key: 'kernel' value: 'old' }";
  EXPECT_THAT(call(&Api::set_host_labels, kOld + change), Fails(StatusCode::kFailedPrecondition));
  EXPECT_THAT(cordoned(), ElementsAre("c"));
  call(&Api::set_host_labels, kHostA + change).value();
  EXPECT_THAT(cordoned(), ElementsAre("a", "c"));

  call(&Api::undrain_hosts, "cordon: '" + name + "'").value();
  call(&Api::set_host_labels, kOld + change).value();
  drain_to_its_end("selector { " + kOldKernel + "} force: true");
  EXPECT_TRUE(call(&Api::set_host_labels, kOld + "set { key: 'ticket' value: '7' }").ok());
}

TEST_F(SelectionTest, AFinishedDrainSaysThatItDidNotEmptyAHostThatJoinedLater) {
  add_labelled("c", "new");
  add_vm("vm", "a");
  const std::string name = drain_to_its_end("selector { " + kOldKernel + "}");
  EXPECT_EQ(drain(name).waiting_for(), "");
  call(&Api::set_host_labels, kHostA + "set { key: 'kernel' value: 'old' }").value();
  EXPECT_THAT(drain(name).waiting_for(), testing::HasSubstr("`baton drain a`"));
  wait(3s);
  EXPECT_THAT(drain(name).waiting_for(), testing::HasSubstr("`baton drain a`"));
}

TEST_F(SelectionTest, AVmIsTurnedBackFromAHostThatChangesPool) {
  add_vm("vm", "a");
  start_drain(kHostA);
  wait(1s);
  ASSERT_EQ(record("vm").attempt().destination(), "b");
  add_destinations(1, 1);
  call(&Api::set_host_labels, "selector { hosts: 'b' } set { key: 'pool' value: 'batch' }").value();
  wait(2s);
  complete_all();
  EXPECT_EQ(record("vm").owner(), "n0");
}

TEST_F(SelectionTest, SoIsOneWhoseAttemptIsArmed) {
  add_vm("vm", "a");
  const std::string name = migrate("vm");
  wait(1s);
  arm("vm");
  add_destinations(1, 1);
  const auto labelled = call(&Api::set_host_labels, "selector { hosts: 'b' } set { key: 'pool' value: 'batch' }");
  ASSERT_TRUE(labelled.status().GetPayload(kPending));
  wait(1s);
  ASSERT_TRUE(record("vm").attempt().unwanted());
  host("a").change("vm", cluster::Change::CLOSE, migration::destination_cordoned("b"));
  wait(1s);
  EXPECT_EQ(migration(name).failure().detail(), "hosts a and b are no longer in one pool");
}

TEST_F(SelectionTest, ALabelThatBringsACordonAndAnUncordonDoNotUndoEachOtherLate) {
  add_labelled("c", "new");
  call(&Api::cordon_hosts, "selector { " + kOldKernel + "} reason: 'x'").value();
  const std::string label = kHostA + "set { key: 'kernel' value: 'old' }";
  std::string early = etag_of_cluster();
  call(&Api::uncordon_hosts, kHostA).value();
  EXPECT_THAT(call(&Api::set_host_labels, label + early), Fails(StatusCode::kFailedPrecondition));
  early = etag_of_cluster();
  call(&Api::set_host_labels, label).value();
  EXPECT_THAT(call(&Api::uncordon_hosts, kHostA + early), Fails(StatusCode::kFailedPrecondition));
  EXPECT_TRUE(call(&Api::uncordon_hosts, kHostA).ok());
}

TEST_F(SelectionTest, ACordonThatWasLiftedFromAHostCoversNoMore) {
  add_destinations(1, 1);
  const std::string name = drain_to_its_end(kOld);
  add_host("c", {.rack = "old"});
  call(&Api::undrain_hosts, kHostA).value();
  host("a").restart();
  add_host("d", {.rack = "old"});
  wait(3s);
  EXPECT_THAT(cordoned(), ElementsAre("b", "c"));
  EXPECT_EQ(drain(name).hosts(), 3);
}

TEST_F(SelectionTest, ADrainMayBeRepeatedForEverAndNoScriptsHostIsGivenBackEarly) {
  add_vm("vm", "a", vm_spec(1_MiB, "b2"));
  std::vector<std::string> tries(100);
  for (std::string& name : tries) name = drain_to_its_end(kHostA);
  const std::vector<std::string> kept = cordons_on("a");
  EXPECT_EQ(kept.size(), 33);
  EXPECT_THAT(kept, Contains(tries.front()));
  EXPECT_THAT(kept, Contains(tries.back()));

  // One of the tries was another script's, which is still at work.
  tries.erase(tries.begin() + 50);
  for (const std::string& name : tries) call(&Api::undrain_hosts, "cordon: '" + name + "'").IgnoreError();
  EXPECT_THAT(cordoned(), ElementsAre("a"));
  call(&Api::undrain_hosts, kHostA).value();
  EXPECT_THAT(cordoned(), IsEmpty());
}

TEST_F(SelectionTest, DeletingAVmCancelsItsDrainsMigration) {
  add_vm("vm", "a");
  const std::string name = start_drain(kHostA);
  wait(1s);
  EXPECT_EQ(call(&Api::delete_vm, named("vm"))->state(), v1::Vm::DELETING);
  EXPECT_TRUE(record("vm").attempt().cancel());
  planner().kill();
  asked = &other_than(planner());
  wait(10s);
  fail("vm", v1::REASON_CANCELLED, /*retry=*/false);
  wait(2s);
  EXPECT_FALSE(store.entries().contains(keys::kVm + "vm"));
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
  EXPECT_EQ(call(&Api::list_migrations, "")->migrations(0).failure().detail(), "an operator deleted its VM");
}

TEST_F(SelectionTest, AVmThatIsDeletedDuringItsHandoverIsDeletedWhereItLands) {
  add_vm("vm", "a");
  start_drain(kHostA);
  wait(1s);
  const std::string moving = record("vm").migration();
  arm("vm");
  call(&Api::delete_vm, named("vm")).value();
  host("b").change("vm", cluster::Change::CLAIM);
  wait(2s);
  EXPECT_EQ(migration(moving).state(), v1::Migration::COMPLETED);
  EXPECT_FALSE(store.entries().contains(keys::kVm + "vm"));
}

}  // namespace
}  // namespace baton::control
