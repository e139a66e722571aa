// All times are multiples of the tuning's slack, which is 1 ms for real hosts.
#include "transport/right_of_way.h"

#include <utility>

namespace baton::transport {
namespace {

constexpr int kPingEvery = 4;
// A hold's own bytes have left the queue by then.
constexpr int kDrained = 15;
// The longest spells of quiet to wait for: with nobody else heard, and with.
constexpr int kAlone = 25;
constexpr int kInCompany = 150;
// After this long, a host lets the others have a turn.
constexpr int kLongestSeries = 1000;

}  // namespace

void RightOfWay::contend(Time now, Duration patience) {
  if (now < follow_on_until_) return enter(State::kHolding, now);
  enter(State::kListening, now);
  ping_at_ = now;
  quiet_needed_ = jitter_.below(longest_quiet());
  patience_ends_ = now + patience + jitter_.below(patience);
  heard_another_ = false;
}

void RightOfWay::release(Time now, bool used) {
  const bool held = state_ == State::kHolding;
  if (held && used && now - series_began_ < kLongestSeries * slack_) follow_on_until_ = now + kDrained * slack_;
  if (held) failures_ = used ? 0 : std::min(failures_ + 1, 3);
  enter(held && !used ? State::kChecking : State::kIdle, now);
  ping_at_ = now + kDrained * slack_;
}

bool RightOfWay::on_sample(Time now, Time pinged_at, Duration queueing) {
  const bool taken = queueing > Ceilings{slack_}.taken;
  if (state_ == State::kChecking && pinged_at >= since_ + kDrained * slack_) {
    enter(State::kIdle, now);
    heard_another_ = taken;
    return !taken;
  }
  if (state_ != State::kListening || pinged_at < since_) return false;
  if (taken && !std::exchange(heard_another_, true)) quiet_needed_ = jitter_.below(longest_quiet());
  if (!taken) quiet_needed_ -= kPingEvery * slack_;
  if (quiet_needed_ < Duration::zero() || now >= patience_ends_) enter(State::kHolding, series_began_ = now);
  return false;
}

bool RightOfWay::advance(Time now) {
  // A path that does not answer must not keep the host's other attempts from contending.
  if (state_ == State::kChecking && now - since_ > kInCompany * slack_) enter(State::kIdle, now);
  if (now < due()) return false;
  ping_at_ = now + kPingEvery * slack_;
  return true;
}

void RightOfWay::enter(State state, Time now) {
  state_ = state;
  since_ = now;
}

// A holder whose own link is as narrow as the shared one keeps its queue at home, where nobody hears it. So failing
// is itself a reason to wait longer.
Duration RightOfWay::longest_quiet() const {
  return slack_ * (heard_another_ || failures_ > 0 ? kInCompany << failures_ : kAlone);
}

}  // namespace baton::transport
