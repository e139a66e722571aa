// Whose attendance a store waits for in a new timeline, worked out from its disks and not by a controller.
#pragma once

#include <set>

#include "baton/control.pb.h"
#include "tests/simulator/world/memory_store.h"

namespace baton::simulator {

using Entries = std::map<std::string, store::Entry>;

// Empty if the store holds none.
cluster::ClusterRecord cluster_record_in(const Entries& entries);
// Empty if it is of another generation.
cluster::QuorumRecord quorum_in(const Entries& entries);
bool awaits_majority(const Entries& entries);
// For that, or for them to sync a position.
bool awaits_voters(const Entries& entries);
std::set<HostName> voters_in(const Entries& entries);

}  // namespace baton::simulator
