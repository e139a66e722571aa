// What the shared storage says of a real guest: whether its destination ran it, and whether it was switched off.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "migration/ownership/generations.h"
#include "migration/ownership/record.h"
#include "tests/migration/script.h"

namespace baton::migration {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const std::string kSource = "holders { host: 'a' run: 1 registration: 1 token: 6 epoch: 5 } ";
const std::string kGrant = "grant { step: 9 digest: 42 }";

std::string destination(uint64_t token, const std::string& more = "") {
  return "holders { host: 'b' run: 1 registration: 1 epoch: 6 arrived_by: 3 token: " + std::to_string(token) + " " +
         more + "}";
}

struct GuestsHost : Script {
  explicit GuestsHost(const std::string& name, bool adopted = false) : Script(name, adopted) {
    set_backend("qemu");
    facts().spec.add_backends("qemu");
  }

  void accept(bool claims_first) {
    attempt_is("OPEN");
    link_up();
    peer(claims_first ? "offer { allows_claiming_first: true }" : "offer {}");
    vm("receiving {}");
  }
  Transcript storage_returns() {
    storage().hung = false;
    return wait(1ms);
  }
};

class ArrivingGuest : public testing::Test {
 protected:
  void SetUp() override { prepare(/*claims_first=*/true); }
  void prepare(bool claims_first) {
    host.accept(claims_first);
    ASSERT_EQ(host.frame().accept().claims_first(), claims_first);
    token = host.frame().accept().claim_token();
    host.files()["vms/vm/1"] = kSource + destination(token, "claims_first: true");
    host.attempt_is("ARMED");
    host.peer("finish { seal { step: 9 digest: 42 } stream_ends: [0, 0] }");
    ASSERT_THAT(host.vm("verified { step: 9 digest: 42 }"), ElementsAre("peer prepared"));
  }

  std::string end_file() { return host.files()["vms/vm/ended-b-" + std::to_string(token)]; }
  // Its process answers meanwhile.
  Transcript wait_for_hung_storage() {
    host.wait(5s);
    return host.vm("caught_up {}");
  }

