// A whole controller, with no I/O, no clock and no thread of its own. docs/control.md explains its parts.
#pragma once

#include <map>
#include <memory>

#include "control/requests/api.h"
#include "control/state/options.h"
#include "control/state/ports.h"

namespace baton::control {

// For health checks and metrics. The counts of the fleet are the same on every controller.
struct Stats {
  // It has a complete mirror of the store, and so can answer.
  bool ready = false;
  // The store has not confirmed the mirror for some seconds, so the counts of the fleet are of the past.
  bool out_of_touch = false;
  bool store_healthy = false;
  // The store is empty, or another cluster's.
  bool wrong_store = false;
  bool planner = false;
  size_t live_controllers = 0;
  // Those of them that its gossip does not reach.
  size_t unreached_controllers = 0;
  size_t sessions = 0;
  size_t standby_streams = 0;
  // How far its wall clock is ahead of the planner's.
  Duration wall_skew{};

  size_t hosts = 0;
  size_t unreachable_hosts = 0;
  size_t fenced_hosts = 0;
  size_t cordoned_hosts = 0;
  size_t avoided_hosts = 0;
  size_t hosts_safe_to_reboot = 0;
  size_t refused_agents = 0;
  size_t vms = 0;
  // They have failed to start, and have not run since.
  size_t unstartable_vms = 0;
  // By cause: see condition.h.
  std::map<std::string, size_t> down_vms;
  // Whether the records agree with the hosts.
  v1::Cluster cluster;
  v1::Fencing fencing;
  uint64_t restored_at_revision = 0;
  size_t queued_migrations = 0;
  size_t running_migrations = 0;
  size_t cleaning_migrations = 0;
  size_t handovers_in_doubt = 0;
  size_t running_drains = 0;
  // The longest for which one of those has moved no VM.
  Duration longest_drain_standstill{};
  // Those that ended INCOMPLETE, and whose cordon is still on a host that has VMs.
  size_t incomplete_drains = 0;
  // The one that is unfinished, if any.
  std::optional<v1::Rollout> rollout;
  // Over all open attempts, as their sources last reported.
  Bytes work_left;
};

class Controller {
 public:
  // Once it is destroyed, no port may call it or any callback that it gave out.
  Controller(Options options, Ports ports);
  ~Controller();

  void start();
  void on_wake();

  // A session begins with a Hello, which is its first message unless it has stood by. The caller has checked that the
  // host is who it says.
  void on_host_message(SessionId session, const cluster::HostMessage& message);
  // The caller has turned the Hello away, after checking who sent it. The host's view then says why.
  void on_hello_refused(const cluster::Hello& hello, std::string_view why);
  void on_host_lost(SessionId session);
  void on_gossip(const cluster::Gossip& gossip);
  // Callers are waiting for their handshakes, so a host that is missing may be among them.
  void on_callers_held_back();

  Api& api() { return api_; }
  bool ready() const;
  // It is not ready, and is taking in the records of a fleet so large that they take seconds.
  bool is_reading_large_fleet() const;
  // The store has confirmed its mirror within the last few seconds.
  bool in_touch() const;
  // Takes time in proportion to the unfinished migrations and the cordoned hosts.
  Stats stats() const;

 private:
  std::unique_ptr<Parts> parts_;
  Api api_;
};

}  // namespace baton::control
