// Times what a pause asks of the shared storage, once for all of a host's VMs, and only while one of them asks.
#pragma once

#include <optional>
#include <set>

#include "base/ids.h"
#include "base/lifetime.h"
#include "storage/retry.h"
#include "storage/storage.h"

namespace baton::storage {

class PauseTimer {
 public:
  // A healthy network filesystem takes some tens of milliseconds for a claim.
  static constexpr Duration kSlowAfter = 5s;

  struct Timing {
    // To publish a claim; and for one request about a lock.
    Duration claim{};
    Duration lock{};
    Time began{};
  };

  // Once a call has finished, `on_news` is called for each VM that asks.
  PauseTimer(Storage& storage, HostName host, std::function<void(const VmName&)> on_news)
      : storage_(storage), host_(std::move(host)), on_news_(std::move(on_news)) {}

  // Keeps the timing fresh, and has one begin after `since`. Until `stop_asking`, call again after any event and at
  // the time that it returns.
  Time ask(Time now, const VmName& vm, Time since);
  void stop_asking(const VmName& vm);
  // Null unless the last call succeeded, and lately.
  const Timing* latest(Time now) const;
  // Why the last call failed, or that this one is overdue. Otherwise empty.
  std::string trouble(Time now) const;

 private:
  void take_result(Time now);
  void drop_unwanted_result();

  Storage& storage_;
  const HostName host_;
  const std::function<void(const VmName&)> on_news_;
  std::set<VmName> asking_;
  // Of the call that is under way, or whose result has yet to be taken.
  Time began_ = kNever;
  std::optional<Rehearsed> result_;
  std::optional<Timing> timing_;
  Time ended_{};
  Duration rest_{};
  std::string error_;
  Retry retry_;
  Lifetime lifetime_;
};

}  // namespace baton::storage
