// Measures how long this host takes to write a claim, for a destination that must write one in a pause.
#pragma once

#include "storage/registry.h"

namespace baton::storage {

class ClaimTimer {
 public:
  ClaimTimer(Registry& registry, VmName vm) : registry_(registry), vm_(std::move(vm)) {}

  // Measures once a second while there is a `holder` to name. Call after any event, and at the time that it returns.
  Time advance(Time now, const claims::Holder* holder);
  // Absent unless a write has succeeded lately.
  std::optional<Duration> latest(Time now) const;
  // What stands in the way, if every write has failed for so long. Otherwise empty.
  std::string obstacle(Time now, Duration at_least) const;

 private:
  enum class Call { kNone, kUnderWay, kSucceeded, kFailed };

  Registry& registry_;
  VmName vm_;
  Call call_ = Call::kNone;
  Time began_{};
  Time ended_ = Time::min();
  std::optional<Duration> took_;
  Time failing_since_ = kNever;
  std::string error_;
  Lifetime lifetime_;
};

}  // namespace baton::storage
