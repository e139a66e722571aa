// Decodes the cluster's record and the hosts'.
#include "tests/simulator/voters.h"

#include "base/check.h"
#include "control/keys.h"
#include "control/timelines.h"

namespace baton::simulator {
namespace {

namespace keys = control::keys;

// Those since the last in which a majority attached.
std::set<uint64_t> unconfirmed_timelines(const Entries& entries) {
  const auto confirmed = entries.find(keys::kConfirmed);
  const cluster::ClusterRecord record = cluster_record_in(entries);
  std::set<uint64_t> timelines;
  for (const auto& timeline : record.timelines()) {
    timelines.insert(timeline.id());
    if (confirmed != entries.end() && confirmed->second.value == std::to_string(timeline.id())) timelines.clear();
  }
  return timelines;
}

}  // namespace

cluster::ClusterRecord cluster_record_in(const Entries& entries) {
  const auto entry = entries.find(keys::kCluster);
  return entry == entries.end() ? cluster::ClusterRecord{} : control::parse_cluster_record(entry->second);
}

bool awaits_majority(const Entries& entries) {
  return !unconfirmed_timelines(entries).empty();
}

std::set<HostName> voters_in(const Entries& entries) {
  const std::set<uint64_t> unconfirmed = unconfirmed_timelines(entries);
  std::set<HostName> voters;
  for (auto at = entries.lower_bound(keys::kHost); at != entries.end() && at->first.starts_with(keys::kHost); ++at) {
    cluster::HostRecord host;
    BATON_CHECK(host.ParseFromString(at->second.value));
    if (!host.fenced() && !host.removed() && !unconfirmed.contains(host.joined_in()))
      voters.emplace(host.spec().name());
  }
  return voters;
}

}  // namespace baton::simulator
