// Decides which of a host's attempts are served just now, and with which part of their state.
//
// It sends to only a few destinations at a time, and finishes some VMs early rather than all of them late, since state
// that waits gets dirty again.
#pragma once

#include "transport/scheduling/entry.h"

namespace baton::transport {

// What an attempt asks of the link just now.
struct Claim {
  Entry* entry = nullptr;
  migration::Urgency urgency{};
  Outflow::Scope scope{};
  // Its turn is a long way off.
  bool early = false;
  // If it is to feed slow devices: about how long they have yet to load.
  Duration load_left{};
};

class Order {
 public:
  // What is known of the host's link.
  struct Link {
    Rate rate;
    Rate best_rate;
    // How many destinations it takes to fill it, and what one that is not slow carries.
    size_t usual_routes = 1;
    Rate usual_route;
  };
  struct Choice {
    // The most urgent first.
    std::vector<Claim> claims;
    // How many paths they use that are not slow; at least 1.
    size_t routes = 1;
    bool holds_some_back = false;
  };

  Order(const Tuning& tuning, Routes& routes, const Entries& entries, const Reservation& reservation)
      : tuning_(tuning), routes_(routes), entries_(entries), reservation_(reservation) {}

  // Each pump calls these two in turn. The first marks the attempts that are overdue, which bears on reservations.
  void count_waits(Time now, const Link& link);
  Choice choose(Time now);
  // Its destinations, and not its own link, are what keeps the host from sending faster.
  bool has_room() const { return has_room_; }

 private:
  std::vector<Claim> claims(Time now);
  Rate slowest_load_rate() const;
  Duration load_that_outlasts_link(const Entry& entry, Bytes ahead, Rate if_unmeasured) const;
  size_t keep_those_to_serve(Time now, std::vector<Claim>& claims);
  bool pause_needs_workers(Time now, const Entry& entry) const;
  void note_who_is_overtaken(const std::vector<Claim>& chosen);

  const Tuning& tuning_;
  Routes& routes_;
  const Entries& entries_;
  const Reservation& reservation_;
  Link link_;
  Time waits_counted_at_{};
  bool has_room_ = false;
};

}  // namespace baton::transport
