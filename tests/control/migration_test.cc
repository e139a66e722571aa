// The course of one migration: retries, cleanup, withdrawal and fencing.
#include <fmt/format.h>

#include "control/state/keys.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

using cluster::Attempt;
using cluster::Change;
using testing::HasSubstr;
using v1::Migration;

class MigrationTest : public Rig {
 protected:
  void SetUp() override {
    start_controller();
    for (const char* name : {"a", "b", "c"}) add_host(name);
    add_vm("vm", "a");
    wait(7s);  // A controller that has just started calls nobody unreachable.
  }

  std::string destination() const { return record("vm").attempt().destination(); }
  void fence(const std::string& name) {
    Rig::fence(name);
    wait(100ms);
  }
  void cordon_armed_destination() {
    const auto cordon = call(&Api::cordon_hosts, "selector { hosts: '" + destination() + "' } reason: 'x'");
    ASSERT_TRUE(cordon.status().GetPayload(kPending)) << cordon.status();
  }
  // Fails each attempt as soon as it is open, until the migration is over.
  Migration fail_until_over(const std::string& name, v1::Reason reason) {
    for (int i = 0; i < 2000 && migration(name).state() != Migration::FAILED; ++i) {
      record("vm").has_attempt() ? fail("vm", reason, /*retry=*/true) : wait(50ms);
    }
    return migration(name);
  }
};

TEST_F(MigrationTest, ItReleasesItsVmWhileItWaitsForADestinationThatIsAway) {
  const std::string first = migrate("vm", "destination: 'b'");
  host("b").go_silent();
  host("b").releases = false;
  fail("vm", v1::REASON_STALLED, /*retry=*/false);
  wait(15s);
  const std::string second = migrate("vm");
  EXPECT_THAT(call(&Api::cancel_migration, named(first)), Fails(absl::StatusCode::kFailedPrecondition));
  complete("vm");
  EXPECT_EQ(migration(second).state(), Migration::COMPLETED);
  ASSERT_TRUE(call(&Api::delete_vm, named("vm")).ok());
  wait(5s);
  EXPECT_EQ(migration(first).state(), Migration::CLEANING_UP);
  EXPECT_THAT(migration(first).waiting_for(), HasSubstr("waiting for b to clean up"));
  EXPECT_EQ(call(&Api::get_host, named("c"))->vms(), 0);

  fence("b");
  wait(1s);
  EXPECT_EQ(migration(first).state(), Migration::FAILED);
  EXPECT_THAT(call(&Api::get_vm, named("vm")), Fails(absl::StatusCode::kNotFound));
}

TEST_F(MigrationTest, ALowMeasuredRateDoesNotMakeAnAttemptToACordonedHostTheLast) {
  host("a").backlog.set_bytes_per_s(1000);
  migrate("vm", "settings { deadline_ms: 600000 }");
  wait(10s);
  report_progress("vm", "total_bytes: 600000 tally { sent_bytes: 1 } left_bytes: 590000");
  arm("vm");
  wait(1s);
  cordon_armed_destination();
  wait(100ms);
  EXPECT_TRUE(record("vm").attempt().unwanted_ending().retry());
}

TEST_F(MigrationTest, AnAttemptToACordonedHostIsTheLastIfThereIsNoTimeForAnotherLikeIt) {
  call(&Api::set_host_bandwidth, "selector { hosts: 'a' } bandwidth { cap_bytes_per_s: 1000000 }").value();
  for (const auto& [left, is_retried] : {std::pair{"590000000", false}, {"200000000", true}}) {
    const std::string name = migrate("vm", "settings { deadline_ms: 600000 }");
    wait(10s);
    report_progress("vm", std::string("total_bytes: 600000000 tally { sent_bytes: 1 } left_bytes: ") + left);
    arm("vm");
    wait(1s);
    cordon_armed_destination();
    wait(100ms);
    const Attempt attempt = record("vm").attempt();
    EXPECT_TRUE(attempt.unwanted());
    EXPECT_EQ(attempt.unwanted_ending().retry(), is_retried);
    fail("vm", v1::REASON_NO_CAPACITY, /*retry=*/false);
    wait(1s);
  }
}

