// Decides when to slow the guest, in the hope of opening a gap between regrowths.
//
// A storm that will pass looks just like one that will not, and a guest that needs no throttling is promised that
// it loses under a second. So it is slowed early only if that second would do; and otherwise only once waiting
// any longer would leave no time to see, by half the deadline, whether it helps.
//
//   watching --(a short spell would do)--> trying --(it did not)--> watching
//   watching --(time is short)--> throttling --(no device regrows less)--> useless
#pragma once

#include "migration/actions.h"
#include "migration/convergence/regrowth_meter.h"
#include "migration/convergence/situation.h"

namespace baton::migration {

class Calming {
 public:
  // `in_gap`: see Gaps::open. `rest_is_sent`: a gap could be used. Returns the throttle, in percent.
  uint32_t advance(const Situation& situation, bool in_gap, bool rest_is_sent, Duration guest_lost, Actions& actions);

  // The attempt has lost time through no fault of its devices. That is no reason to judge them in a hurry.
  void start_over_after_silence() {
    *this = {};
    needs_a_long_look_ = true;
  }

  // The throttle is judged afresh.
  void on_ceiling_raised(const Situation& situation);

  bool useless() const { return stage_ == Stage::kUseless; }
  // At the guest's present speed the regrowths would leave gaps, but for older batches. Nothing more is called for.
  bool promising() const;
  // Between regrowths of any device, with the guest at full speed. Zero until known.
  Duration interval() const;

 private:
  enum class Stage { kWatching, kTrying, kThrottling, kUseless };

  void watch(const Situation& situation, bool in_gap, bool rest_is_sent, Duration guest_lost, Actions& actions);
  bool could_help(const Situation& situation) const;
  Duration time_to_judge(const Situation& situation) const;
  bool time_is_short(const Situation& situation, Duration wait) const;
  bool has_no_effect(const Situation& situation) const;

  Stage stage_ = Stage::kWatching;
  bool tried_ = false;
  bool needs_a_long_look_ = false;
  // Since the devices were last all loaded, until the throttle went on.
  RegrowthMeter burst_;
  // Since a gap could have been used; and then since the throttle went on.
  RegrowthMeter lately_;
};

}  // namespace baton::migration
