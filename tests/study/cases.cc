// Draws cases. Sizes and times are log-uniform, and are drawn against the deadline, the link or the load time.
#include "tests/study/cases.h"

#include <array>

namespace baton::study {
namespace {

using v1::Regrowth;

constexpr double kMbit = 1e6 / 8;
// The simulator's work grows with the bytes that a link could carry before the deadline, and with the loads that fit.
constexpr Bytes kMostCarried = 16_GiB;
constexpr int kMostLoads = 1500;

class Drawing {
 public:
  Drawing(uint64_t seed, Suite suite)
      : random_(~seed),
        deadline_(suite == Suite::kLongDeadlines ? random_.spread(20min, 100min) : random_.spread(20s, 20min)),
        alone_{.seed = seed} {
    alone_.link.bytes_per_s =
        random_.spread(20 * kMbit, std::min(2500 * kMbit, kMostCarried.real() / to_seconds(deadline_)));
    alone_.network = {.delay = random_.spread(20us, random_.chance(0.2) ? 5ms : 300us),
                      .jitter = random_.spread(5us, 300us),
                      .queue = random_.one_of<Duration>({20ms, 20ms, 50ms})};
    alone_.settings.set_deadline_ms(to_ms(deadline_));
    alone_.settings.set_pause_budget_ms(random_.one_of({300, 300, 300, 100, 1000}));
    alone_.settings.set_max_throttle_percent(random_.one_of({99, 99, 99, 99, 80, 50, 0, 0}));
    if (random_.chance(0.15)) alone_.destination = v1::PROTOCOL_LEGACY;
    alone_.spec = calm_guest();
    for (uint32_t count = random_.chance(0.2) ? random_.between(1, 6) : 0; count > 0; --count) {
      alone_.neighbours.push_back(calm_guest());
    }
  }

  simulator::Alone finish() { return std::move(alone_); }

  void in_turn() { add_turns(add_devices(), random_.spread(0.1, 1.5)); }

  void passing_storm() {
    Regrowth& regrowth = add_turns(add_devices(), random_.spread(0.1, 1.0));
    const Duration length = scaled(deadline_, random_.spread(0.01, 1.5));
    regrowth.set_times(1 + static_cast<uint32_t>(in_ms(length) / regrowth.every_ms()));
  }

  void quiet_window() {
    v1::DeviceGroup& group = add_devices();
    Regrowth& regrowth = add_turns(group, random_.spread(0.3, 1.0));
    const double gap_ms = load_ms(group) * random_.spread(0.8, 6.0);
    regrowth.set_every_ms(regrowth.stagger_ms() * (group.count() - 1) + gap_ms);
  }

  // Two kinds of device, on timers that have nothing to do with each other.
  void two_rhythms() {
    add_turns(add_devices(), random_.spread(0.3, 8.0));
    add_turns(add_devices(), random_.spread(0.3, 8.0)).set_chance(random_.spread(0.3, 1.0));
  }

  // One device's batches pile up.
  void flood() {
    v1::DeviceGroup& group = add_devices();
    group.set_count(random_.between(1, 2));
    Regrowth& regrowth = add_turns(group, random_.spread(0.1, 1.0) / group.count());
    if (random_.chance(0.4)) regrowth.set_times(random_.between(2, 100));
  }

  void ack_race() { add_race(Regrowth::ACK_IN_FLIGHT); }
  void pause_race() { add_race(Regrowth::PAUSE); }

  void slow_load() {
    v1::DeviceGroup& group = add_devices();
    set_load_time(group, scaled(deadline_, random_.spread(0.02, 1.2)));
    if (random_.chance(0.5)) add_turns(group, random_.spread(0.01, 2.0)).set_times(random_.between(1, 3));
    if (random_.chance(0.5)) add_turns(add_devices(), random_.spread(1.0, 30.0));
  }

