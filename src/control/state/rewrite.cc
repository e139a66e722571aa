// Three kinds of record say something by their revision. For the others it serves only to compare and swap.
#include "control/state/rewrite.h"

#include "control/state/keys.h"
#include "control/state/timelines.h"

namespace baton::control {
namespace {

// Stores the generation that Fleet::supply_generation would have worked out.
template <typename Record>
std::string of_an_earlier_generation(const std::string& value) {
  Record record;
  if (!record.ParseFromString(value) || record.generation() != 0) return value;
  record.set_generation(1);
  return record.SerializeAsString();
}

}  // namespace

store::Transaction rewrite(const store::Entry& entry, const store::Entry& cluster_record, uint64_t timeline) {
  if (entry.key == keys::kCluster) {
    // Its revision is where the newest timeline began. To move that would lengthen the one before, and hide a rollback.
    cluster::ClusterRecord record = parse_cluster_record(entry);
    if (!record.timelines().empty()) return begin_timeline(std::move(record), entry.revision, timeline);
  }
  std::string value = entry.value;
  const auto was_restored = [&] { return entry.revision <= parse_cluster_record(cluster_record).restored_at(); };
  if (entry.key.starts_with(keys::kMigration) && was_restored()) {
    value = of_an_earlier_generation<cluster::MigrationRecord>(value);
  } else if (entry.key.starts_with(keys::kDrain) && was_restored()) {
    value = of_an_earlier_generation<cluster::DrainRecord>(value);
  }
  return {.conditions = {{.key = entry.key, .revision = entry.revision}}, .puts = {{entry.key, std::move(value)}}};
}

}  // namespace baton::control
