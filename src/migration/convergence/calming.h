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
#include "migration/convergence/room.h"
#include "migration/convergence/situation.h"

namespace baton::migration {

class Calming {
 public:
  // `in_gap`: see Gaps::open. `rest_is_sent`: a gap could be used. Returns the throttle, in percent.
  uint32_t advance(const Situation& situation, bool in_gap, bool rest_is_sent, Duration guest_lost, Actions& actions);

  bool useless() const { return stage_ == Stage::kUseless; }
  // At the guest's present speed the regrowths would leave gaps, but for older batches. Nothing more is called for.
  bool promising() const { return room_.ample(); }
  // Between regrowths of any device, with the guest at full speed. Zero until known.
  Duration interval() const;

 private:
  enum class Stage { kWatching, kTrying, kThrottling, kUseless };

  // How often each device had regrown by some moment.
  struct Census {
    Time at{};
    std::vector<uint32_t> regrowths;

    static Census of(const Situation& situation);
  };

  void watch(const Situation& situation, bool in_gap, bool rest_is_sent, Duration guest_lost, Actions& actions);
  // The time in which every device of the storm regrows once.
  Duration cycle() const;
  bool could_help(const Situation& situation) const;
  Duration time_to_judge(const Situation& situation) const;
  bool time_is_short(const Situation& situation, Duration wait) const;
  bool has_no_effect(const Situation& situation) const;

  Stage stage_ = Stage::kWatching;
  // A storm is a spell in which the devices are never all loaded. These are its start, and its last moment so far
  // with the guest at full speed.
  Census first_;
  Census last_;
  uint32_t regrowths_at_first_ = 0;
  uint32_t regrowths_in_storm_ = 0;
  bool tried_ = false;
  // Between regrowths in the storm, at full speed.
  Duration longest_lull_{};
  // Since the storm began; and then since the throttle went on.
  Room room_;
};

}  // namespace baton::migration
