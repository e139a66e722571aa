// The cluster's record and its timelines: how they are written, and how they show that the store was rolled back.
#pragma once

#include "base/ids.h"
#include "baton/control.pb.h"
#include "store/store.h"

namespace baton::control {

// Fills in the revisions that the record's writer could not know.
cluster::ClusterRecord parse_cluster_record(const store::Entry& entry);

// Replaces `record`, which the store holds at `revision` (0: it holds none), with one that has another timeline.
// That also begins a generation if the record has none. The transaction reads the record back.
store::Transaction begin_timeline(cluster::ClusterRecord record, store::Revision revision, uint64_t timeline);
// The same for a store that skips revisions, where those just before a timeline need not be of the one before it. It
// records that the newest ended with `last_write`, and fails if there has been another.
store::Transaction begin_timeline_after(store::Revision last_write, cluster::ClusterRecord record,
                                        store::Revision revision, uint64_t timeline);
// Call it before beginning a timeline, if no rollback before `confirmed` can have gone unnoticed. The newest few
// hundred are kept in any case.
void forget_timelines_before(uint64_t confirmed, cluster::ClusterRecord& record);
// For a store that has lost writes.
cluster::ClusterRecord without_generation(cluster::ClusterRecord record, uint64_t cluster_ms = 0);
// Does nothing to a store that has a cluster record.
store::Transaction create_cluster(const ClusterId& id, uint64_t timeline, const v1::AuditEntry& call = {},
                                  const std::string& seal_key = "");

enum class Continuity {
  kKept,
  // It is of an earlier generation, or of a timeline that is too old to be listed. It proves nothing new.
  kOutdated,
  kLost,
};

// Whether a store that holds `record`, and has reached `revision`, ever passed through `position`.
Continuity continuity(const cluster::StorePosition& position, const cluster::ClusterRecord& record,
                      store::Revision revision);

}  // namespace baton::control
