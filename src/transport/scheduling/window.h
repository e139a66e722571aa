// The model from which a source's sending follows: how much may be in flight to one destination.
//
// The kernel's congestion control reacts to loss. Left to itself it would fill every queue on the way, and a pause has
// to cross those queues twice. So a window above it limits the queue that migrations add:
//
//   1. Once a second every host stops sending at the same moment, and pings. That measures the *idle round trip*:
//      distance, jitter and other traffic's queues, with nothing of any migration's in it.
//   2. Migrations may add a few milliseconds to it. That keeps the bottleneck busy, whatever its rate.
//   3. If other traffic keeps a queue there, migrations may add as much as the idle round trip again. A FIFO queue
//      serves each sender in proportion to what it has in flight, so they then get half of the bottleneck.
//   4. A host that gets less than its share may add more, and one that gets more than its share, less.
//
// Each acknowledged chunk moves the window toward the size at which the path's queue would be what it is allowed.
#pragma once

#include <array>
#include <optional>

#include "transport/tuning.h"

namespace baton::transport {

class IdleRoundTrip {
 public:
  // Of any ping; and of one that was sent while no host was sending state.
  void on_round_trip(Duration trip) { shortest_ = std::min(shortest_, trip); }
  // `checked`: it is known to be no longer than the kernel's own round trip.
  void on_probe(Duration trip, bool checked = false);

  bool known() const { return shortest_ != Duration::max(); }
  // It takes two probes, or one that is checked.
  bool probed() const { return values_.front() != Duration::zero(); }
  Duration shortest() const { return known() ? shortest_ : Duration{}; }
  Duration value() const { return std::max(shortest(), values_.front()); }
  // The part of it that is known to be a queue or jitter, since it comes and goes.
  Duration variation() const { return std::max(std::ranges::max(values_) - shortest(), Duration::zero()); }
  // What rule 2 allows, and what rule 3 allows beyond that.
  Duration short_queue(Duration slack) const;
  Duration competing_queue(Duration slack) const;

 private:
  void notice_longer_route();

  Duration shortest_ = Duration::max();
  int steady_probes_ = 0;
  // The last few probes, and what was made of each. The newest is first.
  std::array<Duration, 3> probes_{};
  std::array<Duration, 4> values_{};
  // The greatest variation so far. It fades.
  Duration seen_to_vary_{};
};

class Window {
 public:
  // A chunk's round trip, and what it was made of.
  struct Sample {
    Bytes bytes;
    Duration trip{};
    // In queues that migrations made on its way out; in the kernel, for its congestion control to let it go; and
    // otherwise in the two hosts, which includes waiting for a lost packet.
    Duration queued{};
    Duration unsent{};
    Duration in_hosts{};
    // The window was well filled when it was sent. Otherwise it says nothing of whether more would fit.
    bool saturated = false;
  };

  explicit Window(const Tuning& tuning);

  Bytes size() const { return Bytes{static_cast<uint64_t>(size_)}; }
  // It is still looking for the bottleneck.
  bool doubling() const;
  void resize(Bytes size);
  void on_sample(const Sample& sample, Duration allowed_queue);

 private:
  const Tuning& tuning_;
  double size_;
  // For how many round trips the path's queue has been next to empty.
  double empty_for_;
};

// Rule 4: the factor on the allowed queue for a host that gets `rate`, and should get `share`.
double priority_of(Rate rate, Rate share);
// The lowest still keeps an otherwise idle bottleneck busy.
inline constexpr double kLowestPriority = 0.4;
// For a paused VM, or one with a bandwidth reservation. It is above any other.
inline constexpr double kUrgentPriority = 2;
// And for a path that carries `rate`, so that paths which meet with equal priorities end up with equal rates.
double fairness_factor(Rate rate);

}  // namespace baton::transport
