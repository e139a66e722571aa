// The rules by which members found, join and stop the store.
#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "store/member/members.h"
#include "store/member/rules.h"

namespace baton::member {
namespace {

Report report(const std::string& name, Report::State state, bool has_leader = false) {
  Report report;
  report.set_name(name);
  report.set_state(state);
  report.set_has_leader(has_leader);
  return report;
}

Report waiting(const std::string& name, uint64_t term = 0, uint64_t index = 0) {
  Report waiting = report(name, Report::WAITING);
  waiting.set_last_term(term);
  waiting.set_last_index(index);
  return waiting;
}

Report of(const std::string& cluster_id, Report report) {
  report.set_cluster_id(cluster_id);
  return report;
}

Report allowed(Report report) {
  report.set_founding_allowed(true);
  return report;
}

const Report kLed = report("led", Report::SERVING, true);
const Report kLeaderless = report("leaderless", Report::SERVING);
const Report kJoining = report("joining", Report::JOINING);

TEST(MemberRules, TheLogWithTheHighestTermFoundsTheStoreHoweverShort) {
  EXPECT_TRUE(should_found(waiting("c", 3, 10), {waiting("a", 2, 99), waiting("b", 3, 9)}));
  EXPECT_FALSE(should_found(waiting("a", 2, 99), {waiting("b", 3, 9), waiting("c", 3, 10)}));
}

TEST(MemberRules, TheOthersMayServeUnlessTooManyAreKnownToRunNoEtcd) {
  EXPECT_TRUE(others_may_serve({std::nullopt, std::nullopt}, 0));
  EXPECT_TRUE(others_may_serve({kLeaderless, kLeaderless}, 0));
  EXPECT_TRUE(others_may_serve({kLed, waiting("c")}, 0));
  EXPECT_TRUE(others_may_serve(Survey(4), 1));
  EXPECT_FALSE(others_may_serve(Survey(4), 2));
  EXPECT_FALSE(others_may_serve({std::nullopt, std::nullopt}, 1));
  EXPECT_FALSE(others_may_serve({std::nullopt, waiting("c")}, 0));
  EXPECT_FALSE(others_may_serve({}, 0));
}

Report on_etcd(uint32_t release, Report report) {
  report.set_etcd_release(release);
  return report;
}

TEST(MemberRules, OfEqualLogsOneOnTheOlderEtcdFoundsUnlessAMemberNamesNone) {
  const Report newer = on_etcd(5, waiting("a", 1, 1));
  const Report older = on_etcd(4, waiting("b", 1, 1));
  for (const uint32_t release : {0, 4, 5}) {
    const Report third = on_etcd(release, waiting("c", 1, 1));
    EXPECT_EQ(should_found(newer, {older, third}), release == 0);
    EXPECT_EQ(should_found(older, {newer, third}), release != 0);
    EXPECT_FALSE(should_found(third, {newer, older}));
  }
}

TEST(MemberRules, TheBestLogOnAnEtcdThatMostCouldNotJoinIsNeitherUsedNorPassedOver) {
  const Report best = on_etcd(5, waiting("a", 1, 2));
  const Report second = on_etcd(4, waiting("b", 1, 1));
  const Report third = on_etcd(4, waiting("c", 1, 1));
  EXPECT_EQ(obstacle_to_founding(best, {second, third}), Obstacle::kEtcdTooNew);
  EXPECT_EQ(obstacle_to_founding(second, {best, third}), Obstacle::kNotTheBest);
  EXPECT_TRUE(should_found(best, {second, on_etcd(5, third)}));
  EXPECT_TRUE(should_found(best, {}));
}

TEST(MemberRules, OfEqualLogsExactlyOneFounds) {
  EXPECT_TRUE(should_found(waiting("a", 1, 1), {waiting("b", 1, 1), waiting("c", 1, 1)}));
  EXPECT_FALSE(should_found(waiting("b", 1, 1), {waiting("a", 1, 1), waiting("c", 1, 1)}));
}

TEST(MemberRules, EmptyDisksFoundNothingUntilAnOperatorCreatesAStore) {
  EXPECT_EQ(obstacle_to_founding(waiting("a"), {waiting("b"), waiting("c")}), Obstacle::kNotCreated);
  const Report created = allowed(of("x", waiting("c")));
  EXPECT_TRUE(should_found(created, {waiting("a"), waiting("b")}));
  EXPECT_FALSE(should_found(waiting("a"), {waiting("b"), created}));
  EXPECT_FALSE(should_found(created, {waiting("a"), std::nullopt}));
}

TEST(MemberRules, CreatingAStoreTwiceGivesOne) {
  const Report first = allowed(of("x", waiting("a")));
  const Report second = allowed(of("y", waiting("b")));
  EXPECT_TRUE(should_found(first, {second, waiting("c")}));
  EXPECT_FALSE(should_found(second, {first, waiting("c")}));
  EXPECT_EQ(join_through(second, {of("x", kLed), waiting("c")}, 0s), 0);
  EXPECT_FALSE(should_found(first, {of("y", waiting("b", 1, 1)), waiting("c")}));
}

TEST(MemberRules, AForeignDiskNeitherFoundsNorJoinsNorHoldsUpTheOthers) {
  const Report foreign = of("y", waiting("a", 9, 9));
  const Report best = of("x", waiting("b", 2, 5));
  const Report other = of("x", waiting("c", 2, 4));
  EXPECT_EQ(obstacle_to_founding(foreign, {best, other}), Obstacle::kForeignDisk);
  EXPECT_FALSE(should_found(allowed(foreign), {best, other}));
  EXPECT_TRUE(should_found(best, {foreign, other}));
  EXPECT_EQ(join_through(other, {foreign, of("x", kLed)}, 0s), 1);
  EXPECT_EQ(join_through(foreign, {other, of("x", kLed)}, 1h), std::nullopt);
}

TEST(MemberRules, AMinorityOfDisksFoundsOnlyIfAnOperatorAcceptsTheLoss) {
  const Report last = of("x", waiting("a", 2, 5));
  EXPECT_EQ(obstacle_to_founding(last, {waiting("b"), waiting("c")}), Obstacle::kTooFewDisks);
  EXPECT_TRUE(should_found(allowed(last), {waiting("b"), waiting("c")}));
  EXPECT_FALSE(should_found(allowed(last), {waiting("b"), of("y", waiting("c", 1, 1))}));
}

TEST(MemberRules, AnUnfitMemberIsPassedOverUnlessItsLogShowsThatAnotherDiskIsOld) {
  Report unfit = of("x", waiting("a", 7, 12));
  unfit.set_unfit(true);
  unfit.set_commit_index(10);
  const Report best = of("x", waiting("b", 6, 10));
  const Report other = of("x", waiting("c", 6, 9));
  EXPECT_FALSE(should_found(unfit, {best, other}));
  EXPECT_TRUE(should_found(best, {unfit, other}));
  EXPECT_GT(founding_term(best, {unfit, other}), unfit.last_term());
  EXPECT_EQ(obstacle_to_founding(best, {unfit, waiting("c")}), Obstacle::kTooFewDisks);
  EXPECT_EQ(join_through(other, {unfit, of("x", kLed)}, 0s), 1);
  EXPECT_EQ(join_through(unfit, {other, of("x", kLed)}, 1h), std::nullopt);
  unfit.set_commit_index(11);
  EXPECT_EQ(obstacle_to_founding(best, {unfit, other}), Obstacle::kBestLogUnusable);
}

TEST(MemberRules, AStoreThatAcceptedALossOutranksTheDisksThatWereLost) {
  const Report last = allowed(of("x", waiting("c", 2 * kTermsPerFounding, 5)));
  const Report lost = of("x", waiting("a", 5000 * kTermsPerFounding, 99));
  const uint64_t term = founding_term(last, {waiting("a"), waiting("b")});
  EXPECT_FALSE(should_found(lost, {of("x", waiting("b", term, 9)), of("x", waiting("c", term, 9))}));
  EXPECT_LT(founding_term(last, {lost, waiting("b")}), kTermsPerLoss);
}

TEST(MemberRules, TheLossOfWritesThatOnlyDamagedDisksHaveCanBeAccepted) {
  Report damaged = of("x", waiting("a", 6, 20));
  damaged.set_commit_index(20);
  damaged.set_damaged(true);
  const Report sound = of("x", waiting("c", 6, 9));
  for (const Report& third : {damaged, of("x", waiting("b", 6, 5))}) {
    EXPECT_FALSE(should_found(sound, {damaged, third}));
    EXPECT_TRUE(should_found(allowed(sound), {damaged, third}));
    EXPECT_GT(founding_term(allowed(sound), {damaged, third}), kTermsPerLoss);
  }
}

TEST(MemberRules, TwoStoresThatEachAcceptedALossCanTellTheirCopiesApart) {
  Report last = allowed(of("x", waiting("c", 6, 9)));
  const uint64_t first = founding_term(last, {waiting("a"), waiting("b")});
  last.set_stint(last.stint() + 1);
  EXPECT_NE(founding_term(last, {waiting("a"), waiting("b")}) / kTermsPerLoss, first / kTermsPerLoss);
}

TEST(MemberRules, TwoMembersNeverBeginTheSameBranchAndOneHasVeryManyToChooseFrom) {
  std::map<uint64_t, std::string> begun_by;
  for (uint64_t stint = 0; stint < 20'000; ++stint) {
    Report first = allowed(of("x", waiting("a", 6, 9)));
    Report second = allowed(of("x", waiting("c", 6, 9)));
    first.set_stint(stint);
    second.set_stint(stint);
    begun_by.emplace(branch_of(founding_term(first, {waiting("b"), waiting("c")})), "a");
    begun_by.emplace(branch_of(founding_term(second, {waiting("a"), waiting("b")})), "c");
  }
  EXPECT_EQ(begun_by.size(), 40'000);
}

TEST(MemberRules, AHundredLossesLeaveATermThatEveryReleaseReads) {
  uint64_t term = 6;
  std::mt19937_64 random;
  for (int losses = 0; losses < 100; ++losses) {
    Report last = allowed(of("x", waiting("c", term, 9)));
    last.set_stint(random());
    const uint64_t next = founding_term(last, {waiting("a"), waiting("b")});
    EXPECT_GT(branch_of(next), branch_of(std::exchange(term, next)));
  }
  EXPECT_LT(term, uint64_t{1} << 62);
}

TEST(MemberRules, ADiskOfAnAbandonedStoreCountsAsEmpty) {
  const Report abandoned = allowed(of("x", waiting("a", 9 * kTermsPerLoss, 99)));
  for (const uint64_t branch : {0, 4}) {
    Report best = of("x", waiting("b", branch * kTermsPerLoss + 2, 9));
    Report other = of("x", waiting("c", branch * kTermsPerLoss + 2, 8));
    EXPECT_FALSE(should_found(abandoned, {best, other}));
    EXPECT_FALSE(should_found(other, {abandoned, best}));
    EXPECT_TRUE(should_found(best, {abandoned, other}));
    best.set_founding_term(founding_term(best, {abandoned, other}));
    EXPECT_EQ(branch_of(best.founding_term()), branch);
    Report with_term = abandoned;
    with_term.set_founding_term(abandoned.last_term());
    EXPECT_FALSE(term_is_stored(best, {with_term, other}));
    other.set_founding_term(best.founding_term());
    EXPECT_TRUE(term_is_stored(best, {with_term, other}));
  }
}

TEST(MemberRules, DisksThatAnAcceptedLossNeverSawOutvoteIt) {
  const Report last = allowed(of("x", waiting("c", 3 * kTermsPerFounding + 2, 9)));
  const Survey empty = {waiting("a"), waiting("b")};
  Report accepted = of("x", waiting("c", founding_term(last, empty), 20));
  for (const uint64_t term : terms_to_replace(last, empty)) accepted.add_replaced_terms(term);
  const Report a = of("x", waiting("a", 3 * kTermsPerFounding + 2, 12));
  const Report b = of("x", waiting("b", 3 * kTermsPerFounding + 2, 12));
  EXPECT_FALSE(should_found(accepted, {a, b}));
  EXPECT_TRUE(should_found(a, {b, accepted}));
}

TEST(MemberRules, ATermThatWasOnlyAnnouncedReplacesNoStoreThatIsLaterFoundedWithIt) {
  Report sick = of("x", waiting("a", 3 * kTermsPerFounding + 2, 9));
  sick.set_unfit(true);
  Report last = allowed(of("x", waiting("c", 3 * kTermsPerFounding + 2, 9)));
  last.set_founding_term(4 * kTermsPerFounding);
  Report accepted = of("x", waiting("c", founding_term(last, {sick, waiting("b")}), 20));
  for (const uint64_t term : terms_to_replace(last, {sick, waiting("b")})) accepted.add_replaced_terms(term);
  const Report a = of("x", waiting("a", 4 * kTermsPerFounding + 1, 12));
  const Report b = of("x", waiting("b", 4 * kTermsPerFounding + 1, 12));
  EXPECT_FALSE(should_found(accepted, {a, b}));
  EXPECT_TRUE(should_found(a, {b, accepted}));

  Report old = of("x", waiting("b", 3 * kTermsPerFounding + 2, 9));
  old.set_founding_term(4 * kTermsPerFounding);
  sick.set_unfit(false);
  EXPECT_TRUE(should_found(accepted, {sick, old}));
}

TEST(MemberRules, DisksThatAnAcceptedLossReplacedOutvoteItOnlyIfTheyHaveFoundedAStoreSince) {
  Report lagging = of("x", waiting("a", 3 * kTermsPerFounding + 2, 9));
  lagging.set_unfit(true);
  const Report last = allowed(of("x", waiting("c", 3 * kTermsPerFounding + 2, 9)));
  Report accepted = of("x", waiting("c", founding_term(last, {lagging, waiting("b")}), 20));
  for (const uint64_t term : terms_to_replace(last, {lagging, waiting("b")})) accepted.add_replaced_terms(term);
  lagging.set_unfit(false);
  const Report old = of("x", waiting("b", 3 * kTermsPerFounding + 5, 12));
  EXPECT_TRUE(should_found(accepted, {lagging, old}));
  EXPECT_FALSE(should_found(old, {lagging, accepted}));

  const Report revived = of("x", waiting("b", 4 * kTermsPerFounding + 1, 15));
  EXPECT_FALSE(should_found(accepted, {lagging, revived}));
  EXPECT_TRUE(should_found(revived, {lagging, accepted}));
  // A member that could store the new term lags behind the new store.
  lagging.set_founding_term(accepted.last_term());
  EXPECT_TRUE(should_found(accepted, {lagging, revived}));
}

TEST(MemberRules, AFounderOfFiveWaitsUntilThreeWholeDisksHaveItsTerm) {
  const auto with_term = [](Report report) {
    report.set_founding_term(kTermsPerFounding);
    return report;
  };
  const Report whole = of("x", waiting("any", 2, 5));
  const Report empty = with_term(waiting("empty"));
  EXPECT_FALSE(term_is_stored(with_term(whole), {with_term(whole), empty, whole, whole}));
  EXPECT_TRUE(term_is_stored(with_term(whole), {with_term(whole), empty, with_term(whole), whole}));
}

TEST(MemberRules, ACopyThatMayHaveComeFromADamagedMemberDoesNotFoundTheStore) {
  Report joiner = of("x", waiting("a", 4, 9));
  joiner.set_uncompared(true);
  Report leader = of("x", waiting("b", 4, 9));
  const Report third = of("x", waiting("c", 4, 9));
  EXPECT_FALSE(should_found(joiner, {leader, third}));
  EXPECT_TRUE(should_found(leader, {joiner, third}));
  joiner.set_last_index(10);
  EXPECT_TRUE(should_found(joiner, {leader, third}));
  leader.set_damaged(true);
  EXPECT_FALSE(should_found(joiner, {leader, third}));
  EXPECT_TRUE(should_found(third, {joiner, leader}));
}

TEST(MemberRules, ALogThatMayHaveLostItsEndVouchesForNobody) {
  Report cut = waiting("a", 4, 2);
  cut.set_damaged(true);
  cut.set_log_is_cut(true);
  EXPECT_EQ(obstacle_to_founding(waiting("c", 4, 9), {cut, waiting("b")}), Obstacle::kTooFewDisks);
  EXPECT_TRUE(should_found(waiting("c", 4, 9), {cut, waiting("b", 4, 8)}));
  EXPECT_TRUE(should_found(allowed(waiting("c", 4, 9)), {cut, waiting("b")}));
}

Report garbled(Report report) {
  report.set_log_is_garbled(true);
  return report;
}

Report with_cut_log(Report report) {
  report.set_damaged(true);
  report.set_log_is_cut(true);
  report.set_only_log_is_damaged(true);
  return report;
}

TEST(MemberRules, GarbledLogsVouchOnlyIfNoDiskIsLost) {
  const Report best = garbled(waiting("a", 4, 9));
  const Report next = garbled(waiting("b", 4, 8));
  const Survey all = {next, garbled(waiting("c", 4, 8))};
  EXPECT_TRUE(should_found(best, all));
  EXPECT_EQ(branch_of(founding_term(best, all)), 0);
  EXPECT_EQ(obstacle_to_founding(best, {next, waiting("c")}), Obstacle::kTooFewDisks);
  EXPECT_EQ(obstacle_to_founding(best, {next, with_cut_log(waiting("c", 4, 2))}), Obstacle::kTooFewDisks);
  EXPECT_EQ(obstacle_to_founding(best, {}), Obstacle::kTooFewDisks);
  EXPECT_TRUE(should_found(allowed(best), {next, waiting("c")}));
  EXPECT_TRUE(should_found(allowed(best), {}));
}

TEST(MemberRules, AGarbledLogDoesNotVouchWhileALongerOneIsPassedOver) {
  const Report founder = garbled(waiting("a", 4, 8));
  const Report behind = waiting("c", 4, 2);
  Report full = waiting("b", 4, 9);
  full.set_unfit(true);
  Report bad = waiting("b", 4, 9);
  bad.set_damaged(true);
  for (Report passed_over : {full, bad}) {
    EXPECT_EQ(obstacle_to_founding(founder, {passed_over, behind}), Obstacle::kTooFewDisks);
    EXPECT_TRUE(should_found(allowed(founder), {passed_over, behind}));
    passed_over.set_last_index(8);
    EXPECT_TRUE(should_found(founder, {passed_over, behind}));
  }
  Report uncompared = waiting("b", 4, 9);
  uncompared.set_uncompared(true);
  bad.set_last_index(2);
  bad.set_name("c");
  EXPECT_EQ(obstacle_to_founding(founder, {uncompared, bad}), Obstacle::kTooFewDisks);
}

TEST(MemberRules, WithNoSoundDiskAnAcceptedLossFoundsFromADatabaseWithNoKnownFault) {
  const Report best = with_cut_log(waiting("a", 4, 9));
  const Report next = with_cut_log(waiting("b", 4, 8));
  EXPECT_FALSE(should_found(best, {next, waiting("c")}));
  EXPECT_TRUE(should_found(best, {allowed(next), waiting("c")}));
  EXPECT_FALSE(should_found(allowed(next), {best, waiting("c")}));
  EXPECT_FALSE(should_found(allowed(best), {next, waiting("c", 4, 7)}));

  Report bad = allowed(waiting("b", 4, 9));
  bad.set_damaged(true);
  EXPECT_FALSE(should_found(bad, {waiting("a"), waiting("c")}));
  Report copy = waiting("a", 4, 9);
  copy.set_uncompared(true);
  EXPECT_TRUE(should_found(copy, {bad, waiting("c")}));
  bad.set_founding_allowed(false);
  EXPECT_FALSE(should_found(copy, {bad, waiting("c", 4, 8)}));
}

TEST(MemberRules, AMemberStaysOutOfAStoreThatDoesNotListIt) {
  Report without = kLed;
  without.add_listed("b");
  Report with = without;
  with.add_listed("a");
  EXPECT_TRUE(is_taken_out("a", {without, std::nullopt}));
  EXPECT_FALSE(is_taken_out("a", {without, with}));
  without.set_has_leader(false);
  EXPECT_FALSE(is_taken_out("a", {without, without}));
}

Report with_keys(Report report, int64_t revision, uint64_t hash) {
  report.mutable_keys()->set_revision(revision);
  report.mutable_keys()->set_hash(hash);
  return report;
}

TEST(MemberRules, OneDiskContradictsACopyThatWasNeverComparedAndAMajorityAnyOther) {
  const KeyDigests keys{{{7, 70}, {8, 80}}};
  Report self = waiting("a", 4, 10);
  const Report agrees = with_keys(waiting("b", 4, 8), 7, 70);
  const Report differs = with_keys(waiting("c", 4, 9), 8, 81);
  EXPECT_FALSE(is_contradicted(self, keys, {agrees, differs}));
  EXPECT_TRUE(is_contradicted(self, keys, {differs, differs}));
  self.set_uncompared(true);
  EXPECT_TRUE(is_contradicted(self, keys, {agrees, differs}));
  EXPECT_FALSE(is_contradicted(self, keys, {agrees, std::nullopt}));
}

TEST(MemberRules, ACopyThatHasOutrunItsCountYieldsToOneDiskUnlessAnotherAgrees) {
  KeyDigests keys = {.by_revision = {{7, 70}, {8, 80}}};
  const Report self = waiting("a", 4, 10);
  const Report agrees = with_keys(waiting("b", 4, 8), 7, 70);
  const Report differs = with_keys(waiting("c", 4, 9), 8, 81);
  EXPECT_FALSE(is_contradicted(self, keys, {waiting("b"), differs}));
  keys.outran_count = true;
  EXPECT_TRUE(is_contradicted(self, keys, {waiting("b"), differs}));
  EXPECT_FALSE(is_contradicted(self, keys, {agrees, differs}));
  EXPECT_FALSE(is_contradicted(self, keys, {waiting("b"), waiting("c")}));
}

TEST(MemberRules, ACopyIsShortIfADiskHasMoreRevisionsBeyondItThanEntries) {
  const KeyDigests keys = {.by_revision = {{7, 70}, {8, 80}}, .current_through = 20, .before_log = {{4, 15}}};
  Report self = waiting("a", 4, 30);
  self.set_uncompared(true);
  const auto is_short_beside = [&](int64_t revision, uint64_t entry) {
    Report disk = with_keys(waiting("b", 4, 25), 8, 80);
    disk.mutable_keys()->set_newest_revision(revision);
    disk.mutable_keys()->set_newest_made_by(entry);
    const bool is_short = is_contradicted(self, keys, {disk, waiting("c")});
    EXPECT_EQ(is_borne_out(kJoining, {{{7, 70}}}, keys, {disk, std::nullopt}), !is_short);
    return is_short;
  };
  EXPECT_FALSE(is_short_beside(0, 0));
  EXPECT_FALSE(is_short_beside(8, 18));
  EXPECT_TRUE(is_short_beside(9, 18));
  EXPECT_TRUE(is_short_beside(9, 20));
  EXPECT_FALSE(is_short_beside(9, 21));
  EXPECT_TRUE(is_short_beside(10, 21));
}

TEST(MemberRules, OnlyASoundDiskWithTheSameHistoryContradictsACopy) {
  Report self = waiting("a", 4, 10);
  self.set_uncompared(true);
  const Report differs = with_keys(waiting("b", 4, 9), 8, 81);
  std::vector<Report> others = {differs,
                                differs,
                                of("y", differs),
                                with_keys(differs, 6, 60),
                                with_keys(waiting("b", kTermsPerFounding, 9), 8, 81),
                                waiting("b", 4, 9)};
  others[0].set_damaged(true);
  others[1].set_uncompared(true);
  for (const Report& other : others) EXPECT_FALSE(is_contradicted(self, {{{8, 80}}}, {other, other}));
}

TEST(MemberRules, AnUncomparedCopyFoundsOnlyIfAnotherDiskBearsOutItsErasures) {
  Report self = waiting("a", 4, 10);
  const KeyDigests keys = {.by_revision = {{6, 60}, {7, 70}, {8, 80}}, .last_erasure = 7};
  const Report empty = waiting("c");
  const Report witness = with_keys(waiting("b", 4, 9), 7, 70);
  EXPECT_FALSE(lacks_witness(self, keys, {waiting("b", 4, 9), empty}));
  self.set_uncompared(true);
  EXPECT_FALSE(lacks_witness(self, keys, {witness, empty}));
  EXPECT_FALSE(lacks_witness(self, keys, {}));

  Report uncompared = witness;
  uncompared.set_uncompared(true);
  EXPECT_FALSE(lacks_witness(self, keys, {uncompared, uncompared}));
  for (const Report& other : {waiting("b", 4, 9), with_keys(witness, 5, 50), with_keys(witness, 6, 60),
                              with_keys(witness, 7, 71), of("y", witness), uncompared}) {
    EXPECT_TRUE(lacks_witness(self, keys, {other, empty}));
    EXPECT_FALSE(lacks_witness(allowed(self), keys, {other, empty}));
  }
}

TEST(MemberRules, AWitnessMayLackAnErasureOnlyIfItHasEveryEntryOfTheSnapshot) {
  Report self = waiting("a", 4, 30);
  self.set_uncompared(true);
  KeyDigests keys = {.by_revision = {{6, 60}, {7, 70}}, .last_erasure = 7};
  for (const bool log_goes_on : {false, true}) {
    if (log_goes_on) keys.before_log = {4, 20};
    for (const uint64_t term : {uint64_t{3}, uint64_t{4}, kTermsPerFounding}) {
      for (const uint64_t index : {0, 19, 20, 21}) {
        for (const uint64_t hash : {60, 61}) {
          Report other = with_keys(waiting("b", term, 25), 6, hash);
          other.mutable_keys()->set_current_through(index);
          const bool is_witness = log_goes_on && term < kTermsPerFounding && index >= 20 && hash == 60;
          EXPECT_EQ(lacks_witness(self, keys, {other, waiting("c")}), !is_witness) << other.ShortDebugString();
        }
      }
    }
  }
}

TEST(MemberRules, ACopyIsNotBorneOutWhileALogHasEntriesOfItsSnapshotThatNoDiskHasTakenIn) {
  Report self = waiting("a", 4, 30);
  self.set_uncompared(true);
  const KeyDigests keys = {.by_revision = {{7, 70}, {8, 80}}, .current_through = 30, .before_log = {{4, 20}}};
  const auto disk = [](uint64_t taken_in, uint64_t last_index) {
    Report other = with_keys(waiting("b", 4, last_index), 8, 80);
    other.mutable_keys()->set_newest_made_by(taken_in);
    if (taken_in < last_index) other.mutable_keys()->set_next_write(taken_in + 1);
    return other;
  };
  const auto waits_beside = [&](const Survey& others) {
    EXPECT_NE(is_borne_out(kJoining, {{{7, 70}}}, keys, others), lacks_witness(self, keys, others));
    return lacks_witness(self, keys, others);
  };
  EXPECT_TRUE(waits_beside({disk(19, 20), waiting("c")}));
  EXPECT_TRUE(waits_beside({disk(19, 25), disk(18, 18)}));
  EXPECT_FALSE(waits_beside({disk(19, 25), disk(20, 20)}));
  EXPECT_FALSE(waits_beside({disk(20, 25), waiting("c")}));
  EXPECT_FALSE(waits_beside({disk(18, 18), waiting("c")}));
  EXPECT_FALSE(lacks_witness(allowed(self), keys, {disk(19, 20), waiting("c")}));
  Report joiner = disk(19, 20);
  joiner.set_state(Report::JOINING);
  EXPECT_TRUE(is_borne_out(kJoining, {{{7, 70}}}, keys, {joiner, std::nullopt}));
  for (const uint64_t next_write : {0, 21}) {
    Report with_no_such_write = disk(19, 25);
    with_no_such_write.mutable_keys()->set_next_write(next_write);
    EXPECT_FALSE(waits_beside({with_no_such_write, waiting("c")}));
  }
}

TEST(MemberRules, ACopyIsNotBorneOutByAnEarlierFoundingsDiskWithAWriteThatItHasNotTakenIn) {
  constexpr uint64_t kTerm = kTermsPerFounding;
  Report self = waiting("a", kTerm, 30);
  self.set_uncompared(true);
  const KeyDigests keys = {.by_revision = {{7, 70}, {8, 80}}, .current_through = 30, .before_log = {{kTerm, 25}}};
  const auto waits_beside_a_disk_of = [&](uint64_t term) {
    Report other = with_keys(waiting("b", term, 20), 8, 80);
    other.mutable_keys()->set_newest_made_by(19);
    other.mutable_keys()->set_next_write(20);
    return lacks_witness(self, keys, {other, waiting("c")});
  };
  EXPECT_TRUE(waits_beside_a_disk_of(kTerm));
  EXPECT_TRUE(waits_beside_a_disk_of(4));
}

Report ending_in(uint64_t term, uint64_t index, int64_t revision, uint64_t hash, Report report) {
  LogEnd& end = *report.mutable_log_end();
  end.set_term(term);
  end.set_index(index);
  end.set_revision(revision);
  end.set_hash(hash);
  return report;
}

TEST(MemberRules, ACopyMustHaveWhatTheBestLogEndsInWhoeverHadThatLog) {
  constexpr uint64_t kTerm = kTermsPerFounding;
  Report copy = waiting("a", kTerm, 30);
  copy.set_uncompared(true);
  const KeyDigests keys = {.by_revision = {{7, 70}, {8, 80}}, .current_through = 30, .before_log = {{kTerm, 25}}};
  const Report witness = ending_in(4, 10, 7, 70, with_keys(waiting("b", 4, 10), 7, 70));
  Report covers_snapshot = with_keys(waiting("c", kTerm, 25), 8, 80);
  covers_snapshot.mutable_keys()->set_current_through(25);
  Report damaged = waiting("c", 4, 20);
  damaged.set_damaged(true);
  struct Case {
    uint64_t term;
    uint64_t index;
    int64_t revision;
    uint64_t hash;
    bool waits;
  };
  for (const Case& each : {Case{4, 20, 8, 80, false}, Case{4, 20, 9, 90, true}, Case{4, 20, 8, 81, true},
                           Case{4, 20, 0, 0, true}, Case{kTerm, 24, 9, 90, true},
                           // A log that another outranks, or that was abandoned, may end in anything.
                           Case{3, 20, 9, 90, false}, Case{kTermsPerLoss, 20, 9, 90, false}}) {
    SCOPED_TRACE(absl::StrCat(each.term, " ", each.index, " ", each.revision, " ", each.hash));
    const auto ended = [&](const Report& disk) {
      return ending_in(each.term, each.index, each.revision, each.hash, disk);
    };
    EXPECT_EQ(lacks_witness(ended(copy), keys, {witness, waiting("c")}), each.waits);
    EXPECT_NE(is_borne_out(ended(kJoining), {{{7, 70}}}, keys, {witness, std::nullopt}), each.waits);
    for (const Report& other : {waiting("c", each.term, each.index), copy, kJoining, damaged}) {
      EXPECT_EQ(lacks_witness(copy, keys, {witness, ended(other)}), each.waits);
      EXPECT_NE(is_borne_out(kJoining, {{{7, 70}}}, keys, {witness, ended(other)}), each.waits);
      EXPECT_FALSE(lacks_witness(copy, keys, {witness, of("y", ended(other))}));
      EXPECT_FALSE(lacks_witness(copy, keys, {ended(other), covers_snapshot}));
    }
  }
}

TEST(MemberRules, AnIdentityIsKeptWhileAStoreThatServesNeedsIt) {
  const Report led_joiner = report("joiner", Report::JOINING, true);
  for (const Survey& others :
       {Survey{kLed, kLed}, Survey{kLed, kLed, kLed, std::nullopt}, Survey{led_joiner, waiting("c")}}) {
    EXPECT_TRUE(may_give_up_identity(others));
  }
  for (const Survey& others : {Survey{kLed, std::nullopt}, Survey{kLed, kLeaderless}, Survey{kLed},
                               Survey{kLed, led_joiner}, Survey{kLeaderless, std::nullopt}}) {
    EXPECT_FALSE(may_give_up_identity(others));
  }
}

TEST(MemberRules, WholeLogsAreComparedOnlyInTheLatestTermAndBesideAnUncomparedCopy) {
  const Report self = waiting("a", 4, 20);
  Report copy = waiting("b", 4, 30);
  EXPECT_FALSE(compares_whole_log(self, {copy, waiting("c")}));
  copy.set_uncompared(true);
  EXPECT_TRUE(compares_whole_log(self, {copy, waiting("c")}));
  EXPECT_TRUE(compares_whole_log(copy, {self, waiting("c", 3, 40)}));
  EXPECT_FALSE(compares_whole_log(waiting("c", 3, 40), {self, copy}));
  EXPECT_FALSE(compares_whole_log(self, {copy, waiting("c", 5, 19)}));
  EXPECT_FALSE(compares_whole_log(self, {copy, std::nullopt}));
}

TEST(MemberRules, ACopyThatHasOutrunItsCountFoundsOnlyIfAnotherDiskHasItsKeys) {
  const KeyDigests keys = {.by_revision = {{7, 70}, {8, 80}}, .last_erasure = 8, .outran_count = true};
  const Report self = waiting("a", 4, 10);
  const Report too_old = with_keys(waiting("b", 4, 5), 6, 60);
  EXPECT_TRUE(lacks_witness(self, keys, {too_old, waiting("c")}));
  EXPECT_FALSE(lacks_witness(self, keys, {too_old, with_keys(waiting("c", 4, 8), 7, 70)}));
  EXPECT_FALSE(lacks_witness(allowed(self), keys, {too_old, waiting("c")}));
  EXPECT_FALSE(lacks_witness(self, keys, {}));
}

TEST(MemberRules, AJoinersOldCopyMustAgreeWithItsNewOneAndSomeSoundCopyMustHaveItsErasures) {
  const KeyDigests sent = {.by_revision = {{6, 60}, {7, 70}, {8, 80}}, .last_erasure = 7};
  const Report witness = with_keys(kJoining, 7, 70);
  std::vector<Report> useless = {
      kJoining, with_keys(kJoining, 5, 50), of("y", witness), with_keys(kJoining, 6, 60), witness, witness};
  useless[4].set_damaged(true);
  useless[5].set_uncompared(true);
  const KeyDigests before_the_erasure{{{6, 60}}};
  const KeyDigests after_the_erasure{{{7, 70}}};
  for (const Report& other : useless) {
    EXPECT_FALSE(is_borne_out(kJoining, before_the_erasure, sent, {other, std::nullopt}));
    EXPECT_TRUE(is_borne_out(kJoining, before_the_erasure, sent, {other, witness}));
    EXPECT_TRUE(is_borne_out(kJoining, after_the_erasure, sent, {other, std::nullopt}));
  }
  EXPECT_FALSE(is_borne_out(kJoining, after_the_erasure, sent, {witness, with_keys(kJoining, 8, 81)}));
  EXPECT_FALSE(is_borne_out(kJoining, after_the_erasure, {}, {witness, witness}));
  for (const KeyDigests& old_copy :
       {KeyDigests{}, KeyDigests{{{5, 50}}}, KeyDigests{{{7, 71}}}, KeyDigests{{{9, 90}}}}) {
    EXPECT_FALSE(is_borne_out(kJoining, old_copy, sent, {witness, witness}));
  }
  for (const Report& self : {useless[4], useless[5]}) {
    EXPECT_FALSE(is_borne_out(self, after_the_erasure, sent, {witness, witness}));
  }
}

TEST(MemberRules, AStoreThatWasSeenToHaveOnlyJoinersCountsAsSuchUntilAMemberServes) {
  const Report led_joiner = report("joiner", Report::JOINING, true);
  for (const bool before : {false, true}) {
    for (const Report& other : {waiting("b"), kJoining, led_joiner})
      EXPECT_TRUE(none_serves({led_joiner, other}, before));
    for (const Report& other : {kLed, kLeaderless}) EXPECT_FALSE(none_serves({std::nullopt, other}, before));
    // One that gives up does not answer while it reads its disk.
    EXPECT_EQ(none_serves({led_joiner, std::nullopt}, before), before);
  }
}

Report at_entry(uint64_t index, Report report = kLed) {
  report.set_applied_index(index);
  return report;
}

TEST(MemberRules, AMemberJoinsThroughTheOneThatHasGotFurthest) {
  EXPECT_EQ(join_through(waiting("a"), {at_entry(5), at_entry(9), at_entry(9), at_entry(7)}, 0s), 1);
  EXPECT_EQ(join_through(waiting("a"), {at_entry(9, kLeaderless), kLed, of("y", at_entry(9)), kLed}, 0s), 1);
}

TEST(MemberRules, AnEtcdThatStandsStillStopsOnlyForAJoinerThatFailsAndIfAMajorityIsAhead) {
  Report failing = kJoining;
  failing.set_failures(1);
  const Report ahead = at_entry(6);
  EXPECT_TRUE(holds_up_a_joiner(at_entry(5), {ahead, ahead, ahead, failing}));
  const Survey not_ahead = {at_entry(5), at_entry(6, kLeaderless), of("y", ahead), kJoining, std::nullopt};
  for (const auto& other : not_ahead) {
    EXPECT_FALSE(holds_up_a_joiner(at_entry(5), {ahead, ahead, other, failing}));
    EXPECT_FALSE(holds_up_a_joiner(at_entry(5), {ahead, ahead, ahead, other}));
  }
  EXPECT_FALSE(holds_up_a_joiner(at_entry(5), {ahead, failing}));
}

TEST(MemberRules, AMemberWhoseEtcdHasFailedJoinsLast) {
  Report failed = waiting("a");
  failed.set_failures(1);
  EXPECT_EQ(join_through(failed, {waiting("b"), kLed}, 0s), std::nullopt);
  EXPECT_EQ(join_through(waiting("b"), {failed, kLed}, 0s), 1);
}

TEST(MemberRules, NobodyFoundsUntilEveryLogHasBeenSeenAtRest) {
  EXPECT_FALSE(should_found(waiting("a", 9, 9), {waiting("b"), std::nullopt}));
  EXPECT_FALSE(should_found(waiting("a", 9, 9), {waiting("b"), kLeaderless}));
}

TEST(MemberRules, AFounderBacksOffIfAnyMemberHasStirred) {
  Report restarted = waiting("b");
  restarted.set_stint(1);
  EXPECT_TRUE(unchanged({waiting("b")}, {waiting("b")}));
  EXPECT_FALSE(unchanged({waiting("b")}, {restarted}));
  EXPECT_FALSE(unchanged({waiting("b")}, {std::nullopt}));
}

TEST(MemberRules, MembersJoinOneAtATimeButAStuckOneHoldsNobodyForLong) {
  EXPECT_EQ(join_through(waiting("a"), {waiting("b"), kLed}, 0s), 1);
  EXPECT_EQ(join_through(waiting("b"), {waiting("a"), kLed}, 0s), std::nullopt);
  EXPECT_EQ(join_through(waiting("a"), {kJoining, kLed}, 0s), std::nullopt);
  EXPECT_EQ(join_through(waiting("b"), {waiting("a"), kLed}, 1min), 1);
  EXPECT_EQ(join_through(waiting("a"), {kLeaderless, kLeaderless}, 1min), std::nullopt);
}

TEST(MemberRules, AMemberThatDoesNotAnswerMayBeJoining) {
  EXPECT_EQ(join_through(waiting("a"), {std::nullopt, kLed}, 1s), std::nullopt);
  EXPECT_EQ(join_through(waiting("a"), {std::nullopt, waiting("b"), kLed, kLed}, 4s), 2);
  EXPECT_EQ(join_through(waiting("b"), {std::nullopt, waiting("a"), kLed, kLed}, 4s), std::nullopt);
}

TEST(MemberRules, ARunningMemberStopsOnlyWhenThatLetsTheStoreBeFounded) {
  EXPECT_TRUE(should_stop(kLeaderless, {waiting("a"), waiting("b")}, 0s));
  EXPECT_FALSE(should_stop(kLeaderless, {waiting("a"), kLeaderless}, 1s));
  EXPECT_TRUE(should_stop(kLeaderless, {waiting("a"), kLeaderless}, 1min));
  EXPECT_FALSE(should_stop(kLeaderless, {waiting("a"), std::nullopt}, 1h));
  EXPECT_FALSE(should_stop(kLeaderless, {waiting("a"), kJoining}, 1min));
}

TEST(MemberRules, AJoinerMayCopyForAsLongAsItTakesButDoesNotHoldUpAStoreWithNoLeader) {
  EXPECT_FALSE(should_stop(kJoining, {waiting("a"), kLed}, 1h));
  EXPECT_FALSE(should_stop(kJoining, {waiting("a"), kLeaderless}, 1s));
  EXPECT_TRUE(should_stop(kJoining, {waiting("a"), kLeaderless}, 1min));
  EXPECT_TRUE(should_stop(kJoining, {waiting("a"), waiting("b")}, 0s));
}

TEST(MemberRules, ClientsWaitUntilAWriteNeedsAsManyDisksAsUsual) {
  EXPECT_TRUE(redundant_enough(1, 1));
  EXPECT_FALSE(redundant_enough(1, 3));
  EXPECT_TRUE(redundant_enough(2, 3));
  EXPECT_FALSE(redundant_enough(3, 5));
  EXPECT_TRUE(redundant_enough(4, 5));
}

TEST(Members, AListThatCannotWorkIsRefused) {
  EXPECT_EQ(parse_members("b", {"a=10.0.0.1:1:2", "b=10.0.0.2:1:2"}).self.for_reports(), "10.0.0.2:3");
  for (const char* other : {"b", "b=name:1:2", "b=10.0.0.2:1:65535", "a=10.0.0.2:1:2", "b=10.0.0.1:3:4"}) {
    EXPECT_THROW(parse_members("a", {"a=10.0.0.1:1:2", other}), std::invalid_argument) << other;
  }
  EXPECT_THROW(parse_members("z", {"a=10.0.0.1:1:2"}), std::invalid_argument);
}

}  // namespace
}  // namespace baton::member
