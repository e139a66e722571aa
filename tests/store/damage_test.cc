// Bits go bad in a member's database, or in the small files beside it.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "etcd/etcdserver/etcdserverpb/rpc.grpc.pb.h"
#include "security/files.h"
#include "security/grpc.h"
#include "store/checksum.h"
#include "store/database/database.h"
#include "store/database/snapshot.h"
#include "store/member/disk.h"
#include "store/member/etcd_admin.h"
#include "tests/store/client.h"
#include "tests/store/cluster.h"

namespace baton::store {
namespace {

namespace fs = std::filesystem;

const std::string kKey = "state/key";
const std::string kValue = "a value that is easy to find";

fs::path database_of(const Cluster& cluster, size_t member) {
  return cluster.disk(member) / "live/member/snap/db";
}

// False also if the file is damaged, or is changed or moved while it is read.
bool holds(const fs::path& database, const std::string& key) try {
  bool found = false;
  read_database(database, [&](const mvccpb::KeyValue& pair, bool /*erased*/) { found = found || pair.key() == key; });
  return found;
} catch (const std::runtime_error&) {
  return false;
}

// In place, since etcd may have the file open.
void spoil(const fs::path& database) {
  const std::string contents = security::read_file(database);
  std::fstream file{database, std::ios::in | std::ios::out | std::ios::binary};
  for (size_t at = contents.find(kValue); at != std::string::npos; at = contents.find(kValue, at + 1)) {
    file.seekp(static_cast<std::streamoff>(at)).put('A');
  }
}

// This leaves neither the value's end nor any of its checksum, but text that an earlier version could have written.
void wipe_checksum(const fs::path& database, const std::string& key) {
  const std::string stored = with_checksum(key, kValue);
  const std::string contents = security::read_file(database);
  std::fstream file{database, std::ios::in | std::ios::out | std::ios::binary};
  for (size_t at = contents.find(stored); at != std::string::npos; at = contents.find(stored, at + 1)) {
    file.seekp(static_cast<std::streamoff>(at + 1)) << std::string(stored.size() - 1, 'x');
  }
}

// Changes the byte that comes `offset` after each `text`.
void flip(const fs::path& database, const std::string& text, size_t offset) {
  std::string contents = security::read_file(database);
  ASSERT_NE(contents.find(text), std::string::npos);
  for (size_t at = contents.find(text); at != std::string::npos; at = contents.find(text, at + 1)) {
    contents[at + offset] ^= 1;
  }
  std::fstream{database, std::ios::in | std::ios::out | std::ios::binary} << contents;
}

TEST(LiveDatabase, IsReadAsOfAnOpenSnapshotWhileEtcdReusesLaterPages) {
  Cluster cluster{1, /*history=*/1h};
  Client client{cluster.options()};
  // More than the connection's buffers take.
  client.fill(40'000, std::string(1000, 'v'));
  // Only pages that have been free before are reused so soon.
  client.fill(5000);
  const auto revision = static_cast<int64_t>(client.commit({}).revision);
  etcdserverpb::CompactionRequest compaction;
  compaction.set_revision(revision);
  compaction.set_physical(true);
  etcdserverpb::CompactionResponse compacted;
  grpc::ClientContext compacting;
  ASSERT_TRUE(etcdserverpb::KV::Stub{cluster.connect(0)}.Compact(&compacting, compaction, &compacted).ok());
  etcdserverpb::Maintenance::Stub etcd{cluster.connect(0)};
  // Each snapshot first has etcd write to its file.
  const auto with_snapshot = [&](const std::function<void(std::string_view)>& use) {
    grpc::ClientContext context;
    const auto stream = etcd.Snapshot(&context, {});
    etcdserverpb::SnapshotResponse first;
    ASSERT_TRUE(stream->Read(&first));
    use(first.blob());
    context.TryCancel();
    stream->Finish();
  };
  const auto write_often = [&] {
    for (int round = 0; round < 10; ++round) {
      client.fill(1000);
      with_snapshot([](std::string_view) {});
    }
  };

  client.fill(1000);
  int64_t newest = 0;
  with_snapshot([&](std::string_view first_bytes) {
    write_often();
    const auto on_write = [&](const mvccpb::KeyValue& pair, bool /*erased*/) {
      if (std::exchange(newest, pair.mod_revision()) == 0) write_often();
    };
    EXPECT_NO_THROW(read_database(database_of(cluster, 0), on_write, {}, first_bytes));
  });
  EXPECT_EQ(newest, revision + 1);
}

class DamageTest : public ::testing::Test {
 protected:
  void SetUp() override {
    await_all();
    client_.commit({.puts = {{kKey, kValue}}});
    // Later writes then leave its page alone.
    client_.fill(1000);
    for (size_t member = 0; member < cluster_.size(); ++member) {
      ASSERT_TRUE(client_.run_until([&] { return holds(database_of(cluster_, member), "vm/999"); }, 50ms));
    }
  }

  // Each has caught up, and has deleted its earlier copy.
  void await_all() {
    const auto is_settled = [&](size_t member) { return !fs::exists(cluster_.disk(member) / "settled-commit"); };
    ASSERT_TRUE(client_.run_until(
        [&] { return cluster_.all_serve() && is_settled(0) && is_settled(1) && is_settled(2); }, 100ms));
  }

  void await_repair(size_t member) {
    ASSERT_TRUE(client_.run_until([&] { return holds(database_of(cluster_, member), kKey); }, 100ms));
    EXPECT_EQ(read(), kValue);
  }

  // The one that would found the store. They must be stopped.
  size_t best_member() const {
    size_t best = 0;
    const auto last_entry = [&](size_t each) { return member::Disk{cluster_.disk(each)}.log().last; };
    for (const size_t each : {1, 2}) best = last_entry(each) > last_entry(best) ? each : best;
    return best;
  }

  std::string read() { return client_.commit({.reads = {{kKey}}}).entries.at(0).value; }

  Cluster cluster_{3};
  Client client_{cluster_.options()};
};

TEST_F(DamageTest, ADamagedMemberCopiesASoundOneAfterAPowerCut) {
  cluster_.kill_all();
  spoil(database_of(cluster_, 0));
  EXPECT_NE(find_damage(database_of(cluster_, 0)), "");
  EXPECT_EQ(find_damage(database_of(cluster_, 1)), "");
  cluster_.start_all();
  await_repair(0);
}

TEST_F(DamageTest, ALeaderThatGoesBadServesNoWrongValueAndIsRebuilt) {
  std::optional<size_t> leader;
  ASSERT_TRUE(client_.run_until([&] { return (leader = cluster_.leader()).has_value(); }));
  spoil(database_of(cluster_, leader.value_or(0)));
  EXPECT_EQ(read_snapshot(cluster_.options(), cluster_.certificates(), 2min).at(kKey), kValue);
  EXPECT_EQ(read(), kValue);
  await_repair(leader.value_or(0));
}

TEST_F(DamageTest, AValueThatLosesItsWholeChecksumIsNeitherBackedUpNorKept) {
  const fs::path database = database_of(cluster_, 0);
  wipe_checksum(database, kKey);
  EXPECT_EQ(read_snapshot(cluster_.options(), cluster_.certificates(), 2min).at(kKey), kValue);
  const auto is_repaired = [&] {
    std::ostringstream contents;
    contents << std::ifstream{database}.rdbuf();
    return contents.view().find(with_checksum(kKey, kValue)) != std::string_view::npos;
  };
  EXPECT_TRUE(client_.run_until(is_repaired, 100ms));
}

TEST_F(DamageTest, AValueThatLosesItsWholeChecksumIsDamageThoughNoCheckHadSeenIt) {
  cluster_.kill_all();
  const fs::path database = database_of(cluster_, 0);
  EXPECT_EQ(find_damage(database), "");
  wipe_checksum(database, kKey);
  EXPECT_NE(find_damage(database).find("fails its checksum"), std::string::npos);
}

TEST_F(DamageTest, ABackupHasEveryKeyThatWasPutBackAndNoneThatADamagedErasureBringsBack) {
  client_.commit({.erases = {{"vm/123"}, {"vm/500"}}});
  client_.commit({.puts = {{"vm/500", "again"}, {"last", "v"}}});
  ASSERT_TRUE(client_.run_until([&] { return holds(database_of(cluster_, 0), "last"); }, 50ms));
  const std::string contents = security::read_file(database_of(cluster_, 0));
  const std::string erasure = "t\n\6vm/123";
  {
    std::fstream file{database_of(cluster_, 0), std::ios::in | std::ios::out | std::ios::binary};
    for (size_t at = contents.find(erasure); at != std::string::npos; at = contents.find(erasure, at + 1)) {
      file.seekp(static_cast<std::streamoff>(at + erasure.size() - 1)).put('2');
    }
  }
  const auto values = read_snapshot(cluster_.options(), cluster_.certificates(), 2min);
  EXPECT_TRUE(values.contains("vm/122"));
  EXPECT_FALSE(values.contains("vm/123"));
  EXPECT_EQ(values.at("vm/500"), "again");
}

TEST_F(DamageTest, ADamagedErasureBringsNoKeyBack) {
  client_.commit({.erases = {{"vm/123"}}});
  client_.commit({.puts = {{"last", "v"}}});
  for (size_t member = 0; member < cluster_.size(); ++member) {
    ASSERT_TRUE(client_.run_until([&] { return holds(database_of(cluster_, member), "last"); }, 50ms));
  }
  cluster_.kill_all();
  flip(database_of(cluster_, best_member()), "t\n\6vm/123", 3);
  cluster_.start_all();
  EXPECT_TRUE(client_.commit({.reads = {{"vm/123"}}}).entries.empty());
}

TEST_F(DamageTest, ADatabaseThatClaimsMoreThanItsLogHasDoesNotFoundTheStore) {
  client_.commit({.puts = {{"last", "v"}}});
  cluster_.kill_all();
  const std::string name = "consistent_index";
  flip(database_of(cluster_, best_member()), name, name.size() + 2);
  cluster_.start_all();
  EXPECT_EQ(client_.commit({.reads = {{"last"}}}).entries.size(), 1);
}

TEST_F(DamageTest, ABucketWhoseNameIsOutOfOrderIsDamage) {
  cluster_.kill_all();
  const fs::path database = database_of(cluster_, 0);
  std::string contents = security::read_file(database);
  for (size_t at = contents.find("authUsers"); at != std::string::npos; at = contents.find("authUsers", at + 1)) {
    contents[at] = 'q';
  }
  security::replace_file(database, contents, security::kPrivate);
  EXPECT_NE(find_damage(database).find("out of order"), std::string::npos);
}

TEST_F(DamageTest, ACorruptCountOfMembersHoldsNobodyUp) {
  cluster_.kill_all();
  std::ofstream{cluster_.disk(best_member()) / "member-count"} << "7\n";
  cluster_.start_all();
  EXPECT_EQ(read(), kValue);
}

TEST_F(DamageTest, AMemberThatCannotReadItsIdHoldsNobodyUpAndJoinsOnceItCan) {
  cluster_.kill_all();
  const fs::path id = cluster_.disk(0) / "cluster-id";
  fs::rename(id, cluster_.disk(0) / "id");
  fs::create_directory(id);
  cluster_.start_all();
  EXPECT_EQ(read(), kValue);
  fs::create_symlink("id", cluster_.disk(0) / "link");
  ASSERT_EQ(::renameat2(AT_FDCWD, (cluster_.disk(0) / "link").c_str(), AT_FDCWD, id.c_str(), RENAME_EXCHANGE), 0);
  await_all();
}

// A store of one, whose file comes to have "key-b" in place of "key-a", with a sound checksum.
class SwappedKeyTest : public ::testing::Test {
 protected:
  void SetUp() override {
    client_.commit({.puts = {{"key-a", kValue}}});
    client_.fill(1000);
    const Revision revision = client_.commit({.puts = {{"last", "v"}}}).revision;
    // The log then no longer says what the file should have.
    ASSERT_TRUE(compact(revision));
    ASSERT_TRUE(client_.run_until([&] { return was_checked_at(revision); }, 100ms));
  }

  bool compact(Revision revision) {
    etcdserverpb::CompactionRequest request;
    request.set_revision(static_cast<int64_t>(revision));
    etcdserverpb::CompactionResponse response;
    grpc::ClientContext context;
    return etcdserverpb::KV::Stub{cluster_.connect(0)}.Compact(&context, request, &response).ok();
  }

  bool was_checked_at(Revision revision) const {
    Revision checked = 0;
    std::ifstream{cluster_.disk(0) / "live/key-hash"} >> checked;
    return checked >= revision;
  }

  void swap_keys() {
    const std::string contents = security::read_file(database_);
    std::fstream file{database_, std::ios::in | std::ios::out | std::ios::binary};
    for (const auto& [from, to] : {std::pair<std::string, std::string>{"key-a", "key-b"},
                                   {with_checksum("key-a", kValue), with_checksum("key-b", kValue)}}) {
      for (size_t at = contents.find(from); at != std::string::npos; at = contents.find(from, at + 1))
        file.seekp(static_cast<std::streamoff>(at)) << to;
    }
  }

  Cluster cluster_{1, /*history=*/1h};
  Client client_{cluster_.options()};
  const fs::path database_ = database_of(cluster_, 0);
};

TEST_F(SwappedKeyTest, NoBackupIsMadeAndTheDiskIsDamagedUntilTheLossIsAccepted) {
  swap_keys();
  ASSERT_EQ(find_damage(database_), "");
  EXPECT_THROW(read_snapshot(cluster_.options(), cluster_.certificates(), 2min), std::runtime_error);
  EXPECT_THROW(member::Erasures{cluster_.disk(0) / "live"}.read(database_, [](auto&&...) {}), std::runtime_error);
  ASSERT_TRUE(client_.run_until([&] { return fs::exists(cluster_.disk(0) / "live/damaged"); }, 100ms));
  cluster_.kill_all();
  EXPECT_NE(member::Disk{cluster_.disk(0)}.damage(), "");

  ASSERT_TRUE(cluster_.run_once(0, "--accept-data-loss"));
  cluster_.start(0);
  client_.await_store();
  cluster_.kill_all();
  EXPECT_EQ(member::Disk{cluster_.disk(0)}.damage(), "");
}

TEST(KeyCounts, ALargeStoreIsCountedRightlyInSlices) {
  Cluster cluster{1};
  Client client{cluster.options()};
  client.fill(40'000);
  const auto revision = static_cast<int64_t>(client.commit({}).revision);
  const fs::path database = database_of(cluster, 0);
  ASSERT_TRUE(client.run_until([&] { return holds(database, "vm/39999"); }, 50ms));
  const member::Disk elsewhere{cluster.certificates() / "disk"};
  fs::create_directories(elsewhere.live_database().parent_path());
  fs::create_symlink(database, elsewhere.live_database());
  member::EtcdAdmin admin{cluster.address(0).for_clients(),
                          security::client_credentials(cluster.options().certificates)};
  // The first count finds that it needs slices.
  for (int count = 0; count < 2; ++count) {
    member::forget_key_count(elsewhere.live());
    admin.note_key_count(elsewhere);
    member::Erasures erasures{elsewhere.live()};
    EXPECT_EQ(erasures.counted_revision(), revision);
    EXPECT_NO_THROW(erasures.read(database, [](auto&&...) {}));
  }
}

TEST(Checksums, AnyOneBitThatChangesIsNoticed) {
  const std::string whole = "key" + with_checksum("key", "value");
  EXPECT_EQ(without_checksum("key", whole.substr(3)), "value");
  for (size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    std::string changed = whole;
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ 1 << bit % 8);
    EXPECT_EQ(checksum_in(changed.substr(0, 3), changed.substr(3)), Checksum::kWrong) << bit;
  }
}

TEST(Checksums, AValueWithNoneIsSoundOnlyUnderSomebodyElsesKey) {
  for (const std::string& value : {std::string{}, std::string(20, '\0'), std::string(20, '\xff'), kValue}) {
    EXPECT_TRUE(is_sound("note", value));
    EXPECT_FALSE(is_sound(kKey, value));
  }
}

TEST(Checksums, AWipedSectorNeverPassesForAValueThatIsToBeGivenOne) {
  etcdserverpb::PutRequest message;
  message.set_value(std::string(600, '\0'));
  for (const std::string& value : {message.SerializeAsString(), kValue}) {
    EXPECT_TRUE(is_from_before_checksums(kKey, value));
    const std::string stored = with_checksum(kKey, value);
    for (const char blank : {'\0', '\xff'}) {
      // A sector may begin or end anywhere.
      for (size_t edge = 0; edge < stored.size(); ++edge) {
        for (const std::string& wiped : {stored.substr(0, edge) + std::string(stored.size() - edge, blank),
                                         std::string(edge, blank) + stored.substr(edge)}) {
          EXPECT_EQ(is_sound(kKey, wiped), wiped == stored) << edge;
          EXPECT_FALSE(is_from_before_checksums(kKey, wiped)) << edge;
        }
      }
    }
  }
}

TEST(Checksums, AConditionOnAValueHoldsForThatValueAlone) {
  Cluster cluster{1};
  Client client{cluster.options()};
  client.commit({.puts = {{kKey, "12"}}});
  for (const std::string value : {"", "1", "11", "119", "12", "120", "12 ", "13", "2"}) {
    const Outcome outcome = client.commit({.conditions = {{kKey, value}}, .reads = {{kKey}}});
    EXPECT_EQ(outcome.kind == Outcome::Kind::kCommitted, value == "12") << value;
    EXPECT_EQ(outcome.entries.at(0).value, "12");
  }
}

}  // namespace
}  // namespace baton::store
