// When a host takes part in the fleet's round-trip probes (window.h). It stops sending early enough for its bytes to
// leave the network's queues, pings every destination at the agreed moment, and goes on just after.
#pragma once

#include "base/shared_period.h"

namespace baton::transport {

class Probes {
 public:
  // Hosts are taken to agree on the moment to within `margin`.
  explicit Probes(Duration margin) : margin_(margin) {}

  void hear(Time now, Duration until_next) { period_.hear(now, until_next); }

  // `lead`: how long the host's bytes would take to leave. True if the pings should go now.
  bool advance(Time now, Duration lead) {
    const bool due = now >= probe_at_;
    // A ping that is late would meet the others' bytes again.
    const bool in_time = due && now <= probe_at_ + 2 * margin_;
    if (due) {
      resume_at_ = probe_at_ + margin_;
      probe_at_ = period_.next(now + kProbePeriod / 4);
      stop_at_ = kNever;
    }
    if (now < stop_at_) stop_at_ = probe_at_ - std::min(lead + margin_, kProbePeriod / 4);
    if (in_time) pinged_at_ = now;
    return in_time;
  }

  bool silent(Time now) const { return (now >= stop_at_ && now < probe_at_) || now < resume_at_; }
  bool is_probe(Time pinged_at) const { return pinged_at == pinged_at_; }
  Time due(Time now) const { return now < resume_at_ ? resume_at_ : now < stop_at_ ? stop_at_ : probe_at_; }

 private:
  Duration margin_;
  SharedPeriod period_{kProbePeriod};
  Time stop_at_{};
  Time probe_at_{};
  Time resume_at_{};
  Time pinged_at_{};
};

}  // namespace baton::transport
