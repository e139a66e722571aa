// Writes and reads the cluster's record.
#include "control/state/timelines.h"

#include <algorithm>

#include "control/state/keys.h"

namespace baton::control {
namespace {

// A host that is away for more timelines than this, while most others attach, can no longer show a rollback.
constexpr int kTimelinesKept = 256;
// A list this long has dropped timelines that nobody confirmed, so a position in one is taken for lost.
constexpr int kMostTimelines = 1024;

}  // namespace

cluster::ClusterRecord parse_cluster_record(const store::Entry& entry) {
  cluster::ClusterRecord record;
  if (!record.ParseFromString(entry.value) || record.timelines().empty()) return {};
  cluster::ClusterRecord::Timeline& newest = *record.mutable_timelines()->rbegin();
  newest.set_began(entry.revision);
  if (record.generation() == newest.id() && !record.earlier_generations().empty())
    record.set_restored_at(entry.revision);
  return record;
}

store::Transaction begin_timeline(cluster::ClusterRecord record, store::Revision revision, uint64_t timeline) {
  if (record.timelines_size() == kMostTimelines) record.mutable_timelines()->DeleteSubrange(0, 1);
  record.add_timelines()->set_id(timeline);
  if (record.generation() == 0) record.set_generation(timeline);
  return {.conditions = {{.key = keys::kCluster, .revision = revision}},
          .puts = {{keys::kCluster, record.SerializeAsString()}, {keys::kTimeline, std::to_string(timeline)}},
          .reads = {{keys::kCluster}},
          .may_exceed_quota = revision != 0 && record.timelines_size() < kMostTimelines};
}

void forget_timelines_before(uint64_t confirmed, cluster::ClusterRecord& record) {
  auto& timelines = *record.mutable_timelines();
  const auto older = std::ranges::find(timelines, confirmed, &cluster::ClusterRecord::Timeline::id) - timelines.begin();
  timelines.DeleteSubrange(0, std::clamp(timelines.size() + 1 - kTimelinesKept, 0, static_cast<int>(older)));
}

store::Transaction begin_timeline_after(store::Revision last_write, cluster::ClusterRecord record,
                                        store::Revision revision, uint64_t timeline) {
  record.mutable_timelines()->rbegin()->set_ended(last_write);
  store::Transaction transaction = begin_timeline(std::move(record), revision, timeline);
  transaction.still_at = last_write;
  return transaction;
}

cluster::ClusterRecord without_generation(cluster::ClusterRecord record, uint64_t cluster_ms) {
  record.set_restored_ms(cluster_ms);
  record.clear_restored_steady_clock();
  record.add_earlier_generations(record.generation());
  record.clear_generation();
  record.clear_timelines();
  return record;
}

store::Transaction create_cluster(const ClusterId& id, uint64_t timeline, const v1::AuditEntry& call,
                                  const std::string& seal_key) {
  cluster::ClusterRecord record;
  record.set_seal_key(seal_key);
  record.set_id(id.value);
  if (!call.call().empty()) *record.mutable_creation() = call;
  return begin_timeline(std::move(record), 0, timeline);
}

Continuity continuity(const cluster::StorePosition& position, const cluster::ClusterRecord& record,
                      store::Revision revision) {
  if (std::ranges::count(record.earlier_generations(), position.generation()) > 0) return Continuity::kOutdated;
  if (position.generation() != record.generation()) return Continuity::kLost;
  const auto& timelines = record.timelines();
  const auto timeline = std::ranges::find(timelines, position.timeline(), &cluster::ClusterRecord::Timeline::id);
  if (timeline == timelines.end()) {
    const bool forgotten = timelines.size() >= kTimelinesKept && timelines.size() < kMostTimelines &&
                           position.revision() < timelines[0].began();
    return forgotten ? Continuity::kOutdated : Continuity::kLost;
  }
  if (timeline->ended() != 0) return position.revision() <= timeline->ended() ? Continuity::kKept : Continuity::kLost;
  const auto next = std::next(timeline);
  const store::Revision last = next == timelines.end() ? revision : next->began() - 1;
  return position.revision() <= last ? Continuity::kKept : Continuity::kLost;
}

}  // namespace baton::control
