// Regrowth and shrinking on timers and triggers.
#include "simulation/model/schedule.h"

#include "simulation/model/payload.h"

namespace baton::model {
namespace {

// In [0, 1).
double draw(uint64_t seed, uint64_t turn) {
  return static_cast<double>(mix(seed, turn) >> 11) * 0x1p-53;
}

Duration due(const Rule& rule) {
  return rule.due(draw(~rule.key, rule.turn));
}

void take_turn(Rule& rule, std::vector<Firing>& firings) {
  rule.take_turn(draw(rule.key, rule.turn), firings);
}

void skip_to(Rule& rule, Duration elapsed) {
  while (due(rule) <= elapsed) ++rule.turn;
}

}  // namespace

Schedule::Schedule(const Scheduler& clock, const Machine& machine, std::string migration)
    : clock_(clock),
      machine_(machine),
      migration_(std::move(migration)),
      origin_(clock.now()),
      guest_origin_(machine.guest_time()),
      rules_(rules_of(machine.spec())) {
  for (size_t i = 0; i < rules_.size(); ++i) {
    rules_[i].key = mix(machine.spec().behaviour().seed(), i);
    // Unlike one with bytes, this VM shrinks on time however it is throttled.
    rules_[i].guest_driven &= rules_[i].firing.kind == Firing::Kind::kRegrow;
  }
}

Time Schedule::next() const {
  Time next = kNever;
  for (const Rule& rule : rules_) {
    if (!rule.is_live_timer()) continue;
    next = std::min(next, rule.guest_driven ? machine_.when(guest_origin_ + due(rule)) : origin_ + due(rule));
  }
  return next;
}

std::vector<Firing> Schedule::fire_timers() {
  std::vector<Firing> firings;
  for (Rule& rule : rules_) {
    if (!rule.is_live_timer() || due(rule) > elapsed(rule)) continue;
    take_turn(rule, firings);
    skip_to(rule, elapsed(rule));
  }
  return firings;
}

void Schedule::skip_timers() {
  for (Rule& rule : rules_) {
    if (rule.is_live_timer()) skip_to(rule, elapsed(rule));
  }
}

std::vector<Firing> Schedule::fire(v1::Regrowth::Trigger trigger, uint32_t device) {
  std::vector<Firing> firings;
  for (Rule& rule : rules_) {
    if (rule.answers_to(trigger, device, elapsed(rule))) take_turn(rule, firings);
  }
  return firings;
}

Duration Schedule::elapsed(const Rule& rule) const {
  return rule.guest_driven ? machine_.guest_time() - guest_origin_ : clock_.now() - origin_;
}

}  // namespace baton::model
