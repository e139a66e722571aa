// The parts that fence hosts through their power devices, joined. docs/fencing.md has their rules.
#pragma once

#include "control/power/device_checker.h"
#include "control/power/fencer.h"

namespace baton::control {

struct PowerFencing {
  struct Helpers {
    Brakes::Helpers for_brakes;
    Sessions& sessions;
    Gossiper& gossiper;
    const Reports& reports;
  };

  PowerFencing(Context& context, PowerDevices* port, const Helpers& helpers)
      : table(context, [this, &sessions = helpers.sessions](const Host& host) { on_devices(host, sessions); }),
        calls(context, port),
        second_opinion(context, helpers.sessions, helpers.gossiper),
        brakes(context, table, helpers.for_brakes),
        checker(context, helpers.for_brakes.membership, table, calls),
        fencer(context, {helpers.for_brakes.membership, helpers.reports, table, calls, second_opinion, brakes}) {}

  void on_devices(const Host& host, Sessions& sessions) {
    // So that the host has a beat by the time that its devices have been checked.
    sessions.send_heartbeat(host.name);
    checker.on_devices(host);
    fencer.on_host(host);
  }
  void on_planner_changed() {
    brakes.on_planner_changed();
    checker.on_planner_changed();
    fencer.on_planner_changed();
  }

  PowerTable table;
  DeviceCalls calls;
  SecondOpinion second_opinion;
  Brakes brakes;
  DeviceChecker checker;
  Fencer fencer;
};

}  // namespace baton::control
