// Compares the queue that one route meets with those on the host's other ways out.
#include "transport/scheduling/route.h"

namespace baton::transport {
namespace {

// Routes that share one bottleneck differ by up to these factors: where TCP divides it, and where their windows do.
constexpr double kUnevenTcp = 2;
constexpr double kUnevenWindows = 3;
// A route's rate falls by less than this when other hosts join it on an uplink.
constexpr double kCollapse = 16;

}  // namespace

bool is_limited_by_destination(const Route& route, const Routes& all, std::optional<Duration> queue_to_controller,
                               Duration noise) {
  const Duration queue = route.queue() - route.path.return_queue();
  if (queue_to_controller && queue > *queue_to_controller + std::max(*queue_to_controller, noise)) return true;

  // Losses do not say where they happen. But what cuts the host's own way out so far also makes a queue there.
  const bool collapsed =
      route.is_losing && kCollapse * route.path.rate().bytes_per_s < route.path.best_rate().bytes_per_s;
  if (collapsed && queue_to_controller && *queue_to_controller < noise) return true;

  // Beside a much faster route, less of a queue shows it; or losses do, where switches' queues are too short to see.
  // That route may have met the host's queue since its first ping, so its queue counts from the host's least trip.
  return std::ranges::any_of(all, [&](const auto& each) {
    const Path& other = each.second.path;
    const double times_faster = each.second.is_busy() ? other.rate().bytes_per_s / route.path.rate().bytes_per_s : 0;
    const Duration its_queue = other.round_trip() - other.least_trip() - other.return_queue();
    return (times_faster > kUnevenTcp && route.is_losing) ||
           (times_faster > kUnevenWindows && queue > its_queue + noise / 2);
  });
}

}  // namespace baton::transport
