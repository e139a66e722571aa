// The rule for opening one more attempt from a host.
#include "control/pacing.h"

namespace baton::control {
namespace {

// A host sends to about three attempts at a time, and the next few should be set up by the time that one is done.
constexpr size_t kFewestUnsent = 6;
constexpr size_t kMostUnsent = 64;
// How long it may take from a backlog's report until a new attempt is sending, with a controller lost on the way.
constexpr Duration kLeadTime = 2s;
// Until a link has been measured, which takes a fraction of a second, it is taken to be slow.
constexpr Rate kUnmeasured = Rate::of(2_MiB, 1s);
// The share of a deadline that may go on waiting for the link and sending everything once.
constexpr double kDeadlineShare = 1.0 / 3;

}  // namespace

Pipeline::Pipeline(const cluster::Backlog& backlog, const std::vector<Bytes>& open, uint64_t ended)
    : rate_{static_cast<double>(backlog.bytes_per_s())}, longest_load_(from_ms(backlog.longest_load_ms())) {
  const size_t reported =
      std::min<size_t>(backlog.attempts() - std::min<uint64_t>(backlog.attempts(), ended), open.size());
  if (reported > 0) {
    unsent_attempts_ = std::min<size_t>(backlog.unsent_attempts(), reported);
    unsent_bytes_ = Bytes{backlog.unsent_bytes()};
  }
  // The first measurements of a link can be far too high, so the pipeline at most doubles with each report.
  most_unsent_ = std::clamp(2 * unsent_attempts_, kFewestUnsent, kMostUnsent);
  for (size_t i = 0; i + reported < open.size(); ++i) add(open[i]);
}

bool Pipeline::has_room_for(Bytes size, Duration deadline) const {
  if (unsent_attempts_ == 0) return true;
  if (unsent_attempts_ >= most_unsent_) return false;
  const Rate rate = rate_.known() ? rate_ : kUnmeasured;
  const Duration allowance = scaled(deadline, kDeadlineShare);
  const Duration queued = rate.time_for(unsent_bytes_);
  const bool about_to_idle = queued < std::min(kLeadTime / 2, allowance / 4);
  if (!about_to_idle && queued + rate.time_for(size) > allowance) return false;
  if (unsent_attempts_ < kFewestUnsent) return true;
  // A slow device loads while the attempts before it are sent, if it is opened early enough.
  return rate_.known() && queued < kLeadTime + scaled(longest_load_, 1.5);
}

void Pipeline::add(Bytes size) {
  ++unsent_attempts_;
  unsent_bytes_ += size;
}

}  // namespace baton::control
