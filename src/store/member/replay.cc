// The log does not say which revision an entry made, but the database has every recent revision, so it can be worked
// out what an entry would have written at each. This walks back through both, from the entry that the database claims
// as its last. Each entry must have written nothing, or exactly the next revision back.
#include "store/member/replay.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <absl/strings/str_cat.h>
#include <xxhash.h>

#include <algorithm>
#include <optional>
#include <set>

#include "etcd/etcdserver/etcdserverpb/raft_internal.pb.h"
#include "store/checksum.h"
#include "store/database/database.h"
#include "store/member/rules.h"

namespace baton::member {
namespace {

using etcdserverpb::Compare;
using etcdserverpb::RequestOp;
using etcdserverpb::TxnRequest;
using Request = etcdserverpb::InternalRaftRequest;
using Keys = absl::flat_hash_set<std::string>;
// The hash of each key's new value, or nothing if it is erased.
using Writes = absl::btree_map<std::string, std::optional<size_t>>;

// An empty store has this one.
constexpr int64_t kFirstRevision = 1;
// An entry that repeats another may or may not be the one that made a revision. So many readings are followed.
constexpr size_t kMostReadings = 16;

// Baton sends no such request, and its effect is not worked out here.
struct NotUnderstood {};

size_t hash_of(const std::string& value) {
  return std::hash<std::string>{}(value);
}

// As etcd takes them, the end is empty for one key, and a zero byte for no bound.
template <typename Map, typename Visit>
void visit_range(Map& map, const std::string& key, const std::string& end, Visit visit) {
  const auto holds = [&](const std::string& each) {
    return end.empty() ? each == key : each < end || end == std::string_view{"\0", 1};
  };
  for (auto each = map.lower_bound(key); each != map.end() && holds(each->first); ++each) visit(*each);
}

// Empty if the entry has nothing to do with keys. A lone put or erasure becomes a transaction.
Request request_in(const raftpb::Entry& entry) {
  Request request;
  if (entry.type() != raftpb::EntryNormal || !request.ParseFromString(entry.data())) return {};
  if (request.has_put()) request.mutable_txn()->add_success()->set_allocated_request_put(request.release_put());
  if (request.has_delete_range()) {
    request.mutable_txn()->add_success()->set_allocated_request_delete_range(request.release_delete_range());
  }
  return request;
}

// A database's recent past, and what etcd would have done to it.
class History {
 public:
  // Of the values, it keeps only those of `compared`.
  History(const std::filesystem::path& database, Erasures& erasures, const Keys& compared) {
    noted_ = erasures.read(database, [&](mvccpb::KeyValue& pair, bool erased) {
      auto& versions = keys_[pair.key()];
      if (!versions.empty() && versions.back().revision == pair.mod_revision()) {
        versions.pop_back();
      } else {
        ++keys_written_[pair.mod_revision()];
      }
      versions.push_back({pair.mod_revision(), erased ? std::nullopt : std::optional{hash_of(pair.value())}});
      if (compared.contains(pair.key())) values_[hash_of(pair.value())] = pair.value();
      newest_ = pair.mod_revision();
      if (erased) last_erasure_ = newest_;
    });
  }

  const store::Bookkeeping& noted() const { return noted_; }
  // Every revision from the one to the other can be read.
  int64_t oldest() const { return std::max(noted_.compacting_to, kFirstRevision); }
  int64_t newest() const { return std::max(newest_, oldest()); }

  KeyDigests digests() const {
    // At first, how each revision changes the hash.
    std::map<int64_t, uint64_t> hashes = {{oldest(), 0}};
    for (const auto& [key, versions] : keys_) {
      uint64_t before = 0;
      for (const Version& version : versions) {
        const uint64_t after = version.value ? XXH3_64bits_withSeed(key.data(), key.size(), version.revision) : 0;
        hashes[std::max(version.revision, oldest())] ^= std::exchange(before, after) ^ after;
      }
    }
    uint64_t so_far = 0;
    for (auto& [revision, hash] : hashes) hash = so_far ^= hash;
    return {std::move(hashes), last_erasure_};
  }