  GuestsHost host{"b"};
  uint64_t token = 0;
};

TEST_F(ArrivingGuest, RunsOnlyOnceItHasClaimedAloneAndItsProcessHasAnswered) {
  host.storage().hung = true;
  EXPECT_THAT(host.peer(kGrant), IsEmpty());
  EXPECT_THAT(host.attempt_is("ASKED"), IsEmpty());
  EXPECT_THAT(host.storage_returns(), ElementsAre("vm ping"));
  EXPECT_THAT(host.files()["vms/vm/2"], HasSubstr("host: \"b\""));
  EXPECT_THAT(host.vm("pong {}"), ElementsAre("vm run"));
  EXPECT_THAT(host.vm("running { epoch: 6 arrived_by: 3 }"), ElementsAre("peer running", "store CLAIM"));
}

TEST_F(ArrivingGuest, NeverRunsOnceItsSourceHasTakenTheNextClaimEvenIfThatHasEnded) {
  host.files()["vms/vm/2"] = kSource;
  host.files()["vms/vm/ended-a-6"] = "";
  EXPECT_THAT(host.peer(kGrant), IsEmpty());
  EXPECT_THAT(host.wait(5s), ElementsAre("peer abort", "kill"));
  EXPECT_FALSE(host.files().contains("vms/vm/3"));
}

TEST_F(ArrivingGuest, NeverRunsOnTheGrantOfASourceThatDoesNotHoldTheClaim) {
  const storage::ScriptedHost c{host.files(), {.name = "c"}};
  host.files()["vms/vm/1"] = "holders { host: 'c' run: 1 registration: 1 token: 7 epoch: 6 }";
  EXPECT_THAT(host.peer(kGrant), IsEmpty());
  EXPECT_THAT(host.custody().claim_obstacle().why(), HasSubstr("does not name the copy that has arrived"));
  EXPECT_THAT(host.wait(5s), ElementsAre("peer abort", "kill"));
  EXPECT_FALSE(host.files().contains("vms/vm/2"));
}

TEST_F(ArrivingGuest, ThatDiesAfterItsClaimButBeforeItIsToldToRunNeverRan) {
  host.peer(kGrant);
  EXPECT_THAT(host.vm_exits(), ElementsAre("peer abort", "store REFUSE"));
  EXPECT_THAT(end_file(), HasSubstr("never_ran"));
}

TEST_F(ArrivingGuest, ThatDiesAfterItIsToldToRunMayHaveRun) {
  host.peer(kGrant);
  host.vm("pong {}");
  EXPECT_THAT(host.vm_exits(), ElementsAre("peer abort", "store REFUSE"));
  EXPECT_EQ(end_file(), "");
  EXPECT_FALSE(host.ending().never_granted());
}

TEST_F(ArrivingGuest, WhoseStorageHangsIsRefusedAndItsProcessKeptUntilTheStorageHasHeard) {
  host.storage().hung = true;
  host.peer(kGrant);
  EXPECT_THAT(wait_for_hung_storage(), ElementsAre("peer abort"));
  EXPECT_THAT(host.wait(0s), ElementsAre("store REFUSE"));
  host.record_is("owner: 'a' epoch: 5");
  EXPECT_THAT(host.storage_returns(), ElementsAre("kill"));
  EXPECT_THAT(end_file(), HasSubstr("never_ran"));
}

TEST_F(ArrivingGuest, WaitsForItsStorageIfItMayBeTheOnlyCopy) {
  host.storage().hung = true;
  host.peer(kGrant);
  host.link_down();
  EXPECT_THAT(wait_for_hung_storage(), IsEmpty());
  EXPECT_THAT(host.storage_returns(), ElementsAre("vm ping"));
}

class GuestFromAnOlderSource : public ArrivingGuest {
  void SetUp() override { prepare(/*claims_first=*/false); }
};

TEST_F(GuestFromAnOlderSource, IsClaimedOnlyOnceItRuns) {
  EXPECT_THAT(host.peer(kGrant), ElementsAre("vm ping"));
  EXPECT_THAT(host.vm("pong {}"), ElementsAre("vm run"));
  EXPECT_FALSE(host.files().contains("vms/vm/2"));
  EXPECT_THAT(host.vm("running { epoch: 6 arrived_by: 3 }"), ElementsAre("peer running", "store CLAIM"));
}

TEST(GuestWhoseSourceTookTheClaim, IsDroppedThoughItsLinkIsDown) {
  GuestsHost host{"b"};
  host.accept(/*claims_first=*/true);
  ASSERT_TRUE(host.frame().accept().yields_claim());
  host.files()["vms/vm/1"] = kSource + destination(host.frame().accept().claim_token(), "claims_first: true");
  host.attempt_is("ARMED");
  host.peer("turn_request { number: 1 budget_us: 300000 }");
  host.peer("finish { seal { step: 9 digest: 42 } stream_ends: [0, 0] }");
  host.vm("verified { step: 9 digest: 42 }");
  host.storage().hung = true;
  host.peer(kGrant);
  host.link_down();
  host.attempt_is("ASKED");
  host.files()["vms/vm/2"] = kSource;
  EXPECT_THAT(host.storage_returns(), ElementsAre("peer abort", "kill"));
}

TEST(GuestsTurn, WaitsUntilTheDestinationCanSayHowLongAClaimTakes) {
  GuestsHost host{"b"};
  host.accept(/*claims_first=*/true);
  host.files()["vms/vm/1"] = kSource + destination(host.frame().accept().claim_token());
  host.storage().hung = true;
  host.peer("turn_request { number: 1 budget_us: 300000 }");
  host.vm("caught_up {}");
  host.wait(400ms);
  EXPECT_TRUE(host.custody().withholds_turn(host.now()));
  host.storage_returns();
  EXPECT_FALSE(host.custody().withholds_turn(host.now()));
  host.grant_turn();
  host.vm("caught_up {}");
  EXPECT_NEAR(host.frame().turn().claim_us(), 400'000, 2'000);
}

TEST(AdoptedGuest, ThatNeverRanIsEndedOnlyOnceTheStorageSaysSo) {
  GuestsHost host{"b", /*adopted=*/true};
  host.files()["vms/vm/1"] = destination(7);
  host.storage().hung = true;
  EXPECT_THAT(host.vm("never_ran { epoch: 6 arrived_by: 3 }"), IsEmpty());
  EXPECT_THAT(host.storage_returns(), ElementsAre("kill"));
  EXPECT_THAT(host.files()["vms/vm/ended-b-7"], HasSubstr("never_ran"));
}

TEST(AdoptedGuest, ThatNeverRanSaysSoAlsoOfAClaimUnderItsHostsFormerName) {
  GuestsHost host{"renamed", /*adopted=*/true};
  host.files()["vms/vm/1"] = destination(7, "first_token: 7");
  host.vm("never_ran { epoch: 6 arrived_by: 3 identity { first_token: 7 } }");
  EXPECT_THAT(host.files()["vms/vm/ended-b-7"], HasSubstr("never_ran"));
}

// Host "b" has come back with nothing, and its refusal does not say whether it ran the guest.
class GivenUpGuest : public testing::Test {
 protected:
  Transcript is_refused(const std::string& ending = "") {
    const storage::ScriptedHost first{host.files(), {.name = "b"}};
    const storage::ScriptedHost rebooted{host.files(), {.name = "b", .run = 2}};
    host.vm("found { epoch: 5 gave_up_to: 3 }");
    host.storage().hung = true;
    host.record_is("owner: 'a' epoch: 5 " + ending);
    const Transcript at_once = host.storage_returns();
    return at_once.empty() ? host.wait(0s) : at_once;
  }

