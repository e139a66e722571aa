// Learns whether a guest's writing comes in busy and quiet phases, and says when to wait for a quiet one.
//
// While a guest writes faster than the whole link carries, what is sent is dirty again at once. Throttling cures that,
// but the guest pays for it. Waiting costs the guest nothing, and leaves the link to other VMs.
// journal/guests-that-work-in-phases.md has the measurements.
#pragma once

#include "migration/convergence/situation.h"

namespace baton::migration {

class Phases {
 public:
  // `throttled`: the guest is not running at its own speed.
  void observe(const Situation& situation, bool throttled);

  // No round could shrink now, and there is reason and time to expect that to change.
  bool worth_waiting(const Situation& situation) const;
  // A busy phase is over, so rounds that failed in it say nothing of the next.
  bool guest_rests(const Situation& situation) const;

 private:
  struct Phase {
    Duration length{};
    Bytes written;

    Rate rate() const { return Rate::of(written, length); }
  };

  bool has_had_a_useful_rest(const Situation& situation) const;

  Flow::Writes seen_;
  Phase latest_;
  bool busy_ = false;
  Phase current_;
  Phase longest_quiet_;
  Duration longest_busy_{};
  // In all phases so far; and in those since the first round, when there was nothing else to send.
  Duration busy_in_all_{};
  Duration waited_{};
  Bytes first_round_;
  // At any time since the last sample.
  bool throttled_ = false;
};

}  // namespace baton::migration