  // Of a key that is among the `compared`.
  store::Entry newest_entry(const std::string& key) const {
    const auto found = keys_.find(key);
    const Version version = found == keys_.end() ? Version{} : found->second.back();
    if (!version.value) return {};
    return {key, store::without_checksum(key, values_.at(*version.value)),
            static_cast<store::Revision>(version.revision)};
  }

  bool writes_nothing(const TxnRequest& transaction, int64_t revision) const {
    return writes_of(transaction, revision).empty();
  }

  bool makes(const TxnRequest& transaction, int64_t revision) const {
    const auto count = keys_written_.find(revision);
    if (revision <= oldest() || count == keys_written_.end()) return false;
    const Writes writes = writes_of(transaction, revision - 1);
    return writes.size() == count->second && std::ranges::all_of(writes, [&](const auto& write) {
             const auto key = keys_.find(write.first);
             return key != keys_.end() && as_of(key->second, revision) == Version{revision, write.second};
           });
  }

  // Takes in the entry after the last that it has.
  void apply(const TxnRequest& transaction) {
    const Writes writes = writes_of(transaction, newest());
    keep_values(transaction);
    if (!writes.empty()) newest_ = newest() + 1;
    for (const auto& [key, value] : writes) keys_[key].push_back({newest_, value});
    ++noted_.applied_index;
  }

 private:
  struct Version {
    int64_t revision = 0;
    std::optional<size_t> value;

    bool operator==(const Version&) const = default;
  };
  using Versions = absl::InlinedVector<Version, 1>;

  static Version as_of(const Versions& versions, int64_t revision) {
    const auto later = std::ranges::upper_bound(versions, revision, {}, &Version::revision);
    return later == versions.begin() ? Version{} : *std::prev(later);
  }

  static bool is_result(const Compare& compare, std::strong_ordering order) {
    if (compare.result() == Compare::LESS) return std::is_lt(order);
    if (compare.result() == Compare::GREATER) return std::is_gt(order);
    return std::is_eq(order) == (compare.result() == Compare::EQUAL);
  }

  bool holds(const Compare& compare, int64_t revision) const {
    const bool of_value = compare.target() == Compare::VALUE && compare.range_end().empty();
    if (!of_value && compare.target() != Compare::MOD) throw NotUnderstood{};
    bool any = false;
    bool all = true;
    visit_range(keys_, compare.key(), compare.range_end(), [&](const auto& key) {
      const Version version = as_of(key.second, revision);
      if (!version.value) return;
      any = true;
      all = all && is_result(compare, of_value ? values_.at(*version.value) <=> compare.value()
                                               : version.revision <=> compare.mod_revision());
    });
    return any ? all : !of_value && is_result(compare, 0 <=> compare.mod_revision());
  }

  void keep_values(const TxnRequest& transaction) {
    for (const auto* branch : {&transaction.success(), &transaction.failure()}) {
      for (const RequestOp& each : *branch) {
        if (each.has_request_txn()) keep_values(each.request_txn());
        if (each.has_request_put()) values_[hash_of(each.request_put().value())] = each.request_put().value();
      }
    }
  }

  Writes writes_of(const TxnRequest& transaction, int64_t revision) const {
    Writes writes;
    add_writes(transaction, revision, writes);
    return writes;
  }

  // Conditions, nested ones too, see none of the entry's own writes.
  void add_writes(const TxnRequest& transaction, int64_t revision, Writes& writes) const {
    const bool met =
        std::ranges::all_of(transaction.compare(), [&](const auto& each) { return holds(each, revision); });
    for (const RequestOp& operation : met ? transaction.success() : transaction.failure()) {
      const auto& put = operation.request_put();
      const auto& erase = operation.request_delete_range();
      if (put.lease() != 0 || put.ignore_value() || put.ignore_lease() || operation.request_range().revision() != 0) {
        throw NotUnderstood{};
      }
      if (operation.has_request_txn()) add_writes(operation.request_txn(), revision, writes);
      if (operation.has_request_put()) writes[put.key()] = hash_of(put.value());
      if (!operation.has_request_delete_range()) continue;
      visit_range(writes, erase.key(), erase.range_end(), [](auto& write) { write.second.reset(); });
      visit_range(keys_, erase.key(), erase.range_end(), [&](const auto& key) {
        if (as_of(key.second, revision).value) writes[key.first].reset();
      });
    }
  }

