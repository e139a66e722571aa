// The reasons, other than the host's own signs of life, for which its power is not cut. docs/fencing.md lists them.
#pragma once

#include <optional>

#include "control/migrations/recovery.h"
#include "control/migrations/storage_probes.h"
#include "control/power/table.h"

namespace baton::control {

struct PowerHold {
  v1::HostPower::Hold kind = v1::HostPower::NONE;
  // It is stored, so it holds nothing that changes from one look to the next.
  std::string why;
};

// It has a cordon, other than that of a drain which is still emptying it.
bool is_out_for_maintenance(const Host& host, const Fleet& fleet);
// It has a VM that should run, or is the destination of a handover.
bool holds_up_a_vm(const Host& host);

class Brakes {
 public:
  struct Helpers {
    const Membership& membership;
    const Barrier& barrier;
    const Quorum& quorum;
    Placement& placement;
    StorageProbes& storage_probes;
  };

  Brakes(Context& context, const PowerTable& table, Helpers helpers);

  void on_planner_changed() { watch_control_plane(); }
  // A silence is unexplained unless the host has been read as off, or is empty and out for maintenance.
  void set_unexplained(const Host& host, bool unexplained);
  // Why the unexplained silences look like a partition, as seen from that host; or nothing.
  std::optional<PowerHold> partition_around(const Host& host) const;
  // When a host last came back from an unexplained silence.
  Time last_return() const { return last_return_; }
  // All but the partition.
  std::optional<PowerHold> on_cutting(const Host& host) const;
  // For a cut that nothing else holds back, since it asks the hosts that would get the VMs whether they can use the
  // storage. While their answers are only on their way, the hold is empty.
  std::optional<PowerHold> on_storage_for_vms_of(const Host& host);

 private:
  struct StorageCheck {
    std::shared_ptr<const StorageProbes::Probe> probe;
    // The latest probe to have had its time has failed.
    bool failed = false;
    Time used_at;
  };

  const StorageCheck& check_storage(const Host& host, const Vm& vm);
  bool has_room_for_vms_of(const Host& host, const RecoveryRehearsal::HostFilter& will_do) const;
  void watch_control_plane();
  std::optional<PowerHold> on_resuming_vms_of(const Host& host) const;

  Context& context_;
  const PowerTable& table_;
  const Helpers helpers_;
  // Each with the rack that it was in.
  std::map<std::string, std::string> unexplained_;
  Index unexplained_by_rack_;
  std::map<const Host*, StorageCheck> storage_checks_;
  Time last_return_ = Time::min();
  // Since then this controller has been the planner, running, and in touch with the store.
  Time steady_since_;
  Time watched_at_;
  Alarm alarm_;
};

// Baton has set out to cut the host's power since it last fell silent.
inline bool has_been_cut(const Host& host) {
  return host.record.cut_run() == host.record.run() &&
         host.record.cut_pending_until() > host.record.reachability_changed_at();
}

}  // namespace baton::control
