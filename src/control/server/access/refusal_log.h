// Logs the calls that are refused for their caller's certificate. They stay out of the store, which a caller with no
// right to change anything must not be able to fill.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "base/log.h"
#include "base/units.h"

namespace baton::control {

// Any thread may call. Each caller has a limit of its own, so that one cannot hide another.
class RefusalLog {
 public:
  void note(const std::string& caller, const std::string& address, std::string_view why) {
    const std::lock_guard lock(mutex_);
    const Time now = Time::clock::now();
    Refusals& refusals = by_caller_[caller];
    ++refusals.count;
    if (now < refusals.next_line_at) return;
    refusals.next_line_at = now + kLineEvery;
    log::warning("call refused", {{"caller", caller}, {"from", address}, {"why", why}, {"count", refusals.count}});
  }

 private:
  struct Refusals {
    uint64_t count = 0;
    Time next_line_at = Time::min();
  };

  static constexpr Duration kLineEvery = 10s;

  std::mutex mutex_;
  // It has only names that the cluster's authority has signed.
  std::map<std::string, Refusals> by_caller_;
};

}  // namespace baton::control
