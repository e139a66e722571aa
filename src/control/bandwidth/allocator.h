// Divides each rack's bandwidth among the hosts that send from it: shares, operators' caps and reservations.
//
// This decides only who should get how much. Hosts find out for themselves how much there is
// (transport/scheduling/path.h), so a wrong or missing allowance costs time and nothing else.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "control/state/context.h"

namespace baton::control {

class Sessions;

// One party to the division of a rate.
struct RateClaim {
  double weight = 1;
  // More than this would go unused.
  Rate demand;
};

// Weighted max-min fairness. What is left once every demand is met is divided by weight too.
std::vector<Rate> divide(Rate total, std::span<const RateClaim> claims);
// What a host could use, going by what it last sent. It leaves room for that to grow.
Rate demand_of(const cluster::Traffic& traffic);
// For a host's part of a cap, which unlike a share it cannot exceed.
double weight_under_a_cap(double weight, const cluster::Traffic& traffic);
// The state that fits a capacity or a cap, which count packets' headers too.
Rate payload_of(Rate on_the_wire);

class BandwidthAllocator {
 public:
  // `tell` is called when a host should hear of its allowance.
  BandwidthAllocator(Context& context, const Sessions& sessions, std::function<void(const std::string& host)> tell);

  // These two are for the hosts that are attached to this controller.
  void on_heartbeat(const Host& host, const cluster::HostHeartbeat& heartbeat);
  void on_detached(const Host& host);
  // From the planner. It lapses unless it is set again.
  void on_weight(const cluster::Gossip::Weight& weight);
  // Those that are sending hear of it at once. Any other hears with its next attempt.
  void on_caps_changed() { caps_changed_.ring_soon(); }

  cluster::Allowance allowance(const Host& host) const;

 private:
  struct Sender {
    const Host* host = nullptr;
    Time sending_since;
    cluster::Traffic traffic;
    Time heard_at;
    // When it asked for the reservation in `traffic`, and was granted it.
    Time asked_at;
    Time granted_at;
    // As it was last told.
    cluster::Allowance allowance;
  };
  // The part of a rack's cap that a host may go on using, until it must have noticed that it has no controller.
  struct LostPart {
    Rate cap;
    Time lapses_at;
  };
  struct Rack {
    std::map<std::string, LostPart> lost_parts;
    std::map<std::string, Sender> senders;
    // What they have delivered since the last tick, and the mean rate of that.
    Bytes delivered;
    Rate mean;
    // The most that its hosts have lately sent together.
    Rate peak;
    // How many it has been granted.
    uint64_t reservations = 0;
  };
  struct DrainPart {
    float weight = 1;
    Rate cap;
    Time lapses_at;
    // See Gossip.Weight.
    Revision as_of = 0;
  };

  void forget_sender(Rack& rack, const std::string& host);
  void apply_caps();
  void tick();
  void allocate(const std::string& name, Rack& rack);
  std::vector<Rate> grant_reservations(const std::vector<Sender*>& senders, Rack& rack, Rate capacity) const;
  DrainPart drain_part(const Host& host) const;
  size_t hosts_making_room_for(const Drain& drain) const;
  Rate own_cap(const Host& host) const;
  Rate equal_part_of_cap(const std::string& rack) const;
  Rate local_part_of_cap(const std::string& name, const Rack& rack) const;
  void update(Sender& sender, const cluster::Allowance& allowance);

  Context& context_;
  const Sessions& sessions_;
  std::function<void(const std::string& host)> tell_;
  // Those that have a sender.
  std::map<std::string, Rack> racks_;
  std::map<std::string, DrainPart> drain_parts_;
  // By drain. Counting them visits every migration, so it is done only when needed, and once for each tick.
  mutable std::map<std::string, Names> room_makers_;
  mutable Time room_makers_stale_at_{};
  Alarm tick_;
  Alarm caps_changed_;
};

}  // namespace baton::control
