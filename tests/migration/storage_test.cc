// What a start and a migration ask of the shared storage, and what they do if it is not the right one.
#include "tests/migration/script.h"

namespace baton::migration {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Host : Script {
  Host(const std::string& name, bool real) : Script(name) {
    if (!real) return;
    set_backend("qemu");
    set_disk("db.raw");
    facts().spec.add_backends("qemu");
  }

  void accept() {
    attempt_is("OPEN");
    link_up();
    peer("offer { lineage: 9 allows_claiming_first: true }");
    vm("receiving {}");
    token = frame().accept().claim_token();
  }
  void source_shares() {
    files()["vms/vm/1"] = "holders { host: 'a' token: 6 epoch: 5 } holders { host: 'b' epoch: 6 arrived_by: 3 token: " +
                          std::to_string(token) + " }";
  }
  void ask_for_turn() {
    peer("turn_request { number: 1 budget_us: 300000 }");
    vm("caught_up {}");
  }
  // Its process answers meanwhile.
  Transcript pass(Duration time) {
    Transcript all;
    for (const Time until = now() + time; now() < until;) {
      std::ranges::copy(wait(100ms), std::back_inserter(all));
      if (custody().destination()) std::ranges::copy(vm("loading {}"), std::back_inserter(all));
    }
    return all;
  }
  void mount_is_found_to_be(const std::string& refusal) {
    storage().mount_refusal = refusal;
    storage().registry().mount().look_again();
    wait(5s);
  }
  bool withholds_turn() { return custody().withholds_turn(now()); }
  size_t drafts() {
    return std::ranges::count_if(files(), [](const auto& file) { return file.first.starts_with("vms/vm/.draft"); });
  }

  uint64_t token = 0;
};

class EitherKind : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Real, EitherKind, testing::Bool());

TEST_P(EitherKind, ADestinationGivesNoTurnUntilItHasSeenTheSourcesClaim) {
  Host host{"b", GetParam()};
  host.accept();
  host.ask_for_turn();
  host.pass(2s);
  EXPECT_TRUE(host.withholds_turn());
  host.source_shares();
  host.pass(2s);
  EXPECT_FALSE(host.withholds_turn());
}

TEST_P(EitherKind, ADestinationOnAnotherStorageDropsItsCopyBeforeAnyPause) {
  Host host{"b", GetParam()};
  host.accept();
  host.ask_for_turn();
  EXPECT_THAT(host.pass(6s), Contains("peer abort"));
  EXPECT_THAT(host.frame().abort().failure().detail(), HasSubstr("does not see the claim that the source has written"));
}

TEST_P(EitherKind, ADestinationAsksNothingOfTheStorageInPrecopy) {
  Host host{"b", GetParam()};
  host.accept();
  const size_t before = host.storage().calls;
  host.pass(30s);
  EXPECT_EQ(host.storage().calls, before);
}

TEST(ArrivingGuestsPause, WaitsForOneCallWhichPublishesADraft) {
  Host host{"b", /*real=*/true};
  host.accept();
  host.source_shares();
  host.ask_for_turn();
  ASSERT_FALSE(host.withholds_turn());
  EXPECT_EQ(host.drafts(), 1);
  host.grant_turn();
  host.storage().hung = true;
  const size_t before = host.storage().calls;
  host.peer("finish { seal { step: 9 digest: 42 } stream_ends: [0, 0] }");
  host.wait(2s);
  host.vm("verified { step: 9 digest: 42 }");
  host.peer("grant { step: 9 digest: 42 }");
  EXPECT_EQ(host.storage().calls, before + 1);

  host.storage().hung = false;
  host.storage().answer_one();
  host.storage().hung = true;
  EXPECT_THAT(host.wait(0s), Contains("vm ping"));
  EXPECT_THAT(host.files()["vms/vm/2"], HasSubstr("host: \"b\""));
  host.storage().hung = false;
  host.wait(0s);
  EXPECT_EQ(host.drafts(), 0);
}

TEST(ArrivingGuestsPause, KeepsItsTurnUntilItsClaimIsMade) {
  Host host{"b", /*real=*/true};
  host.storage().one_lock = 1ms;
  host.accept();
  host.source_shares();
  host.ask_for_turn();
  EXPECT_GE(host.custody().destination()->turn_wish().value().transfer, 10ms);
  host.grant_turn();
  host.storage().hung = true;
  host.peer("finish { seal { step: 9 digest: 42 } stream_ends: [0, 0] }");
  host.vm("verified { step: 9 digest: 42 }");
  host.peer("grant { step: 9 digest: 42 }");
  EXPECT_TRUE(host.custody().destination()->turn_wish());
  host.storage().hung = false;
  host.wait(0s);
  EXPECT_FALSE(host.custody().destination()->turn_wish());
}

TEST(ArrivingGuestsPause, LosesToASourceThatHasTakenTheNextClaimSinceTheDraft) {
  Host host{"b", /*real=*/true};
  host.accept();
  host.source_shares();
  host.ask_for_turn();
  host.peer("finish { seal { step: 9 digest: 42 } stream_ends: [0, 0] }");
  host.vm("verified { step: 9 digest: 42 }");
  const std::string sources = host.files()["vms/vm/2"] = "holders { host: 'a' token: 6 epoch: 5 }";
  EXPECT_THAT(host.peer("grant { step: 9 digest: 42 }"), IsEmpty());
  EXPECT_THAT(host.wait(5s), Contains("peer abort"));
  EXPECT_EQ(host.files()["vms/vm/2"], sources);
  EXPECT_FALSE(host.files().contains("vms/vm/3"));
}

