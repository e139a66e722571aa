// Remembers which hosts have failed to take a VM, so that what one VM has learned serves the others.
//
// Every controller works this out from the VMs' records as they change, so it costs no write and outlasts a change of
// planner. One that has just started knows little, and learns again. No host is ever ruled out by it, only put last.
#pragma once

#include <array>
#include <unordered_map>

#include "control/placement/need.h"
#include "control/state/cluster_clock.h"

namespace baton::control {

class HostFailures : public Fleet::Listener {
 public:
  // What speaks against a host for one VM, the worst first.
  struct Doubts {
    // It has failed since this VM began to fail. So the VM comes to every other host before it tries any twice.
    bool tried = false;
    // It has failed lately: within a time that doubles with each failure in a row.
    bool avoided = false;
    // Two hosts of its rack have failed since this VM began to fail, and neighbours tend to fail alike.
    bool rack_tried = false;

    bool any() const { return tried || avoided || rack_tried; }
    auto operator<=>(const Doubts&) const = default;
  };

  HostFailures(Fleet& fleet, const ClusterClock& clock);

  Doubts doubts_about(const Host& host, const Wish& wish) const;
  // How long a VM that has failed to start should yet stay with its owner. The more hosts have failed at it, the
  // likelier it is at fault itself.
  Duration rest_of(const Vm& vm) const;
  // The first few hosts that have failed to start the VM since it last ran.
  const Names& hosts_that_failed_to_start(const std::string& vm) const;
  // Leaves out one that has failed only at VMs which no host has been able to start.
  bool is_avoided(const Host& host) const;
  size_t avoided_hosts() const;
  // Empty if none is remembered.
  std::string describe_last(const Host& host) const;

 private:
  // The VMs that a failure says something about.
  struct Scope {
    // If set, only those from this source, which may be at fault itself.
    std::string source;
    // If any, these VMs; and the others once one of these has run somewhere, which shows that it was not at fault.
    Names unstarted_vms;
    int64_t least_memory_bytes = 0;

    void widen(const Scope& other);
  };
  struct Failure {
    std::string what;
    uint64_t at_ms = 0;
    uint64_t run = 0;
    // Of all its failures in a row. Absent once it has taken such a VM, or its agent has restarted.
    std::optional<Scope> scope;
    Duration avoided_for{};
  };
  struct FailedStarts {
    int64_t count = 0;
    Names hosts;
  };
  struct InRack {
    const Host* host = nullptr;
    uint64_t at_ms = 0;
  };

  void on_host(const Host& host) override;
  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void on_ending(const Vm& vm);
  void on_migration(const Migration& migration) override;
  // The VM has arrived on another host, so those that could not start its process were at fault.
  void blame_those_that_turned_away(const Vm& vm);
  void on_running(const Vm& vm, const std::string& came_from);
  void note(const std::string& host_name, const Scope& scope, Duration at_least, std::string what);
  const Failure* last_of(const Host& host) const;
  bool may_be_the_vms_fault(const Scope& scope) const;

  const Fleet& fleet_;
  const ClusterClock& clock_;
  std::unordered_map<const Host*, Failure> failures_;
  // By VM, since it last ran.
  std::map<std::string, FailedStarts> failed_starts_;
  // By VM, since it last moved, and by destination: when an attempt last failed in a way that says nothing of others.
  std::map<std::string, std::map<std::string, uint64_t>> tried_in_vain_;
  // By VM and by destination, while it is open which of the two is at fault: what happened, in words.
  std::map<std::string, std::map<std::string, std::string>> turned_away_;
  // The last two hosts of each rack to fail, the earlier first.
  std::map<std::string, std::array<InRack, 2>> racks_;
};

}  // namespace baton::control
