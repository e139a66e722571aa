// Keeps each rule's turns. Every chance and jitter is drawn from the VM's seed.
#include "sim/schedule.h"

#include "sim/fold.h"
#include "sim/random.h"

namespace baton::sim {
namespace {

constexpr Duration kShortestPeriod = 1ms;

Duration milliseconds(double count) {
  return from_seconds(std::max(count, 0.0) / 1000);
}

}  // namespace

Schedule::Schedule(const v1::VmSpec& spec, uint64_t epoch) {
  uint32_t device = 0;
  for (const v1::DeviceGroup& group : spec.devices()) {
    for (uint32_t place = 0; place < group.count(); ++place, ++device) {
      for (const v1::Regrowth& regrowth : group.behaviour().regrow()) add(regrowth, device, place);
      for (const v1::Shrink& shrink : group.behaviour().shrink()) add(shrink, device);
    }
  }
  const uint64_t key = draw(key_for(spec.behaviour().seed(), Purpose::kSchedule), epoch);
  for (size_t index = 0; index < rules_.size(); ++index) rules_[index].key = draw(key, index);
}

void Schedule::add(const v1::Regrowth& regrowth, uint32_t device, uint32_t place_in_group) {
  rules_.push_back({.input = make_input(wire::Input::REGROW, device, regrowth.bytes()),
                    .trigger = regrowth.on(),
                    .chance = regrowth.chance(),
                    .times = regrowth.times(),
                    .first = milliseconds(regrowth.first_ms() + place_in_group * regrowth.stagger_ms()),
                    .every = std::max(milliseconds(regrowth.every_ms()), kShortestPeriod),
                    .jitter = milliseconds(regrowth.jitter_ms()),
                    .clock = regrowth.device_driven() ? &Elapsed::host : &Elapsed::guest});
}

void Schedule::add(const v1::Shrink& shrink, uint32_t device) {
  const auto kind = shrink.initial() ? wire::Input::SHRINK_INITIAL : wire::Input::SHRINK_BULK;
  rules_.push_back({.input = make_input(kind, device, shrink.bytes()),
                    .times = shrink.times(),
                    .first = milliseconds(shrink.first_ms()),
                    .every = std::max(milliseconds(shrink.every_ms()), kShortestPeriod)});
}

Duration Schedule::Rule::due() const {
  return first + every * turn + scaled(jitter, draw_fraction(key, 2 * turn));
}

void Schedule::Rule::take_turn(std::vector<wire::Input>& inputs) {
  if (draw_fraction(key, 2 * turn++ + 1) >= chance) return;
  ++fired;
  inputs.push_back(input);
}

void Schedule::Rule::skip_to(Elapsed now) {
  const Duration past_first = now.*clock - first - jitter;
  if (past_first > Duration::zero()) turn = std::max<uint64_t>(turn, past_first / every + 1);
}

Elapsed Schedule::next_due() const {
  Elapsed next{Duration::max(), Duration::max()};
  for (const Rule& rule : rules_) {
    if (rule.is_live_timer()) next.*rule.clock = std::min(next.*rule.clock, rule.due());
  }
  return next;
}

std::vector<wire::Input> Schedule::fire_timers(Elapsed now) {
  std::vector<wire::Input> inputs;
  for (Rule& rule : rules_) {
    if (!rule.is_live_timer() || rule.due() > now.*rule.clock) continue;
    rule.take_turn(inputs);
    // A timer that was held up for several periods fires once.
    rule.skip_to(now);
  }
  return inputs;
}

void Schedule::skip_to(Elapsed now) {
  for (Rule& rule : rules_) {
    if (rule.is_live_timer()) rule.skip_to(now);
  }
}

std::vector<wire::Input> Schedule::fire(v1::Regrowth::Trigger trigger, uint32_t device, Elapsed now) {
  std::vector<wire::Input> inputs;
  for (Rule& rule : rules_) {
    if (rule.trigger == trigger && rule.input.target() == device && !rule.spent() && now.*rule.clock >= rule.first) {
      rule.take_turn(inputs);
    }
  }
  return inputs;
}

}  // namespace baton::sim
