// What a guest's process makes of the newest claim.
#include "qemu/claims/claim_watch.h"

#include <gtest/gtest.h>

#include <thread>

#include "qemu/power_off_note.h"
#include "tests/support/scratch.h"
#include "tests/support/text_format.h"

namespace baton::qemu {
namespace {

// The process has epoch 5, and last took part in attempt 3.
ClaimVerdict verdict_on(const std::string& claim) {
  return judge(parse<claims::Claim>(claim),
               parse<vm::Standing>("epoch: 5 identity { vm_id: 1 lineage: 2 first_token: 7 }"), 3);
}

TEST(ClaimWatch, AGuestRunsOnUnderItsOwnClaimOrAnEarlierOne) {
  const std::string own = "holders { vm_id: 1 lineage: 2 epoch: 5 first_token: 7 }";
  EXPECT_EQ(verdict_on(own), ClaimVerdict::kRunOn);
  EXPECT_EQ(verdict_on(own + "holders { vm_id: 1 lineage: 2 epoch: 6 arrived_by: 4 }"), ClaimVerdict::kRunOn);
  EXPECT_EQ(verdict_on("holders { vm_id: 1 lineage: 2 epoch: 4 first_token: 8 }"), ClaimVerdict::kRunOn);
}

TEST(ClaimWatch, AGuestThatResumedRunsOnIfItsDestinationsClaimIsReadLate) {
  EXPECT_EQ(verdict_on("holders { vm_id: 1 lineage: 2 epoch: 6 arrived_by: 3 }"), ClaimVerdict::kRunOn);
  EXPECT_EQ(verdict_on("holders { vm_id: 1 lineage: 9 epoch: 6 arrived_by: 3 }"), ClaimVerdict::kRunOn);
}

TEST(ClaimWatch, AGuestEndsOnceALaterProcessHasItsClaim) {
  EXPECT_EQ(verdict_on("holders { vm_id: 1 lineage: 2 epoch: 7 }"), ClaimVerdict::kEnd);
  EXPECT_EQ(verdict_on("holders { vm_id: 1 lineage: 2 epoch: 8 arrived_by: 4 }"), ClaimVerdict::kEnd);
}

TEST(ClaimWatch, AGuestIsOnlySuspendedIfEpochsCannotBeCompared) {
  EXPECT_EQ(verdict_on("holders { vm_id: 1 lineage: 9 epoch: 7 }"), ClaimVerdict::kSuspend);
  EXPECT_EQ(verdict_on("holders { vm_id: 4 lineage: 2 epoch: 7 }"), ClaimVerdict::kSuspend);
  EXPECT_EQ(verdict_on("holders { vm_id: 1 lineage: 2 epoch: 5 first_token: 8 }"), ClaimVerdict::kSuspend);
}

class GuestsStorage : public ::testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(root);
    const storage::Folder folder(root);
    folder.assign_to(ClusterId{"test"});
    folder.create("vms/vm/1", "holders { host: 'a' token: 6 vm_id: 1 lineage: 2 epoch: 5 first_token: 7 }");
  }
  bool notes_power_off(uint64_t first_token) const {
    auto standing = parse<vm::Standing>("epoch: 5 identity { cluster_id: 'test' vm_id: 1 lineage: 2 }");
    standing.mutable_identity()->set_first_token(first_token);
    write_power_off_note({.vm = VmName{"vm"}, .image_dir = root / "images"}, standing);
    return std::filesystem::exists(root / "vms/vm/ended-a-6");
  }

  const testing::Scratch scratch;
  const std::filesystem::path root = scratch.path() / "storage";
};

// A store that went back has given both the same epoch.
TEST_F(GuestsStorage, AStaleGuestThatPowersOffDoesNotDeclareItsReplacementEnded) {
  EXPECT_FALSE(notes_power_off(/*first_token=*/8));
  EXPECT_TRUE(notes_power_off(/*first_token=*/7));
}

TEST_F(GuestsStorage, AGuestThatStillHasItsDisksReadsItsClaimThoughThePathLeadsNowhere) {
  ClaimWatch watch(root, VmName{"vm"});
  watch.keep_storage_open();
  std::filesystem::rename(root, scratch.path() / "detached");
  watch.on_agent_lost(Time{});
  std::optional<claims::Claim> claim;
  for (int look = 0; look < 10'000 && !claim; ++look, std::this_thread::sleep_for(1ms))
    claim = watch.advance(Time{}, ClusterId{"test"});
  EXPECT_TRUE(claim);
}

}  // namespace
}  // namespace baton::qemu
