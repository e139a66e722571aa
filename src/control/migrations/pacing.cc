// The order of a host's queue, and the rule for opening one more attempt.
#include "control/migrations/pacing.h"

#include <algorithm>
#include <bit>

namespace baton::control {
namespace {

// A host sends to a few attempts at a time, and the next few should be set up by the time that one is done.
// No more than that, since a destination that is chosen later is chosen better.
constexpr size_t kFewestUnsent = 3;
constexpr size_t kFewestWaiting = 2;
constexpr size_t kMostUnsent = 64;
// How long it may take from a backlog's report until a new attempt is sending.
constexpr Duration kLeadTime = 1s;
// Shorter loads make no difference to the order.
constexpr Duration kSlowLoad = 1s;
// Until a link has been measured, which takes a fraction of a second, it is taken to be slow.
constexpr Rate kUnmeasured = Rate::of(2_MiB, 1s);
// The share of a deadline that may go on waiting for the link and sending everything once.
constexpr double kDeadlineShare = 1.0 / 3;
// The same for a single migration. Somebody is waiting for that one, so it is held back less readily.
constexpr double kDeadlineShareWhenSingle = 1.0 / 2;
// What takes no longer than this makes no difference to the others.
constexpr Duration kMoment = 100ms;

}  // namespace

bool can_meet_deadline(Bytes size, Bytes ahead, Rate rate, Duration deadline) {
  // Waiting for the first measurement costs only a moment, so a guess gets the smaller share.
  const double share = rate.known() ? kDeadlineShareWhenSingle : kDeadlineShare;
  if (!rate.known()) rate = kUnmeasured;
  if (ahead.none() || rate.time_for(size) < kMoment) return true;
  return rate.time_for(ahead + size) <= scaled(deadline, share);
}

void order_departures(std::vector<const Vm*>& queue, std::set<Likeness> scouted, const Reports& reports) {
  std::ranges::stable_sort(queue, std::greater{}, &Vm::size);
  std::map<const Vm*, int> haste;
  for (const Vm* vm : queue) {
    const std::optional<Duration> load = reports.load_time(*vm);
    const bool scout = !load && scouted.insert(vm->likeness).second;
    haste[vm] = scout ? INT_MAX : std::bit_width(static_cast<uint64_t>(load.value_or(0s) / kSlowLoad));
  }
  std::ranges::stable_sort(queue, std::greater{}, [&](const Vm* vm) {
    // It takes half a deadline to find that a VM needs its last resort, and that has yet to follow.
    const v1::VmPolicy& policy = vm->record.policy();
    return std::tuple{policy.priority(), policy.when_stuck() != v1::VmPolicy::WAIT, haste.at(vm)};
  });
  std::ranges::reverse(queue);
}

bool may_call_for_an_attempt(const cluster::Backlog& last, const cluster::Backlog& backlog) {
  const auto outline = [](const cluster::Backlog& each) {
    return std::tuple{each.attempts(), each.unsent_attempts(), each.waiting_attempts() > 0};
  };
  return outline(last) != outline(backlog) || backlog.attempts() == 0 ||
         backlog.bytes_per_s() / 2 > last.bytes_per_s() ||
         backlog.longest_load_ms() > std::max(2 * last.longest_load_ms(), to_ms(kSlowLoad));
}

Pipeline::Pipeline(const cluster::Backlog& backlog, const std::vector<Bytes>& open, uint64_t ended)
    : rate_{static_cast<double>(backlog.bytes_per_s())}, longest_load_(from_ms(backlog.longest_load_ms())) {
  const size_t reported =
      std::min<size_t>(backlog.attempts() - std::min<uint64_t>(backlog.attempts(), ended), open.size());
  if (reported > 0) {
    unsent_attempts_ = std::min<size_t>(backlog.unsent_attempts(), reported);
    unsent_bytes_ = Bytes{backlog.unsent_bytes()};
  }
  // A host whose destinations are slower than it is sends to more of them at once.
  const size_t waiting = std::min<size_t>(backlog.waiting_attempts(), unsent_attempts_);
  const size_t served = unsent_attempts_ - waiting;
  fewest_unsent_ = std::max(kFewestUnsent, served + (waiting == 0 ? std::max(served, kFewestWaiting) : kFewestWaiting));
  // The first measurements of a link can be far too high, so the pipeline at most doubles with each report.
  most_unsent_ = std::clamp(2 * unsent_attempts_, 2 * kFewestUnsent, kMostUnsent);
  for (size_t i = 0; i + reported < open.size(); ++i) add(open[i]);
}

bool Pipeline::has_room_for(Bytes size, Duration deadline) const {
  if (unsent_attempts_ == 0) return true;
  if (unsent_attempts_ >= most_unsent_) return false;
  const Rate rate = rate_.known() ? rate_ : kUnmeasured;
  const Duration allowance = scaled(deadline, kDeadlineShare);
  const Duration queued = rate.time_for(unsent_bytes_);
  const bool about_to_idle = queued < std::min(kLeadTime, allowance / 4);
  if (!about_to_idle && queued + rate.time_for(size) > allowance) return false;
  if (unsent_attempts_ < fewest_unsent_) return true;
  return rate_.known() && queued < lead();
}

// A slow device loads while the attempts before it are sent, if it is opened early enough.
Duration Pipeline::lead() const {
  return kLeadTime + scaled(longest_load_, 1.5);
}

// An attempt that was opened any later would still be loading when the link had nothing else to send.
bool Pipeline::is_running_dry() const {
  return unsent_attempts_ == 0 || (rate_.known() && rate_.time_for(unsent_bytes_) < kLeadTime / 2 + longest_load_);
}

void Pipeline::add(Bytes size) {
  ++unsent_attempts_;
  unsent_bytes_ += size;
}

}  // namespace baton::control
