// What hosts say in their heartbeats. It never reaches the store, so a controller that restarts begins without it.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <unordered_map>

#include "control/hosts/host_clock.h"
#include "control/hosts/send_rates.h"
#include "control/state/context.h"

namespace baton::control {

// A host speaks only of the VMs that it owns or is receiving.
bool may_report_on(const Host& host, const Vm& vm);

// For work that can do with only some of the reports of each migration. It then costs no more than 500 migrations
// would.
inline size_t reports_for_each_heeded(const Fleet& fleet) {
  return 1 + fleet.running_migrations() / 500;
}

inline bool only_planner_hears_traffic(const Context& context) {
  return context.fleet.hosts().size() >= context.options.large_from_hosts;
}

class Reports : public Fleet::Listener {
 public:
  struct OfHost {
    cluster::Backlog backlog;
    cluster::Traffic traffic;
    // Host::attempts_ended when the backlog arrived.
    uint64_t attempts_ended = 0;
    Time heard_at = Time::min();
    // Empty unless its agent knew at `heard_at` that the host is cordoned.
    cluster::Inventory inventory;
    HostClock clock;
  };
  // The least that a guest's VFIO devices add to its pause. Only its process can time them.
  struct VfioTimes {
    Duration stop{};
    Duration start{};
  };
  struct OfVm {
    std::string started_from;
    // That of the process which began so.
    uint64_t epoch = 0;
    std::string trouble;
    // What the last inspection found, if anything; and in which epoch, and when.
    v1::Failure defect;
    VfioTimes vfio_times;
    uint64_t inspected_epoch = 0;
    Time inspected_at;
  };
  struct OfMigration {
    v1::Progress progress;
    v1::Migration::Timeline timeline;
    Time heard_at;
    double percent_done = 0;
    // See HostHeartbeat.VmReport.path_bytes_per_s.
    Rate path_rate;
  };

  explicit Reports(Context& context);

  // Returns whether the host's backlog differs from its last.
  bool on_heartbeat(const Host& host, const cluster::HostHeartbeat& heartbeat);
  void on_agent_refused(const cluster::RefusedAgent& agent);
  // See inspections.h. `defect` is empty if nothing is wrong.
  void on_inspection(const Vm& vm, v1::Failure defect, VfioTimes vfio_times);
  void on_storage_inspection(const std::string& host, v1::Failure trouble);
  // This controller has become the planner.
  void on_planning_begun();
  void on_forecast(const v1::Drain& forecast);
  // What the planner has lately said of the drain's time left and its bottleneck, if anything.
  void add_planners_forecast(v1::Drain& view) const;

  // Null unless an agent has lately been refused in place of the host's present run.
  const cluster::RefusedAgent* refused_agent(const std::string& host) const;
  size_t count_refused_agents() const;
  // Those whose name a refused agent asks for, while it holds VMs.
  Names hosts_with_refused_vms() const;

  // Null unless the VM's owner or destination is up, and has lately said that it cannot claim the VM.
  const cluster::ClaimObstacle* claim_obstacle(const Vm& vm) const;
  bool is_unclaimed_by_its_owner(const Vm& vm) const;
  // Called when a report may have changed those two, is_unresponsive() or halt_of().
  std::function<void(const Vm&)> on_news = [](const Vm&) {};
  // Whether some VM's claim is refused because of that run.
  bool blocks_a_claim(const std::string& host, uint64_t run) const;

  // Each is empty if nothing has been heard.
  const OfHost& of_host(const std::string& name) const;
  const OfVm& of_vm(const std::string& name) const;
  const OfMigration& of_migration(const std::string& name) const;
  // What its owner has lately said is wrong with it.
  std::string warning_on(const Vm& vm) const;
  // That warning is that its present process does not answer.
  bool is_unresponsive(const Vm& vm) const;
  // Null unless that warning is that its present process answers, but its guest does not run.
  const v1::Halt* halt_of(const Vm& vm) const;
  // Null unless an inspection of its present process, or of its owner's storage, has just found one.
  const v1::Failure* defect_of(const Vm& vm) const;
  // 0 unless its present process has been inspected.
  VfioTimes vfio_times_of(const Vm& vm) const;
  // Null unless an inspection has just found some.
  const v1::Failure* storage_trouble_of(const std::string& host) const;
  Names hosts_with_storage_trouble() const;
  // Those in which one has just found none.
  Names hosts_that_reach_storage() const;
  // No migration starts from such a host, since it could not be told its deadline.
  bool awaits_clock_of(const Host& host) const;
  const SendRates& present_rates() const { return present_rates_; }
  const SendRates& usual_rates() const { return usual_rates_; }
  // The host's own rate, or else the last that any host reported.
  Rate link_rate(const std::string& host) const;
  // How long the devices of VMs like this one have taken to load; nothing if none has been tried.
  std::optional<Duration> load_time(const Vm& vm) const;

 private:
  struct Refusal {
    cluster::RefusedAgent agent;
    // By Context::time_open().
    Duration at{};
  };

  struct Warning {
    std::string text;
    Time heard_at;
    // Of the process that the rest is about.
    uint64_t epoch = 0;
    bool unresponsive = false;
    v1::Halt halt;
  };

  struct StorageTrouble {
    v1::Failure failure;
    Time found_at;
  };

  struct Forecast {
    v1::Drain drain;
    Time heard_at;
  };

  struct ClaimReport {
    const Host* host = nullptr;
    uint64_t run = 0;
    cluster::ClaimObstacle obstacle;
    Time heard_at;
  };

  void on_claim_report(const Host& host, const Vm& vm, const cluster::HostHeartbeat::VmReport& report);
  void expire_reports();
  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void on_migration_expired(const std::string& name) override { migrations_.erase(name); }
  void on_drain(const Drain& drain) override { forecasts_.erase(drain.name); }
  void on_load_time(const Vm& vm, Duration time);
  void on_progress(const std::string& migration, const v1::Progress& progress);

  Context& context_;
  std::unordered_map<std::string, OfHost> hosts_;
  std::unordered_map<std::string, OfVm> vms_;
  // By VM.
  std::map<std::string, ClaimReport> claims_;
  // By host.
  std::map<std::string, StorageTrouble> storage_troubles_;
  std::map<std::string, Time> storage_reached_at_;
  std::map<std::string, Warning> warnings_;
  std::map<std::string, Forecast> forecasts_;
  std::map<std::string, Refusal> refusals_;
  std::map<std::string, Refusal> refusals_with_vms_;
  std::unordered_map<std::string, OfMigration> migrations_;
  // Migrations that are over and still have their whole report, oldest first.
  std::deque<std::string> past_;
  Rate last_rate_;
  // The first spans several handovers. The second spans the swings of a contest with tenants' TCP.
  SendRates present_rates_{3s};
  SendRates usual_rates_{15s};
  std::map<Likeness, Duration> load_times_;
  Alarm expiry_alarm_;
};

}  // namespace baton::control
