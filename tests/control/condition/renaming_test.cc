// A handover to a host that is renamed ends, unless the machine may still run the VM.
#include <gtest/gtest-spi.h>

#include "tests/control/rig.h"

namespace baton::control {
namespace {

class RenamedDestinationTest : public Rig {
 protected:
  void SetUp() override {
    start_controllers(2);
    for (const char* name : {"a", "c", "d"}) add_host(name);
    add_host("b", {.machine = machine("boot")});
    add_vm("vm", "a");
    migrate("vm", "destination: 'b'");
    arm("vm");
    host("b").go_silent();
    host("a").change("vm", cluster::Change::ASK);
    wait(10s);
    ASSERT_TRUE(is_in_doubt());
  }

  static cluster::Machine machine(const std::string& boot) {
    return parse<cluster::Machine>("mac_addresses: '02:00:00:00:00:01' lock_id: 7 boot_id: '" + boot + "'");
  }
  bool is_in_doubt() { return record("vm").attempt().state() == cluster::Attempt::ASKED; }
};

TEST_F(RenamedDestinationTest, TheAttemptIsRefusedOnceTheNewNameHasNoCopy) {
  add_host("renamed", {.machine = machine("boot")});
  wait(3s);
  EXPECT_FALSE(is_in_doubt());
  EXPECT_EQ(record("vm").owner(), "a");
  EXPECT_EQ(record("vm").leftovers_size(), 0);
}

TEST_F(RenamedDestinationTest, ItStaysInDoubtWhileTheNewNameListsACopy) {
  v1::HostSpec spec = host("b").spec;
  spec.set_name("renamed");
  PuppetHost& renamed = hosts.try_emplace("renamed", *this, spec, machine("boot")).first->second;
  renamed.stray_vms = 1;
  renamed.copies = parse<cluster::CopyList>("copies { vm: 'vm' silent: true }");
  wait(10s);
  ASSERT_TRUE(renamed.attached);
  EXPECT_TRUE(is_in_doubt());
}

TEST_F(RenamedDestinationTest, AnOrderToEndACopyFollowsItsHostToTheNewName) {
  const auto copies = parse<cluster::CopyList>(
      "copies { vm: 'stray' vm_id: 1 lineage: 2 epoch: 3 cluster_id: 'c' "
      "spec { memory_bytes: 4096 } }");
  const auto listed_on = [this](const std::string& name) {
    return call(&Api::list_vms, "states: UNRECORDED host: '" + name + "'").value().vms(0);
  };
  host("b").copies = copies;
  host("b").speak_again();
  wait(3s);
  host("b").go_silent();
  call(&Api::end_unrecorded_vm, "name: 'stray' host: 'b' etag: '" + listed_on("b").etag() + "'").value();
  wait(10s);
  v1::HostSpec spec = host("b").spec;
  spec.set_name("renamed");
  hosts.try_emplace("renamed", *this, spec, machine("boot")).first->second.copies = copies;
  wait(3s);
  EXPECT_THAT(listed_on("renamed").waiting_for(), testing::HasSubstr("waiting for host renamed to end its copy"));
}

TEST_F(RenamedDestinationTest, ACloneOfTheMachineSettlesNothing) {
  add_host("clone", {.machine = machine("another boot")});
  wait(10s);
  EXPECT_TRUE(is_in_doubt());
}

// Expected to fail: it looks like the clone above (journal/bugs/records-do-not-follow-a-renamed-host.md).
TEST_F(RenamedDestinationTest, TheAttemptIsRefusedIfTheHostHasRebootedToo) {
  add_host("renamed", {.machine = machine("next boot")});
  wait(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_in_doubt()), "is_in_doubt");
}

}  // namespace
}  // namespace baton::control
