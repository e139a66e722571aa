// What a source knows of one destination, and of the path to it.
#pragma once

#include <map>

#include "migration/flow.h"
#include "transport/scheduling/path.h"
#include "transport/scheduling/return_queue.h"

namespace baton::transport {

struct Route {
  Path path;
  // Its peer understands peer::Chunk.number.
  bool takes_repeats = false;
  Time pinged_at{};
  // When the last ping that has been answered was sent.
  Time answered_ping_at{};
  // See Pinger::watch_destinations.
  Time next_question{};
  uint32_t unanswered_questions = 0;
  Time silence_ended_at{};
  // Its shortest round trip.
  Duration distance = Duration::max();
  ReturnQueue return_queue;
  // Of its destination's link.
  Rate share;
  // In all, and whether any was since the review before the last.
  Bytes retransmitted;
  Bytes duplicated;
  bool is_losing = false;
  // A pause was lost while its state was still on the way, so priority gains less here than it once did.
  bool failed_a_pause = false;
  // What it last carried with the whole bottleneck to itself.
  Rate reserved_rate;
  Time quiet_until{};
  // In the present pump: it is kept clear for a pause; how many attempts it serves; the most urgent of them; and
  // whether it is served as a slow route.
  bool kept_clear = false;
  uint32_t serving = 0;
  migration::Urgency urgency{};
  bool slow = false;

  bool is_busy() const { return serving > 0 && path.rate_is_settled(); }
  Duration queue() const { return path.round_trip() - std::min(distance, path.round_trip()); }
};

using Routes = std::map<LinkId, Route>;

// Whether a busy route's bottleneck is beyond the host's own link and its rack's uplink. A bottleneck has a queue, and
// one that is near the host also delays its other routes, and its heartbeats. Queues below `noise` cannot be seen.
bool is_limited_by_destination(const Route& route, const Routes& all, std::optional<Duration> queue_to_controller,
                               Duration noise);

}  // namespace baton::transport
