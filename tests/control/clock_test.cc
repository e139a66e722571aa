// Deadlines, retention, order and counts, while controllers' wall clocks are wrong and controllers come and go.
#include "control/state/keys.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using v1::Migration;

// The parameter is how far the wall clock of the controller that does not plan is ahead.
class ClockTest : public Rig, public testing::WithParamInterface<Duration> {
 protected:
  void SetUp() override {
    for (int i = 0; i < 2; ++i) start_controller(kOptions);
    wait(2s);
    other_than(planner()).wall_error = GetParam();
    for (const char* name : {"a", "b"}) add_host(name);
    add_vm("vm", "a");
  }

  void kill_planner() {
    Node& lost = planner();
    asked = &other_than(lost);
    lost.kill();
  }
  // Its source never ends it, so the planner does, 15 s after its deadline.
  std::string start_neglected_migration() { return migrate("vm", "settings { deadline_ms: 20000 }"); }
  bool is_kept(const std::string& name) { return call(&Api::get_migration, named(name)).ok(); }

  inline static const Options kOptions{.keep_finished = 60s, .keep_receipts = 120s};
};

INSTANTIATE_TEST_SUITE_P(AheadAndBehind, ClockTest, testing::Values<Duration>(72h, -72h));

TEST_P(ClockTest, ATakeoverNeitherStretchesADeadlineNorCutsItShort) {
  const std::string name = start_neglected_migration();
  wait(10s);
  kill_planner();
  wait(24500ms);
  EXPECT_EQ(migration(name).state(), Migration::RUNNING);
  wait(1s);
  const Migration over = migration(name);
  EXPECT_EQ(over.failure().reason(), v1::REASON_DEADLINE);
  EXPECT_NEAR(over.finished_at() - over.started_at(), 35'000, 100);
}

TEST_P(ClockTest, RestartsOfEveryControllerStretchADeadlineOnlyByTheirLength) {
  const std::string name = start_neglected_migration();
  other_than(planner()).kill();
  // Of each 5 s, a controller runs for 4, and its last reading is up to 300 ms old when it dies. So 35 s have not
  // passed by the seventh restart, and have been counted by the tenth.
  for (int restart = 0; restart < 10; ++restart) {
    wait(4s);
    EXPECT_TRUE(restart > 6 || migration(name).state() == Migration::RUNNING) << restart;
    Options options = kOptions;
    options.name = planner().name;
    planner().kill();
    wait(1s);
    asked = &start_controller(options);
    asked->wall_error = GetParam() * restart;
  }
  EXPECT_EQ(migration(name).state(), Migration::FAILED);
}

TEST_P(ClockTest, ANewPlannerTellsHostsAMigrationsTrueAge) {
  const std::string name = start_neglected_migration();
  wait(5s);
  kill_planner();
  wait(5s);
  call(&Api::update_migration, named(name) + "settings { pause_budget_ms: 200 }").value();
  wait(30ms);
  EXPECT_NEAR(host("a").views.at("vm").migration_age_ms(), 10'030, 50);
}

TEST_P(ClockTest, RecordsAreKeptForTheirTimeAndNoLonger) {
  asked = &other_than(planner());
  const std::string name = migrate("vm");
  complete("vm");
  planner().wall_error = -GetParam();
  wait(30s);
  kill_planner();
  wait(29s);
  EXPECT_TRUE(is_kept(name));
  wait(3s);
  EXPECT_FALSE(is_kept(name));
  wait(56s);
  EXPECT_EQ(call(&Api::list_audit, "")->entries_size(), 2);
  wait(4s);
  EXPECT_EQ(call(&Api::list_audit, "")->entries_size(), 0);
}

TEST_P(ClockTest, ListsAndTheAuditTrailAreInTheOrderOfTheCalls) {
  std::vector<std::string> names;
  for (int i = 0; i < 4; ++i) {
    asked = &other_than(*asked);
    names.push_back(migrate("vm"));
    complete("vm");
  }
  const auto listed = call(&Api::list_migrations, "").value();
  const auto audit = call(&Api::list_audit, "").value();
  for (int i = 0; i < 4; ++i) {
    EXPECT_EQ(listed.migrations(i).name(), names[i]);
    EXPECT_EQ(audit.entries(3 - i).subject(), names[i] + " of vm");
  }
}

TEST_P(ClockTest, ADrainCountsOnlyWhatMovedAfterItBegan) {
  for (Node& node : nodes) {
    asked = &node;
    for (int i = 0; i < 2; ++i) {
      migrate("vm");
      complete("vm");
    }
  }
  add_vm("second", "a");
  asked = &other_than(planner());
  migrate("vm");
  complete("vm");
  const std::string name = start_drain("selector { hosts: 'a' }");
  complete_all();
  wait(1s);
  EXPECT_EQ(drain(name).vms_total(), 1);
  EXPECT_EQ(drain(name).vms_moved(), 1);
}

TEST_P(ClockTest, AControllerReportsHowFarItsWallClockIsFromThePlanners) {
  EXPECT_NEAR(to_seconds(planner().controller.stats().wall_skew), 0, 0.1);
  EXPECT_NEAR(to_seconds(other_than(planner()).controller.stats().wall_skew), to_seconds(GetParam()), 0.1);
}

// The paused planner has counted the minute in which no other controller ran, and its successor has not.
TEST_P(ClockTest, APlannerThatWakesWithALaterClockCutsNoDeadlineShort) {
  Node& sleeper = planner();
  other_than(sleeper).kill();
  sleeper.pause();
  wait(60s);
  asked = &start_controller(kOptions);
  wait(15s);
  const std::string name = start_neglected_migration();
  sleeper.resume();
  wait(2s);
  kill_planner();
  wait(30s);
  EXPECT_EQ(migration(name).state(), Migration::RUNNING);
}

TEST_F(Rig, NewRecordsFollowThoseThatWereRestoredFromAStoreWithHigherRevisions) {
  const auto restored = parse<cluster::MigrationRecord>(
      "migration { name: 'm-0000010000000000' vm: 'gone' source: 'a' destination: 'b' state: COMPLETED } "
      "created { order: 0x10000000000 } finished { order: 0x10000500000 }");
  const auto client = store.connect();
  client->commit({.puts = {{keys::kMigration + restored.migration().name(), restored.SerializeAsString()}}},
                 [](const auto&) {});
  wait(1s);
  start_controllers(2);
  for (const char* name : {"a", "b"}) add_host(name);
  add_vm("vm", "a");
  asked = &other_than(planner());
  const std::string name = start_drain("selector { hosts: 'a' }");
  complete_all();
  wait(1s);
  EXPECT_EQ(drain(name).vms_total(), 1);
  EXPECT_EQ(drain(name).vms_moved(), 1);
  EXPECT_EQ(call(&Api::list_migrations, "")->migrations(0).name(), restored.migration().name());
}

// A write of unknown outcome may commit much later, and its planner's term lasts until another takes over.
TEST_F(Rig, AReadingThatReachesTheStoreLateDoesNotSetClusterTimeBack) {
  Node& first = start_controller();
  wait(2s);
  std::optional<store::Transaction> delayed;
  store.on_sent = [&](const store::Transaction& sent) {
    if (!delayed && std::ranges::count(sent.puts, keys::kClock, &store::Entry::key) > 0) delayed = sent;
  };
  wait(10s);
  store.on_sent = {};
  first.kill();
  store.write(delayed.value());
  start_controller();
  wait(3s);

  cluster::ClockReading reading;
  reading.ParseFromString(store.entries().at(keys::kClock).value);
  EXPECT_EQ(reading.generation(), 2);
  EXPECT_GT(reading.cluster_ms(), 12'000);
}

TEST_F(Rig, ClusterTimeRunsOnInAStoreThatIsYearsOld) {
  cluster::ClockReading reading;
  reading.set_generation(7);
  reading.set_cluster_ms(to_ms(std::chrono::years{20}));
  const auto client = store.connect();
  client->commit({.puts = {{keys::kClock, reading.SerializeAsString()}}}, [](const auto&) {});
  wait(1s);
  start_controller();
  wait(10s);
  cluster::ClockReading later;
  later.ParseFromString(store.entries().at(keys::kClock).value);
  EXPECT_EQ(later.generation(), 8);
  EXPECT_NEAR(later.cluster_ms() - reading.cluster_ms(), 9'850, 200);
}

}  // namespace
}  // namespace baton::control
