// Keeps a baton-beat running on a host that has a power device, and gives it its orders. Other hosts have none.
#pragma once

#include "base/ids.h"
#include "base/units.h"
#include "baton/cluster.pb.h"
#include "host/beat/orders.h"

namespace baton::host {

class BeatKeeper {
 public:
  BeatKeeper(const HostName& host, std::filesystem::path run_dir, const std::filesystem::path& storage_dir);

  void set_cluster(const ClusterId& cluster) { orders_.cluster = cluster.value; }
  void on_heartbeat(RunNumber run, const cluster::ControllerHeartbeat& heartbeat);
  // The agent was told to stop, which is how a reboot begins. Waits a moment for the beat to say so.
  void give_notice();

 private:
  void start_unless_running();

  const std::filesystem::path run_dir_;
  BeatOrders orders_;
  Time next_write_ = Time::min();
  pid_t process_ = 0;
  bool has_warned_ = false;
};

}  // namespace baton::host
