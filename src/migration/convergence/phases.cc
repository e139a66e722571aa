// Every wait is in proportion to the evidence for it, so a guest that never rests loses little time.
#include "migration/convergence/phases.h"

namespace baton::migration {
namespace {

// A quiet phase is told by the guest's own rates, so that a link whose rate changes does not pass for one.
bool is_far_below(Rate quiet, Rate busy) {
  return 4 * quiet.bytes_per_s < busy.bytes_per_s;
}

}  // namespace

void Phases::observe(const Situation& situation, bool throttled) {
  const Flow& flow = situation.flow;
  throttled_ |= throttled;
  first_round_ = std::max(first_round_, situation.copyable());
  if (flow.writes.watched <= seen_.watched) return;
  const Flow::Writes before = std::exchange(seen_, flow.writes);
  if (std::exchange(throttled_, throttled)) return;
  latest_ = {seen_.watched - before.watched, seen_.bytes - before.bytes};

  const Rate rate = latest_.rate();
  // Pages are rewritten many times between two samples of an attempt that only waits, so its rate may look low.
  const bool matters = !is_far_below(rate, flow.pause_rate);
  if (busy_ ? is_far_below(rate, current_.rate()) : matters && is_far_below(current_.rate(), rate)) {
    if (busy_) longest_busy_ = std::max(longest_busy_, current_.length);
    if (!busy_ && current_.length > longest_quiet_.length) longest_quiet_ = current_;
    busy_ = !busy_;
    current_ = {};
  }
  current_.length += latest_.length;
  current_.written += latest_.written;
  if (busy_) busy_in_all_ += latest_.length;
  if (busy_ && flow.round_sent) waited_ += latest_.length;
}

bool Phases::worth_waiting(const Situation& situation) const {
  // What has been spent on throttling would be wasted.
  if (throttled_ || !busy_ || latest_.rate() <= situation.flow.pause_rate || situation.fits()) return false;
  const Duration deadline = situation.limits.deadline;
  if (waited_ >= deadline / 4 || situation.few_rounds_remain(deadline)) return false;
  if (has_had_a_useful_rest(situation) && current_.length < std::max(2 * longest_busy_, 4 * longest_quiet_.length)) {
    return true;
  }
  // It was watched during the first round anyway, so this adds at most half of that round's time.
  return busy_in_all_ < std::min(scaled(situation.time_to_send(first_round_), 1.5), deadline / 8);
}

bool Phases::guest_rests(const Situation& situation) const {
  // Only memory is sampled.
  return !busy_ && longest_busy_ > Duration::zero() && is_far_below(latest_.rate(), situation.flow.pause_rate) &&
         situation.flow.memory_left > situation.devices.copyable();
}

bool Phases::has_had_a_useful_rest(const Situation& situation) const {
  return longest_quiet_.length >= situation.time_to_copy() && is_far_below(longest_quiet_.rate(), current_.rate());
}

}  // namespace baton::migration