TEST_F(MigrationTest, OneToAHostThatHasYetToCleanUpSaysSo) {
  host("a").releases = false;
  migrate("vm", "destination: 'b'");
  complete("vm");
  const std::string back = migrate("vm", "destination: 'a'");
  EXPECT_EQ(migration(back).waiting_for(), "waiting for host a to clean up after an earlier attempt");
}

TEST_F(MigrationTest, BothHostsAreToldOfAnAttemptWithEverythingFilledIn) {
  migrate("vm", "destination: 'b' settings { deadline_ms: 5000 }");
  for (const char* name : {"a", "b"}) {
    const Attempt attempt = host(name).views.at("vm").record().attempt();
    EXPECT_EQ(attempt.destination_address(), "b:1");
    EXPECT_EQ(attempt.source_run(), host("a").run);
    EXPECT_EQ(attempt.destination_run(), host("b").run);
    EXPECT_EQ(attempt.settings().deadline_ms(), 5000);
    EXPECT_EQ(attempt.settings().pause_budget_ms(), 300);
  }
  EXPECT_TRUE(host("c").views.empty());
}

TEST_F(MigrationTest, ItCompletesOnTheClaimAndTakesTheSourcesTallyLater) {
  const std::string name = migrate("vm");
  host("a").releases = false;
  arm("vm");
  EXPECT_EQ(migration(name).state(), Migration::RUNNING);
  complete("vm");
  EXPECT_EQ(migration(name).state(), Migration::COMPLETED);
  host("a").change("vm", Change::RELEASE, parse<cluster::Ending>("tally { sent_bytes: 42 }"));
  wait(50ms);
  EXPECT_EQ(migration(name).tally().sent_bytes(), 42);
}

TEST_F(MigrationTest, ItIsCountedOnceThoughItsPlannerIsCutOffAsItCountsIt) {
  Node& first = planner();
  Node& second = start_controller();
  int counted = 0;
  first.on_counted = [&](const Migration&) {
    ++counted;
    first.store->set_cut_off(true);
  };
  second.on_counted = [&](const Migration&) { ++counted; };
  const std::string name = migrate("vm");
  host("a").releases = false;
  complete("vm");
  host("a").change("vm", Change::RELEASE, parse<cluster::Ending>("tally { sent_bytes: 42 }"));
  wait(30s);
  ASSERT_EQ(&planner(), &second);
  EXPECT_EQ(counted, 1);
}

TEST_F(MigrationTest, AFailureIsCountedOnceThoughItsPlannerIsFrozenAsItEndsIt) {
  Node& first = planner();
  Node& second = start_controller();
  int counted = 0;
  first.on_counted = second.on_counted = [&](const Migration&) { ++counted; };
  asked = &second;
  const std::string name = migrate("vm");
  bool is_frozen = false;
  store.on_sent = [&](const store::Transaction& transaction) {
    for (const store::Entry& put : transaction.puts) {
      cluster::MigrationRecord record;
      if (put.key != keys::kMigration + name || !record.ParseFromString(put.value) || !record.has_finished()) continue;
      if (std::exchange(is_frozen, true)) continue;
      first.store->set_cut_off(true);
      first.pause();
    }
  };
  fail("vm", v1::REASON_STALLED, /*retry=*/false);
  wait(30s);
  ASSERT_EQ(&planner(), &second);
  ASSERT_EQ(counted, 1);
  store.on_sent = nullptr;
  first.store->set_cut_off(false);
  wait(1s);
  first.resume();
  wait(30s);
  EXPECT_EQ(counted, 1);
}

TEST_F(MigrationTest, WhatItsGuestLostIsKnownAsSoonAsItCompletes) {
  const std::string drained = start_drain("selector { hosts: 'a' }");
  wait(1s);
  const std::string name = record("vm").migration();
  host("a").releases = false;
  report_progress("vm", "tally { sent_bytes: 1 guest_lost_us: 100 }");
  wait(1s);
  arm("vm");
  host(destination())
      .change("vm", Change::CLAIM,
              parse<cluster::Ending>("destination_pause_us: 28000 claimed_guest_lost_us: 4900000"));
  wait(1s);
  ASSERT_EQ(migration(name).state(), Migration::COMPLETED);
  EXPECT_EQ(migration(name).tally().guest_lost_us(), 4'900'000);
  EXPECT_EQ(drain(drained).most_guest_loss_us(), 4'928'000);
  EXPECT_EQ(drain(drained).most_guest_loss_vm(), "vm");
}

