// The simulated hosts' power devices and beats. It also checks each cut and each fence against the truth.
#pragma once

#include "tests/simulator/actors/client.h"

namespace baton::simulator {

class PowerGrid {
 public:
  enum class Mood {
    kSound,
    // It answers nothing.
    kSilent,
    // It can be read, but fails each cut; and then carries it out after all, or never does.
    kLate,
    kDeaf,
  };
  struct Machine {
    bool off = false;
    Mood bmc = Mood::kSound;
    Mood outlet = Mood::kSound;
    // Its outlet is in fact that of some machine which is off.
    bool miswired = false;
    // Since when it has run without a break, if at the last look it had had an agent since it booted.
    Time runs_since = kNever;
    Time looked_at;
  };

  explicit PowerGrid(World& world);

  // Gives each host a BMC and then an outlet, and runs the world until they have been checked.
  void install(const v1::FencingPolicy& policy);
  void turn_off(Host& host);
  void turn_on(Host& host);
  Machine& operator[](const Host& host) { return machines_[host.name().value]; }

  // The hosts to which cuts were sent, in order.
  std::vector<std::string> cuts_sent;

 private:
  using Devices = control::PowerDevices;

  void on_call(const Devices::Call& call, const std::function<void(Devices::Result)>& done);
  void send_cut(Host& host, Duration delay);
  void beat(Host& host);
  void check_fences();

  World& world_;
  Client client_{world_, "power"};
  std::map<std::string, Machine> machines_;
  // By host: the latest run that has ended with the power.
  std::map<std::string, uint64_t> ended_runs_;
};

}  // namespace baton::simulator
