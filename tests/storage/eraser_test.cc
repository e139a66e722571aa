// What the deletion of a VM takes from the storage, and what it leaves.
#include "storage/eraser.h"

#include <gmock/gmock.h>

#include "storage/claim_files.h"
#include "tests/storage/scripted_host.h"

namespace baton::storage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class EraserTest : public testing::Test {
 protected:
  // With an arrival, and a journal of two parts.
  void add_claim(const std::string& host, uint64_t vm_id, uint64_t same_vm_since) {
    claims::Claim claim;
    claims::Holder& holder = *claim.add_holders();
    (host == "a" ? a : b).registry().sign(holder);
    holder.set_token(++newest);
    holder.set_vm_id(vm_id);
    claim.set_same_vm_since(same_vm_since);
    claim.set_arrival("secret");
    files[numbered("vms/db", newest)] = to_text(claim);
    for (const int part : {1, 2}) files[numbered(guest_folder(vm, vm_id, newest), part)] = "secret";
  }

  bool erase() {
    now += 1min;
    do eraser.advance(now);
    while (a.answer_one());
    return eraser.finished();
  }

  std::set<std::string> files_with_writes() const {
    std::set<std::string> paths;
    for (const auto& [path, content] : files) {
      if (content.find("secret") != std::string::npos) paths.insert(path);
    }
    return paths;
  }

  const VmName vm{"db"};
  MemoryStorage::Files files{{kClusterIdFile, "\n"}};
  ScriptedHost a{files, {.name = "a"}};
  ScriptedHost b{files, {.name = "b"}};
  Eraser eraser{a.registry(), vm, 7};
  uint64_t newest = 0;
  Time now{};
};

TEST_F(EraserTest, ItLeavesEveryClaimWholeAndTheWritesOfAnotherVmOfTheName) {
  add_claim("b", 7, 1);
  add_claim("b", 8, 2);
  add_claim("b", 7, 3);
  add_claim("a", 7, 3);
  ASSERT_TRUE(erase());
  EXPECT_THAT(files_with_writes(), ElementsAre("vms/db/2", "vms/db/guest-8-2/1", "vms/db/guest-8-2/2"));
  claims::Claim claim;
  for (int number = 1; number <= 4; ++number) EXPECT_TRUE(from_text(files.at(numbered("vms/db", number)), claim));
  EXPECT_TRUE(files.contains(deletion_file(vm, 7)));
}

TEST_F(EraserTest, TheNewestWritesGoLast) {
  for (int count = 0; count < 3; ++count) add_claim("a", 7, 1);
  do {
    eraser.advance(now += 1s);
    const std::set<std::string> left = files_with_writes();
    ASSERT_TRUE(left.empty() || left.contains("vms/db/guest-7-3/2"));
  } while (a.answer_one());
  EXPECT_TRUE(eraser.finished());
  EXPECT_THAT(files_with_writes(), ElementsAre());
}

TEST_F(EraserTest, ItErasesNothingWhileAnotherHostMayRunTheVm) {
  add_claim("a", 7, 1);
  add_claim("b", 7, 1);
  const MemoryStorage::Files before = files;
  EXPECT_TRUE(erase());
  EXPECT_EQ(files, before);
}

TEST_F(EraserTest, AFenceShowsThatTheOtherHostDoesNot) {
  add_claim("b", 7, 1);
  a.fenced.insert({"b", 1});
  EXPECT_TRUE(erase());
  EXPECT_THAT(files_with_writes(), ElementsAre());
}

TEST_F(EraserTest, ItSaysWhyItWaitsAndACallThatLandsLateTouchesNoLaterClaim) {
  add_claim("a", 7, 1);
  a.hung = true;
  EXPECT_FALSE(erase() || erase());
  EXPECT_THAT(eraser.obstacle().why(), HasSubstr("does not answer"));
  for (a.hung = false; !eraser.finished(); a.failing = !a.failing) {
    eraser.advance(now += 1min);
    eraser.advance(now += 1s);
    ASSERT_TRUE(a.answer_one());
  }
  add_claim("b", 7, 1);
  a.land_failed_calls();
  EXPECT_THAT(files_with_writes(), ElementsAre("vms/db/2", "vms/db/guest-7-2/1", "vms/db/guest-7-2/2"));
}

}  // namespace
}  // namespace baton::storage
