// A token bucket.
#include "transport/tcp/peer_budget.h"

namespace baton::transport {
namespace {

// 20,000 frames, or 8 MiB of headers, a second. Pings, offers and probes come to a small part of that.
constexpr Duration kForEachFrame = 50us;
constexpr Rate kHeaderRate{8 << 20};
constexpr Duration kBurst = 500ms;

}  // namespace

Time PeerBudget::charge(Time now, LinkId link, const peer::Frame& frame, Bytes size) {
  if (admissions_->find(link, frame)) return {};
  const std::scoped_lock lock{mutex_};
  paid_until_ = std::max(paid_until_, now) + kForEachFrame + kHeaderRate.time_for(size);
  return paid_until_ - kBurst;
}

bool PeerBudget::is_unspent(Time now) const {
  const std::scoped_lock lock{mutex_};
  return paid_until_ <= now;
}

}  // namespace baton::transport
