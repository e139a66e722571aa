// How long a drain has left, and which bottleneck sets that time.
//
// A drain's bytes must pass three places: each host's link, each rack's uplink, and whatever all its hosts share. Each
// needs the bytes that are left behind it, over its rate, and the one that needs longest is the bottleneck. A rack's
// rate and the whole drain's are what they have lately carried. A host's is the most that it has lately reached, since
// one that sends less because of its neighbours speeds up when they finish; see `possible_rate`.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "control/reports.h"

namespace baton::control {

class DrainForecast {
 public:
  // What one of the drain's hosts has still to do.
  struct Work {
    // By the VMs' declared sizes.
    Bytes left;
    uint32_t moving = 0;
    uint32_t queued = 0;
  };

  DrainForecast(const Context& context, const Reports& reports, const Drain& drain);

  void add_host(const Host& host, const Work& work);
  // Zero pages are not sent, and dirty ones are sent again. Migrations so far show what that comes to.
  void add_progress(Bytes done, Bytes sent);
  void add_destination(const Host& host) { destinations_.insert(&host); }

  // Sets `seconds_left` and `bottleneck`, if there is anything to base them on.
  void write_to(v1::Drain& view) const;

 private:
  // A host, a rack, or the whole drain.
  struct Group {
    Work work;
    // What its hosts have lately sent, and the part of that from hosts which report each condition.
    Rate sent;
    Rate sent_while_idle;
    Rate sent_while_waiting_for_destinations;
    Rate sent_while_competing;
    // The same over a longer time.
    Rate usually_sent;
    // The most that it can be expected to carry from now on.
    Rate possible;
    // Its hosts that have VMs still to move, and those of them that have a migration now.
    uint32_t hosts_with_work = 0;
    uint32_t senders = 0;
    Duration longest_load{};

    void add(const Group& host);
    Rate expected() const;
    double seconds() const;
    bool mostly(Rate part) const { return part.bytes_per_s > sent.bytes_per_s / 2; }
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
  v1::Bottleneck likeliest_cause(const Slowest& slowest) const;
  Rate possible_rate(const Host& host, const Group& group) const;
  bool destinations_are_crowded() const;
  bool is_at_its_limit_of_migrations() const;

  const Context& context_;
  const Reports& reports_;
  const Drain& drain_;
  Time began_;
  std::vector<std::pair<const Host*, Group>> hosts_;
  // Of the fastest of them.
  Rate best_peak_;
  std::map<std::string, Group> racks_;
  Group all_;
  std::set<const Host*, ByName> destinations_;
  Bytes done_;
  Bytes sent_;
  // On a host that has sent everything once, and so waits on its devices and not on its link.
  Duration longest_last_load_{};
};

}  // namespace baton::control