  GuestsHost host{"a", /*adopted=*/true};
};

TEST_F(GivenUpGuest, ResumesIfItTakesTheClaimAfterTheSharedOne) {
  host.files()["vms/vm/1"] = kSource + destination(7, "claims_first: true");
  EXPECT_THAT(is_refused(), ElementsAre("vm reinstate"));
}

TEST_F(GivenUpGuest, ResumesIfAnEarlierAgentTookThatClaim) {
  host.files()["vms/vm/1"] = kSource;
  EXPECT_THAT(is_refused(), ElementsAre("vm reinstate"));
}

TEST_F(GivenUpGuest, IsDroppedIfItsDestinationTookThatClaim) {
  host.files()["vms/vm/1"] = destination(7);
  EXPECT_THAT(is_refused(), ElementsAre("kill"));
}

// Expected to fail: the storage holds the same as if the guest had run (journal/claiming-before-running.md).
TEST_F(GivenUpGuest, ResumesIfItsDestinationDiedBetweenItsClaimAndItsRun) {
  host.files()["vms/vm/1"] = kSource + destination(7, "claims_first: true");
  host.files()["vms/vm/2"] = destination(7);
  const Transcript transcript = is_refused();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(transcript, ElementsAre("vm reinstate")), "kill");
}

// Expected to fail: only a claim keeps it from running twice (journal/storage-in-a-pause.md).
TEST_F(GivenUpGuest, ResumesWhileItsStorageHangs) {
  host.files()["vms/vm/1"] = kSource + destination(7, "claims_first: true");
  host.vm("found { epoch: 5 gave_up_to: 3 }");
  host.storage().hung = true;
  Transcript transcript = host.record_is("owner: 'a' epoch: 5 ending { never_granted: true }");
  std::ranges::copy(host.wait(10s), std::back_inserter(transcript));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(transcript, testing::Contains("vm reinstate")), "vm reinstate");
  EXPECT_THAT(host.storage_returns(), testing::Contains("vm reinstate"));
}

TEST_F(GivenUpGuest, ResumesIfItsDestinationTookThatClaimAndNeverRan) {
  host.files()["vms/vm/1"] = destination(7);
  host.files()["vms/vm/ended-b-7"] = "never_ran: true";
  EXPECT_THAT(is_refused(), ElementsAre("vm reinstate"));
}

TEST_F(GivenUpGuest, IsDroppedIfAProcessOfAnotherLineageHasHadItsDisks) {
  host.files()["vms/vm/1"] = destination(7, "lineage: 9");
  EXPECT_THAT(is_refused(), ElementsAre("kill"));
}

TEST_F(GivenUpGuest, IsDroppedIfAnOlderDestinationMayHaveRunWithoutAClaim) {
  host.files()["vms/vm/1"] = kSource + destination(7);
  EXPECT_THAT(is_refused(), ElementsAre("kill"));
}

TEST_F(GivenUpGuest, ResumesIfAnOlderDestinationSaysThatItHadNoGrant) {
  host.files()["vms/vm/1"] = kSource + destination(7);
  EXPECT_THAT(is_refused("ending { never_granted: true }"), ElementsAre("vm reinstate"));
}