TEST(ArrivingGuestsPause, ThatNeverComesLeavesNoDraft) {
  Host host{"b", /*real=*/true};
  host.accept();
  host.source_shares();
  host.ask_for_turn();
  host.peer("abort { failure { reason: REASON_CANCELLED } }");
  EXPECT_EQ(host.drafts(), 0);
}

TEST(ArrivingGuestsPause, IsToldOfTheLocksThatItWillWaitFor) {
  Host host{"b", /*real=*/true};
  host.storage().one_lock = 30ms;
  host.accept();
  host.source_shares();
  host.ask_for_turn();
  host.grant_turn();
  EXPECT_GE(host.frame().turn().claim_us(), 300'000);
}

TEST(CrashedDestinationsDraft, IsRemovedByItsSource) {
  Host destination{"b", /*real=*/false};
  destination.accept();
  const std::string draft = "vms/vm/.draft-" + std::to_string(destination.token);
  ASSERT_TRUE(destination.files().contains(draft));

  Script source{"a", /*adopted=*/true};
  source.vm("found { epoch: 5 }");
  source.attempt_is("OPEN");
  source.link_up();
  source.peer("accept { registration: 1 claim_token: " + std::to_string(destination.token) + " }");
  source.files()[draft] = "";
  source.link_down();
  source.vm("renounced {}");
  EXPECT_FALSE(source.files().contains(draft));
}

TEST(RefusedMount, TakesNoArrival) {
  Host host{"b", /*real=*/false};
  host.mount_is_found_to_be("it hides locks");
  host.attempt_is("OPEN");
  EXPECT_THAT(host.link_up(), Contains("peer abort"));
  EXPECT_THAT(host.frame().abort().failure().detail(), HasSubstr("it hides locks"));
}

TEST(RefusedMount, StartsANewVmOnlyOnceItIsMended) {
  Host host{"a", /*real=*/true};
  host.mount_is_found_to_be("it hides locks");
  EXPECT_THAT(host.record_is("owner: 'a' epoch: 5"), testing::Not(Contains("store RECOVER")));
  EXPECT_THAT(host.custody().claim_obstacle().why(), HasSubstr("it hides locks"));
  host.storage().mount_refusal = "";
  EXPECT_THAT(host.pass(5s), Contains("store RECOVER"));
}

TEST(RefusedMount, RestartsAVmThatRanThere) {
  Host host{"a", /*real=*/true};
  host.mount_is_found_to_be("it hides locks");
  EXPECT_THAT(host.record_is("owner: 'a' epoch: 5 epoch_run: 1"), ElementsAre("store RECOVER"));
  EXPECT_THAT(host.recovered(5), ElementsAre("launch", "vm start"));
}

class LockedDisk : public testing::Test {
 protected:
  void SetUp() override {
    host.files()["images/db.raw.lock"] = "";
    ASSERT_THAT(host.record_is("owner: 'a' epoch: 5"), ElementsAre("store RECOVER"));
    ASSERT_THAT(host.recovered(5), IsEmpty());
  }

  Host host{"a", /*real=*/true};
};

TEST_F(LockedDisk, IsWaitedForOnOneHostWhichHasTheClaimAndSaysWhy) {
  EXPECT_THAT(host.pass(120s), IsEmpty());
  EXPECT_TRUE(host.files().contains("vms/vm/1"));
  EXPECT_THAT(host.custody().claim_obstacle().why(), HasSubstr("lease"));
  host.files().erase("images/db.raw.lock");
  EXPECT_THAT(host.pass(2s), ElementsAre("launch", "vm start"));
}

TEST_F(LockedDisk, DoesNotHoldUpAStop) {
  EXPECT_THAT(host.record_is("owner: 'a' epoch: 6 epoch_run: 1 power: OFF"), Contains("store POWERED_OFF"));
}

// The guest has run before, and the controller records marks.
class MarkedGuest : public testing::Test {
 protected:
  void SetUp() override {
    cluster::StorageTerms terms;
    terms.set_highest_guest_mark(0);
    host.storage().registry().set_terms(terms);
    ASSERT_THAT(host.record_is("owner: 'a' epoch: 5 started_epoch: 4"), ElementsAre("store RECOVER"));
  }

  Host host{"a", /*real=*/true};
};

TEST_F(MarkedGuest, BootsOnlyOnceItsRecordHasTheNewMark) {
  EXPECT_THAT(host.recovered(5, "", "started_epoch: 4"), ElementsAre("store MARKED"));
  EXPECT_THAT(host.pass(10s), testing::Each("store MARKED"));
  const std::string mark = "mark { " + host.change().mark().ShortDebugString() + " }";
  EXPECT_THAT(host.record_is("owner: 'a' epoch: 6 epoch_run: 1 " + mark), ElementsAre("launch", "vm start"));
}

TEST_F(MarkedGuest, CanBeStoppedWhileItsFolderIsRefused) {
  EXPECT_THAT(host.recovered(5, "", "mark { count: 3 number: 3 }"), IsEmpty());
  EXPECT_THAT(host.custody().claim_obstacle().why(), HasSubstr("--mark 3"));
  EXPECT_THAT(host.record_is("owner: 'a' epoch: 6 epoch_run: 1 power: OFF mark { count: 3 number: 3 }"),
              ElementsAre("store POWERED_OFF"));
  EXPECT_FALSE(host.change().has_mark());
}

}  // namespace
}  // namespace baton::migration
