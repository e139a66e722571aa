// Keeps each rule's turns. Every chance and jitter is drawn from the VM's seed.
#include "simulation/vm/state/schedule.h"

#include "simulation/vm/base/random.h"
#include "simulation/vm/state/fold.h"

namespace baton::sim {
namespace {

using model::Firing;
using model::Rule;

Duration Elapsed::*clock_of(const Rule& rule) {
  return rule.guest_driven ? &Elapsed::guest : &Elapsed::host;
}

Duration due(const Rule& rule) {
  return rule.due(draw_fraction(rule.key, 2 * rule.turn));
}

bool may_fire(const Rule& rule, const Schedule::IsChanging& is_changing) {
  return rule.is_live_timer() && !(is_changing && is_changing(rule.firing.device));
}

void take_turn(Rule& rule, std::vector<Firing>& firings) {
  rule.take_turn(draw_fraction(rule.key, 2 * rule.turn + 1), firings);
}

void skip_turns(Rule& rule, Elapsed now) {
  const Duration past_first = now.*clock_of(rule) - rule.first - rule.jitter;
  if (past_first > Duration::zero()) rule.turn = std::max<uint64_t>(rule.turn, past_first / rule.every + 1);
}

std::vector<wire::Input> inputs_of(const std::vector<Firing>& firings) {
  std::vector<wire::Input> inputs;
  for (const auto& [kind, device, bytes] : firings) {
    const auto shrink = kind == Firing::Kind::kShrinkInitial ? wire::Input::SHRINK_INITIAL : wire::Input::SHRINK_BULK;
    inputs.push_back(make_input(kind == Firing::Kind::kRegrow ? wire::Input::REGROW : shrink, device, bytes.count()));
  }
  return inputs;
}

}  // namespace

Schedule::Schedule(const v1::VmSpec& spec, uint64_t epoch) : rules_(model::rules_of(spec)) {
  const uint64_t key = draw(key_for(spec.behaviour().seed(), Purpose::kSchedule), epoch);
  for (size_t index = 0; index < rules_.size(); ++index) rules_[index].key = draw(key, index);
}

Elapsed Schedule::next_due(const IsChanging& is_changing) const {
  Elapsed next{Duration::max(), Duration::max()};
  for (const Rule& rule : rules_) {
    if (may_fire(rule, is_changing)) next.*clock_of(rule) = std::min(next.*clock_of(rule), due(rule));
  }
  return next;
}

std::vector<wire::Input> Schedule::fire_timers(Elapsed now, const IsChanging& is_changing) {
  std::vector<Firing> firings;
  for (Rule& rule : rules_) {
    if (!may_fire(rule, is_changing) || due(rule) > now.*clock_of(rule)) continue;
    take_turn(rule, firings);
    // A timer that was held up for several periods fires once.
    skip_turns(rule, now);
  }
  return inputs_of(firings);
}

void Schedule::skip_to(Elapsed now) {
  for (Rule& rule : rules_) {
    if (rule.is_live_timer()) skip_turns(rule, now);
  }
}

std::vector<wire::Input> Schedule::fire(v1::Regrowth::Trigger trigger, uint32_t device, Elapsed now) {
  std::vector<Firing> firings;
  for (Rule& rule : rules_) {
    if (rule.answers_to(trigger, device, now.*clock_of(rule))) take_turn(rule, firings);
  }
  return inputs_of(firings);
}

}  // namespace baton::sim
