// Learns how fast each host and each rack can receive, from the most that it has been seen to.
//
// That is too low for one that was never kept busy. The mistake is cheap: it is given less, and whatever it is given
// instead goes to one that has shown that it can take it.
#pragma once

#include <map>
#include <string>

#include "base/units.h"

namespace baton::control {

class Intakes {
 public:
  // `rate` is what the host received since its last report. Returns whether it may have changed any width.
  bool on_report(const std::string& host, const std::string& rack, size_t hosts_in_rack, Rate rate);

  // Both are in proportion to capacity. What has not been measured is taken to be as good as the best that has.
  double host_width(const std::string& host) const;
  double rack_width(const std::string& rack, size_t hosts_in_rack) const;
  // It has come near its peak several times without passing it, so that is probably its limit.
  bool has_shown_its_limit(const std::string& host) const;
  // The most that all hosts together have received.
  Rate fleet() const { return {fleet_.peak.rate}; }
  // What a host of width 1 can receive.
  Rate best_host() const { return {best_host_.rate}; }

 private:
  struct Peak {
    double rate = 0;

    void raise(double sample, double fading);
    double share_of(const Peak& best) const;
  };
  struct Gauge {
    double latest = 0;
    Peak peak;
    uint32_t reports_near_peak = 0;
  };

  std::map<std::string, Gauge> hosts_;
  // Peaks here are divided by the rack's assumed width.
  std::map<std::string, Gauge> racks_;
  Gauge fleet_;
  Peak best_host_;
  Peak best_rack_;
};

}  // namespace baton::control
