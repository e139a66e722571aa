// What a guest's process makes of the newest claim.
#include "qemu/claims/claim_watch.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace baton::qemu
