// What each host's migrations have sent lately. A single report covers too short a time to base a forecast on.
#pragma once

#include <string>
#include <unordered_map>

#include "base/units.h"
#include "baton/cluster.pb.h"

namespace baton::control {

class SendRates {
 public:
  struct Recent {
    // Over all the time, including any in which the host had no migration. So these add up across hosts.
    Rate mean;
    // The most that it has lately sent in about a second.
    Rate peak;
    // It had nothing to send for most of the time in which it had migrations.
    bool idle = false;
    // It has lately met a queue that may be other traffic's.
    bool competing = false;
  };

  // `memory` is how much time the figures mostly rest on.
  explicit SendRates(Duration memory) : memory_(memory) {}

  void on_traffic(Time now, const std::string& host, const cluster::Traffic& traffic);
  // The host has no migration just now.
  void on_rest(const std::string& host);
  // What has been heard so far was only a part.
  void forget() { senders_.clear(); }
  // The mean leaves out the time before `since`, when nothing was asked of the host.
  Recent of(const std::string& host, Time now, Time since) const;
  // When the hosts' reports began, or began again.
  Time busy_since() const { return busy_since_; }

 private:
  // Sums in which each contribution fades with its age.
  struct Sums {
    double bytes = 0;
    // Sent after its last report before a rest, or before its first after one, and so at no known rate.
    double bytes_around_rests = 0;
    double seconds = 0;
    double idle_seconds = 0;
    double competing_seconds = 0;

    void fade(double kept);
  };
  struct Sender {
    Sums sums;
    Time heard_at;
    bool resting = true;
    Bytes delivered;
    Rate peak;
    // Where the interval began that is being measured for the peak.
    Time interval_began;
    Bytes delivered_before_interval;
  };

  // The weight of the whole of a span that ends now, in seconds.
  double weight_of(Duration span) const;

  Duration memory_;
  std::unordered_map<std::string, Sender> senders_;
  // When any host last reported, and since when one always has.
  Time heard_at_{};
  Time busy_since_{};
};

}  // namespace baton::control
