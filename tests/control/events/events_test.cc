// Which events are recorded, and how they are read.
#include <fmt/core.h>

#include "baton/fencing.pb.h"
#include "control/state/keys.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

class EventsTest : public Rig {
 protected:
  void SetUp() override {
    start_controller();
    for (const char* name : {"a", "b", "c"}) add_host(name);
    add_vm("vm", "a");
    wait(1s);
    report(cluster::Change::STARTED);
  }

  void report(cluster::Change::Kind kind) {
    host("a").change("vm", kind);
    wait(1s);
  }
  int crashes() { return call(&Api::list_events, "filter { kinds: VM_CRASHED }")->events_size(); }
  absl::StatusOr<v1::ListEventsResponse> one_after(const std::string& token) {
    return call(&Api::list_events, fmt::format("page {{ size: 1 token: '{}' }}", token));
  }
  void move_horizon_to(const v1::FleetEvent& event) {
    cluster::EventHorizon horizon;
    horizon.set_others(event.cursor());
    store.write({.puts = {{keys::kEventHorizon, horizon.SerializeAsString()}}});
    wait(1s);
  }
};

TEST_F(EventsTest, ACrashIsRecordedOnceThoughTheRestartMustWait) {
  report(cluster::Change::STOPPED);
  EXPECT_EQ(crashes(), 1);
  report(cluster::Change::RECOVER);
  EXPECT_EQ(crashes(), 1);
}

TEST_F(EventsTest, AVmThatMayOnlyBePausedHasCrashedOnceItsProcessIsReplaced) {
  migrate("vm");
  fail("vm", v1::REASON_PEER_LOST, false);
  report(cluster::Change::STOPPED);
  EXPECT_EQ(crashes(), 0);
  report(cluster::Change::RECOVER);
  EXPECT_EQ(crashes(), 1);
}

TEST_F(EventsTest, OnlyANewProcessIsARestart) {
  const auto restarts = [this] { return call(&Api::list_events, "filter { kinds: VM_RESTARTED }")->events_size(); };
  report(cluster::Change::RECOVER);
  report(cluster::Change::STARTED);
  EXPECT_EQ(restarts(), 1);
  report(cluster::Change::STOPPED);
  report(cluster::Change::STARTED);
  EXPECT_EQ(restarts(), 1);
  report(cluster::Change::RECOVER);
  report(cluster::Change::STARTED);
  EXPECT_EQ(restarts(), 2);
}

TEST_F(EventsTest, EachHaltOfAGuestIsRecordedOnceAndSoIsItsEnd) {
  for (const char* cause : {"NONE", "STORAGE_FULL", "STORAGE_FULL", "NONE", "NONE", "STORAGE_FULL", "PANICKED"}) {
    report_progress("vm", "", fmt::format("halt {{ cause: {} }}", cause));
    wait(3s);
  }
  using Event = v1::FleetEvent;
  const auto listed = call(&Api::list_events, "filter { kinds: [VM_PAUSED, VM_HALTED, VM_RESUMED] }");
  std::vector<Event::Kind> kinds;
  for (const Event& event : listed->events()) kinds.push_back(event.kind());
  EXPECT_THAT(kinds, testing::ElementsAre(Event::VM_PAUSED, Event::VM_RESUMED, Event::VM_PAUSED, Event::VM_HALTED));
}

TEST_F(EventsTest, AReadFromTheBeginningIsRefusedOnlyIfEventsAreErasedAheadOfIt) {
  const auto all = call(&Api::list_events, "").value().events();
  ASSERT_GE(all.size(), 3);
  move_horizon_to(all[1]);
  const std::string token = one_after("")->next_page_token();
  EXPECT_TRUE(one_after(token).ok());
  EXPECT_THAT(one_after(all[0].cursor()), Fails(absl::StatusCode::kOutOfRange));
  move_horizon_to(all[2]);
  EXPECT_THAT(one_after(token), Fails(absl::StatusCode::kOutOfRange));
}

}  // namespace
}  // namespace baton::control