TEST_F(MigrationTest, ItsDrainSaysThatItsPathIsBlocked) {
  const std::string drained = start_drain("selector { hosts: 'a' }");
  wait(1s);
  report_progress("vm", "path_is_blocked: true waiting_for: 'no state reaches b'");
  wait(1s);
  EXPECT_EQ(drain(drained).waiting_for(), "VM vm: no state reaches b");
}

TEST_F(MigrationTest, ItFailsOnlyOnceBothHostsAreClean) {
  const std::string name = migrate("vm", "destination: 'b'");
  host("b").releases = false;
  fail("vm", v1::REASON_STALLED, /*retry=*/false);
  wait(5s);
  EXPECT_EQ(migration(name).state(), Migration::CLEANING_UP);
  EXPECT_THAT(migration(name).waiting_for(), HasSubstr("b to clean up"));
  EXPECT_EQ(call(&Api::get_host, named("b"))->reserved_slots(), 1);
  EXPECT_THAT(call(&Api::update_migration, named(name) + "settings { pause_budget_ms: 100 }"),
              Fails(absl::StatusCode::kFailedPrecondition));
  host("b").release_leftovers();
  wait(50ms);
  EXPECT_EQ(migration(name).state(), Migration::FAILED);
  EXPECT_EQ(migration(name).failure().reason(), v1::REASON_STALLED);
}

TEST_F(MigrationTest, AnEarlierMigrationsLeftoverDoesNotHoldUpAFailure) {
  migrate("vm", "destination: 'b'");
  host("a").releases = false;
  complete("vm");
  const std::string name = migrate("vm");
  EXPECT_EQ(destination(), "c");
  fail("vm", v1::REASON_STALLED, /*retry=*/false);
  wait(50ms);
  EXPECT_EQ(migration(name).state(), Migration::FAILED);
}

TEST_F(MigrationTest, AnUnreachableDestinationDoesNotPinTheVm) {
  const std::string name = migrate("vm");
  const std::string first = destination();
  host(first).go_silent();
  wait(6s);
  EXPECT_EQ(call(&Api::get_host, named(first))->state(), v1::Host::UNREACHABLE);
  ASSERT_TRUE(record("vm").has_attempt());
  EXPECT_NE(destination(), first);
  complete("vm");
  EXPECT_EQ(migration(name).state(), Migration::COMPLETED);
  EXPECT_EQ(migration(name).attempts(), 2);
}

TEST_F(MigrationTest, AnAttemptThatIsCopyingOutlastsADestinationsAbsenceButIsNotArmedDuringIt) {
  const std::string name = migrate("vm", "settings { deadline_ms: 60000 }");
  report_progress("vm", "phase: PHASE_PRECOPY");
  host(destination()).go_silent();
  wait(15s);
  ASSERT_EQ(call(&Api::get_host, named(destination()))->state(), v1::Host::UNREACHABLE);
  EXPECT_THAT(migration(name).waiting_for(), HasSubstr(destination() + ", which is unreachable"));
  arm("vm");
  EXPECT_EQ(record("vm").attempt().state(), Attempt::OPEN);
  host(destination()).speak_again();
  wait(1s);
  complete("vm");
  EXPECT_EQ(migration(name).state(), Migration::COMPLETED);
  EXPECT_EQ(migration(name).attempts(), 1);
}

TEST_F(MigrationTest, ADestinationThatOnlyItsSourceCanReachIsLeftAfterAThirdOfTheDeadline) {
  migrate("vm", "settings { deadline_ms: 60000 }");
  report_progress("vm", "phase: PHASE_PRECOPY");
  const std::string first = destination();
  host(first).go_silent();
  wait(26s);
  ASSERT_TRUE(record("vm").has_attempt());
  EXPECT_NE(destination(), first);
}

TEST_F(MigrationTest, AnAttemptWhoseSourceIsGoneGivesUpItsDestinationsSlot) {
  migrate("vm", "destination: 'b' settings { deadline_ms: 60000 }");
  host("a").go_silent();
  wait(26s);
  EXPECT_EQ(call(&Api::get_host, named("b"))->reserved_slots(), 0);
}

