// All that has to be done now and then to a serving etcd. Clients do none of it.
//
// History is compacted only up to a revision whose keys this member has counted, since a compaction hides the gap that
// a lost write leaves. The quota is kept by an alarm that clients heed, and etcd itself refuses none of their puts:
// after a restart it may have forgotten the alarm, and would then make the puts in its log that it had refused.
#pragma once

#include "store/member/etcd_admin.h"
#include "store/member/etcd_process.h"
#include "store/member/supervisor/old_values.h"
#include "store/member/supervisor/periodic_task.h"

namespace baton::member {

// For one run of etcd. Stop that first, since the destructor waits for calls that are under way.
class Upkeep {
 public:
  Upkeep(EtcdAdmin& etcd, const Disk& disk, const EtcdSettings& settings, const Rewriter& rewriter)
      : etcd_(etcd), disk_(disk), settings_(settings), rewriter_(rewriter) {}

  // Call it several times a second. `may_write`: the store has a leader, and clients are let in.
  void on_status(const etcdserverpb::StatusResponse& status, bool may_write);

 private:
  void count_and_compact(bool may_write);
  void keep_quota(const etcdserverpb::StatusResponse& status);
  bool is_full(const etcdserverpb::StatusResponse& status) const;

  EtcdAdmin& etcd_;
  const Disk& disk_;
  const EtcdSettings& settings_;
  const Rewriter& rewriter_;
  const Time started_at_ = Time::clock::now();
  Time write_at_;
  Time reclaim_at_;
  // Only count_and_compact() uses these two.
  int64_t compact_to_ = 0;
  Time compact_at_;
  PeriodicTask counting_;
  PeriodicTask adding_checksums_;
};

}  // namespace baton::member
