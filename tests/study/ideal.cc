// Memory by a differential equation, and devices event by event.
#include "tests/study/ideal.h"

#include <set>

#include "hypervisor/shape.h"
#include "simulation/model/event_queue.h"
#include "simulation/model/schedule.h"

namespace baton::study {
namespace {

// Beside the network's own delay: a hop between the agent and the VM's process on each side.
constexpr Duration kLocalHops = 1ms;

double nonzero_bytes(const v1::VmSpec& spec) {
  const double zeros = Bytes{spec.memory_bytes()}.real() * spec.behaviour().zero_fraction();
  return hypervisor::state_size(spec).real() - zeros;
}

// Memory and bulk device state that the guest keeps rewriting, taken as one set that is written evenly.
struct HotState {
  explicit HotState(const v1::VmSpec& spec)
      : written_a_second(spec.behaviour().dirty_bytes_per_s()),
        period_s(spec.behaviour().period_ms() / 1000),
        quiet_s(period_s * (1 - spec.behaviour().busy_share())) {
    if (written_a_second > 0) size = Bytes{spec.memory_bytes()}.real() * spec.behaviour().hot_fraction();
    for (const v1::DeviceGroup* group : hypervisor::devices_of(spec)) {
      if (group->behaviour().dirty_bytes_per_s() == 0) continue;
      size += Bytes{group->state_bytes()}.real();
      written_a_second += group->behaviour().dirty_bytes_per_s();
    }
  }

  // From all dirty, x' = writing (1 - x / size) - link, which tends to size (1 - link / writing).
  std::optional<Duration> time_to_shrink_to(double goal, double link, double guest_speed) const {
    if (size <= goal) return Duration::zero();
    // At worst it has just missed a quiet phase.
    if (guest_speed == 1 && size - goal <= link * quiet_s) return from_seconds(period_s);
    const double writing = written_a_second * guest_speed;
    const double limit = size * (1 - link / writing);
    if (limit >= goal) return std::nullopt;
    return from_seconds(size / writing * std::log((size - limit) / (goal - limit)));
  }

  double size = 0;
  double written_a_second;
  double period_s;
  double quiet_s;
};

class Ideal {
 public:
  Ideal(const simulator::Alone& alone, Conditions conditions)
      : alone_(alone),
        conditions_(conditions),
        groups_(hypervisor::devices_of(alone.spec)),
        link_{alone.link.bytes_per_s / conditions.handicap},
        round_trip_(scaled(2 * (alone.network.delay + alone.network.jitter) + kLocalHops, conditions.handicap)),
        spare_(from_ms(alone.settings.pause_budget_ms()) - 2 * round_trip_) {
    for (const v1::DeviceGroup* group : groups_) spare_ -= link_.time_for(Bytes{group->final_bytes()});
    run_.too_large = spare_ < Duration::zero();
  }

  IdealRun run() {
    if (run_.too_large) return run_;
    guest_.set_speed(1);
    double others = 0;
    for (const v1::VmSpec& neighbour : alone_.neighbours) others += nonzero_bytes(neighbour);
    const Time first_pass = begin_attempt(conditions_.lucky ? 0 : others);
    run_.first_pass = first_pass - start_;
    queue_.at(first_pass, [this] { guest_.set_speed(conditions_.guest_speed); });

    const Time deadline = start_ + from_ms(alone_.settings.deadline_ms());
    while (!run_.switchover && queue_.now() < deadline) {
      queue_.run_until(std::min({queue_.next(), schedule_.next(), deadline}));
      regrow(schedule_.fire_timers());
    }
    return run_;
  }

 private:
  struct Device {
    uint64_t batches = 0;
    // Those that are unanswered, by number.
    std::set<uint64_t> loading;
    Time last_load_begins{};
    Time loaded_at{};
  };

  Time all_loaded_at() const {
    Time latest = queue_.now();
    for (const Device& device : devices_) latest = std::max(latest, device.loaded_at);
    return latest;
  }

  bool legacy() const { return alone_.destination == v1::PROTOCOL_LEGACY; }

