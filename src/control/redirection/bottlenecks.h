// Finds the destinations that cannot receive any faster, and how fast that is.
//
// A host that receives slowly may only be sent to slowly. So its ingress rate is taken for its capacity only while its
// sources report that their bottleneck is at its end (transport/scheduling/route.h says how they know).
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "base/units.h"

namespace baton::control {

class Bottlenecks {
 public:
  struct Finding {
    // The mean of its reports, and the highest.
    Rate rate;
    Rate highest;
    // When the reports that show it began.
    Time since;
  };

  // A source is limited by this host.
  void on_limited(Time now, const std::string& host);
  // Returns a finding if sources have been limited by the host for most of the last `patience`.
  std::optional<Finding> on_ingress(Time now, const std::string& host, Rate rate, Duration patience);
  // The host's latest ingress rate, if a source is limited by it just now.
  std::optional<Rate> rate_if_limiting(Time now, const std::string& host) const;

 private:
  struct Sample {
    // It covers the time from this until the next sample's.
    Time from;
    Rate rate;
    bool limited = false;
  };
  struct Destination {
    Time limited_at;
    Time heard_at;
    // Oldest first.
    std::deque<Sample> samples;
  };

  // Only those that have lately limited a source.
  std::map<std::string, Destination> destinations_;
};

}  // namespace baton::control
