// Pings a source's destinations: to time the paths to them, and to learn in good time that one is held up.
#pragma once

#include "transport/scheduling/entry.h"

namespace baton::transport {

class Pinger {
 public:
  // It adds to `stirred` the VMs whose destination has become held up, or is no longer.
  Pinger(const Tuning& tuning, Peers& peers, Routes& routes, const Entries& entries, std::vector<VmName>& stirred)
      : tuning_(tuning), peers_(peers), routes_(routes), entries_(entries), stirred_(stirred) {}

  void ping(Time now, LinkId link);
  // Both of these return when the next ping is due. The second sends those that the attempts ask for.
  Time ping_every(Time now, const Entry& entry, Duration period);
  Time advance(Time now) { return std::min({watch_queues(now), watch_destinations(now)}); }
  void on_pong(Time now, LinkId link, Time pinged_at, const peer::Ping& pong);
  // Call before sending chunks. A ping that leaves while the host has none in flight meets only other senders' queue.
  void probe_others_queue(Time now, LinkId link);
  // As such pings have lately found it, or else 0.
  Duration others_queue(Time now) const;
  static bool is_held_up(const Entry& entry) { return entry.questions >= kQuestionsToHoldUp; }

 private:
  // By default the first of these is then 100 ms old, or two round trips. A host that is only busy answers sooner.
  static constexpr uint32_t kQuestionsToHoldUp = 5;

  Time watch_queues(Time now);
  Time watch_destinations(Time now);
  void ask_destination(LinkId link);
  void on_destinations_answer(Time now, LinkId link, const peer::Ping& pong);

  const Tuning& tuning_;
  Peers& peers_;
  Routes& routes_;
  const Entries& entries_;
  std::vector<VmName>& stirred_;
  // The last such ping, and when one was last answered.
  LinkId probed_link_;
  Time probed_at_{};
  Time probe_answered_at_{};
  Duration others_queue_{};
};

}  // namespace baton::transport
