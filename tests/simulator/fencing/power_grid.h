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
    // Or that of this host.
    Host* outlet_feeds = nullptr;
    // How long a call of a silent device takes.
    Duration time_out = 3s;
    // Its error then differs each time, as curl's does.
    bool errors_vary = false;
    // Its agent was told to stop.
    bool gives_notice = false;
    // Since when its guests have run without a break, if they did at the last look.
    Time guests_run_since = kNever;
    Time looked_at;
  };

  explicit PowerGrid(World& world);

  // Gives each host a BMC and then an outlet, and runs the world until they have been checked.
  void install(const v1::FencingPolicy& policy);
  void give_devices();
  void turn_off(Host& host);
  void turn_on(Host& host);
  // Its devices read on, but nothing runs until the test starts its agent.
  void begin_to_boot(Host& host) { (*this)[host].off = false; }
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
