// A long pause or a restart comes only by the owner's word, as it stands at that moment, and only after the drain has
// failed to move the VM live. A restart has its notice and its destination first, and each use is one event.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

class LastResortChecker final : public Witness {
 public:
  // Construct it before the checkers that `allow_to_end` tells, just before they hear of that exit.
  LastResortChecker(World& world, std::function<void(const Place&)> allow_to_end);

  void on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) override;
  void on_migration(const v1::Migration& before, const v1::Migration& after) override;
  void on_exit(const Place& place, bool by_fault) override;
  void on_writes_lost() override { has_lost_writes_ = true; }

 private:
  void check_long_pause(const cluster::VmRecord& vm);
  void check_order(const cluster::VmRecord& vm);
  void check_live_migration_failed(const v1::Migration& migration);
  void check_event(const v1::Migration& migration);

  World& world_;
  std::function<void(const Place&)> allow_to_end_;
  // Until when the order to end each process stood.
  std::map<Place, Time> ordered_until_;
  // By VM: when its policy came to allow a restart. By drain and VM: when the first live migration failed.
  std::map<std::string, Time> allowed_at_;
  std::map<std::pair<std::string, std::string>, Time> failed_at_;
  // The migrations that have given such an order.
  std::set<std::string> ordered_;
  bool has_lost_writes_ = false;
};

}  // namespace baton::simulator
