// A spec's tables of regrowth and shrinking, as one rule for each table and device. docs/workloads.md defines them.
// VMs with bytes follow these too, each kind on its own clocks and with its own random numbers.
#pragma once

#include <algorithm>
#include <vector>

#include "base/units.h"
#include "baton/v1/spec.pb.h"
#include "hypervisor/shape.h"

namespace baton::model {

// A device with a limited load rate works through bulk and final state in slices of this length, and reports each.
inline constexpr Duration kBulkSlice = 25ms;

inline Duration time_to_reach(const v1::VmSpec& spec) {
  constexpr Duration kTimeToCallADevice = 10us;
  return hypervisor::time_to_reach_devices(
      spec, spec.behaviour().packed() ? kTimeToCallADevice : hypervisor::kTimeToReachAProcess);
}

// Beside the time that the devices declare, each one's process has to be scheduled.
inline Duration time_to_resume(const v1::VmSpec& spec) {
  return hypervisor::resume_time(spec) + (spec.behaviour().packed() ? Duration{} : time_to_reach(spec));
}

struct Firing {
  enum class Kind { kRegrow, kShrinkInitial, kShrinkBulk };
  Kind kind;
  uint32_t device;
  Bytes bytes;
};

struct Rule {
  Firing firing;
  v1::Regrowth::Trigger trigger = v1::Regrowth::TIMER;
  double chance = 1;
  uint32_t times = 0;
  Duration first{};
  Duration every{};
  Duration jitter{};
  // Its time is the guest's, which a throttle slows, and not the host's.
  bool guest_driven = true;

  // Its chances and jitters are drawn from this.
  uint64_t key = 0;
  // How often it has come due, and how often it has fired.
  uint64_t turn = 0;
  uint32_t fired = 0;

  bool spent() const { return times != 0 && fired >= times; }
  bool is_live_timer() const { return trigger == v1::Regrowth::TIMER && !spent(); }
  bool answers_to(v1::Regrowth::Trigger event, uint32_t device, Duration elapsed) const {
    return trigger == event && firing.device == device && !spent() && elapsed >= first;
  }

  // Each takes a random number that is at least 0 and less than 1.
  Duration due(double draw) const { return first + every * static_cast<int64_t>(turn) + scaled(jitter, draw); }
  void take_turn(double draw, std::vector<Firing>& firings) {
    ++turn;
    if (draw >= chance) return;
    ++fired;
    firings.push_back(firing);
  }
};

// Their keys are left to the caller.
inline std::vector<Rule> rules_of(const v1::VmSpec& spec) {
  const auto time = [](double ms) { return from_seconds(std::max(ms, 0.0) / 1000); };
  const auto period = [&](double ms) { return std::max<Duration>(time(ms), 1ms); };
  std::vector<Rule> rules;
  uint32_t device = 0;
  for (const v1::DeviceGroup& group : spec.devices()) {
    for (uint32_t place = 0; place < group.count(); ++place, ++device) {
      for (const v1::Regrowth& regrowth : group.behaviour().regrow()) {
        rules.push_back({.firing = {Firing::Kind::kRegrow, device, Bytes{regrowth.bytes()}},
                         .trigger = regrowth.on(),
                         .chance = regrowth.chance(),
                         .times = regrowth.times(),
                         .first = time(regrowth.first_ms() + place * regrowth.stagger_ms()),
                         .every = period(regrowth.every_ms()),
                         .jitter = time(regrowth.jitter_ms()),
                         .guest_driven = !regrowth.device_driven()});
      }
      for (const v1::Shrink& shrink : group.behaviour().shrink()) {
        const auto kind = shrink.initial() ? Firing::Kind::kShrinkInitial : Firing::Kind::kShrinkBulk;
        rules.push_back({.firing = {kind, device, Bytes{shrink.bytes()}},
                         .times = shrink.times(),
                         .first = time(shrink.first_ms()),
                         .every = period(shrink.every_ms())});
      }
    }
  }
  return rules;
}

}  // namespace baton::model
