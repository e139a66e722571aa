// One run of a real controller in the rig, with ports that deliver each message after a short trip.
#pragma once

#include "control/controller.h"
#include "simulation/model/event_queue.h"
#include "tests/simulator/world/memory_store.h"

namespace baton::control {

class Rig;

inline constexpr Duration kTrip = 200us;
// What the rig's controllers sign positions with.
inline constexpr char kSignature[] = "signed";
// Some day in 2026.
inline constexpr Duration kWallAtStart = 1'780'000'000s;

class Node : public model::Scheduler, Clock, Network, Observer {
 public:
  Node(Rig& rig, Options options);

  // Its tasks wait while it is paused, and are dropped once it is dead.
  Time now() const override;
  void at(Time time, std::function<void()> task) override;
  void pause() { paused_ = true; }
  void resume();
  void kill();
  bool dead() const { return dead_; }

  Rig& rig;
  const std::string name;
  const std::unique_ptr<simulator::MemoryStore::Client> store;
  // How far its wall clock is ahead.
  Duration wall_error{};
  bool gossip_is_lost = false;
  // For each migration that its metrics count.
  std::function<void(const v1::Migration&)> on_counted;
  Controller controller;

 private:
  uint64_t wall_ms() const override { return to_ms(kWallAtStart + now().time_since_epoch() + wall_error); }
  void wake_at(Time time) override;
  void send(SessionId session, cluster::ControllerMessage message) override;
  bool is_signed(const cluster::StorePosition& position) const override { return position.signature() == kSignature; }
  void hang_up(SessionId session) override;
  void gossip(const std::string& address, const cluster::Gossip& gossip) override;
  void on_migration_finished(const v1::Migration& migration) override {
    if (on_counted) on_counted(migration);
  }
  void on_store_replaced() override {
    at(now(), [this] { kill(); });
  }

  bool paused_ = false;
  bool dead_ = false;
  std::vector<std::function<void()>> held_;
  uint64_t wakes_ = 0;
};

}  // namespace baton::control
