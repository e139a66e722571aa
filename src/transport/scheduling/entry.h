// What the scheduler keeps about one attempt that its host is sending.
#pragma once

#include <memory>
#include <vector>

#include "transport/scheduling/outflow.h"
#include "transport/scheduling/reservation.h"
#include "transport/scheduling/route.h"

namespace baton::transport {

struct Entry {
  uint64_t serial = 0;
  VmName vm;
  AttemptNumber attempt;
  LinkId link;
  Route* route = nullptr;
  Time due{};
  Outflow outflow;
  bool held_back = false;
  bool was_held_back = false;
  bool kept_quiet = false;
  // Its destination's devices need longer than the link does, so its memory only fills the gaps.
  bool devices_first = false;
  // See Order::count_waits.
  bool overtaken = false;
  Duration owed{};
  bool overdue = false;
  uint32_t reservations_granted = 0;
  Time last_reserved{};
  uint32_t chunks_numbered = 0;
  // See Scheduler::watch_pause.
  Time paused_at = kNever;
  bool pause_is_behind = false;
  bool warmed_up = false;
  // See Pinger::watch_destinations. Since the destination last said that it could take the VM.
  uint32_t questions = 0;

  // What it will have sent by the end of its round.
  Bytes cost() const { return outflow.sent() + outflow.round_left(); }
  bool wants_clear_path(Time now) const { return now < outflow.demand().clear_path_until; }
  bool goes_last() const { return outflow.flooding() || outflow.demand().urgency == migration::Urgency::kFlooding; }
  bool uses(const Reservation& reservation) const {
    const migration::Demand& demand = outflow.demand();
    return reservation.held_by(serial) &&
           (demand.hold != migration::Hold::kShare || demand.urgency == migration::Urgency::kPaused);
  }
  bool has_ordinary_work() const {
    return outflow.demand().reservation_ticket == 0 && outflow.has_work(Outflow::Scope::kEverything);
  }
};

// In the order of `due`.
using Entries = std::vector<std::unique_ptr<Entry>>;

}  // namespace baton::transport