  store::Bookkeeping noted_;
  absl::btree_map<std::string, Versions> keys_;
  // By revision.
  absl::flat_hash_map<int64_t, size_t> keys_written_;
  // By their hashes.
  absl::flat_hash_map<size_t, std::string> values_;
  int64_t newest_ = 0;
  int64_t last_erasure_ = 0;
};

// What has to be known of the whole log beforehand.
struct Outline {
  explicit Outline(const std::deque<raftpb::Entry>& log) {
    for (const raftpb::Entry& entry : log) {
      const Request request = request_in(entry);
      add_keys(request.txn());
      if (request.has_compaction()) compactions[request.compaction().revision()].insert(entry.index());
      if (request.alarm().action() == etcdserverpb::AlarmRequest::DEACTIVATE) alarm_cleared_at = entry.index();
    }
  }

  void add_keys(const TxnRequest& transaction) {
    for (const Compare& compare : transaction.compare()) {
      if (compare.target() == Compare::VALUE) compared.insert(compare.key());
    }
    for (const auto* branch : {&transaction.success(), &transaction.failure()}) {
      for (const RequestOp& each : *branch) {
        if (each.has_request_txn()) add_keys(each.request_txn());
      }
    }
  }

  // An entry by which the store had reached the revision, as near before `index` as there is one. 0: none.
  uint64_t compacted_at(int64_t revision, uint64_t index) const {
    const auto found = compactions.find(revision);
    if (found == compactions.end()) return 0;
    const auto later = found->second.upper_bound(index);
    return later == found->second.begin() ? *later : *std::prev(later);
  }

