// Decodes the cluster's record and the quorum's.
#include "tests/simulator/world/voters.h"

#include "base/check.h"
#include "control/state/keys.h"
#include "control/state/timelines.h"

namespace baton::simulator {
namespace keys = control::keys;

cluster::ClusterRecord cluster_record_in(const Entries& entries) {
  const auto entry = entries.find(keys::kCluster);
  return entry == entries.end() ? cluster::ClusterRecord{} : control::parse_cluster_record(entry->second);
}

cluster::QuorumRecord quorum_in(const Entries& entries) {
  cluster::QuorumRecord quorum;
  if (const auto entry = entries.find(keys::kQuorum); entry != entries.end()) {
    BATON_CHECK(quorum.ParseFromString(entry->second.value));
  }
  return quorum.generation() == cluster_record_in(entries).generation() ? quorum : cluster::QuorumRecord{};
}

bool awaits_majority(const Entries& entries) {
  const cluster::ClusterRecord record = cluster_record_in(entries);
  return !record.timelines().empty() && quorum_in(entries).confirmed_timeline() != record.timelines().rbegin()->id();
}

bool awaits_voters(const Entries& entries) {
  return awaits_majority(entries) || quorum_in(entries).asked() != 0;
}

std::set<HostName> voters_in(const Entries& entries) {
  const cluster::QuorumRecord quorum = quorum_in(entries);
  std::set<HostName> voters;
  for (const std::string& name : quorum.voters()) voters.emplace(name);
  return voters;
}

}  // namespace baton::simulator