TEST_F(MigrationTest, ARestartedHostsUnarmedAttemptIsReplaced) {
  migrate("vm");
  const uint64_t run = host("a").run;
  host("a").restart();
  wait(500ms);
  EXPECT_EQ(record("vm").attempt().source_run(), run + 1);
}

TEST_F(MigrationTest, NothingButAFenceClosesAnArmedAttempt) {
  const std::string name = migrate("vm", "destination: 'b' settings { deadline_ms: 1000 }");
  arm("vm");
  host("a").go_silent();
  host("b").go_silent();
  ASSERT_TRUE(call(&Api::cancel_migration, named(name)).status().GetPayload(kPending));
  wait(60s);
  EXPECT_EQ(record("vm").attempt().state(), Attempt::ARMED);
  EXPECT_TRUE(migration(name).in_doubt());

  fence("a");
  EXPECT_EQ(record("vm").attempt().state(), Attempt::ASKED);
  EXPECT_THAT(migration(name).waiting_for(), HasSubstr("baton host fence b"));
  fence("b");
  EXPECT_EQ(record("vm").owner(), "c");
  EXPECT_EQ(migration(name).state(), Migration::FAILED);
}

TEST_F(MigrationTest, ADestinationMayStillClaimFromAFencedSource) {
  const std::string name = migrate("vm", "destination: 'b'");
  arm("vm");
  fence("a");
  host("b").change("vm", Change::CLAIM);
  wait(100ms);
  EXPECT_EQ(migration(name).state(), Migration::COMPLETED);
  EXPECT_TRUE(record("vm").leftovers().empty());
}

TEST_F(MigrationTest, ADeletedVmKeepsItsNameWhileItsOldHostMayHoldACopy) {
  host("a").releases = false;
  migrate("vm", "destination: 'b'");
  complete("vm");
  call(&Api::delete_vm, named("vm")).value();
  wait(1s);
  fence("b");
  EXPECT_THAT(call(&Api::get_vm, named("vm"))->waiting_for(), HasSubstr("baton host fence a"));
  host("a").release_leftovers();
  wait(100ms);
  EXPECT_THAT(call(&Api::get_vm, named("vm")), Fails(absl::StatusCode::kNotFound));
}

TEST_F(MigrationTest, AFencedHostIsToldSoAndMayReturnAsANewRun) {
  const std::string fenced_run = fmt::format("run: {}", host("a").run);
  fence("a");
  host("a").speak_again();
  wait(1s);
  ASSERT_TRUE(host("a").superseded);
  EXPECT_TRUE(host("a").superseded->fenced());
  EXPECT_NE(record("vm").owner(), "a");
  host("a").restart();
  wait(500ms);
  EXPECT_EQ(call(&Api::get_host, named("a"))->state(), v1::Host::UP);
  EXPECT_THAT(call(&Api::fence_host, named("a") + fenced_run), Fails(absl::StatusCode::kFailedPrecondition));
}

TEST_F(MigrationTest, OneThatIsQueuedOnADeadHostFollowsItsVmAfterTheFence) {
  host("a").go_silent();
  wait(6s);
  const std::string name = migrate("vm", "destination: 'b'");
  fence("a");
  complete_all();
  EXPECT_EQ(migration(name).state(), Migration::COMPLETED);
  EXPECT_EQ(migration(name).source(), "c");
}

