// Regrowth and shrinking on timers and triggers.
#include "model/schedule.h"

#include "model/payload.h"

namespace baton::model {
namespace {

Duration milliseconds(double ms) {
  return from_seconds(ms / 1000);
}

Duration period(double ms) {
  return std::max<Duration>(milliseconds(ms), 1ms);
}

// In [0, 1).
double draw(uint64_t seed, uint64_t turn) {
  return static_cast<double>(mix(seed, turn) >> 11) * 0x1p-53;
}

}  // namespace

Schedule::Schedule(const Scheduler& clock, const Machine& machine, std::string migration)
    : clock_(clock),
      machine_(machine),
      migration_(std::move(migration)),
      origin_(clock.now()),
      guest_origin_(machine.guest_time()) {
  uint32_t device = 0;
  for (const v1::DeviceGroup& group : machine.spec().devices()) {
    for (uint32_t place = 0; place < group.count(); ++place) add_rules(device++, place, group.behaviour());
  }
  for (size_t i = 0; i < rules_.size(); ++i) rules_[i].seed = mix(machine.spec().behaviour().seed(), i);
}

Time Schedule::next() const {
  Time next = kNever;
  for (const Rule& rule : rules_) {
    if (!rule.is_live_timer()) continue;
    next = std::min(next, rule.guest_driven ? machine_.when(guest_origin_ + rule.due()) : origin_ + rule.due());
  }
  return next;
}

std::vector<Schedule::Firing> Schedule::fire_timers() {
  std::vector<Firing> firings;
  for (Rule& rule : rules_) {
    if (!rule.is_live_timer() || rule.due() > elapsed(rule)) continue;
    if (rule.try_firing()) firings.push_back(rule.firing);
    rule.skip_to(elapsed(rule));
  }
  return firings;
}

void Schedule::skip_timers() {
  for (Rule& rule : rules_) {
    if (rule.is_live_timer()) rule.skip_to(elapsed(rule));
  }
}

std::vector<Schedule::Firing> Schedule::fire(v1::Regrowth::Trigger trigger, uint32_t device) {
  std::vector<Firing> firings;
  for (Rule& rule : rules_) {
    if (rule.trigger != trigger || rule.firing.device != device || rule.spent() || elapsed(rule) < rule.first) continue;
    if (rule.try_firing()) firings.push_back(rule.firing);
  }
  return firings;
}

void Schedule::add_rules(uint32_t device, uint32_t place_in_group, const v1::DeviceBehaviour& behaviour) {
  for (const v1::Regrowth& regrowth : behaviour.regrow()) {
    rules_.push_back({.firing = {Firing::Kind::kRegrow, device, Bytes{regrowth.bytes()}},
                      .trigger = regrowth.on(),
                      .chance = regrowth.chance(),
                      .times = regrowth.times(),
                      .first = milliseconds(regrowth.first_ms() + place_in_group * regrowth.stagger_ms()),
                      .every = period(regrowth.every_ms()),
                      .jitter = milliseconds(regrowth.jitter_ms()),
                      .guest_driven = !regrowth.device_driven()});
  }
  for (const v1::Shrink& shrink : behaviour.shrink()) {
    const auto kind = shrink.initial() ? Firing::Kind::kShrinkInitial : Firing::Kind::kShrinkBulk;
    rules_.push_back({.firing = {kind, device, Bytes{shrink.bytes()}},
                      .times = shrink.times(),
                      .first = milliseconds(shrink.first_ms()),
                      .every = period(shrink.every_ms())});
  }
}

Duration Schedule::elapsed(const Rule& rule) const {
  return rule.guest_driven ? machine_.guest_time() - guest_origin_ : clock_.now() - origin_;
}

Duration Schedule::Rule::due() const {
  return first + every * static_cast<int64_t>(turn) + scaled(jitter, draw(~seed, turn));
}

bool Schedule::Rule::try_firing() {
  if (draw(seed, turn++) >= chance) return false;
  ++fired;
  return true;
}

void Schedule::Rule::skip_to(Duration elapsed) {
  while (due() <= elapsed) ++turn;
}

}  // namespace baton::model
