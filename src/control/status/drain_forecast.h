// How long a drain has left, and which bottleneck sets that time.
//
// A drain's bytes must pass three places: each host's link, each rack's uplink, and whatever all its hosts share. Each
// needs the bytes that are left behind it, over its rate, and the one that needs longest is the bottleneck. A rack's
// rate and the whole drain's are what they have lately carried. A host is expected to reach the rate of the fastest, as
// its neighbours finish. That is an assumption, since its own link may be slower. So the time is given only while the
// slowest host's measured rate bears it out.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control/hosts/reports.h"

namespace baton::control {

class DrainForecast {
 public:
  // What one of the drain's hosts has still to do.
  struct Work {
    // By the VMs' declared sizes.
    Bytes left;
    // When the host last said how much that is.
    Time reported_at;
    uint32_t moving = 0;
    uint32_t queued = 0;
    // Those of the moving VMs for which a device is loading, and how long the oldest such load has lasted so far.
    uint32_t loading = 0;
    Duration loading_for{};
    Duration longest_finished_load{};
  };

  DrainForecast(const Context& context, const Reports& reports, const Drain& drain);

  void add_host(const Host& host, const Work& work);
  // Zero pages are not sent, others shrink, and dirty ones are sent again. Migrations so far show what that comes to.
  void add_progress(Bytes done, Bytes sent);
  void add_destination(const Host& host) { destinations_.insert(&host); }

  // Sets whichever of `seconds_left` and `bottleneck` are known.
  void write_to(v1::Drain& view) const;

 private:
  // A host, a rack, or the whole drain.
  struct Group {
    Work work;
    // What its hosts have sent in the last few seconds and over a longer time, and the sum of their best rates.
    Rate sent;
    Rate usually_sent;
    Rate peak;
    // The most that it can be expected to carry from now on.
    Rate possible;
    // Its hosts that have VMs still to move; those that have a migration now; those that have one and little to send.
    uint32_t hosts_with_work = 0;
    uint32_t senders = 0;
    uint32_t idle_senders = 0;
    bool competing = false;

    void add(const Group& host);
    Rate expected() const;
    double seconds_at(Rate rate) const;
    double seconds() const { return possible.known() ? seconds_at(possible) : 0; }
    bool mostly_idle() const { return 2 * idle_senders > senders; }
  };
  struct Slowest {
    const Host* host = nullptr;
    Group of_host;
    std::string rack;
    Group of_rack;
    Group of_drain;
  };

  Slowest find_slowest() const;
  std::optional<v1::Bottleneck> operators_limit(const Slowest& slowest) const;
  std::optional<v1::Bottleneck> declared_capacity(const Slowest& slowest) const;
  static v1::Bottleneck loads_or_unknown(const Slowest& slowest);
  double seconds_for_bytes(const Slowest& slowest) const;
  bool rates_bear_out(double seconds, bool hosts_take_turns) const;
  bool destinations_are_crowded() const;
  bool is_at_its_limit_of_migrations() const;

  const Context& context_;
  const Reports& reports_;
  const Drain& drain_;
  Time began_;
  std::vector<std::pair<const Host*, Group>> hosts_;
  std::map<std::string, Group> racks_;
  Group all_;
  std::set<const Host*, ByName> destinations_;
  Bytes done_;
  Bytes sent_;
};

}  // namespace baton::control
