// Everything that an agent touches. A real host, a hollow one and the simulator each supply their own.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/ids.h"
#include "base/units.h"
#include "baton/cluster.pb.h"
#include "hypervisor/hypervisor.h"
#include "storage/storage.h"
#include "transport/peers.h"

namespace baton::host {

// The agent has one thread. No port calls it back before returning.
class Clock {
 public:
  virtual ~Clock() = default;
  virtual Time now() const = 0;
  // Calls Agent::on_wake at that time, or as soon as the events that are already waiting have been handled.
  // Replaces the last call.
  virtual void wake_at(Time time) = 0;
  // While this is set a VM is paused, and the agent should get a processor before any ordinary work does.
  virtual void hurry(bool /*on*/) {}
  // How long the agent has ever waited behind ordinary work. 0 if `hurry` would not spare it that.
  virtual Duration time_behind_ordinary_work() { return {}; }
};

// One stream to one controller at a time. The agent chooses which, and when to try again.
class Controllers {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_controller_message(const cluster::ControllerMessage& message) = 0;
    virtual void on_controller_lost(const std::string& why) = 0;
  };

  virtual ~Controllers() = default;
  // Drops any earlier stream, of which nothing more is heard. Messages may be sent at once.
  virtual void connect(const std::string& address, Listener& listener) = 0;
  virtual void disconnect() = 0;
  virtual void send(cluster::HostMessage message) = 0;
};

// The machine that the agent runs on, and the kernel locks by which a host's processes show that they are alive.
class Machine {
 public:
  virtual ~Machine() = default;
  // Its `lock_id` is the one that the last agent left with its VMs, or 0.
  virtual cluster::Machine describe() const = 0;
  // The one with which the host last attached, perhaps before a reboot; or 0.
  virtual uint32_t kept_lock_id() const { return 0; }
  virtual void keep_lock_id(uint32_t /*lock_id*/) {}
  // Takes the agent's lock in place of any that it holds. VMs that are launched from now on take theirs under this id.
  virtual void lock(uint32_t lock_id) = 0;
  virtual void unlock() = 0;
  // How many processes hold a lock under this id, other than this agent and the VMs that it has adopted.
  virtual size_t count_other_processes(uint32_t lock_id) const = 0;
  // Whether the last count took in the processes of other containers. It can tell only if this agent held its lock.
  virtual bool sees_into_containers() const { return true; }
  // The same, given that all of the host's are in this scope, which covers the agent's own. Others need not count.
  virtual size_t count_other_processes_in_scope(uint32_t lock_id, const std::string& /*scope*/) const {
    return count_other_processes(lock_id);
  }
  // Whether every VM that it has adopted is known to have the agent's own Machine.process_scope.
  virtual bool vms_are_in_scope() const { return false; }
  // Whether it has adopted VMs that an agent with another lock id left, and so hold no lock under this one.
  virtual bool has_vms_of_another_host(uint32_t /*lock_id*/) const { return false; }
  // v1.HostSpec.levels, as they are now.
  virtual std::map<std::string, uint32_t> levels() const { return {}; }
};

enum class Role { kSource, kDestination };

// Hears what the agent does, for logs, histories and test points. It has no say in any of it.
class Observer {
 public:
  struct Subject {
    VmName vm;
    AttemptNumber attempt;
    std::string migration;
    Role role = Role::kSource;
    HostName peer;
  };

  virtual ~Observer() = default;
  // The attempt is now inside this phase. A test point may hold the agent here while a fault strikes.
  virtual void on_phase(const Subject& /*subject*/, v1::Phase /*phase*/) {}
  virtual void on_request(const Subject& /*subject*/, uint32_t /*device*/, uint64_t /*request*/) {}
  virtual void on_ack(const Subject& /*subject*/, uint32_t /*device*/, uint64_t /*request*/, bool /*accepted*/) {}
  // The host holds nothing more of the attempt. Only a source has a tally.
  virtual void on_attempt_over(const Subject& /*subject*/, const v1::Tally& /*tally*/) {}
  // Something worth a line in the log. `event` is a fixed name, such as "pause_undone"; the attempt may be 0.
  virtual void on_note(const Subject& /*subject*/, std::string_view /*event*/, std::string_view /*detail*/) {}
  // The store refuses this run's writes, and the agent has stopped work. The process should exit.
  virtual void on_superseded() {}
  // The host has attached to this cluster, and its next agents should be given no other.
  virtual void on_joined(const ClusterId& /*cluster*/) {}
  // The host's next agents should be given this as Options::position. It comes with most messages.
  virtual void on_position(const cluster::StorePosition& /*position*/) {}
  // Calls `done` on the agent's thread once the latest position would outlast a power cut, and never if the disk fails.
  // It may call it before returning, and may drop an earlier `done` that it has yet to call.
  virtual void sync_position(const std::function<void()>& done) { done(); }
  // If it has a `beat_ms`, the host must beat that often once these calls stop: see beat/beat_file.h.
  virtual void on_heartbeat(RunNumber /*run*/, const cluster::ControllerHeartbeat& /*heartbeat*/) {}
  // The store has no record of this run, and the agent has stopped work. A new one should be started at once.
  virtual void on_outdated() { on_superseded(); }
};

struct Ports {
  Clock& clock;
  Controllers& controllers;
  hypervisor::Hypervisor& hypervisor;
  transport::Peers& peers;
  Observer& observer;
  Machine& machine;
  storage::Storage& storage;
  // For a standby stream: see streams.h.
  Controllers* more_controllers = nullptr;
};

}  // namespace baton::host
