// How a controller is set up.
#pragma once

#include <absl/status/status.h>

#include <functional>
#include <string>

#include "base/ids.h"
#include "base/units.h"
#include "baton/v1/spec.pb.h"

namespace baton::control {

struct Options {
  std::string name;
  // The only cluster whose store it will use.
  ClusterId cluster;
  // Where hosts and other controllers reach it.
  std::string address;
  // Must differ each time that a controller starts. All its randomness comes from this.
  uint64_t instance = 0;
  // Except this secret, which it gives to a store that has none yet.
  std::string seal_key;
  // What its last run saved: see revocations/kept_revocations.h.
  std::string kept_revocations;
  // Likewise: see restore/kept_stops.h.
  std::string kept_stops;
  // The same for controllers whose monotonic clock is the same, as on one machine until it reboots. 0 if unknown.
  uint64_t steady_clock = 0;
  // Migrations under way at once, in the whole fleet.
  uint32_t fleet_limit = 5000;
  // Attached at once. Each takes a file descriptor.
  size_t most_hosts = 50'000;
  // In a fleet of at least this many, hosts keep standby streams. In a smaller one a takeover is quick without.
  size_t standbys_from_hosts = 500;
  // How many hosts' power devices it uses at once. Each call is a process.
  size_t power_calls = 64;
  // In a fleet of at least this many, only the planner hears hosts' traffic. It tells the others its forecasts.
  size_t large_from_hosts = 2000;
  // How long finished migrations and drains are kept.
  Duration keep_finished = 1h;
  // How long idempotency keys and the audit trail are kept.
  Duration keep_receipts = 24h;
  size_t most_receipts = 400'000;
  // Required. Checks the parts of a spec that belong to backends, which the controller itself never reads.
  std::function<absl::Status(const v1::VmSpec&)> check_backend_settings;
};

}  // namespace baton::control