class GuestWithASilentDestination : public testing::Test {
 protected:
  Transcript waits(Duration time) {
    host.vm("found { epoch: 5 gave_up_to: 3 }");
    host.attempt_is("ASKED");
    return host.wait(time);
  }

  GuestsHost host{"a", /*adopted=*/true};
  const std::string shared = kSource + destination(7, "claims_first: true yields_claim: true");
};

TEST_F(GuestWithASilentDestination, ResumesOnceItHasTakenTheNextClaimAndTheStoreHasHeard) {
  host.files()["vms/vm/1"] = shared;
  EXPECT_THAT(waits(5s), ElementsAre("store ASK"));
  EXPECT_FALSE(host.files().contains("vms/vm/2"));
  ASSERT_THAT(host.wait(1s), testing::Contains("store CLOSE"));
  EXPECT_THAT(host.files()["vms/vm/2"], HasSubstr("host: \"a\""));
  cluster::VmRecord record = host.custody().record();
  ASSERT_TRUE(apply_change(record, HostName{"a"}, RunNumber{1}, host.change()));
  EXPECT_THAT(host.record_is("owner: 'a' epoch: 5 ending { " + record.ending().ShortDebugString() + " }"),
              ElementsAre("vm reinstate"));
}

TEST_F(GuestWithASilentDestination, WaitsIfThatHasClaimedIt) {
  host.files()["vms/vm/1"] = shared;
  host.files()["vms/vm/2"] = destination(7);
  EXPECT_THAT(waits(1min), ElementsAre("store ASK"));
  EXPECT_FALSE(host.files().contains("vms/vm/3"));
  EXPECT_EQ(host.custody().claim_obstacle().why(), "");
}

TEST_F(GuestWithASilentDestination, WaitsIfThatIsOfAnEarlierRelease) {
  host.files()["vms/vm/1"] = kSource + destination(7, "claims_first: true");
  EXPECT_THAT(waits(1min), ElementsAre("store ASK"));
  EXPECT_FALSE(host.files().contains("vms/vm/2"));
}

TEST_F(GuestWithASilentDestination, LeavesItTheClaimWhileNoControllerCouldLetItResume) {
  host.files()["vms/vm/1"] = shared;
  host.facts().attached = false;
  waits(1min);
  EXPECT_FALSE(host.files().contains("vms/vm/2"));
}

TEST(SwitchedOffGuest, IsEndedOnlyOnceTheStorageSaysSo) {
  GuestsHost host{"a", /*adopted=*/true};
  host.files()["vms/vm/1"] = kSource;
  host.storage().hung = true;
  EXPECT_THAT(host.vm("powered_off { epoch: 5 }"), IsEmpty());
  EXPECT_THAT(host.storage_returns(), ElementsAre("kill"));
  EXPECT_THAT(host.files()["vms/vm/ended-a-6"], HasSubstr("powered_off"));
}

// Expected to fail: only the dead host knew (journal/bugs/switched-off-guest-boots-again.md).
TEST(SwitchedOffGuest, StaysOffIfItsHostDiesWithoutReachingTheStorageOrAController) {
  GuestsHost host{"a", /*adopted=*/true};
  host.files()["vms/vm/1"] = kSource;
  host.storage().hung = true;
  host.facts().attached = false;
  host.vm("powered_off { epoch: 5 }");
  GuestsHost next{"b"};
  next.files().insert(host.files().begin(), host.files().end());
  const Transcript transcript = next.record_is("owner: 'b' first_epoch: 4 epoch: 6");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(transcript, ElementsAre("store POWERED_OFF")), "store RECOVER");
}

