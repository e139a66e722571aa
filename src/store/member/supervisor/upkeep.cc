// When each kind of upkeep is due.
#include "store/member/supervisor/upkeep.h"

#include <algorithm>
#include <utility>

#include "store/quota.h"

namespace baton::member {
namespace {

// More often than any member compacts, so that the database can still be read at the revision of the last count.
constexpr Duration kCountKeysEvery = 10s;
constexpr int kLeastCountsInHistory = 3;
// A listing that a compaction overtakes begins again, perhaps for ever. So a large store keeps its history for longer.
constexpr int64_t kKeysListedInHistory = 500'000;
constexpr int64_t kMostHistories = 5;
constexpr Duration kLookForChecksumsKeyEvery = 1s;
// Compaction frees pages only every 30 s, so there is no point in looking much more often.
constexpr Duration kReclaimEvery = 10s;
// etcd counts a page as free only a write or two after it was compacted, and a full store's clients write nothing.
constexpr Duration kWriteWhileFullEvery = 2500ms;
// Defragmenting blocks the member, so it is done only if it gains more than a tenth.
constexpr double kDefragmentBelowUse = 0.9;

// If so, `at` becomes the next time.
bool is_due(Time& at, Duration interval) {
  const Time now = Time::clock::now();
  if (now < at) return false;
  at = now + interval;
  return true;
}

}  // namespace

void Upkeep::on_status(const etcdserverpb::StatusResponse& status, bool may_write) {
  counting_.run_if_due(std::min<Duration>(kCountKeysEvery, settings_.history / kLeastCountsInHistory),
                       "cannot note how many keys the database has", [=, this] { count_and_compact(may_write); });
  if (!may_write) return;
  adding_checksums_.run_if_due(kLookForChecksumsKeyEvery, "cannot give every value a checksum yet",
                               [this] { add_missing_checksums(etcd_, disk_, rewriter_); });
  keep_quota(status);
}

// The count is kept on disk, since etcd dies when it reads a key that its file has lost.
void Upkeep::count_and_compact(bool may_write) {
  const store::KeyCount counted = etcd_.note_key_count(disk_);
  const int64_t histories = std::clamp<int64_t>(counted.keys / kKeysListedInHistory, 1, kMostHistories);
  if (!may_write || !is_due(compact_at_, settings_.history * histories)) return;
  if (const int64_t revision = std::exchange(compact_to_, counted.revision)) etcd_.compact(revision);
}

void Upkeep::keep_quota(const etcdserverpb::StatusResponse& status) try {
  if (!store::has_quota_alarm(status)) {
    if (is_full(status)) etcd_.raise_quota_alarm(status.header().member_id());
    return;
  }
  const bool reclaims = is_due(reclaim_at_, kReclaimEvery);
  if (is_due(write_at_, kWriteWhileFullEvery) || reclaims) {
    store::Transaction again = put_checksums_key();
    again.conditions.push_back({again.puts[0].key, again.puts[0].value});
    etcd_.commit({again});
  }
  if (!reclaims) return;
  log::error("the store has reached its quota, and refuses writes. If that lasts, raise --quota on every member",
             {{"bytes", status.dbsize()}, {"bytes_in_use", status.dbsizeinuse()}});
  const bool gains =
      static_cast<double>(status.dbsizeinuse()) < kDefragmentBelowUse * static_cast<double>(status.dbsize());
  // In a store of several, etcd is restarted after this (rename_guard.h), and its next run clears the alarm.
  if (gains && is_full(status) && Time::clock::now() >= started_at_ + kReclaimEvery) etcd_.defragment();
  // Those of other members too, since they may be gone. One that is there, and still full, raises its own again.
  if (const auto latest = etcd_.status(); latest && !is_full(*latest)) etcd_.clear_quota_alarms();
} catch (const std::runtime_error& error) {
  log::warning("cannot make room in the store", {{"error", error.what()}});
}

bool Upkeep::is_full(const etcdserverpb::StatusResponse& status) const {
  return std::cmp_greater_equal(status.dbsize(), settings_.quota_bytes);
}

}  // namespace baton::member
