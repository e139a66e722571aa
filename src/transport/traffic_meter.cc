// Adds bytes and waiting up in intervals, and reports on the last two.
#include "transport/traffic_meter.h"

#include <utility>

namespace baton::transport {
namespace {

using cluster::Traffic;

constexpr Duration kInterval = 200ms;
// A host that was idle or late to run may catch up on this much of its cap.
constexpr Duration kLongestCredit = 100ms;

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
  const Bytes owed = rate_.in(open_at_ - now);
  if (!rate.known() || !rate_.known() || !owed.none()) open_at_ = now + (rate.known() ? rate.time_for(owed) : 0s);
  rate_ = rate;
}

void Cap::on_sent(Time now, Bytes bytes) {
  if (rate_.known()) open_at_ = std::max(open_at_, now - kLongestCredit) + rate_.time_for(bytes);
}

}  // namespace baton::transport
