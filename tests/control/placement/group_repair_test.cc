// Two VMs of a group that have come together without any placement are shown, and separated.
#include <fmt/core.h>

#include "tests/control/rig.h"

namespace baton::control {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class GroupRepairTest : public Rig {
 protected:
  // VMs "db-a" and "db-b" ask for racks of their own, and then host b comes back in the rack of host a.
  void bring_together(const std::string& policy = "") {
    start_controllers(2);
    for (const char* name : {"a", "b"}) {
      add_host(name, {.rack = name});
      call(&Api::create_vm, fmt::format("name: 'db-{0}' host: '{0}' spec {{ memory_bytes: 1 }} "
                                        "policy {{ group: 'db' spread: RACKS {1} }}",
                                        name, policy))
          .value();
    }
    wait(1s);
    restart_b_in("a");
  }
  void restart_b_in(const std::string& rack) {
    host("b").spec.set_rack(rack);
    host("b").restart();
    wait(3s);
  }
  void add_a_third_rack() {
    add_host("c", {.rack = "c"});
    wait(3s);
  }
  std::string migrations_of_both() const { return record("db-a").migration() + record("db-b").migration(); }
};

TEST_F(GroupRepairTest, OneOfThemMovesOnceThereIsRoom) {
  bring_together();
  EXPECT_THAT(call(&Api::list_migrations, "")->migrations(), IsEmpty());
  EXPECT_THAT(call(&Api::get_vm, named("db-a"))->waiting_for(),
              testing::HasSubstr("db-b of group db, which is in rack a"));
  add_a_third_rack();
  ASSERT_THAT(open_attempts(), SizeIs(1));
  EXPECT_THAT(migration(migrations_of_both()).separates_from(), testing::StartsWith("db-"));
  complete_all();
  wait(3s);
  EXPECT_EQ((record("db-a").owner() == "c") + (record("db-b").owner() == "c"), 1);
  EXPECT_EQ(migrations_of_both(), "");
}

TEST_F(GroupRepairTest, TheMoveWaitsForItsNoticeAndIsCancelledIfTheyPartMeanwhile) {
  bring_together("notice_ms: 3600000");
  add_a_third_rack();
  const std::string name = migrations_of_both();
  ASSERT_NE(name, "");
  EXPECT_EQ(migration(name).state(), v1::Migration::QUEUED);
  restart_b_in("b");
  EXPECT_EQ(migration(name).failure().reason(), v1::REASON_CANCELLED);
}

TEST_F(GroupRepairTest, TheOneThatAsksForNoNoticeMoves) {
  bring_together("notice_ms: 3600000");
  call(&Api::set_vm_policy, named("db-b") + "fields: 'notice_ms'" + etag_of_vm("db-b")).value();
  add_a_third_rack();
  EXPECT_EQ(record("db-a").migration(), "");
  EXPECT_TRUE(record("db-b").has_attempt());
}

TEST_F(GroupRepairTest, AVmWhoseMoveIsQueuedCanBeDeleted) {
  bring_together("notice_ms: 3600000");
  add_a_third_rack();
  const std::string vm = migration(migrations_of_both()).vm();
  ASSERT_TRUE(call(&Api::delete_vm, named(vm)).ok());
  wait(1s);
  EXPECT_THAT(call(&Api::get_vm, named(vm)), Fails(absl::StatusCode::kNotFound));
}

TEST_F(GroupRepairTest, MovesThatFailAreNotRepeatedAtOnce) {
  bring_together();
  add_a_third_rack();
  for (int vm = 0; vm < 2; ++vm) {
    ASSERT_THAT(open_attempts(), SizeIs(1));
    fail(open_attempts()[0].name(), v1::REASON_STALLED, /*retry=*/false);
    wait(30s);
  }
  EXPECT_EQ(migrations_of_both(), "");
}

}  // namespace
}  // namespace baton::control
