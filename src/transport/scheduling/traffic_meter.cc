// Adds bytes and waiting up in intervals, and reports on the last two.
#include "transport/scheduling/traffic_meter.h"

#include <utility>

namespace baton::transport {
namespace {

using cluster::Traffic;

constexpr Duration kInterval = 200ms;
// A host that was idle or late to run may catch up on this much of its cap.
constexpr Duration kLongestCredit = 100ms;
// A pause is large if it takes up the cap for longer than this.
constexpr Duration kLargePause = 500ms;

}  // namespace

void TrafficMeter::set_limit(Time now, Traffic::Limit limit) {
  const Duration elapsed = now - std::exchange(counted_to_, now);
  const Traffic::Limit before = std::exchange(limit_, limit);
  // The idle time before a burst of work says nothing of the work.
  if (before == Traffic::IDLE && elapsed > 2 * kInterval) {
    present_ = last_ = {};
    report_.Clear();
    return;
  }
  present_.limited_for[before] += elapsed;
  present_.length += elapsed;
  if (present_.length < kInterval) return;

  const Duration length = present_.length + last_.length;
  report_.set_bytes_per_s(Rate::of(present_.bytes + last_.bytes, length).in(1s).count());
  const auto& times = present_.limited_for;
  const auto longest = static_cast<Traffic::Limit>(std::ranges::max_element(times) - times.begin());
  // Even short waits for the cap show that the host would use more.
  report_.set_limit(times[Traffic::CAP] > present_.length / 10 ? Traffic::CAP : longest);
  last_ = std::exchange(present_, {});
}

void Cap::set(Time now, Rate rate) {
  for (Time* paid_at : {&paid_at_, &paid_at_half_rate_}) {
    const Bytes owed = rate_.in(*paid_at - now);
    if (!rate.known() || !rate_.known() || !owed.none()) *paid_at = now + (rate.known() ? rate.time_for(owed) : 0s);
  }
  rate_ = rate;
}

Bytes Cap::largest_small_pause() const {
  return rate_.in(kLargePause);
}

bool Cap::is_large(Bytes pause) const {
  return rate_.known() && pause > largest_small_pause();
}

std::optional<Bytes> Cap::largest_pause(Time now) const {
  return paid_at_ > std::max(now, paid_at_half_rate_) ? std::optional{largest_small_pause()} : std::nullopt;
}

void Cap::on_sent(Time now, Bytes bytes, bool in_large_pause) {
  if (!rate_.known()) return;
  const Duration time = rate_.time_for(bytes);
  paid_at_ = std::max(paid_at_, now - kLongestCredit) + time;
  if (!in_large_pause) paid_at_half_rate_ = std::min(std::max(paid_at_half_rate_, now) + 2 * time, paid_at_);
}

}  // namespace baton::transport
