// How full the hosts of each pool are on average, so that a rollout can leave them evenly loaded.
#pragma once

#include "control/state/fleet.h"

namespace baton::control {

class PoolLoads {
 public:
  struct Pool {
    size_t hosts = 0;
    int64_t load = 0;
  };
  // As it was last counted.
  struct OfHost {
    std::pair<const std::string, Pool>* pool = nullptr;
    // In millionths of whichever of its limits it is nearest to. 0 for a cordoned host: its VMs are about to count
    // elsewhere.
    int64_t load = 0;
  };

  void count(OfHost& counted, const Host& host, const std::string& pool_name, const Resources& used,
             const Resources& limits);
  // It is fuller than its pool's mean.
  static bool has_its_share(const OfHost& counted);

 private:
  std::map<std::string, Pool> pools_;
};

}  // namespace baton::control
