// While a host is up, the planner checks that each of its power devices answers, names its machine, and reads "on".
// It does so when they are given, at each new run of the host, daily after that, and more often while one fails.
#pragma once

#include "control/cluster/membership.h"
#include "control/power/device_calls.h"
#include "control/power/schedule.h"
#include "control/power/table.h"

namespace baton::control {

class DeviceChecker {
 public:
  DeviceChecker(Context& context, const Membership& membership, const PowerTable& table, DeviceCalls& calls);

  void on_devices(const Host& host);
  void on_planner_changed() { schedule_.on_planner_changed(); }

 private:
  // What a check rests on. Its result is dropped if either has changed.
  struct Revisions {
    Revision host = 0;
    Revision devices = 0;

    bool operator==(const Revisions&) const = default;
  };
  struct Failure {
    Revisions revisions;
    Time since;
  };

  Revisions revisions_of(const Host& host) const { return {host.revision, table_.of(host).revision}; }
  void check(const Host& host);
  void date_checks(const Host& host, Revisions began);
  void write(const Host& host, Revisions began, const cluster::PowerRecord& record);
  void on_results(const Host& host, Revisions began, const std::vector<MethodResult>& results);

  Context& context_;
  const PowerTable& table_;
  DeviceCalls& calls_;
  HostSchedule schedule_;
  std::set<const Host*> under_way_;
  std::map<const Host*, Failure> failures_;
};

}  // namespace baton::control
