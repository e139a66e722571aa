// Creates the same file each time. A name that is taken costs the same writes and syncs, and leaves nothing behind.
#include "storage/claim_timer.h"

#include "storage/claim_files.h"

namespace baton::storage {
namespace {

constexpr Duration kMeasureEvery = 1s;

}  // namespace

Time ClaimTimer::advance(Time now, const claims::Holder* holder) {
  if (call_ == Call::kUnderWay) return kNever;
  if (call_ != Call::kNone) {
    took_ = call_ == Call::kSucceeded ? std::optional{now - began_} : std::nullopt;
    failing_since_ = took_ ? kNever : std::min(failing_since_, began_);
    ended_ = now;
    call_ = Call::kNone;
  }
  if (!holder) {
    failing_since_ = kNever;
    return kNever;
  }
  if (now < ended_ + kMeasureEvery) return ended_ + kMeasureEvery;

  call_ = Call::kUnderWay;
  began_ = now;
  claims::Claim claim;
  *claim.add_holders() = *holder;
  const auto on_created = [this](const Result& result) {
    call_ = result.status == Result::Status::kFailed ? Call::kFailed : Call::kSucceeded;
    error_ = result.error;
    // The agent may destroy this object, so it is given a copy of the name.
    registry_.listener().on_claim_news(VmName{vm_.value});
  };
  registry_.storage().create(timing_file(holder->host()), to_text(claim), lifetime_.guard(on_created));
  return kNever;
}

std::optional<Duration> ClaimTimer::latest(Time now) const {
  return now < ended_ + 2 * kMeasureEvery ? took_ : std::nullopt;
}

std::string ClaimTimer::obstacle(Time now, Duration at_least) const {
  return now - at_least >= failing_since_ && !error_.empty() ? storage_obstacle(error_).why() : "";
}

}  // namespace baton::storage
