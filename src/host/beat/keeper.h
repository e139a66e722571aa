// Keeps a baton-beat running on a host that has a power device, and gives it its orders. Other hosts have none.
// It needs no controller: an agent carries on from the orders that the last one left.
#pragma once

#include "base/ids.h"
#include "base/units.h"
#include "baton/cluster.pb.h"
#include "host/beat/orders.h"

namespace baton::host {

class BeatKeeper {
 public:
  BeatKeeper(HostName host, std::filesystem::path run_dir, const std::filesystem::path& storage_dir);

  void set_cluster(const ClusterId& cluster);
  void on_heartbeat(RunNumber run, const cluster::ControllerHeartbeat& heartbeat);
  // Call it every BeatProcess::kLookEvery.
  void keep();
  // The agent has been told to stop, which is how a reboot begins. Waits a moment for the beat to say so.
  void give_notice();

 private:
  const HostName host_;
  const std::filesystem::path run_dir_;
  hypervisor::BeatProcess process_;
  // After a rename they are for the former name, until its beat has been withdrawn.
  BeatOrders orders_;
  // From the first orders until the beat has been withdrawn.
  bool has_beat_ = false;
  bool orders_are_written_ = false;
  Time next_write_ = Time::min();
  bool has_warned_ = false;
};

}  // namespace baton::host
