// Takes an attempt away from a slow destination whenever starting again elsewhere would clearly finish sooner.
//
// A destination is slow if its link, or its processors, have been found to take far less than hosts usually do
// at present (bottlenecks.h); or if a device there takes far less than such a device has been seen to. So a load that
// slows every host makes none slow. See journal/leaving-a-destination.md.
#pragma once

#include "control/cluster/membership.h"
#include "control/migrations/planner.h"
#include "control/redirection/bottlenecks.h"

namespace baton::control {

class Redirector : public Fleet::Listener {
 public:
  Redirector(Context& context, const Membership& membership, const Reports& reports, Placement& placement,
             Planner& planner);

  // After `reports` and `placement` have heard it. Only the planner does anything.
  void on_heartbeat(const Host& host, const cluster::HostHeartbeat& heartbeat);

 private:
  // What is known of one attempt's slow destination.
  struct Prospect {
    Duration time_left{};
    Time slow_since;
    // Its link's capacity. Unknown if it is a device that is slow.
    Rate capacity;
    // For its devices to load all their state on another host, if that has been measured.
    Duration load_elsewhere{};
    // Of other attempts that are leaving with it.
    Bytes leaving;
  };
  struct SlowLoad {
    uint64_t attempt = 0;
    Time since;
  };

  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void on_ingress(const Host& host, Rate rate);
  bool is_unlike_the_rest(const Host& host, Rate rate) const;
  Rate allowing_for_uplink(const Host& host, Rate rate) const;
  void judge_arrivals(const Host& host, const Bottlenecks::Finding& finding);
  void judge_devices(const Vm& vm, const cluster::HostHeartbeat::VmReport& report);
  bool leave_if_sooner(const Vm& vm, const Prospect& prospect);
  const v1::Progress* progress_of(const Vm& vm) const;
  Bytes bytes_done(const Vm& vm) const;

  const Context& context_;
  const Membership& membership_;
  const Reports& reports_;
  Placement& placement_;
  Planner& planner_;
  Bottlenecks bottlenecks_;
  // By host. Each stands until the host receives clearly more, or has not been confirmed for a while.
  struct SlowHost {
    Bottlenecks::Finding finding;
    Time confirmed_at;
  };
  std::map<std::string, SlowHost> slow_hosts_;
  // The fastest that each device of such VMs has taken state on any host.
  std::map<std::pair<Likeness, uint32_t>, Rate> best_loads_;
  // By VM.
  std::map<std::string, SlowLoad> slow_loads_;
};

}  // namespace baton::control
