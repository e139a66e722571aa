// Keeps a sum for each pool, one host at a time. See journal/rollouts.md.
#include "control/placement/pools/pool_loads.h"

namespace baton::control {
namespace {

int64_t load_of(const Resources& used, const Resources& limits) {
  constexpr double kWhole = 1e6;
  double most = 0;
  const auto note = [&](int64_t amount, int64_t limit) {
    if (limit > 0) most = std::max(most, static_cast<double>(amount) / static_cast<double>(limit));
  };
  note(used.slots, limits.slots);
  note(used.memory_bytes, limits.memory_bytes);
  note(used.devices, limits.devices);
  for (const auto& [model, count] : used.of_model) note(count, limits.devices_of(model));
  return static_cast<int64_t>(kWhole * std::min(most, 1.0));
}

}  // namespace

void PoolLoads::count(OfHost& counted, const Host& host, const std::string& pool_name, const Resources& used,
                      const Resources& limits) {
  const OfHost before = std::exchange(counted, {});
  if (host.in_service()) {
    counted = {&*pools_.try_emplace(pool_name).first, host.cordoned() ? 0 : load_of(used, limits)};
    Pool& pool = counted.pool->second;
    ++pool.hosts;
    pool.load += counted.load;
  }
  if (!before.pool) return;
  Pool& pool = before.pool->second;
  pool.load -= before.load;
  if (--pool.hosts == 0) pools_.erase(std::string(before.pool->first));
}

bool PoolLoads::has_its_share(const OfHost& counted) {
  if (!counted.pool) return false;
  const Pool& pool = counted.pool->second;
  return counted.load * static_cast<int64_t>(pool.hosts) > pool.load;
}

}  // namespace baton::control
