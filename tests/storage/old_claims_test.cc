// Old claims are deleted, and hosts that remember one come back. And the storage's mark, as a start meets it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/claim_files.h"
#include "storage/claimant.h"
#include "storage/storage_mark.h"
#include "tests/storage/scripted_host.h"

namespace baton::storage {
namespace {

using Need = Claimant::Need;
using testing::HasSubstr;

constexpr int kManyMoves = 2 * kClaimsPerDeletion;

struct Host {
  Host(MemoryStorage::Files& files, const std::string& name) : storage(files, {.name = name}) { set_terms(0, true); }

  void set_terms(uint64_t mark, bool may_seal) {
    cluster::StorageTerms terms;
    terms.set_mark(mark);
    terms.set_may_seal_claims(may_seal);
    storage.registry().set_terms(terms);
  }
  void new_process(uint64_t vm_id, uint64_t epoch, bool claims_first = false) {
    claims::Holder process;
    process.set_vm_id(vm_id);
    process.set_epoch(epoch);
    process.set_claims_first(claims_first);
    claimant.on_process(process);
  }
  // Returns whether the process is then named alone.
  bool try_to(Need need, const claims::Holder& successor = {}) {
    for (int second = 0; second < 3; ++second, now += 1s) {
      do {
        claimant.advance(now, need, successor);
      } while (storage.answer_one());
    }
    return claimant.holds_alone();
  }
  void lose_process() {
    claimant.on_process_ended();
    try_to(Need::kNothing);
  }

  ScriptedHost storage;
  Claimant claimant{storage.registry(), VmName{"db"}, /*adopted=*/false};
  Time now{};
};

class OldClaims : public testing::Test {
 protected:
  void start_on(Host& host, uint64_t id) {
    vm_id = id;
    owner = &host;
    host.new_process(vm_id, ++epoch);
    ASSERT_TRUE(host.try_to(Need::kStart));
  }
  // The source keeps its paused copy.
  claims::Holder hand_over_to(Host& destination) {
    destination.new_process(vm_id, ++epoch, /*claims_first=*/true);
    destination.try_to(Need::kReceive);
    claims::Holder receiver = *destination.claimant.receiver();
    owner->try_to(Need::kShare, receiver);
    destination.try_to(Need::kPrepareTakeOver);
    EXPECT_TRUE(destination.try_to(Need::kTakeOver));
    EXPECT_TRUE(destination.try_to(Need::kRun));
    owner = &destination;
    return receiver;
  }
  void move_between_a_and_b(int times) {
    for (int move = 0; move < times; ++move) {
      Host& source = *owner;
      hand_over_to(owner == &a ? b : a);
      source.lose_process();
    }
  }
  bool has_claim(uint64_t number) const { return files.contains(numbered("vms/db", number)); }

  MemoryStorage::Files files{{kClusterIdFile, "\n"}};
  Host a{files, "a"};
  Host b{files, "b"};
  Host late{files, "late"};
  Host* owner = nullptr;
  uint64_t vm_id = 0;
  uint64_t epoch = 0;
};

TEST_F(OldClaims, ASourceThatReturnsLateFillsAHoleAndDoesNotResume) {
  start_on(a, 1);
  move_between_a_and_b(kManyMoves);
  Host& source = *owner;
  hand_over_to(late);
  source.lose_process();
  const claims::Holder successor = hand_over_to(a);
  const uint64_t hole = late.claimant.number() + 1;
  move_between_a_and_b(kManyMoves);
  ASSERT_FALSE(has_claim(hole));

  EXPECT_FALSE(late.try_to(Need::kResumeIfNeverRun, successor));
  EXPECT_TRUE(has_claim(hole));
  EXPECT_EQ(late.claimant.number(), owner->claimant.number());
}

TEST_F(OldClaims, ASearchFromTheFirstFindsTheNewest) {
  start_on(a, 1);
  move_between_a_and_b(kManyMoves);
  late.new_process(vm_id, ++epoch);
  EXPECT_FALSE(late.try_to(Need::kStart));
  owner->lose_process();
  EXPECT_TRUE(late.try_to(Need::kStart));
}

TEST_F(OldClaims, AProgramThatKnowsNoFloorGetsNoFurtherThanTheSealAndCannotReadIt) {
  start_on(a, 1);
  move_between_a_and_b(kManyMoves);
  const Series::Newest seal = MemorySeries(files, "vms/db").newest(0);
  for (uint64_t known = 1; known <= seal.number; ++known) {
    EXPECT_TRUE(has_claim(known));
    EXPECT_EQ(MemorySeries(files, "vms/db").newest(known).number, seal.number);
  }
  claims::Claim claim;
  google::protobuf::TextFormat::Parser parser;
  parser.AllowUnknownField(true);
  EXPECT_FALSE(parser.ParseFromString(*seal.content, &claim));
}

TEST_F(OldClaims, NoneIsSealedOrDeletedWhileAHostMayBeOld) {
  for (Host* host : {&a, &b}) host->set_terms(0, /*may_seal=*/false);
  start_on(a, 1);
  move_between_a_and_b(kManyMoves);
  EXPECT_EQ(MemorySeries(files, "vms/db").newest(0).number, 2 * kManyMoves + 1);
}

TEST_F(OldClaims, AGuestsPowerOffIsStillFoundOnceAnotherOfItsNameHasMovedMuch) {
  start_on(a, 1);
  move_between_a_and_b(kManyMoves);
  claims::End end;
  end.set_powered_off(true);
  owner->claimant.record_end(end);
  owner->try_to(Need::kNothing);
  start_on(a, 2);
  move_between_a_and_b(kManyMoves);

  late.claimant.look_back_for(1);
  late.try_to(Need::kInquire);
  ASSERT_TRUE(late.claimant.has_inquired());
  ASSERT_NE(late.claimant.powered_off(), nullptr);
  EXPECT_EQ(late.claimant.powered_off()->vm_id(), 1);
}

TEST_F(OldClaims, NoGuestIsClaimedOnAStorageWhoseMarkIsBehindTheRecords) {
  files[kMarkFile].resize(6);
  a.set_terms(/*mark=*/7, true);
  a.new_process(1, 1);
  a.claimant.on_disks({"images/db.raw"});
  EXPECT_FALSE(a.try_to(Need::kStart));
  EXPECT_THAT(a.claimant.obstacle().why(), HasSubstr("--mark 7"));
  files[kMarkFile].resize(7);
  a.try_to(Need::kStart);
  EXPECT_TRUE(a.claimant.may_start());
}

}  // namespace
}  // namespace baton::storage
