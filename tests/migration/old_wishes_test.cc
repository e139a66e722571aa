// What a host does with a real guest whose record may be older than its owner's last wish.
#include "migration/ownership/generations.h"
#include "migration/ownership/record.h"
#include "tests/migration/script.h"

namespace baton::migration {
namespace {

using cluster::BackedUpGuest;
using cluster::VmRecord;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class PowerButton : public testing::Test {
 protected:
  void SetUp() override {
    host.set_backend("qemu");
    ASSERT_THAT(host.vm("found { epoch: 5 has_console: true }"), Not(Contains("vm keep_running")));
  }

  Script host{"a", /*adopted=*/true};
};

TEST_F(PowerButton, IsReleasedOnceIfAnEarlierAgentMayHavePressedIt) {
  EXPECT_THAT(host.record_is("owner: 'a' epoch: 5"), ElementsAre("vm keep_running"));
  EXPECT_THAT(host.record_is("owner: 'a' epoch: 5"), ElementsAre());
}

TEST_F(PowerButton, IsReleasedAsSoonAsTheRecordThatPressedItIsKnownToBeLost) {
  ASSERT_THAT(host.record_is("owner: 'a' epoch: 5 power: SHUT_DOWN"), ElementsAre("vm shut_down"));
  host.custody().forget_record();
  host.custody().on_view(host.now(), parse<cluster::RecordView>("revision: 9 predates_restore: true"));
  EXPECT_THAT(host.wait(0s), Contains("vm keep_running"));
}

// The backup has it at epoch 4 of lineage 0, with the disk "old". Its last process had epoch 5.
class GuestWithAnotherSpec : public testing::Test {
 protected:
  static std::string spec(const std::string& image) {
    return "spec { backend: 'qemu' qemu { disks { image: '" + image + "' } } } ";
  }
  void SetUp() override {
    host.set_backend("qemu");
    host.set_spec("");
    host.set_disk("old");
    host.files()["vms/vm/1"] = "holders { host: 'a' token: 6 epoch: 5 " + spec("new") + "}";
    host.files()["vms/vm/ended-a-6"] = "";
  }
  Transcript is_recovered(const std::string& backed_up = "epoch: 4", const std::string& more = "") {
    return host.record_is("owner: 'a' epoch: 4 lineage: 9 backed_up { lineages: 0 " + spec("old") + backed_up + " } " +
                          more);
  }

