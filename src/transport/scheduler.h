// Shares a host's link among the attempts that leave it. It does no I/O of its own, and has no clock.
//
// It sends to only a few destinations at a time, and finishes some VMs early rather than all of them late, since
// state that waits gets dirty again. Queues stay short (see Path), so control frames need no priority.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "hypervisor/hypervisor.h"
#include "transport/outflow.h"
#include "transport/path.h"

namespace baton::transport {

class Scheduler {
 public:
  Scheduler(const Tuning& tuning, Peers& peers, hypervisor::Hypervisor& hypervisor);

  void add_link(LinkId link, bool same_site);
  // Removes its attempts too.
  void remove_link(LinkId link);
  // Attempts are served in the order of `since`. Call at `precopying`.
  void add(const VmName& vm, AttemptNumber attempt, const v1::VmSpec& spec, LinkId link, Time since);
  void remove(const VmName& vm);
  // Null if the VM has not been added.
  Outflow* outflow(const VmName& vm);

  // False on a protocol error.
  [[nodiscard]] bool on_received(Time now, LinkId link, const peer::Received& received);
  void on_pong(Time now, LinkId link, Time pinged_at);
  // See cluster::ControllerHeartbeat.
  void set_weight(double weight) { weight_ = weight; }

  // Sends and reads whatever is due. Call after anything has changed, and at the time that it returns.
  Time pump(Time now);
  // The VMs whose round may have been sent, or landed, since the last call.
  std::vector<VmName> take_stirred() { return std::exchange(stirred_, {}); }
  migration::Flow describe(Time now, const VmName& vm);
  Rate rate() const { return meter_.rate(); }

 private:
  struct Route {
    Path path;
    Time quiet_at{};
    // In the present pump: how many attempts it serves, and the most urgent of them.
    uint32_t serving = 0;
    migration::Urgency urgency{};
  };

  struct Entry {
    uint64_t serial = 0;
    VmName vm;
    AttemptNumber attempt;
    LinkId link;
    Route* route = nullptr;
    Time since{};
    Outflow outflow;
    bool held_back = false;
  };

  // What an attempt asks of the link just now.
  struct Claim {
    Entry* entry = nullptr;
    migration::Urgency urgency{};
    Outflow::Scope scope{};
  };

  Entry* find(const VmName& vm);
  std::vector<Claim> claims(Time now);
  size_t choose(Time now, std::vector<Claim>& claims);
  Bytes share(const Route& route, size_t routes) const;
  void serve(Time now, const Claim& claim);

  const Tuning& tuning_;
  Peers& peers_;
  hypervisor::Hypervisor& hypervisor_;

  std::map<LinkId, Route> routes_;
  // In the order of `since`.
  std::vector<std::unique_ptr<Entry>> entries_;
  uint64_t serials_ = 0;
  std::vector<VmName> stirred_;

  RateMeter meter_;
  double weight_ = 1;
  // How many destinations are served at once.
  size_t width_;
};

}  // namespace baton::transport
