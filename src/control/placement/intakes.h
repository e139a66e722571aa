// Estimates how fast each host and each rack can receive, from what is declared and from what they have received.
//
// The most that a host has received is only a lower bound: it may never have been sent more. Placement can afford to
// act on that. Redirection throws bytes away, and needs more evidence (redirection/bottlenecks.h).
#pragma once

#include <map>
#include <string>

#include "base/units.h"

namespace baton::control {

class Intakes {
 public:
  // What operators, or a host itself, have said of a link or an uplink, as rates of state. Either may be unknown.
  struct Declared {
    Rate capacity;
    Rate cap;
  };

  // `rate` is what the host received since its last report. Returns whether it may have changed any width.
  bool on_report(const std::string& host, const std::string& rack, size_t hosts_in_rack, Rate rate);
  // The host's link has been found to take no more than this, whatever is declared or it once took. An unknown rate
  // ends that.
  void set_measured_capacity(const std::string& host, Rate capacity) { hosts_[host].capacity = capacity; }
  // It has no host left.
  void forget_rack(const std::string& rack) { racks_.erase(rack); }
  // Returns whether the unit of widths has changed.
  bool on_declared_link(Rate capacity);

  // A width is a rate in multiples of this. It is unknown until some link has been declared or measured.
  Rate unit() const { return fastest_declared_.known() ? fastest_declared_ : Rate{best_host_.rate}; }
  // What is neither declared nor measured is taken to be as good as the best that has been measured.
  double host_width(const std::string& host, const Declared& link) const;
  // `links` is the sum of its hosts' widths.
  double rack_width(const std::string& rack, size_t hosts_in_rack, double links, const Declared& uplink) const;
  // The width is far below the best host's.
  bool looks_slow(double width) const { return 3 * width < best_width(); }
  // The most that the host has received.
  Rate peak(const std::string& host) const;
  // The rate at which hosts have lately received, in a mean over their bytes. So it falls under a load that slows all
  // of them, but hardly for hosts that get little. It is scaled up if a link is declared to be faster than any has
  // been.
  Rate usual() const;
  // The most that all hosts together have received.
  Rate fleet() const { return {fleet_.peak.rate}; }

 private:
  struct Peak {
    double rate = 0;

    void raise(double sample, double fading);
    double share_of(const Peak& best) const;
  };
  struct Gauge {
    double latest = 0;
    Peak peak;
    // Of a host. See set_measured_capacity.
    Rate capacity;
  };

  double width_of(Rate rate) const { return rate.bytes_per_s / unit().bytes_per_s; }
  double best_width() const { return best_host_.rate > 0 ? width_of({best_host_.rate}) : 1; }
  double capped(double width, Rate cap) const;

  std::map<std::string, Gauge> hosts_;
  // Peaks here are divided by the rack's assumed width.
  std::map<std::string, Gauge> racks_;
  Gauge fleet_;
  Peak best_host_;
  Peak best_rack_;
  // See usual(). The second is the sum of the reports that are in that mean.
  double mean_report_ = 0;
  double weight_of_mean_ = 0;
  Rate fastest_declared_;
};

}  // namespace baton::control
