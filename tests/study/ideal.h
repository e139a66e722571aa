// A migration by an ideal service, worked out from the VM's schedule. It shares no code with the real service.
//
// The ideal service sends without a break, never gives up, and pauses at the first instant that the protocol allows.
// It is no prophet: it cannot throttle before it has sent and loaded everything once, nor dodge a regrowth that its
// own answers or pauses set off.
#pragma once

#include "tests/simulator/alone.h"

namespace baton::study {

struct Conditions {
  // The link, the loads and the round trips are all this many times slower. The schedule's timers are not.
  double handicap = 1;
  // The share of its time that the guest keeps once it is throttled.
  double guest_speed = 1;
  // With luck, the VM goes before its neighbours; a device that ever frees initial state has freed it all before its
  // first batch; and a regrowth replaces every batch that waits to be loaded. Without, none of that happens.
  bool lucky = false;
};

// Times count from the start of the migration. It is followed up to its deadline.
struct IdealRun {
  std::optional<Duration> switchover;
  // When everything had been sent and loaded once.
  Duration first_pass{};
  // Pauses that had to be undone, and attempts that a legacy destination's one acknowledgment was wasted on.
  uint32_t undone_pauses = 0;
  uint32_t voided_attempts = 0;
  // What only a pause can send does not fit the budget.
  bool too_large = false;
  bool memory_converged = false;
  Duration last_regrowth{};
};

IdealRun run_ideal(const simulator::Alone& alone, Conditions conditions);

}  // namespace baton::study