TEST(RecoveredGuest, BootsUnlessTheLastThingThatHappenedWasAStop) {
  // Its last process had epoch 5, in lineage 0.
  const auto boots = [](const std::string& end, const std::string& backed_up) {
    GuestsHost host{"a"};
    host.files()["vms/vm/1"] = kSource;
    host.files()["vms/vm/ended-a-6"] = end;
    return host.record_is("owner: 'a' epoch: 4 lineage: 9 backed_up { " + backed_up + " }").at(0) == "store RECOVER";
  };
  EXPECT_TRUE(boots("powered_off: true", "lineages: 0 epoch: 6"));
  EXPECT_FALSE(boots("powered_off: true", "lineages: 0 epoch: 4"));
  EXPECT_FALSE(boots("powered_off: true", "lineages: 8 epoch: 6"));
  EXPECT_FALSE(boots("powered_off: true", "lineages: 0 epoch: 6 stopped: true"));
  EXPECT_FALSE(boots("powered_off: true", "lineages: 0 epoch: 4 stopped: true"));
  EXPECT_TRUE(boots("", "lineages: 0 epoch: 4 stopped: true"));
  EXPECT_FALSE(boots("", "lineages: 0 epoch: 5 stopped: true"));
  EXPECT_FALSE(boots("", "lineages: 8 epoch: 4 stopped: true"));
  EXPECT_TRUE(boots("", "lineages: 8 epoch: 9 stopped: true has_every_lineage: true"));
  EXPECT_FALSE(boots("powered_off: true", "lineages: 8 epoch: 9 stopped: true has_every_lineage: true"));
}

// It was stopped at epoch 4, ran at epoch 5 and died, and then failed to start twice.
class GuestWhoseRestartFailed : public testing::Test {
 protected:
  static void add_claims(GuestsHost& host) {
    for (int number = 1; number <= 3; ++number) {
      host.files()[fmt::format("vms/vm/{}", number)] =
          fmt::format("holders {{ host: 'a' token: {} vm_id: 1 epoch: {} }}", number, 4 + number);
      host.files()[fmt::format("vms/vm/ended-a-{}", number)] = number == 1 ? "" : "never_ran: true";
    }
  }
  Transcript is_recovered(const std::string& more = "") {
    add_claims(recovering);
    return recovering.record_is(
        "id: 1 owner: 'a' epoch: 4 lineage: 9 backed_up { lineages: 0 epoch: 4 stopped: true } " + more);
  }

  GuestsHost recovering{"a"};
};

TEST_F(GuestWhoseRestartFailed, BootsWhenItIsRecovered) {
  EXPECT_THAT(is_recovered(), ElementsAre("store RECOVER"));
}

TEST_F(GuestWhoseRestartFailed, StaysOffIfItWasThenStopped) {
  GuestsHost host{"a"};
  add_claims(host);
  const std::string record = "id: 1 owner: 'a' first_epoch: 4 epoch: 8 ";
  host.record_is(record + "start_failures { host: 'a' epoch: 8 }");
  host.record_is(record + "power: OFF");
  ASSERT_TRUE(host.files().contains("vms/vm/stopped-a-3"));
  recovering.files()["vms/vm/stopped-a-3"] = host.files()["vms/vm/stopped-a-3"];
  EXPECT_THAT(is_recovered(), ElementsAre("store POWERED_OFF"));
}

// Its agent was down, or it has been given the guest of a host that was fenced.
TEST_F(GuestWhoseRestartFailed, StaysOffIfItsHostHeardOfTheStopOnlyLater) {
  for (const char* name : {"a", "b"}) {
    GuestsHost host{name};
    add_claims(host);
    host.record_is(fmt::format("id: 1 owner: '{}' first_epoch: 4 epoch: 8 power: OFF", name));
    ASSERT_TRUE(host.files().contains("vms/vm/stopped-a-3")) << name;
    recovering.files()["vms/vm/stopped-a-3"] = host.files()["vms/vm/stopped-a-3"];
  }
  EXPECT_THAT(is_recovered(), ElementsAre("store POWERED_OFF"));
}

// The storage has no trace of the stop, which a controller has kept.
TEST_F(GuestWhoseRestartFailed, StaysOffIfItWasStoppedWhileItsHostCouldNotWrite) {
  GuestsHost host{"a"};
  add_claims(host);
  const std::string record = "id: 1 owner: 'a' first_epoch: 4 epoch: 8 ";
  host.record_is(record + "start_failures { host: 'a' epoch: 8 }");
  host.storage().hung = true;
  host.record_is(record + "power: OFF");
  recovering.files().insert(host.files().begin(), host.files().end());
  EXPECT_THAT(is_recovered("later_stop { " + stop_in(host.custody().record())->ShortDebugString() + " }"),
              ElementsAre("store POWERED_OFF"));
}

