// What an attempt has seen of gaps: spells in which no device holds the gate shut.
#pragma once

#include "migration/convergence/regrowth_meter.h"
#include "migration/convergence/situation.h"

namespace baton::migration {

class Gaps {
 public:
  // `may_pause`: a gap could be used, if the rest were ready.
  void observe(const Situation& situation, bool may_pause) {
    watched_since_ = std::min(watched_since_, situation.now);
    since_last_.observe(situation.now, situation.devices);
    if (std::exchange(usable_, situation.answered && may_pause) && !situation.answered) {
      first_missed_at_ = std::min(first_missed_at_, situation.now);
    }
    // Aiming means pausing with more left to send. Most attempts that miss a gap get the next one anyway.
    missed_one_ = situation.now - situation.limits.deadline / 40 >= first_missed_at_;
    open_ = situation.now >= counts_from_;
    counts_from_ = situation.answered ? std::min(counts_from_, situation.now + situation.messaging_time()) : kNever;
    if (!open_) return;
    // A slow load says nothing about how often gaps come.
    if (since_last_.count() >= 2) spacing_ = std::max(spacing_, since_last_.length());
    since_last_.restart(situation.now, situation.devices);
  }

  void on_pause(Time now) { counts_from_ = now; }

  // There is one now, or was until this moment.
  bool open() const { return open_; }
  // One closed before the pause, a while ago. The next must be aimed for, and not only waited for.
  bool missed_one() const { return missed_one_; }
  Duration time_without() const { return since_last_.length(); }
  // There has been none for long, and for longer than between any two so far.
  bool have_ceased(const Situation& situation) const {
    // An attempt that began late is owed nearly as long a look as one that began on time.
    if (situation.now - watched_since_ < scaled(situation.limits.deadline, 0.4)) return false;
    return time_without() >= std::max(situation.limits.deadline / 4, scaled(spacing_, 1.5));
  }

 private:
  // A spell too short to get a turn in is no gap. It counts once it outlasts the shortest pause, or has held a pause.
  Time counts_from_ = kNever;
  bool open_ = false;
  Time watched_since_ = kNever;
  RegrowthMeter since_last_;
  Duration spacing_{};
  bool usable_ = false;
  Time first_missed_at_ = kNever;
  bool missed_one_ = false;
};

}  // namespace baton::migration
