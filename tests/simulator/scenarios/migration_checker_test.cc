// A want of room excuses a migration only while there really is none. The records are forged: no controller sees them.
#include "tests/simulator/checkers/migration_checker.h"

#include <gmock/gmock.h>

#include "control/state/keys.h"
#include "tests/support/text_format.h"

namespace baton::simulator {
namespace {

using testing::Optional;
using testing::StartsWith;

// An easy VM's attempt to leave host-0 has just been withdrawn, since host-1 is drained. Host-2's one slot is taken.
class WantOfRoom : public testing::Test {
 protected:
  WantOfRoom() {
    checker_.expect_to_complete(VmName{"easy"});
    world_.run_for(10s);
    write_vm("lodger", "owner: 'host-2'");
    write_vm("easy", "owner: 'host-0' attempt { number: 1 migration: 'm' destination: 'host-1' }");
    report("RUNNING");
    write(control::keys::kCordon + "d", parse<cluster::CordonRecord>("hosts: 'host-1'"));
    write_vm("easy", "owner: 'host-0'");
    report("RUNNING");
  }

  void free_the_slot() { write_vm("lodger", "owner: 'host-0'"); }
  void undrain() { write(control::keys::kCordon + "d", cluster::CordonRecord{}); }
  void leave_only_an_absent_host(int slots) {
    write(control::keys::kCordon + "e", parse<cluster::CordonRecord>("hosts: 'host-2'"));
    write(control::keys::kHost + "absent",
          parse<cluster::HostRecord>(
              fmt::format("spec {{ name: 'absent' vm_slots: {} }} run: 1 unreachable: true", slots)));
  }
  void wait(Duration time) { world_.run_for(time); }
  const std::optional<std::string>& violation() const { return world_.log.violation(); }

  void report(const std::string& state) {
    const std::string text = fmt::format(
        "migration {{ name: 'm' vm: 'easy' source: 'host-0' destination: 'host-1' state: {} "
        "settings {{ deadline_ms: 60000 }} failure {{ reason: REASON_NO_CAPACITY detail: 'no room' }} }}",
        state);
    write(control::keys::kMigration + "m", parse<cluster::MigrationRecord>(text));
  }

 private:
  void write_vm(const std::string& name, const std::string& fields) {
    write(control::keys::kVm + name, parse<cluster::VmRecord>(fmt::format("name: '{}' {}", name, fields)));
  }

  void write(const std::string& key, const google::protobuf::Message& record) {
    const store::Entry entry{.key = key, .value = record.SerializeAsString()};
    world_.store.on_write(key, &entry);
  }

  World world_{{.hosts = {3, {.link = Rate::of(1_MiB, 1s), .slots = 1}}}, /*seed=*/1};
  MigrationChecker checker_{world_};
};

TEST_F(WantOfRoom, ExcusesWaitingForAHostThatIsAwayOnlyUntilAnotherHasRoom) {
  leave_only_an_absent_host(/*slots=*/1);
  wait(20s);
  EXPECT_EQ(violation(), std::nullopt);
  undrain();
  wait(20s);
  EXPECT_THAT(violation(), Optional(StartsWith("progress")));
}

TEST_F(WantOfRoom, DoesNotExcuseWaitingForAnAbsentHostWithNoSlots) {
  leave_only_an_absent_host(/*slots=*/0);
  wait(20s);
  EXPECT_THAT(violation(), Optional(StartsWith("progress")));
}

TEST_F(WantOfRoom, ExcusesWaitingAndThenFailing) {
  wait(20s);
  report("FAILED");
  EXPECT_EQ(violation(), std::nullopt);
}

TEST_F(WantOfRoom, ExcusesAFailureThatCrossedAnUndrainHoweverLongItsCleanupTakes) {
  undrain();
  wait(20ms);
  report("CLEANING_UP");
  wait(1s);
  report("FAILED");
  EXPECT_EQ(violation(), std::nullopt);
}

TEST_F(WantOfRoom, DoesNotExcuseWaitingOnceASlotIsFree) {
  free_the_slot();
  wait(7s);
  EXPECT_THAT(violation(), Optional(StartsWith("progress")));
}

TEST_F(WantOfRoom, DoesNotExcuseWaitingAfterAnUndrain) {
  undrain();
  wait(7s);
  EXPECT_THAT(violation(), Optional(StartsWith("progress")));
}

TEST_F(WantOfRoom, DoesNotExcuseFailingOnceASlotIsFree) {
  free_the_slot();
  wait(300ms);
  report("FAILED");
  EXPECT_THAT(violation(), Optional(StartsWith("expectation")));
}

TEST_F(WantOfRoom, DoesNotExcuseFailingAfterAnUndrain) {
  undrain();
  wait(300ms);
  report("FAILED");
  EXPECT_THAT(violation(), Optional(StartsWith("expectation")));
}

}  // namespace
}  // namespace baton::simulator