// Expected to fail: the lost store and the controllers' lost disks had the only traces of the stop.
TEST_F(GuestWhoseRestartFailed, StaysOffIfNoControllerHasKeptTheStop) {
  GuestsHost host{"a"};
  add_claims(host);
  const std::string record = "id: 1 owner: 'a' first_epoch: 4 epoch: 8 ";
  host.record_is(record + "start_failures { host: 'a' epoch: 8 }");
  host.storage().hung = true;
  host.record_is(record + "power: OFF");
  recovering.files().insert(host.files().begin(), host.files().end());
  const Transcript transcript = is_recovered();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(transcript, ElementsAre("store POWERED_OFF")), "store RECOVER");
}

TEST_F(GuestWhoseRestartFailed, BootsIfItRanAfterTheStopThatAControllerHasKept) {
  EXPECT_THAT(is_recovered("later_stop { lineages: 0 epoch: 4 stopped: true }"), ElementsAre("store RECOVER"));
}

// It had claim 1, and another VM of its name has had the next two.
class GuestWhoseNameWasReused : public testing::Test {
 protected:
  void SetUp() override {
    host.files()["vms/vm/1"] = "holders { host: 'a' token: 6 vm_id: 1 epoch: 5 }";
    host.files()["vms/vm/2"] = "holders { host: 'a' token: 7 vm_id: 2 epoch: 20 }";
    host.files()["vms/vm/3"] = "holders { host: 'a' token: 8 vm_id: 2 epoch: 22 }";
  }
  Transcript is_recovered(const std::string& backed_up = "") {
    return host.record_is("id: 1 owner: 'a' epoch: 4 lineage: 9 backed_up { lineages: 0 epoch: 4 " + backed_up + " }");
  }

  GuestsHost host{"a"};
};

TEST_F(GuestWhoseNameWasReused, StaysOffIfItWasStopped) {
  host.files()["vms/vm/ended-a-6"] = "powered_off: true";
  EXPECT_THAT(is_recovered(), ElementsAre("store POWERED_OFF"));
}

TEST_F(GuestWhoseNameWasReused, BootsIfItWasStartedThoughTheOtherWasStopped) {
  host.files()["vms/vm/ended-a-8"] = "powered_off: true";
  EXPECT_THAT(is_recovered("stopped: true"), ElementsAre("store RECOVER"));
}

TEST_F(GuestWhoseNameWasReused, IsAsInTheBackupIfItHasNoClaim) {
  host.files()["vms/vm/1"] = host.files()["vms/vm/2"];
  host.files()["vms/vm/ended-a-7"] = "powered_off: true";
  EXPECT_THAT(is_recovered(), ElementsAre("store RECOVER"));
}

TEST_F(GuestWhoseNameWasReused, IsAsInTheBackupIfAClaimInBetweenIsDamaged) {
  host.files()["vms/vm/2"] = "hold";
  EXPECT_THAT(is_recovered("stopped: true"), ElementsAre("store POWERED_OFF"));
}

TEST(SwitchedOffGuest, BootsAgainOnlyIfItWasStartedSince) {
  const auto on_record = [](const std::string& fields) {
    GuestsHost host{"a"};
    host.files()["vms/vm/1"] = kSource;
    host.files()["vms/vm/ended-a-6"] = "powered_off: true";
    return host.record_is("owner: 'a' " + fields);
  };
  EXPECT_THAT(on_record("first_epoch: 4 epoch: 5 epoch_run: 1"), ElementsAre("store POWERED_OFF"));
  EXPECT_THAT(on_record("first_epoch: 0 epoch: 3 lineage: 9"), ElementsAre("store POWERED_OFF"));
  EXPECT_THAT(on_record("first_epoch: 6 epoch: 6"), ElementsAre("store RECOVER"));
  EXPECT_THAT(on_record("first_epoch: 6 epoch: 7 epoch_run: 1"), ElementsAre("store RECOVER"));
  EXPECT_THAT(on_record("first_epoch: 4 epoch: 4 lineage: 9"), ElementsAre("store RECOVER"));
  EXPECT_THAT(on_record("first_epoch: 4 epoch: 5 lineage: 9 epoch_run: 1"), ElementsAre("store RECOVER"));
  EXPECT_THAT(on_record("first_epoch: 4 epoch: 5 lineage: 9 epoch_run: 1 adopted {}"),
              ElementsAre("store POWERED_OFF"));
  EXPECT_THAT(on_record("first_epoch: 4 epoch: 5 id: 9"), ElementsAre("store RECOVER"));
}

}  // namespace
}  // namespace baton::migration
