// A guest's own mark: which folders it may boot from, and what a raise records.
#include "storage/guest_mark.h"

#include <gmock/gmock.h>

#include "storage/storage_mark.h"
#include "tests/storage/scripted_host.h"

namespace baton::storage {
namespace {

using Need = GuestMarker::Need;
using testing::HasSubstr;

class GuestMarkTest : public testing::Test {
 protected:
  GuestMarkTest() {
    guest.set_name("db");
    guest.mutable_spec()->mutable_qemu()->add_disks()->set_image("db.raw");
    set_terms(0);
  }
  void set_terms(uint64_t highest_guest_mark) {
    cluster::StorageTerms terms;
    terms.set_highest_guest_mark(highest_guest_mark);
    host.registry().set_terms(terms);
  }
  // Returns whether the mark was raised. The record then has it.
  bool raise(Need need) {
    guest.set_epoch(guest.epoch() + 1);
    do marker.advance(now, need, guest);
    while (host.answer_one());
    cluster::Change change;
    marker.add_to(change);
    if (change.has_mark()) *guest.mutable_mark() = change.mark();
    return change.has_mark();
  }
  std::string refusal() {
    std::string error = "no answer";
    check_marks(host.registry(), guest, [&](const MarkCheck& found) { error = found.error; });
    while (host.answer_one()) continue;
    return error;
  }
  void accept(uint64_t mark) { files[std::string("images/") + kAcceptedName].resize(mark); }

  MemoryStorage::Files files{{kClusterIdFile, ""}};
  ScriptedHost host{files, {.name = "a"}};
  GuestMarker marker{host.registry(), VmName{"db"}};
  cluster::VmRecord guest;
  Time now = Time{} + 1h;
};

TEST_F(GuestMarkTest, ACopyFromBeforeABootOrAStopIsRefusedAndNeverMarked) {
  for (const Need need : {Need::kOpen, Need::kClose}) {
    MemoryStorage::Files copy = files;
    ASSERT_TRUE(raise(need));
    EXPECT_EQ(refusal(), "");
    files.swap(copy);
    EXPECT_THAT(refusal(), HasSubstr("is an old copy"));
    EXPECT_FALSE(raise(Need::kOpen) || raise(Need::kClose));
    files.swap(copy);
  }
}

TEST_F(GuestMarkTest, ARecordFromABackupPassesALaterFolder) {
  ASSERT_TRUE(raise(Need::kOpen));
  const cluster::VmRecord backup = guest;
  ASSERT_TRUE(raise(Need::kClose));
  guest = backup;
  EXPECT_EQ(refusal(), "");
}

TEST_F(GuestMarkTest, OneAcceptanceServesEveryGuestButGivesUpNoLaterWrite) {
  MemoryStorage::Files backup = files;
  ASSERT_TRUE(raise(Need::kOpen));
  set_terms(/*highest_guest_mark=*/9);
  files.swap(backup);
  EXPECT_THAT(refusal(), HasSubstr("--mark 9`"));
  accept(9);
  EXPECT_EQ(refusal(), "");

  // A host that was missed in the restore boots it from the original.
  files.swap(backup);
  ASSERT_TRUE(raise(Need::kOpen));
  files.swap(backup);
  EXPECT_THAT(refusal(), HasSubstr("--mark 10`"));
}

TEST_F(GuestMarkTest, AGuestThatHasBootedFromAnAcceptedCopyIsRefusedOnACopyOfThat) {
  accept(20);
  MemoryStorage::Files copy = files;
  ASSERT_TRUE(raise(Need::kOpen));
  files.swap(copy);
  EXPECT_THAT(refusal(), HasSubstr("is an old copy"));
}

TEST_F(GuestMarkTest, AnotherStorageIsRefusedWhateverItsMarks) {
  guest.set_storage("first");
  EXPECT_THAT(refusal(), HasSubstr("are on storage first"));
}

TEST_F(GuestMarkTest, AStorageThatFailsPassesNothing) {
  host.failing = true;
  EXPECT_EQ(refusal(), "timed out");
  EXPECT_FALSE(raise(Need::kOpen));
  EXPECT_EQ(marker.error(), "timed out");
}

}  // namespace
}  // namespace baton::storage