  // Returns when everything will have been sent and loaded once.
  Time begin_attempt(double bytes_ahead) {
    ++attempt_;
    devices_.assign(groups_.size(), {});
    marked_ = memory_ready_ = false;
    link_free_at_ = queue_.now();
    const Time sent = queue_.now() + from_seconds((bytes_ahead + nonzero_bytes(alone_.spec)) / link_.bytes_per_s);
    for (uint32_t device = 0; device < groups_.size(); ++device) {
      const bool shrinks = std::ranges::any_of(groups_[device]->behaviour().shrink(), &v1::Shrink::initial);
      send_batch(device, Bytes{shrinks && conditions_.lucky ? 0 : groups_[device]->initial_bytes()});
    }
    const Time first_pass = std::max(sent, all_loaded_at());
    const auto shrinking =
        HotState(alone_.spec).time_to_shrink_to(link_.in(spare_).real(), link_.bytes_per_s, conditions_.guest_speed);
    run_.memory_converged = shrinking.has_value();
    if (shrinking) {
      later((conditions_.guest_speed < 1 ? first_pass : sent) + *shrinking, [this] { memory_ready_ = true; });
    }
    return first_pass;
  }

  // The task is dropped if the attempt has ended by then.
  void later(Time time, std::function<void()> task) {
    queue_.at(time, [this, attempt = attempt_, task = std::move(task)] {
      if (attempt != attempt_ || run_.switchover) return;
      task();
      try_gate();
    });
  }

  void send_batch(uint32_t device, Bytes bytes) {
    const v1::DeviceBehaviour& behaviour = groups_[device]->behaviour();
    const double by_size = behaviour.load_bytes_per_s() > 0 ? bytes.real() / behaviour.load_bytes_per_s() : 0;
    link_free_at_ = std::max(link_free_at_, queue_.now()) + link_.time_for(bytes);
    Device& loader = devices_[device];
    const Time landed_at = link_free_at_ + round_trip_ / 2;
    const bool replaces = conditions_.lucky && loader.last_load_begins > landed_at;
    if (replaces) {
      loader.loading.erase(loader.batches);
    } else {
      loader.last_load_begins = std::max(loader.loaded_at, landed_at);
    }
    loader.loaded_at =
        loader.last_load_begins + from_seconds((behaviour.load_ms() / 1000 + by_size) * conditions_.handicap);
    loader.loading.insert(++loader.batches);
    later(loader.loaded_at + round_trip_ / 2, [this, device, batch = loader.batches] {
      if (devices_[device].loading.erase(batch) == 0) return;
      if (!legacy()) regrow(schedule_.fire(v1::Regrowth::ACK_IN_FLIGHT, device));
    });
  }

  // Returns whether anything regrew.
  bool regrow(const std::vector<model::Firing>& firings) {
    bool any = false;
    for (const auto& [kind, device, bytes] : firings) {
      if (kind != model::Firing::Kind::kRegrow) continue;
      any = true;
      ++regrowths_;
      run_.last_regrowth = queue_.now() - start_;
      send_batch(device, bytes);
    }
    return any;
  }

  bool provoke_all(v1::Regrowth::Trigger trigger) {
    bool any = false;
    for (uint32_t device = 0; device < groups_.size(); ++device) any |= regrow(schedule_.fire(trigger, device));
    return any;
  }

  void try_gate() {
    const auto answered = [](const Device& device) { return device.loading.empty(); };
    if (!std::ranges::all_of(devices_, answered) || !memory_ready_ || marked_ || run_.switchover) return;
    if (!legacy()) return pause();
    marked_ = true;
    later(queue_.now() + round_trip_, [this, before = regrowths_] {
      provoke_all(v1::Regrowth::ACK_IN_FLIGHT);
      if (regrowths_ == before) pause();
      if (run_.switchover) return;
      ++run_.voided_attempts;
      begin_attempt(0);
    });
  }

  void pause() {
    if (provoke_all(v1::Regrowth::PAUSE)) {
      const Duration wait = all_loaded_at() + round_trip_ / 2 - queue_.now();
      if (legacy() || wait > spare_) {
        ++run_.undone_pauses;
        return;
      }
    }
    run_.switchover = queue_.now() - start_;
  }

  const simulator::Alone& alone_;
  const Conditions conditions_;
  const std::vector<const v1::DeviceGroup*> groups_;
  const Rate link_;
  const Duration round_trip_;
  // What the budget leaves for anything but round trips and final state.
  Duration spare_;

  model::EventQueue queue_;
  const Time start_ = queue_.now();
  model::Machine guest_{queue_, alone_.spec};
  model::Schedule schedule_{queue_, guest_, "ideal"};

  uint64_t attempt_ = 0;
  uint64_t regrowths_ = 0;
  Time link_free_at_{};
  std::vector<Device> devices_;
  bool memory_ready_ = false;
  // A legacy destination's acknowledgment has been asked for.
  bool marked_ = false;
  IdealRun run_;
};

}  // namespace

IdealRun run_ideal(const simulator::Alone& alone, Conditions conditions) {
  return Ideal(alone, conditions).run();
}

}  // namespace baton::study
