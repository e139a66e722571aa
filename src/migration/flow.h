// Between a source's state machine, which decides what should be sent, and the link's scheduler, which sends it.
#pragma once

#include "base/units.h"
#include "baton/vm.pb.h"

namespace baton::migration {

// A link serves these in order, and attempts of equal urgency in the order that they began.
enum class Urgency {
  kPaused,
  // Padding, sent as a pause would be, to learn what a pause would get.
  kProbe,
  // The scheduler gives this to initial state by itself, since loading it overlaps everything else.
  kInitial,
  // It does not converge on an ordinary share, so it gets the host's whole link.
  kBoosted,
  kLaterRound,
  kFirstRound,
};

struct Demand {
  Urgency urgency = Urgency::kFirstRound;
  // Send this round, unless it has been sent. A round is all that was dirty when it began. 0: send nothing at all.
  uint64_t round = 0;
  // The devices have stopped: read each stream to its end.
  bool to_the_end = false;
  // Send padding until then.
  Time probe_until{};
  // How long before its first round ends the attempt needs the state that can regrow sent. Sooner is waste.
  Duration lead{};
  // For a pause that is under way or about to be: how long it should need the link.
  Duration pause_transfer{};
};

struct Flow {
  // The latest that has begun.
  uint64_t round = 0;
  bool round_sent = false;
  bool round_landed = false;
  Bytes memory_left;
  Bytes sent;
  uint64_t memory_chunks = 0;

  // What a pause can count on now, and the most that this host's link has been seen to carry.
  Rate pause_rate;
  Rate best_rate;
  Duration round_trip{};
  // How long the bytes that this host has in flight, to any destination, could hold up a frame sent now.
  Duration own_queue{};
  // When the path was last found to have no queue while this link was idle: nobody was competing for it.
  Time quiet_at{};
  // It has something to send, and others go first.
  bool held_back = false;
  // The host's link can carry this pause beside those under way.
  bool room_to_pause = true;
};

// Devices misreport. An estimate that no device could mean is treated as a failed query.
inline bool is_believable(const vm::DeviceStatus& status) {
  constexpr uint64_t kAbsurd = uint64_t{1} << 42;
  return !status.failed() &&
         std::max({status.initial_bytes(), status.dirty_bytes(), status.stop_copy_bytes()}) < kAbsurd;
}

}  // namespace baton::migration
