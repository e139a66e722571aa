// Compares what hosts say that they hold with the records, and stores the result for the census.
#pragma once

#include "control/barrier.h"

namespace baton::control {

class Inventories {
 public:
  Inventories(Context& context, Barrier& barrier);

  // Replaces any from that host that is not stored yet.
  void on_inventory(const std::string& host, const cluster::CopyList& inventory);
  // The host's next Hello brings another.
  void on_detached(const std::string& host) { pending_.erase(host); }

 private:
  struct Pending {
    cluster::CopyList inventory;
    uint64_t number = 0;
  };

  void work();
  // Returns true once the store holds what the inventory calls for.
  bool store(const Host& host, const cluster::CopyList& inventory);
  cluster::InventoryRecord record_of(const Host& host, const cluster::CopyList& inventory) const;

  Context& context_;
  Barrier& barrier_;
  Alarm alarm_;
  std::map<std::string, Pending> pending_;
  Names writing_;
  uint64_t received_ = 0;
  // The mirror is at least as new as the inventories that are numbered up to this.
  uint64_t fresh_up_to_ = 0;
  bool refreshing_ = false;
};

}  // namespace baton::control
