// What a restore keeps of the store's keys, and what a VM's record keeps when it then follows a running copy.
#include <gmock/gmock.h>
#include <google/protobuf/util/message_differencer.h>

#include <fstream>
#include <regex>

#include "control/state/keys.h"
#include "migration/ownership/generations.h"
#include "migration/ownership/record.h"
#include "tests/support/text_format.h"

namespace baton::migration {
namespace {

using cluster::VmRecord;

// These are about the VM, whichever process runs it. A deletion cannot be taken back, so it holds for every later one.
// The planner ends the migration without acting on it.
constexpr char kKept[] = R"(
  name: 'vm' id: 7 spec { memory_bytes: 4096 } policy { priority: 1 } notice_from: 1 adoption: 1 deleting: true
  migration: 'm' journal_branch: 2 restart_allowed_at: 1 storage: 's' mark { count: 1 })";
// These are about one process, attempt or host, and may be about another than the present one.
constexpr char kDropped[] = R"(
  attempt { number: 3 } leftovers { host: 'b' } fallback: 'c' start_failures { host: 'a' } missing_in: 1 chosen_host: 'a'
  newly_placed: true doubted_after: 1 power: OFF restart_epoch: 5 restart_elsewhere: true restart_host: 'd'
  shutdown_epoch: 4 started_from: 'boot' arrival_levels { needed { key: 'mtu' value: 1500 } }
  owners_policy { when_stuck: RESTART } later_stop { stopped: true })";
// These then come from the copy, its host or the store's present position.
constexpr char kReplaced[] = R"(
  owner: 'a' epoch: 9 first_epoch: 8 epoch_run: 1 running_run: 1 last_attempt: 3 ending { never_granted: true }
  generation: 1 timeline: 1 lineage: 1 adopted { host: 'a' } journal: 1 earlier_journals: 0 forebears { epoch: 1 }
  backed_up { epoch: 1 } started_epoch: 9)";

VmRecord following_a_copy(VmRecord record) {
  make_current(record, parse<cluster::StorePosition>("generation: 2 timeline: 2"), /*lineage=*/2);
  adopt(record, "e", /*run=*/2, parse<cluster::Copy>("vm_id: 7 lineage: 3 epoch: 5 newest_attempt: 4"));
  return record;
}

TEST(Generations, EveryKeyIsKeptOrDroppedByARestore) {
  namespace keys = control::keys;
  const std::map<std::string, std::pair<std::string, bool>> is_kept{
      // These are about the programs and processes that ran when the backup was taken.
      {"kCluster", {keys::kCluster, false}},
      {"kMember", {keys::kMember, false}},
      {"kUnrecorded", {keys::kUnrecorded, false}},
      {"kTimeline", {keys::kTimeline, false}},
      {"kRestoring", {keys::kRestoring, false}},
      // These could end, boot or cut something. Each is tied to a generation, and does none of that in another.
      {"kHost", {keys::kHost, true}},
      {"kRun", {keys::kRun, true}},
      {"kVm", {keys::kVm, true}},
      {"kEpoch", {keys::kEpoch, true}},
      {"kMigration", {keys::kMigration, true}},
      {"kDrain", {keys::kDrain, true}},
      {"kRollout", {keys::kRollout, true}},
      {"kRolloutStep", {keys::kRolloutStep, true}},
      {"kPower", {keys::kPower, true}},
      {"kFencing", {keys::kFencing, true}},
      {"kQuorum", {keys::kQuorum, true}},
      // These are settings, history and guards on writes.
      {"kMirrored", {keys::kMirrored, true}},
      {"kCordon", {keys::kCordon, true}},
      {"kNewestCordon", {keys::kNewestCordon, true}},
      {"kRevocation", {keys::kRevocation, true}},
      {"kLifted", {keys::kLifted, true}},
      {"kLink", {keys::kLink, true}},
      {"kUplink", {keys::kUplink, true}},
      {"kReceipt", {keys::kReceipt, true}},
      {"kTopic", {keys::kTopic, true}},
      {"kStorageMark", {keys::kStorageMark, true}},
      {"kEvent", {keys::kEvent, true}},
      {"kEventHorizon", {keys::kEventHorizon, true}},
      {"kBooking", {keys::kBooking, true}},
      {"kReserveBooking", {keys::kReserveBooking, true}},
      {"kPlanner", {keys::kPlanner, true}},
      {"kClock", {keys::kClock, true}},
      {"kProgress", {keys::kProgress, true}},
      {"kLength", {keys::kLength, true}},
      {"kJournal", {keys::kJournal, true}},
  };
  for (const auto& [name, key] : is_kept) EXPECT_EQ(keys::is_restored(key.first), key.second) << name;

  std::ifstream header(BATON_KEYS_HEADER);
  ASSERT_TRUE(header);
  const std::regex declaration(R"(const std::string (k\w+) =)");
  for (std::string line; std::getline(header, line);) {
    std::smatch match;
    // That one is a value.
    if (!std::regex_search(line, match, declaration) || match[1] == "kFenced") continue;
    EXPECT_TRUE(is_kept.contains(match[1])) << "decide what a restore does to " << match[1] << ", and add it above";
  }
}

TEST(Generations, EveryFieldOfTheRecordIsKeptDroppedOrReplaced) {
  const auto kept = parse<VmRecord>(kKept);
  const auto dropped = parse<VmRecord>(kDropped);
  const auto old = parse<VmRecord>(std::string(kKept) + kDropped + kReplaced);
  const VmRecord now = following_a_copy(old);
  for (int index = 0; index < VmRecord::descriptor()->field_count(); ++index) {
    const auto* field = VmRecord::descriptor()->field(index);
    SCOPED_TRACE(field->name());
    const auto agree = [&](const VmRecord& one, const VmRecord& other) {
      return google::protobuf::util::MessageDifferencer().CompareWithFields(one, other, {field}, {field});
    };
    ASSERT_FALSE(agree(old, {})) << "decide what a restore does to this field, and add it above";
    EXPECT_EQ(agree(now, old), !agree(kept, {}));
    EXPECT_EQ(agree(now, {}), !agree(dropped, {}));
  }
}

TEST(Generations, AnOldEndingDoesNotSayThatALaterAttemptWasNeverGranted) {
  const VmRecord record = following_a_copy(parse<VmRecord>("last_attempt: 3 ending { never_granted: true }"));
  EXPECT_TRUE(may_have_run_elsewhere(record, record.last_attempt()));
}

TEST(Generations, ARecoveryLeavesAStoppedGuestToItsHostOnlyIfEveryHostWouldLookFirst) {
  for (const bool hosts_heed_backup : {false, true}) {
    auto record =
        parse<VmRecord>("spec { backend: 'qemu' } generation: 1 lineage: 1 power: OFF epoch: 5 first_epoch: 5");
    for (const uint64_t lineage : {2, 3})
      recover_from_backup(record, parse<cluster::StorePosition>("generation: 2"), lineage, hosts_heed_backup);
    EXPECT_EQ(is_powered_off(record), !hosts_heed_backup);
    EXPECT_EQ(record.backed_up().ShortDebugString(),
              "lineages: 1 lineages: 2 epoch: 5 stopped: true spec { backend: \"qemu\" }");
  }
}

TEST(Generations, ARecoveryBootsNoGuestThatWasStopped) {
  auto record = parse<VmRecord>("power: SHUT_DOWN epoch: 5 epoch_run: 1");
  make_current(record, parse<cluster::StorePosition>("generation: 2"), /*lineage=*/2);
  EXPECT_TRUE(is_powered_off(record));
}

}  // namespace
}  // namespace baton::migration