  // A hot set that no pause could carry, written at about the link's rate or far above it.
  void writer() {
    const Duration budget = from_ms(alone_.settings.pause_budget_ms());
    const Bytes hot = alone_.link.in(random_.spread(budget / 2, std::max(4 * budget, deadline_ / 20)));
    v1::GuestBehaviour& guest = *alone_.spec.mutable_behaviour();
    guest.set_hot_fraction(random_.spread(0.3, 1.0));
    guest.set_dirty_bytes_per_s(alone_.link.bytes_per_s * random_.spread(0.1, 30.0));
    alone_.spec.set_memory_bytes(static_cast<uint64_t>(hot.real() / guest.hot_fraction()));
    if (random_.chance(0.5)) add_devices();
  }

  // Memory has to be ready at the moment when the devices are.
  void writer_and_window() {
    writer();
    alone_.spec.mutable_behaviour()->set_dirty_bytes_per_s(alone_.link.bytes_per_s * random_.spread(0.05, 3.0));
    quiet_window();
  }

  void phases() {
    const Duration budget = from_ms(alone_.settings.pause_budget_ms());
    const Duration to_send = random_.spread(budget, std::max(2 * budget, deadline_ / 200));
    const Duration busy = scaled(to_send, random_.spread(1.0, 20.0));
    const Duration period = busy + scaled(to_send, random_.spread(2.5, 20.0));
    v1::GuestBehaviour& guest = *alone_.spec.mutable_behaviour();
    guest.set_hot_fraction(random_.spread(0.05, 0.5));
    guest.set_period_ms(in_ms(period));
    guest.set_busy_share(in_ms(busy) / in_ms(period));
    guest.set_dirty_bytes_per_s(alone_.link.bytes_per_s * random_.spread(1.5, 30.0) * guest.busy_share());
    alone_.spec.set_memory_bytes(static_cast<uint64_t>(alone_.link.in(to_send).real() / guest.hot_fraction()));
    if (random_.chance(0.5)) add_devices().mutable_behaviour()->clear_dirty_bytes_per_s();
  }

  void large_final_state() {
    v1::DeviceGroup& group = add_devices();
    const Duration budget = from_ms(alone_.settings.pause_budget_ms());
    group.set_final_bytes(alone_.link.in(scaled(budget, random_.spread(0.1, 4.0))).count() / group.count());
  }

 private:
  static double in_ms(Duration time) { return to_seconds(time) * 1000; }

  static double load_ms(const v1::DeviceGroup& group) {
    const double rate = group.behaviour().load_bytes_per_s();
    return group.behaviour().load_ms() + (rate > 0 ? 1000 * Bytes{group.initial_bytes()}.real() / rate : 0);
  }

  v1::VmSpec calm_guest() {
    v1::VmSpec spec;
    spec.set_memory_bytes(alone_.link.in(random_.spread(20ms, deadline_ / 6)).count());
    v1::GuestBehaviour& guest = *spec.mutable_behaviour();
    guest.set_seed(random_.bits());
    guest.set_zero_fraction(random_.one_of({0.0, 0.0, 0.5}));
    guest.set_hot_fraction(random_.spread(0.02, 0.3));
    guest.set_page_skew(random_.one_of({0.0, 0.0, 0.0, 1.0}));
    if (random_.chance(0.6)) guest.set_dirty_bytes_per_s(alone_.link.bytes_per_s * random_.spread(0.001, 0.1));
    return spec;
  }

  v1::DeviceGroup& add_devices() {
    v1::DeviceGroup& group = *alone_.spec.add_devices();
    const Duration load = random_.spread(std::max<Duration>(20ms, deadline_ / kMostLoads), deadline_ / 15);
    group.set_count(random_.one_of({1, 2, 3, 4, 8, 12, 16}));
    group.set_model("a1");
    group.set_initial_bytes(std::min(alone_.link.in(scaled(load, random_.spread(0.001, 0.05))), 4_MiB).count() + 1);
    group.set_final_bytes(random_.spread(Bytes{100}, 4_KiB).count());
    set_load_time(group, load);
    if (random_.chance(0.3)) {
      group.set_state_bytes(alone_.link.in(random_.spread(1ms, 200ms)).count());
      group.mutable_behaviour()->set_dirty_bytes_per_s(alone_.link.bytes_per_s * random_.spread(1e-4, 5e-3));
    }
    if (random_.chance(0.15)) add_shrink(group);
    return group;
  }