TEST_F(MigrationTest, CancelAndNewSettingsReachTheAttempt) {
  const std::string name = migrate("vm");
  call(&Api::update_migration, named(name) + "settings { pause_budget_ms: 100 }").value();
  EXPECT_EQ(record("vm").attempt().settings().pause_budget_ms(), 100);
  EXPECT_EQ(record("vm").attempt().settings().deadline_ms(), 120'000);
  call(&Api::cancel_migration, named(name)).value();
  EXPECT_TRUE(record("vm").attempt().cancel());
  fail("vm", v1::REASON_PEER_LOST, /*retry=*/true);
  wait(100ms);
  EXPECT_EQ(migration(name).state(), Migration::FAILED);
  EXPECT_EQ(migration(name).failure().reason(), v1::REASON_CANCELLED);
}

TEST_F(MigrationTest, HowFarAFailedOneGotOutlivesItsTimeline) {
  const auto fail_part_way = [&] {
    std::string name = migrate("vm");
    report_progress("vm", "total_bytes: 100 left_bytes: 25");
    wait(300ms);
    fail("vm", v1::REASON_STALLED, /*retry=*/false);
    wait(300ms);
    return name;
  };
  const std::string first = fail_part_way();
  for (int later = 0; later < 2001; ++later) fail_part_way();
  EXPECT_EQ(migration(first).timeline().samples_size(), 0);
  EXPECT_EQ(migration(first).percent_done(), 75);
}

TEST_F(MigrationTest, UnknownFieldsInNewSettingsDoNotGrowTheRecord) {
  const std::string name = migrate("vm");
  auto request =
      parse<v1::UpdateMigrationRequest>(named(name) + etag_of_cluster() + "settings { pause_budget_ms: 100 }");
  v1::Settings& settings = *request.mutable_settings();
  settings.GetReflection()->MutableUnknownFields(&settings)->AddLengthDelimited(1000, std::string(1 << 20, 'x'));
  asked->controller.api().update_migration(kCaller, request, [](const auto& updated) { EXPECT_TRUE(updated.ok()); });
  wait(1s);
  EXPECT_EQ(record("vm").attempt().settings().pause_budget_ms(), 100);
  EXPECT_LT(record("vm").ByteSizeLong(), 1024);
}

TEST_F(MigrationTest, AChecksumFailureIsRetriedAFewTimes) {
  const Migration over = fail_until_over(migrate("vm"), v1::REASON_CHECKSUM);
  EXPECT_EQ(over.failure().reason(), v1::REASON_CHECKSUM);
  EXPECT_EQ(over.attempts(), 4);
}

TEST_F(MigrationTest, DevicesThatKeepRefusingTheStateAreNotTriedUntilTheDeadline) {
  const Migration over = fail_until_over(migrate("vm"), v1::REASON_DEVICE);
  EXPECT_EQ(over.failure().reason(), v1::REASON_DEVICE);
  EXPECT_EQ(over.attempts(), 5);
}

TEST_F(MigrationTest, LegacyRegrowthIsRetriedForHalfTheDeadline) {
  const Migration over = fail_until_over(migrate("vm", "settings { deadline_ms: 20000 }"), v1::REASON_LEGACY_REGROWTH);
  EXPECT_EQ(over.failure().reason(), v1::REASON_LEGACY_REGROWTH);
  EXPECT_NEAR(over.finished_at() - over.started_at(), 10'350, 350);
  EXPECT_GT(over.attempts(), 20);
}

TEST_F(MigrationTest, DestinationsThatProveIncompatibleAreNotTriedUntilTheDeadline) {
  const Migration over = fail_until_over(migrate("vm"), v1::REASON_INCOMPATIBLE);
  EXPECT_EQ(over.failure().reason(), v1::REASON_INCOMPATIBLE);
  EXPECT_GT(over.attempts(), 1);
  EXPECT_LT(over.attempts(), 6);
}

TEST_F(MigrationTest, ALostPeerIsRetriedUntilTheDeadline) {
  const Migration over = fail_until_over(migrate("vm", "settings { deadline_ms: 20000 }"), v1::REASON_PEER_LOST);
  EXPECT_EQ(over.failure().reason(), v1::REASON_PEER_LOST);
  EXPECT_NEAR(over.finished_at() - over.started_at(), 20'050, 50);
}

TEST_F(MigrationTest, ADrainOfItsDestinationWithdrawsAnAttemptThatHasTimeToStartAgain) {
  migrate("vm");
  const std::string first = destination();
  wait(3s);
  start_drain("selector { hosts: '" + first + "' }");
  wait(500ms);
  EXPECT_EQ(destination(), first == "b" ? "c" : "b");
}

TEST_F(MigrationTest, ACordonKeepsOffAVmThatHasLittleTimeToStartAgain) {
  const std::string name = migrate("vm", "settings { deadline_ms: 10000 }");
  const std::string cordoned = destination();
  wait(3s);
  call(&Api::cordon_hosts, "selector { hosts: '" + cordoned + "' } reason: 'test'").value();
  wait(1s);
  complete_all();
  EXPECT_EQ(migration(name).state(), Migration::COMPLETED);
  EXPECT_NE(record("vm").owner(), cordoned);
}

TEST_F(MigrationTest, OneThatHasNoTimeToStartAgainFailsAtOnceAndNamesTheCordon) {
  const std::string name = migrate("vm", "settings { deadline_ms: 10000 }");
  const std::string cordoned = destination();
  wait(7s);
  start_drain("selector { hosts: '" + cordoned + "' }");
  wait(1s);
  EXPECT_EQ(migration(name).state(), Migration::FAILED);
  EXPECT_THAT(migration(name).failure().detail(), testing::HasSubstr(cordoned + " was cordoned"));
  EXPECT_EQ(record("vm").owner(), "a");
}

TEST_F(MigrationTest, ADrainGivesThatVmAnotherMigrationWithAWholeDeadline) {
  const std::string name = start_drain("selector { hosts: 'a' } settings { deadline_ms: 10000 }");
  const std::string cordoned = destination();
  wait(7s);
  call(&Api::cordon_hosts, "selector { hosts: '" + cordoned + "' } reason: 'test'").value();
  wait(6s);
  complete_all();
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
  EXPECT_NE(record("vm").owner(), cordoned);
  EXPECT_EQ(call(&Api::list_migrations, "")->migrations_size(), 2);
}

TEST_F(MigrationTest, AnAttemptThatItsSourceIgnoresIsWithdrawnWellPastTheDeadline) {
  const std::string name = migrate("vm", "settings { deadline_ms: 1000 }");
  wait(20s);
  EXPECT_EQ(migration(name).state(), Migration::FAILED);
  EXPECT_EQ(migration(name).failure().reason(), v1::REASON_DEADLINE);
}

TEST_F(MigrationTest, OnlyTheOwnersEpochAppendsAndRecoveryReadsTheJournal) {
  const auto append = [&](const char* name, uint64_t epoch, const std::string& entry) {
    host(name).send(parse<cluster::HostMessage>("append { vm: 'vm' append { epoch: " + std::to_string(epoch) +
                                                " entry { " + entry + " } } }"));
    wait(20ms);
    return std::pair{host(name).last_append.owner(), host(name).last_append.length()};
  };
  using Answer = std::pair<bool, uint64_t>;
  const uint64_t epoch = record("vm").epoch();
  EXPECT_EQ(append("a", epoch, "to: 2 content: 'first'"), Answer(true, 2));
  EXPECT_EQ(append("a", epoch, "to: 1 content: 'repeated'"), Answer(true, 2));
  EXPECT_EQ(append("b", epoch, "from: 2 to: 3 content: 'not the owner'"), Answer(false, 2));
  EXPECT_EQ(append("a", epoch, "from: 2 to: 9 content: 'all' compacts: true"), Answer(true, 9));
  EXPECT_EQ(append("a", epoch, "from: 9 to: 10 content: 'last'"), Answer(true, 10));

  host("a").change("vm", Change::RECOVER);
  wait(20ms);
  ASSERT_EQ(host("a").last_change.journal_size(), 2);
  EXPECT_EQ(host("a").last_change.journal(0).content(), "all");
  EXPECT_EQ(host("a").last_change.journal(1).content(), "last");
  EXPECT_EQ(append("a", epoch, "from: 10 to: 11 content: 'old epoch'"), Answer(false, 10));
}

TEST_F(Rig, TheFleetsLimitKeepsMigrationsQueuedWithoutSpendingTheirDeadline) {
  start_controller({.fleet_limit = 1});
  add_host("a");
  add_host("b");
  add_vms(2, "a");
  migrate("a-vm0");
  const std::string second = migrate("a-vm1", "settings { deadline_ms: 1000 }");
  wait(5s);
  EXPECT_EQ(migration(second).state(), Migration::QUEUED);
  complete_all();
  EXPECT_EQ(migration(second).state(), Migration::COMPLETED);
}

TEST_F(MigrationTest, ItReleasesItsVmWhileItWaitsForADestinationThatIsUpAndCannotCleanUp) {
  const std::string first = migrate("vm", "destination: 'b'");
  host("b").releases = false;
  fail("vm", v1::REASON_STALLED, /*retry=*/false);
  wait(1500ms);
  const std::string second = migrate("vm");
  complete("vm");
  EXPECT_EQ(record("vm").owner(), "c");
  EXPECT_EQ(migration(second).state(), Migration::COMPLETED);
  EXPECT_EQ(migration(first).state(), Migration::CLEANING_UP);
}

TEST_F(MigrationTest, AnAbortIsRecordedBeforeItsHostsCanCloseTheAttempt) {
  const std::string name = migrate("vm");
  arm("vm");
  host("a").change("vm", Change::ABORT, parse<cluster::Ending>("failure { reason: REASON_STALLED }"));
  wait(5s);
  EXPECT_EQ(migration(name).state(), Migration::CLEANING_UP);
  EXPECT_THAT(migration(name).waiting_for(), HasSubstr("waiting for a and " + destination()));
  EXPECT_EQ(record("vm").migration(), name);
  EXPECT_THAT(call(&Api::update_migration, named(name) + "settings { deadline_ms: 600000 }"),
              Fails(absl::StatusCode::kFailedPrecondition));
  // An agent that has restarted no longer knows why the attempt ended.
  fail("vm", v1::REASON_PEER_LOST, /*retry=*/true);
  wait(1s);
  EXPECT_EQ(migration(name).state(), Migration::FAILED);
  EXPECT_EQ(migration(name).failure().reason(), v1::REASON_STALLED);
}

TEST_F(MigrationTest, PastItsDeadlineItTakesOnlySettingsThatGiveItMoreTime) {
  const std::string name = migrate("vm", "settings { deadline_ms: 5000 }");
  arm("vm");
  wait(7s);
  for (const std::string settings : {"settings { pause_budget_ms: 1000 }", "settings { deadline_ms: 6000 }"})
    EXPECT_THAT(call(&Api::update_migration, named(name) + settings), Fails(absl::StatusCode::kFailedPrecondition));
  EXPECT_TRUE(call(&Api::update_migration, named(name) + "settings { deadline_ms: 60000 }").ok());
}

TEST_F(MigrationTest, LooserSettingsBringAnotherAttemptOnlyIfTheSourceHadNotHeardOfThem) {
  const std::string name = migrate("vm");
  auto stalled = parse<cluster::Ending>("failure { reason: REASON_STALLED }");
  for (const bool has_heard : {false, true}) {
    const v1::Settings before = migration(name).settings();
    const std::string looser = fmt::format("settings {{ pause_budget_ms: {} }}", 2 * before.pause_budget_ms());
    const v1::Settings after = call(&Api::update_migration, named(name) + looser).value().settings();
    *stalled.mutable_settings() = has_heard ? after : before;
    host("a").change("vm", Change::CLOSE, stalled);
    wait(1s);
    EXPECT_EQ(migration(name).state(), has_heard ? Migration::FAILED : Migration::RUNNING);
    EXPECT_EQ(migration(name).attempts(), 2);
  }
}

TEST_F(MigrationTest, ALegacyPeerIsBlamedForAPauseOnlyIfItsTriesSpentTheAllowance) {
  for (const bool spent : {false, true}) {
    const std::string name = migrate("vm", "settings { max_guest_loss_ms: 200 }");
    auto ending = parse<cluster::Ending>(
        "failure { reason: REASON_LEGACY_REGROWTH } retry: true tally { pauses_undone: 1 guest_lost_us: 1000 }");
    host("a").change("vm", Change::CLOSE, ending);
    wait(1s);
    ending = parse<cluster::Ending>("failure { reason: REASON_PAUSE_BUDGET }");
    ending.mutable_failure()->set_advice(spent ? "allow a larger --max-guest-loss" : "allow a pause of 2 s");
    host("a").change("vm", Change::CLOSE, ending);
    wait(1s);
    EXPECT_EQ(migration(name).failure().reason(), spent ? v1::REASON_LEGACY_REGROWTH : v1::REASON_PAUSE_BUDGET);
  }
}

}  // namespace
}  // namespace baton::control
