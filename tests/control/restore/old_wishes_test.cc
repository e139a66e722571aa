// What a recovered VM keeps of its backup: a last resort only if that is known to stand, and no start that was undone.
#include <fmt/core.h>

#include "control/state/keys.h"
#include "control/state/timelines.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using testing::HasSubstr;

class OldWishesTest : public Rig {
 protected:
  void SetUp() override {
    start_controller();
    for (const char* name : {"a", "b", "c"}) add_host(name);
    add_vm("vm", "a");
    wait(1s);
    call(&Api::set_vm_policy, "name: 'vm' fields: 'when_stuck' policy { when_stuck: RESTART }" + etag_of_vm("vm"))
        .value();
  }

  void restore(const Options& options = {}) {
    const store::Entry entry = store.entries().at(keys::kCluster);
    store.write(begin_timeline(without_generation(parse_cluster_record(entry)), entry.revision, entry.revision));
    // It stops once it has begun a generation.
    do {
      asked->kill();
      asked = &start_controller(options);
      wait(8s);
    } while (asked->dead());
  }
  void owner_saw_a_last_resort(uint64_t vm_id) {
    host("a").copies = parse<cluster::CopyList>(
        fmt::format("last_resorts {{ vm: 'vm' vm_id: {} policy {{ when_stuck: RESTART }} }}", vm_id));
  }
  v1::VmPolicy::WhenStuck once_recovered() {
    return call(&Api::recover_vms, "names: 'vm'").value().vms(0).policy().when_stuck();
  }
};

TEST_F(OldWishesTest, ALastResortStandsIfTheVmsHostLastSawItToo) {
  owner_saw_a_last_resort(record("vm").id());
  restore();
  EXPECT_THAT(call(&Api::get_vm, named("vm"))->waiting_for(), testing::Not(HasSubstr("--when-stuck")));
  EXPECT_EQ(once_recovered(), v1::VmPolicy::RESTART);
}

TEST_F(OldWishesTest, OtherwiseItIsDroppedAndTheOperatorIsToldBeforehand) {
  owner_saw_a_last_resort(record("vm").id() + 1);
  restore();
  EXPECT_THAT(call(&Api::get_vm, named("vm"))->waiting_for(), HasSubstr("--when-stuck"));
  EXPECT_EQ(once_recovered(), v1::VmPolicy::WAIT);
}

TEST_F(OldWishesTest, WhatAHostSawBeforeAnEarlierRestoreDoesNotCount) {
  owner_saw_a_last_resort(record("vm").id());
  restore();
  host("a").go_silent();
  restore();
  fence("a");
  wait(2s);
  EXPECT_EQ(once_recovered(), v1::VmPolicy::WAIT);
}

TEST_F(OldWishesTest, AControllerPutsTheStopsThatItHasKeptIntoTheRestoredStore) {
  const cluster::VmRecord backup = record("vm");
  const auto kept = parse<cluster::KeptStops>(
      fmt::format("stops {{ key: 'vm' value {{ vm_id: {} guest {{ lineages: {} epoch: {} stopped: true }} }} }}",
                  backup.id(), backup.lineage(), backup.epoch()));
  restore({.kept_stops = kept.SerializeAsString()});
  EXPECT_EQ(record("vm").later_stop().epoch(), backup.epoch());
}

}  // namespace
}  // namespace baton::control