  void set_load_time(v1::DeviceGroup& group, Duration load) {
    const double by_size = random_.one_of({0.0, 0.0, 0.5, 0.95});
    group.mutable_behaviour()->set_load_ms(in_ms(load) * (1 - by_size));
    group.mutable_behaviour()->set_load_bytes_per_s(
        by_size > 0 ? Bytes{group.initial_bytes()}.real() / (to_seconds(load) * by_size) : 0);
  }

  void add_shrink(v1::DeviceGroup& group) {
    v1::Shrink& shrink = *group.mutable_behaviour()->add_shrink();
    shrink.set_initial(group.state_bytes() == 0 || random_.chance(0.5));
    shrink.set_bytes(1 + (shrink.initial() ? group.initial_bytes() : group.state_bytes()) / random_.between(1, 8));
    shrink.set_first_ms(in_ms(random_.spread(1ms, deadline_ / 2)));
    shrink.set_every_ms(in_ms(random_.spread(deadline_ / 200, deadline_ / 4)));
    shrink.set_times(random_.between(0, 3));
  }

  Regrowth& add_regrowth(v1::DeviceGroup& group, Regrowth::Trigger on) {
    group.set_can_regrow(true);
    Regrowth& regrowth = *group.mutable_behaviour()->add_regrow();
    regrowth.set_bytes(1 + group.initial_bytes() / random_.one_of({1, 1, 1, 2, 10}));
    regrowth.set_on(on);
    regrowth.set_chance(1);
    regrowth.set_every_ms(1000);
    return regrowth;
  }

  // One of the devices regrows every so many `loads`.
  Regrowth& add_turns(v1::DeviceGroup& group, double loads) {
    Regrowth& regrowth = add_regrowth(group, Regrowth::TIMER);
    regrowth.set_stagger_ms(load_ms(group) * loads);
    regrowth.set_every_ms(regrowth.stagger_ms() * group.count());
    regrowth.set_first_ms(load_ms(group) * random_.share());
    regrowth.set_device_driven(random_.chance(0.5));
    if (random_.chance(0.3)) regrowth.set_jitter_ms(regrowth.stagger_ms() * random_.spread(0.05, 2.0));
    if (random_.chance(0.15)) regrowth.set_chance(random_.spread(0.5, 1.0));
    return regrowth;
  }

  void add_race(Regrowth::Trigger on) {
    v1::DeviceGroup& group = add_devices();
    Regrowth& regrowth = add_regrowth(group, on);
    regrowth.set_times(random_.one_of({0, 0, 0, 1, 1, 2, 3, 5, 20}));
    if (random_.chance(0.5)) regrowth.set_chance(random_.spread(0.05, 1.0));
    if (random_.chance(0.25)) add_turns(group, random_.spread(1.0, 10.0));
  }

  simulator::Random random_;
  Duration deadline_;
  simulator::Alone alone_;
};

struct Family {
  std::string_view name;
  void (Drawing::*draw)();
};

constexpr std::array kFamilies = {
    Family{"in turn", &Drawing::in_turn},
    Family{"passing storm", &Drawing::passing_storm},
    Family{"quiet window", &Drawing::quiet_window},
    Family{"two rhythms", &Drawing::two_rhythms},
    Family{"flood", &Drawing::flood},
    Family{"ack race", &Drawing::ack_race},
    Family{"pause race", &Drawing::pause_race},
    Family{"slow load", &Drawing::slow_load},
    Family{"writer", &Drawing::writer},
    Family{"writer and window", &Drawing::writer_and_window},
    Family{"large final state", &Drawing::large_final_state},
};

}  // namespace

Case draw_case(uint64_t seed, Suite suite) {
  const Family family =
      suite == Suite::kPhases ? Family{"phases", &Drawing::phases} : kFamilies.at(seed % kFamilies.size());
  Drawing drawing(seed, suite);
  (drawing.*family.draw)();
  return {family.name, drawing.finish()};
}

}  // namespace baton::study
