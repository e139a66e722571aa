// A database is checked against the log that a real etcd left beside it.
#include "store/member/replay.h"

#include <absl/strings/str_cat.h>
#include <gtest/gtest.h>

#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <random>

#include "etcd/etcdserver/etcdserverpb/rpc.grpc.pb.h"
#include "etcd/wal/walpb/record.pb.h"
#include "security/files.h"
#include "store/batch.h"
#include "store/database/database.h"
#include "store/member/disk.h"
#include "tests/store/client.h"
#include "tests/store/cluster.h"

namespace baton::store {
namespace {

class ReplayTest : public ::testing::Test {
 protected:
  // Returns its index. Nothing else writes to the log.
  uint64_t commit(const Transaction& transaction) {
    // Not through the client, which repeats a transaction that is slow.
    etcdserverpb::TxnRequest request;
    add_to_batch(Keyspace{""}.to_etcd(transaction), request);
    etcdserverpb::TxnResponse response;
    grpc::ClientContext writing;
    EXPECT_TRUE(etcdserverpb::KV::Stub{channel_}.Txn(&writing, request, &response).ok());
    grpc::ClientContext context;
    etcdserverpb::StatusResponse status;
    EXPECT_TRUE(etcdserverpb::Maintenance::Stub{channel_}.Status(&context, {}, &status).ok());
    return status.raftindex();
  }

  // It returns once the database is on disk.
  void compact() {
    etcdserverpb::CompactionRequest request;
    request.set_revision(static_cast<int64_t>(client_.commit({}).revision));
    request.set_physical(true);
    grpc::ClientContext context;
    etcdserverpb::CompactionResponse response;
    ASSERT_TRUE(etcdserverpb::KV::Stub{channel_}.Compact(&context, request, &response).ok());
  }

  // The database as it is once it has taken in that entry.
  std::string database_with(uint64_t index) {
    std::string contents;
    EXPECT_TRUE(client_.run_until([&] {
      // etcd may be writing to the file.
      contents = security::read_file(database_);
      security::replace_file(copy_, contents, security::kPrivate);
      return contents == security::read_file(database_) && find_damage(copy_).empty() &&
             read_database(copy_, [](auto&&...) {}).applied_index >= index;
    }));
    return contents;
  }

  bool is_sound(const std::string& database) const {
    security::replace_file(copy_, database, security::kPrivate);
    const std::filesystem::path live = cluster_.disk(0) / "live";
    return member::check_against_log(copy_, member::Erasures{live}, member::read_entries(live), UINT64_MAX)
        .damage.empty();
  }

  static std::string replaced(std::string database, const std::string& after, const std::string& bytes) {
    for (size_t at = database.find(after); at != std::string::npos; at = database.find(after, at + 1)) {
      database.replace(at + after.size(), bytes.size(), bytes);
    }
    return database;
  }

  static std::string claiming(const std::string& database, uint64_t index) {
    const uint64_t big_endian = boost::endian::native_to_big(index);
    return replaced(database, "consistent_index", {reinterpret_cast<const char*>(&big_endian), sizeof big_endian});
  }

  // Only from the write that the database ends with, up to the next, does the index make no difference.
  void expect_sound_only_between(const std::string& database, uint64_t last_write, uint64_t next_write, uint64_t end) {
    for (uint64_t index = 1; index <= end; ++index) {
      EXPECT_EQ(is_sound(claiming(database, index)), index >= last_write && index < next_write)
          << index << " in place of " << last_write;
    }
  }

  static Transaction create(const std::string& key) { return {.conditions = {{.key = key}}, .puts = {{key, "v"}}}; }