  Keys compared;
  absl::flat_hash_map<int64_t, std::set<uint64_t>> compactions;
  uint64_t alarm_cleared_at = 0;
};

bool counts_against_quota(const TxnRequest& transaction) {
  return std::ranges::any_of(transaction.success(), &RequestOp::has_request_put) ||
         std::ranges::any_of(transaction.failure(), &RequestOp::has_request_put);
}

// The index of an entry that the database contradicts. 0: none.
uint64_t find_contradiction(const History& history, const std::deque<raftpb::Entry>& log, const Outline& outline,
                            const Erasures& last_check) try {
  const uint64_t applied = history.noted().applied_index;
  const uint64_t first = log.front().index();
  const uint64_t compacted_at = outline.compacted_at(history.oldest(), applied);
  // The revisions that the store may have been at, after the entry at `index`.
  std::set<int64_t> revisions = {history.newest()};
  // If no revision is later than the compaction, nothing was written between the last entry and that.
  uint64_t index = history.newest() == history.oldest() ? std::max(applied, compacted_at) : applied;
  for (; index >= first; --index) {
    const bool beyond_history = index <= std::min(applied, compacted_at) && revisions.contains(history.oldest());
    if (beyond_history || revisions.size() > kMostReadings) return 0;
    // Where a loss was accepted, the database may have kept writes that the log lost.
    if (branch_of(log[index - first].term()) != branch_of(log.back().term())) return 0;
    const Request request = request_in(log[index - first]);
    if (request.has_lease_revoke()) throw NotUnderstood{};
    const bool may_be_refused =
        (!history.noted().alarms.empty() || index < outline.alarm_cleared_at) && counts_against_quota(request.txn());
    for (const int64_t revision : std::exchange(revisions, {})) {
      if (may_be_refused || history.writes_nothing(request.txn(), revision)) revisions.insert(revision);
      if (history.makes(request.txn(), revision)) revisions.insert(revision - 1);
    }
    if (revisions.empty()) return index;
  }
  if (*revisions.begin() < history.newest()) return 0;
  // No entry so far made the last revision, and it must not come from a later entry. But if it can be older than the
  // log, that entry may only repeat it. This is believed if to apply the entries up to there would write nothing,
  // or if a check saw the revision before that entry was committed.
  bool may_be_a_repeat = first > 1;
  for (index = applied + 1; index <= log.back().index(); ++index) {
    const Request request = request_in(log[index - first]);
    may_be_a_repeat = may_be_a_repeat && history.writes_nothing(request.txn(), history.newest());
    if (!history.makes(request.txn(), history.newest())) continue;
    return may_be_a_repeat || last_check.was_made_before(history.newest(), index) ? 0 : index;
  }
  return 0;
} catch (const NotUnderstood&) {
  return 0;
}

// A database lags its log, and may lack the very write that another's has lost.
void catch_up(History& history, const std::deque<raftpb::Entry>& log, uint64_t committed) try {
  while (history.noted().applied_index < std::min(committed, log.back().index())) {
    const Request next = request_in(log[history.noted().applied_index + 1 - log.front().index()]);
    if (next.has_lease_revoke() || next.has_alarm()) return;
    history.apply(next.txn());
  }
} catch (const NotUnderstood&) {
}

// The last entry up to which the log would write nothing more to the database.
uint64_t unchanged_through(const History& history, const std::deque<raftpb::Entry>& log) try {
  uint64_t index = history.noted().applied_index;
  for (; index < log.back().index(); ++index) {
    const Request next = request_in(log[index + 1 - log.front().index()]);
    if (next.has_lease_revoke() || !history.writes_nothing(next.txn(), history.newest())) break;
  }
  return index;
} catch (const NotUnderstood&) {
  return history.noted().applied_index;
}

}  // namespace

bool may_replay_refused_puts(const std::filesystem::path& database, const std::deque<raftpb::Entry>& log) try {
  const uint64_t cleared_at = Outline{log}.alarm_cleared_at;
  if (cleared_at == 0) return false;
  const uint64_t applied = store::read_database(database, [](auto&&...) {}).applied_index;
  return std::ranges::any_of(log, [&](const raftpb::Entry& entry) {
    if (entry.index() <= applied || entry.index() >= cleared_at) return false;
    const Request request = request_in(entry);
    return counts_against_quota(request.txn()) || request.has_lease_grant();
  });
} catch (const std::runtime_error&) {
  return false;
}

Findings check_against_log(const std::filesystem::path& database, Erasures erasures,
                           const std::deque<raftpb::Entry>& log, uint64_t last_index, uint64_t committed,
                           const std::string& reference_key) try {
  Outline outline{log};
  outline.compared.insert(reference_key);
  History history{database, erasures, outline.compared};
  const uint64_t applied = history.noted().applied_index;
  if (applied > last_index) {
    return {.damage = absl::StrCat(database.string(), " claims entry ", applied, ", which its log lacks"),
            .log_is_cut = true,
            .only_log_is_damaged = true};
  }
  // Otherwise a leader's snapshot has taken the place of this database, or has yet to.
  const bool is_within_log = !log.empty() && applied + 1 >= log.front().index() && applied <= log.back().index();
  const uint64_t entry = is_within_log ? find_contradiction(history, log, outline, erasures) : 0;
  if (entry != 0) {
    return {
        absl::StrCat(database.string(), " claims its log up to entry ", applied, ", but contradicts entry ", entry)};
  }
  // While there is an alarm, etcd refuses some entries.
  const bool had_alarm = !history.noted().alarms.empty() || outline.alarm_cleared_at > applied;
  if (is_within_log && !had_alarm) catch_up(history, log, committed);
  KeyDigests keys = history.digests();
  keys.newest_made_by = history.noted().applied_index;
  keys.current_through = is_within_log ? unchanged_through(history, log) : applied;
  if (is_within_log && keys.current_through < log.back().index()) keys.next_write = keys.current_through + 1;
  keys.outran_count = erasures.counted_revision() != 0 && erasures.counted_revision() < history.oldest();
  if (is_within_log) keys.before_log = {log.back().term(), log.front().index() - 1};
  Findings found = {
      .applied_index = applied, .keys = std::move(keys), .reference = history.newest_entry(reference_key)};
  if (is_within_log && !had_alarm) catch_up(history, log, log.back().index());
  if (log.empty() || (is_within_log && unchanged_through(history, log) == log.back().index())) {
    const int64_t revision = history.newest();
    found.log_end.set_revision(revision);
    found.log_end.set_hash((revision == found.keys.newest() ? found.keys : history.digests()).at(revision).value());
  }
  return found;
} catch (const std::runtime_error& error) {
  return {error.what()};
}

}  // namespace baton::member