  Script host{"a"};
};

TEST_F(GuestWithAnotherSpec, GetsThatOfItsLastProcessBeforeItBoots) {
  ASSERT_THAT(is_recovered(), ElementsAre("store CORRECT_SPEC"));
  VmRecord record = host.custody().record();
  ASSERT_TRUE(apply_change(record, HostName{"a"}, RunNumber{1}, host.change()));
  EXPECT_EQ(record.spec().qemu().disks(0).image(), "new");
  EXPECT_EQ(record.power(), VmRecord::ON);
  EXPECT_FALSE(apply_change(record, HostName{"a"}, RunNumber{1}, host.change()));
}

TEST_F(GuestWithAnotherSpec, GetsItAlsoIfItIsStopped) {
  EXPECT_THAT(is_recovered("epoch: 4 stopped: true", "power: OFF"), ElementsAre("store CORRECT_SPEC"));
}

TEST_F(GuestWithAnotherSpec, GetsItAlsoIfAnOperatorStartsItAtOnce) {
  EXPECT_THAT(is_recovered("epoch: 4 stopped: true", "first_epoch: 4"), ElementsAre("store CORRECT_SPEC"));
}

TEST_F(GuestWithAnotherSpec, GetsNoneFromAStartThatFailed) {
  host.files()["vms/vm/1"] = "holders { host: 'a' token: 6 vm_id: 1 epoch: 5 " + spec("new") + "}";
  host.files()["vms/vm/2"] = "holders { host: 'a' token: 7 vm_id: 1 epoch: 7 " + spec("wrong") + "}";
  host.files()["vms/vm/ended-a-7"] = "never_ran: true";
  host.files()["vms/vm/stopped-a-7"] = "powered_off: true";
  ASSERT_THAT(is_recovered("epoch: 4", "id: 1"), ElementsAre("store CORRECT_SPEC"));
  EXPECT_EQ(host.change().spec().qemu().disks(0).image(), "new");
  host.set_disk("new");
  EXPECT_THAT(is_recovered("epoch: 4", "id: 1"), Contains("store POWERED_OFF"));
}

TEST_F(GuestWithAnotherSpec, KeepsOneThatTheBackupGotAfterThatProcess) {
  EXPECT_THAT(is_recovered("epoch: 6"), ElementsAre("store RECOVER"));
}

TEST_F(GuestWithAnotherSpec, KeepsOneThatAnOperatorHasSetSinceTheRecovery) {
  host.set_disk("newest");
  EXPECT_THAT(is_recovered("epoch: 4", "first_epoch: 4"), ElementsAre("store RECOVER"));
}

TEST_F(GuestWithAnotherSpec, IsLeftStoppedIfTheControllerCannotTakeThat) {
  is_recovered();
  VmRecord record = host.custody().record();
  cluster::Change change = host.change();
  change.clear_spec();
  ASSERT_TRUE(apply_change(record, HostName{"a"}, RunNumber{1}, change));
  EXPECT_TRUE(is_powered_off(record));
}

TEST(AdoptedGuestsClaim, KeepsTheSpecOfItsLastThoughTheAgentHasSeenNoRecord) {
  Script host{"a", /*adopted=*/true};
  host.files()["vms/vm/1"] = "holders { host: 'a' token: 6 epoch: 5 spec { qemu { kernel: 'new' } } }";
  host.vm("found { epoch: 5 }");
  EXPECT_THAT(host.files()["vms/vm/2"], HasSubstr("kernel: \"new\""));
}

TEST(TwiceRestoredGuest, BootsIfItRanUnderARecordThatDescendsFromTheBackups) {
  const auto is_recovered = [](const std::string& earlier_lineages) {
    Script host{"a"};
    host.set_backend("qemu");
    host.files()["vms/vm/1"] = "holders { host: 'a' token: 6 epoch: 5 lineage: 3 " + earlier_lineages + " }";
    return host.record_is("owner: 'a' epoch: 4 lineage: 9 backed_up { lineages: [1, 2] epoch: 4 stopped: true }");
  };
  EXPECT_THAT(is_recovered("earlier_lineages: [1, 2]"), ElementsAre("store RECOVER"));
  EXPECT_THAT(is_recovered("earlier_lineages: 1"), ElementsAre("store POWERED_OFF"));
}

TEST(GuestThatObeyedItsButton, IsReportedAsSuchByAnyHost) {
  Script host{"a", /*adopted=*/true};
  host.set_backend("qemu");
  host.files()["vms/vm/1"] = "holders { host: 'a' run: 1 registration: 1 token: 6 epoch: 5 }";
  host.vm("powered_off { epoch: 5 obeyed_button: true }");
  Script next{"b"};
  next.set_backend("qemu");
  next.files().insert(host.files().begin(), host.files().end());
  ASSERT_THAT(next.record_is("owner: 'b' first_epoch: 4 epoch: 6"), ElementsAre("store POWERED_OFF"));
  EXPECT_TRUE(next.change().obeyed_button());
}

TEST(KeptStop, LastsUntilARecordIsLater) {
  const auto lasts = [](const std::string& record) {
    return may_lack_stop(parse<VmRecord>(record), parse<BackedUpGuest>("lineages: 1 epoch: 8 stopped: true"));
  };
  EXPECT_FALSE(lasts("lineage: 1 first_epoch: 8 epoch: 8")) << "started";
  EXPECT_FALSE(lasts("lineage: 1 first_epoch: 9 epoch: 9 power: OFF")) << "stopped again";
  EXPECT_FALSE(lasts("lineage: 2 first_epoch: 4 epoch: 8 epoch_run: 1")) << "adopted";
  EXPECT_TRUE(lasts("lineage: 1 first_epoch: 4 epoch: 5 epoch_run: 1")) << "rolled back";
  EXPECT_TRUE(lasts("lineage: 2 epoch: 5")) << "recovered";
}

TEST(KeptStop, IsAddedToABackupUnlessThatHasSomethingLater) {
  const auto is_added = [](const std::string& fields) {
    auto record = parse<VmRecord>(fields);
    return add_later_stop(record, parse<BackedUpGuest>("lineages: [1, 2] epoch: 8 stopped: true"));
  };
  EXPECT_TRUE(is_added("lineage: 2 first_epoch: 4 epoch: 5"));
  EXPECT_TRUE(is_added("lineage: 1 first_epoch: 20 epoch: 21"));
  EXPECT_TRUE(is_added("lineage: 2 first_epoch: 4 epoch: 5 later_stop { lineages: 2 epoch: 6 stopped: true }"));
  EXPECT_FALSE(is_added("lineage: 2 first_epoch: 4 epoch: 5 later_stop { lineages: 2 epoch: 8 stopped: true }"));
  EXPECT_FALSE(is_added("lineage: 2 first_epoch: 9 epoch: 10"));
  EXPECT_FALSE(is_added("lineage: 2 first_epoch: 8 epoch: 8 power: OFF"));
  EXPECT_FALSE(is_added("lineage: 3 epoch: 5 backed_up { lineages: [1, 2] }"));
}

}  // namespace
}  // namespace baton::migration
