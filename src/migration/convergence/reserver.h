// When an attempt asks for a reservation (transport/scheduling/reservation.h), when it lets go, and what it has learned
// of the pause that a reservation would allow.
#pragma once

#include "base/jitter.h"
#include "migration/actions.h"
#include "migration/convergence/situation.h"

namespace baton::migration {

class Reserver {
 public:
  struct Need {
    // Rounds that cannot shrink on an ordinary share; a pause that is too heavy for one.
    bool for_rounds = false;
    bool for_pause = false;
    // A round is being sent; one has just failed in spite of a reservation.
    bool sending = false;
    bool round_failed = false;
    // Gaps between regrowths have been too short to get a reservation in.
    bool gaps_are_short = false;
  };

  explicit Reserver(uint64_t seed) : jitter_(seed) {}

  // Sets the demand's ticket.
  void advance(const Situation& situation, const Need& need, Demand& demand, Actions& actions);

  // A reservation has been too little for what only a pause can send: ever; and so that there is no doubt.
  bool has_misfit() const { return misfits_ > 0; }
  bool nothing_could_fit(const Situation& situation) const;
  // What a pause would get, in the light of that.
  Rate pause_rate(const Situation& situation) const;

 private:
  // The attempt has a reservation, and nothing to send that brings the pause nearer.
  struct Wait {
    Time ends_at{};
    Rate rate;
  };

  // The least that has been left during this hold, and when.
  struct Low {
    Bytes left;
    Time at{};
  };

  bool gains(const Situation& situation);
  bool waited_in_vain(const Situation& situation, bool sending);
  void count_misfit(const Situation& situation);

  Jitter jitter_;
  uint64_t tickets_ = 0;
  std::optional<Wait> wait_;
  std::optional<Low> low_;
  Time unreserved_at_{};
  Time not_before_{};
  uint32_t unused_ = 0;

  uint32_t misfits_ = 0;
  // In a row, at about the best rate of any. Hosts that collide measure something different each time.
  uint32_t alike_misfits_ = 0;
  Rate best_misfit_;
};

}  // namespace baton::migration