  Cluster cluster_{1, /*history=*/1h};
  Client client_{cluster_.options()};
  const std::shared_ptr<grpc::Channel> channel_ = (client_.await_store(), cluster_.connect(0));
  const std::filesystem::path database_ = cluster_.disk(0) / "live/member/snap/db";
  const std::filesystem::path copy_ = cluster_.certificates() / "db";
};

TEST_F(ReplayTest, EveryIndexThatWouldSkipOrRepeatAWriteIsNoticed) {
  commit(create("a"));
  commit({.erases = {{"a"}}});
  commit(create("b"));
  const uint64_t last_write = commit({.conditions = {{"b", "v"}}, .puts = {{"b", "w"}}});
  commit({.conditions = {{"b", "v"}}, .puts = {{"b", "w"}}});
  const std::string database = database_with(last_write);
  commit(create("b"));
  const uint64_t next_write = commit({.erases = {{"a", "z"}}});
  commit(create("c"));
  expect_sound_only_between(database, last_write, next_write, commit(create("c")));
}

TEST_F(ReplayTest, AnIndexThatIsTooLowIsNoticedThoughEveryEntryBeforeItWouldNowBeInConflict) {
  commit(create("a"));
  const uint64_t last_write = commit(create("b"));
  expect_sound_only_between(database_with(last_write), last_write, UINT64_MAX, commit(create("b")));
}

TEST_F(ReplayTest, AWrongIndexIsNoticedWithNoHistoryLeft) {
  commit(create("a"));
  const uint64_t last_write = commit({.puts = {{"b", "v"}}, .erases = {{"a"}}});
  compact();
  const std::string database = database_with(last_write);
  commit(create("b"));
  const uint64_t next_write = commit(create("c"));
  expect_sound_only_between(database, last_write, next_write, commit(create("c")));
}

TEST_F(ReplayTest, AnErasureThatNamesAnotherKeyWhichExistsIsNoticed) {
  commit({.puts = {{"vm/2", "v"}, {"vm/3", "v"}}});
  commit({.erases = {{"vm/2"}}});
  const std::string database = database_with(commit(create("last")));
  EXPECT_TRUE(is_sound(database));
  EXPECT_FALSE(is_sound(replaced(database, "t\n\4vm/", "3")));
}

TEST_F(ReplayTest, AnErasureThatTheLogLacksIsComparedWithTheLastCheck) {
  commit({.puts = {{"vm/2", "v"}, {"vm/3", "v"}}});
  commit({.erases = {{"vm/2"}}});
  const std::string database = database_with(commit(create("last")));
  const auto damage = [&] {
    return member::check_against_log(copy_, member::Erasures{copy_.parent_path()}, {}, UINT64_MAX).damage;
  };
  member::Erasures erasures{copy_.parent_path()};
  erasures.read(copy_, [](auto&&...) {});
  erasures.save();
  EXPECT_EQ(damage(), "");
  security::replace_file(copy_, replaced(database, "t\n\4vm/", "3"), security::kPrivate);
  EXPECT_NE(damage(), "");
}

TEST_F(ReplayTest, DatabasesAgreeOnTheirKeysWhateverEachHasCompactedUnlessAnErasureIsBad) {
  const auto keys_of = [&](const std::string& database) {
    security::replace_file(copy_, database, security::kPrivate);
    return member::check_against_log(copy_, member::Erasures{copy_.parent_path()}, {}, UINT64_MAX).keys;
  };
  commit({.puts = {{"vm/2", "v"}, {"vm/3", "v"}}});
  commit({.erases = {{"vm/2"}}});
  const std::string early = database_with(commit(create("last")));
  compact();
  const member::KeyDigests late = keys_of(database_with(commit(create("later"))));
  const int64_t shared = keys_of(early).newest();
  EXPECT_EQ(late.newest(), shared + 1);
  EXPECT_EQ(late.at(shared - 1), std::nullopt);
  EXPECT_EQ(late.at(shared), keys_of(early).at(shared));
  const member::KeyDigests bad = keys_of(replaced(early, "t\n\4vm/", "3"));
  EXPECT_EQ(bad.newest(), shared);
  EXPECT_NE(late.at(shared), bad.at(shared));
}

TEST_F(ReplayTest, ADatabaseThatLagsItsLogHasTheKeysThatItsCommittedEntriesWillGiveIt) {
  std::vector<uint64_t> entries = {commit({.puts = {{"a", "1"}, {"b", "1"}}})};
  const std::string lagging = database_with(entries[0]);
  entries.push_back(commit({.erases = {{"a"}}}));
  entries.push_back(commit({.conditions = {{"b", "1"}}, .puts = {{"b", "2"}}}));
  commit({.conditions = {{"b", "1"}}, .puts = {{"refused", "v"}}});
  entries.push_back(commit({.conditions = {{"b", "2"}}, .puts = {{"a", "3"}}, .erases = {{"b"}}}));
  database_with(entries.back());
  const std::deque<raftpb::Entry> log = member::read_entries(cluster_.disk(0) / "live");
  const auto keys_at = [&](uint64_t committed) {
    return member::check_against_log(copy_, member::Erasures{copy_.parent_path()}, log, UINT64_MAX, committed).keys;
  };
  member::KeyDigests expected = keys_at(0);
  security::replace_file(copy_, lagging, security::kPrivate);
  for (; !entries.empty(); entries.pop_back(), expected.by_revision.erase(expected.newest())) {
    const member::KeyDigests keys = keys_at(entries.back());
    EXPECT_EQ(keys.by_revision, expected.by_revision);
    EXPECT_EQ(keys.newest_made_by, entries.back());
  }
}

TEST_F(ReplayTest, ADatabaseIsCurrentUpToTheNextEntryThatWouldWrite) {
  commit({.puts = {{"a", "v"}, {"b", "v"}}});
  const uint64_t erasure = commit({.erases = {{"a"}}});
  database_with(erasure);
  commit({.erases = {{"a"}}});
  commit(create("b"));
  const uint64_t next_write = commit({.erases = {{"b"}}});
  commit(create("c"));
  std::deque<raftpb::Entry> log = member::read_entries(cluster_.disk(0) / "live");
  const auto keys_from = [&](uint64_t first) {
    while (log.front().index() < first) log.pop_front();
    return member::check_against_log(copy_, member::Erasures{copy_.parent_path()}, log, UINT64_MAX).keys;
  };
  const member::KeyDigests keys = keys_from(erasure);
  EXPECT_EQ(keys.current_through, next_write - 1);
  EXPECT_EQ(keys.next_write, next_write);
  EXPECT_EQ(keys.last_erasure, keys.newest());
  EXPECT_EQ(keys.before_log, (member::Position{log.back().term(), erasure - 1}));
  EXPECT_EQ(keys_from(next_write).current_through, erasure);
  EXPECT_EQ(keys_from(next_write).before_log, std::nullopt);
}

TEST_F(ReplayTest, ADatabaseThatWasSentCountsOnlyUntilItIsOvertaken) {
  commit({.puts = {{"vm/2", "v"}}});
  const uint64_t sent_at = commit({.erases = {{"vm/2"}}});
  const std::string sent = database_with(sent_at);
  commit(create("later"));
  compact();
  const uint64_t last = commit(create("last"));
  database_with(last);
  member::Erasures erasures{cluster_.disk(0) / "live"};
  erasures.read(copy_, [](auto&&...) {});
  cluster_.kill_all();
  erasures.save();
  const auto damage_if_sent_at = [&](uint64_t index) {
    const std::string name = absl::StrCat(absl::Hex(index, absl::kZeroPad16), ".snap.db");
    security::replace_file(database_.parent_path() / name, sent, security::kPrivate);
    return member::Disk{cluster_.disk(0)}.damage();
  };
  EXPECT_EQ(damage_if_sent_at(sent_at), "");
  EXPECT_NE(damage_if_sent_at(last + 100), "");
}

TEST_F(ReplayTest, ARepeatOfAWriteThatTheLogLacksIsToldFromALowIndexByTheLastCheck) {
  const uint64_t write = commit({.puts = {{"key", "v"}}});
  const std::string database = database_with(write);
  commit({.puts = {{"key", "v"}}});
  const auto is_sound_from = [&](uint64_t first, const std::string& contents) {
    security::replace_file(copy_, contents, security::kPrivate);
    std::deque<raftpb::Entry> log = member::read_entries(cluster_.disk(0) / "live");
    while (log.front().index() < first) log.pop_front();
    return member::check_against_log(copy_, member::Erasures{copy_.parent_path()}, log, UINT64_MAX).damage.empty();
  };
  EXPECT_FALSE(is_sound_from(write + 1, database));
  member::Erasures erasures{copy_.parent_path()};
  erasures.read(copy_, [](auto&&...) {});
  erasures.save(write);
  EXPECT_TRUE(is_sound_from(write + 1, database));
  EXPECT_FALSE(is_sound_from(write, claiming(database, write - 1)));
}

TEST_F(ReplayTest, ACountOfKeysMustHoldAtAnyRevisionThatCanStillBeRead) {
  commit({.puts = {{"a", "v"}, {"b", "v"}, {"c", "v"}}});
  commit({.erases = {{"a"}}});
  compact();
  const int64_t compacted = static_cast<int64_t>(client_.commit({}).revision);
  database_with(commit(create("d")));
  const auto check = [&](KeyCount count) {
    member::save_key_count(copy_.parent_path(), count);
    return member::check_against_log(copy_, member::Erasures{copy_.parent_path()}, {}, UINT64_MAX);
  };
  // One is kChecksumsKey.
  for (const KeyCount right : {KeyCount{compacted, 3}, KeyCount{compacted + 1, 4}}) {
    EXPECT_EQ(check(right).damage, "");
    EXPECT_FALSE(check(right).keys.outran_count);
    EXPECT_NE(check({right.revision, right.keys + 1}).damage, "");
    EXPECT_NE(check({right.revision, right.keys - 1}).damage, "");
  }
  EXPECT_EQ(check({compacted + 2, 100}).damage, "");
  EXPECT_EQ(check({compacted - 1, 100}).damage, "");
  EXPECT_TRUE(check({compacted - 1, 100}).keys.outran_count);
}

TEST_F(ReplayTest, ABadBitInTheHeaderOrTypeOfAnyFrameIsNoticed) {
  commit(create("first"));
  commit(create("last"));
  cluster_.kill_all();
  const std::filesystem::path live = cluster_.disk(0) / "live";
  member::commit_whole_log(live, 7);
  const std::filesystem::path segment = live / "member/wal/0000000000000000-0000000000000000.wal";
  const std::string log = security::read_file(segment);
  EXPECT_FALSE(member::summarize_log(live).is_cut || member::summarize_log(live).is_garbled);
  // Eight bytes of length and padding, and then the type's tag and the type.
  constexpr size_t kUnchecked = 10;
  for (size_t at = 0; at < log.size();) {
    for (size_t bit = 8 * at; bit < 8 * (at + kUnchecked); ++bit) {
      std::string bad = log;
      bad[bit / 8] = static_cast<char>(bad[bit / 8] ^ 1 << bit % 8);
      security::replace_file(segment, bad + std::string(4096, '\0'), security::kPrivate);
      const member::LogSummary summary = member::summarize_log(live);
      EXPECT_TRUE(summary.is_cut || summary.is_garbled) << "bit " << bit - 8 * at << " of the frame at " << at;
    }
    at += 8 + (boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(&log[at])) + 7) / 8 * 8;
  }
}

TEST_F(ReplayTest, ALengthThatHasLostItsOnlyBitAtTheEndOfASectorIsNoticed) {
  cluster_.kill_all();
  std::string log;
  std::string all_data;
  // Draws the data again until its checksum's varint gives the record that size.
  const auto add_frame = [&](int type, size_t size) {
    walpb::Record record;
    record.set_type(type);
    for (char filler = 1; record.ByteSizeLong() != size; ++filler) {
      record.set_data(std::string(size - (size > 128 ? 11 : 10), filler));
      const std::string covered = all_data + record.data();
      record.set_crc(boost::crc<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true>(covered.data(), covered.size()));
    }
    all_data += record.data();
    const uint64_t header = boost::endian::native_to_little(uint64_t{size});
    log.append(reinterpret_cast<const char*>(&header), sizeof header).append(record.SerializeAsString());
  };
  add_frame(/*type=*/4, 64);
  add_frame(/*type=*/1, 424);
  add_frame(/*type=*/5, 64);
  const std::filesystem::path live = cluster_.disk(0) / "live";
  for (const char length : {'\x40', '\0'}) {
    log.at(504) = length;
    security::replace_file(live / "member/wal/0000000000000000-0000000000000000.wal", log, security::kPrivate);
    EXPECT_FALSE(member::summarize_log(live).is_cut);
    EXPECT_EQ(member::summarize_log(live).is_garbled, length == 0);
  }
}

TEST_F(ReplayTest, ABadBitInTheLogIsDamageAndAWriteThatWasTornIsNot) {
  commit(create("first"));
  const uint64_t spoiled = commit({.puts = {{"spoiled", std::string(1500, 'v')}}});
  commit(create("last"));
  cluster_.kill_all();
  const std::filesystem::path segment = cluster_.disk(0) / "live/member/wal/0000000000000000-0000000000000000.wal";
  std::filesystem::resize_file(segment, 16384);
  const std::string log = security::read_file(segment);
  const auto summary_of = [&](const std::string& contents) {
    security::replace_file(segment, contents, security::kPrivate);
    return member::summarize_log(cluster_.disk(0) / "live");
  };
  const size_t key = log.find("spoiled");
  for (size_t bit = 8 * (key - 128); bit < 8 * (key + 16); ++bit) {
    std::string bad = log;
    bad[bit / 8] = static_cast<char>(bad[bit / 8] ^ 1 << bit % 8);
    const member::LogSummary summary = summary_of(bad);
    EXPECT_TRUE(summary.is_cut || summary.last.index > spoiled) << bit;
  }
  for (size_t end = key - 128; end < log.size() / 2; ++end) {
    EXPECT_FALSE(summary_of(log.substr(0, end)).is_cut) << end;
    if (end % 512 != 0) continue;
    EXPECT_FALSE(summary_of(std::string{log}.replace(end, 512, 512, '\0')).is_cut) << end;
  }
  const size_t sector = (key / 512 + 1) * 512;
  const member::LogSummary garbled = summary_of(log.substr(0, sector) + std::string(2048, 'g'));
  EXPECT_TRUE(garbled.is_garbled);
  EXPECT_FALSE(garbled.is_cut);
  EXPECT_TRUE(summary_of(std::string{log}.replace(sector, 512, 512, 'g')).is_cut);
}

TEST_F(ReplayTest, SectorsOfZerosThatRecordsFollowDoNotPassForTheLogsEnd) {
  commit({.puts = {{"wiped", std::string(9000, 'v')}}});
  commit(create("last"));
  cluster_.kill_all();
  const std::filesystem::path live = cluster_.disk(0) / "live";
  EXPECT_FALSE(member::summarize_log(live).is_garbled);
  const std::filesystem::path segment = live / "member/wal/0000000000000000-0000000000000000.wal";
  std::filesystem::resize_file(segment, 32768);
  const std::string log = security::read_file(segment);
  for (const size_t size : {512, 4096}) {
    for (size_t at = 0; at + size <= log.rfind("last"); at += size) {
      security::replace_file(segment, std::string{log}.replace(at, size, size, '\0'), security::kPrivate);
      const member::LogSummary summary = member::summarize_log(live);
      EXPECT_TRUE(summary.is_garbled || summary.is_cut) << size << " bytes at " << at;
    }
  }
}

TEST_F(ReplayTest, ZerosOverALoneMembersLastConfirmedWriteDoNotPassForATornOne) {
  commit(create("wiped"));
  cluster_.kill_all();
  EXPECT_EQ(member::Disk{cluster_.disk(0)}.damage(), "");
  const std::filesystem::path segment = cluster_.disk(0) / "live/member/wal/0000000000000000-0000000000000000.wal";
  std::filesystem::resize_file(segment, 16384);
  std::filesystem::resize_file(segment, security::read_file(segment).find("wiped"));
  std::filesystem::resize_file(segment, 16384);
  EXPECT_TRUE(member::Disk{cluster_.disk(0)}.check().log_is_cut);
}

TEST_F(ReplayTest, ALastRecordThatIsBadMayHaveBeenTornOnlyIfItFillsASector) {
  commit(create("small"));
  commit({.puts = {{"large", std::string(1500, 'v')}}});
  cluster_.kill_all();
  const std::filesystem::path segment = cluster_.disk(0) / "live/member/wal/0000000000000000-0000000000000000.wal";
  std::filesystem::resize_file(segment, 16384);
  const std::string log = security::read_file(segment);
  for (const std::string key : {"small", "large"}) {
    size_t end = 0;
    while (end <= log.find(key)) {
      const uint32_t size = boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(&log.at(end)));
      end += 8 + size + -size % 8;
    }
    std::string bad = log.substr(0, end);
    bad.at(log.find(key)) ^= 1;
    security::replace_file(segment, bad, security::kPrivate);
    const member::LogSummary summary = member::summarize_log(cluster_.disk(0) / "live");
    EXPECT_EQ(summary.is_cut, key == "small");
    EXPECT_EQ(summary.is_garbled, key == "large");
  }
}

