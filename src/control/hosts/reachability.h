// Records in the store which hosts are unreachable. It is slow to say so, since no VM then leaves or reaches them,
// and a host that cannot find a working controller is not lost.
#pragma once

#include <map>

#include "control/hosts/sessions.h"

namespace baton::control {

class Reachability : public Fleet::Listener {
 public:
  Reachability(Context& context, const Membership& membership, const Barrier& barrier, const Sessions& sessions);

  // Its session here began or ended.
  void on_session_changed(const Host& host);
  // Another controller has it as a guest.
  void on_vouched_for(const std::string& host);
  void on_shards_changed();
  // Callers are waiting for their handshakes, and have no names until then.
  void on_callers_held_back();

 private:
  struct Missing {
    Time since;
    Time last_missed_at = Time::min();
    // For how long it could have been welcomed since it was due, over all the breaks in reaching the store.
    Duration overdue{};
  };

  struct Doubt {
    // When to put the record right.
    Time due;
    Time since;
  };

  void on_host(const Host& host) override;
  Time latest_verdict_on(const Host& host);
  void suspect(const Host& host, Duration grace);
  void doubt(const Host& host, Time due);
  void review();
  // A host that was missed at this time or later may only be late. kNever if none may.
  Time excused_from() const;
  Duration longest_crowd_wait() const;
  void record(const Host& host, bool unreachable);
  Duration time_to_call_again() const;
  // Long enough for a host to notice that its controller is gone, try another that is too, and arrive.
  Duration time_to_find_us() const { return 2 * time_to_call_again() + 2s; }

  Context& context_;
  const Membership& membership_;
  const Barrier& barrier_;
  const Sessions& sessions_;
  // Those that this controller served when the controllers last changed.
  Names racks_;
  // Hosts whose record may be wrong.
  std::map<std::string, Doubt> doubts_;
  // Hosts that are recorded as up, and were not here when their racks were last ours.
  std::map<std::string, Missing> missing_;
  Time reviewed_at_;
  // A crowd that any host may have lost its place to lasts until then.
  Time crowd_until_ = Time::min();
  // By the second in which they were missed: until when known hosts are still returning.
  std::map<Time, Time> returning_;
  size_t writes_in_flight_ = 0;
  Alarm alarm_;
};

}  // namespace baton::control
