// How much of an agent's time one peer may take with frames that belong to no admitted attempt, over all its links.
// Any host may open a link to any other. One that goes over is not refused, but is read more slowly.
#pragma once

#include <memory>
#include <mutex>

#include "base/units.h"
#include "transport/tcp/admissions.h"

namespace baton::transport {

// Any thread may use it.
class PeerBudget {
 public:
  explicit PeerBudget(std::shared_ptr<const Admissions> admissions) : admissions_(std::move(admissions)) {}

  // For a frame whose header took `size`. Returns when the next may be read: usually a time that has passed.
  Time charge(Time now, LinkId link, const peer::Frame& frame, Bytes size);
  // It would make no difference to replace it with a new one.
  bool is_unspent(Time now) const;

 private:
  const std::shared_ptr<const Admissions> admissions_;
  mutable std::mutex mutex_;
  Time paid_until_;
};

}  // namespace baton::transport
