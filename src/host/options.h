// How an agent is set up.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "baton/cluster.pb.h"
#include "storage/series.h"
#include "transport/tuning.h"

namespace baton::host {

struct Options {
  v1::HostSpec spec;
  std::vector<std::string> controllers;
  // The only cluster that it will attach to. Empty: that of its VMs, or else the first that it reaches.
  ClusterId cluster;
  // The latest that the host has been given, by this agent's controllers or an earlier one's.
  cluster::StorePosition position;
  // Must differ each time that an agent starts. All its randomness comes from this.
  uint64_t instance = 0;
  transport::Tuning tuning;
  // For the whole host, and only while it has no attempt under way. 0 writes no checkpoints.
  Rate checkpoint_rate = Rate::of(4_MiB, 1s);
  uint64_t claims_per_deletion = storage::kClaimsPerDeletion;
};

}  // namespace baton::host
