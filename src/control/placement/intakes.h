// Estimates how fast each host and each rack can receive, from what is declared and from what they have received.
//
// The most that a host has received is only a lower bound: it may never have been sent more. A full link shows in two
// ways together: the host's rate is steady, and its sources get far more through their other paths. Placement can
// afford to act on a lower bound. Redirection throws bytes away, and waits for that evidence.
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
  // A host counts as slow if another is this many times as fast. A tenant's flow alone can halve what a link gives.
  static constexpr double kSlowerBy = 3;

  // `rate` is what the host received since its last report. Returns whether it may have changed any width.
  bool on_report(const std::string& host, const std::string& rack, size_t hosts_in_rack, Rate rate);
  // `source` kept its path to the host busy, and got far less through it than through another path, which had `other`.
  void on_slow_path(const std::string& host, const std::string& source, Rate other);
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
  // The width is far below the best host's; and that is known to be the host's limit.
  bool looks_slow(double width) const { return kSlowerBy * width < best_width(); }
  bool is_slow(const std::string& host, const Declared& link) const;
  // The most that all hosts together have received.
  Rate fleet() const { return {fleet_.peak.rate}; }
  bool fleet_is_mostly_idle() const { return fleet_.latest < fleet_.peak.rate / 2; }

 private:
  struct Peak {
    double rate = 0;

    void raise(double sample, double fading);
    double share_of(const Peak& best) const;
  };
  struct SlowPath {
    Rate other;
    // In reports of the destination.
    uint32_t age = 0;
  };
  struct Gauge {
    double latest = 0;
    Peak peak;
    // How many reports in a row have shown a full link. The verdict holds until it clearly passes its peak.
    uint32_t reports_at_limit = 0;
    bool has_shown_its_limit = false;
    // By source.
    std::map<std::string, SlowPath> slow_paths;

    void weigh_evidence(double previous, uint32_t reports_needed);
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
  // Not divided.
  Peak busiest_rack_;
  Rate fastest_declared_;
};

}  // namespace baton::control