// Few keys and values, so that entries conflict and repeat each other.
TEST(Replay, NoDatabaseContradictsItsLogWheneverItsMemberIsKilled) {
  Cluster cluster{3, /*history=*/100ms};
  Client client{cluster.options()};
  std::mt19937 random{std::random_device{}()};
  const auto any = [&] { return std::to_string(random() % 4); };
  size_t committed = 0;
  std::function<void()> write = [&] {
    Transaction transaction;
    if (random() % 3 == 0) transaction.conditions.push_back({any(), any()});
    if (random() % 4 == 0) transaction.conditions.push_back({.key = any()});
    if (random() % 2 == 0) transaction.puts.push_back({any(), any()});
    if (transaction.puts.empty()) transaction.erases.push_back({any(), random() % 2 == 0 ? "" : "4"});
    client.store.commit(std::move(transaction), [&](const Outcome& outcome) {
      committed += outcome.kind == Outcome::Kind::kCommitted;
      write();
    });
  };
  for (int writer = 0; writer < 4; ++writer) write();
  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(client.run_until([&, enough = committed + 200] { return committed >= enough; }));
    cluster.kill_all();
    std::map<int64_t, uint64_t> seen;
    for (size_t member = 0; member < cluster.size(); ++member) {
      const member::Findings found = member::Disk{cluster.disk(member)}.check();
      for (const auto& [revision, hash] : found.keys.by_revision) {
        EXPECT_EQ(seen.emplace(revision, hash).first->second, hash);
      }
      for (const char* words : {"contradicts", "erasure", "gone bad"})
        EXPECT_EQ(found.damage.find(words), std::string::npos) << found.damage;
      EXPECT_FALSE(found.log_is_garbled);
    }
    cluster.start_all();
  }
}

}  // namespace
}  // namespace baton::store
