// Shares a host's link among the attempts that leave it. It does no I/O of its own, and has no clock.
//
// It sends to only a few destinations at a time, and finishes some VMs early rather than all of them late, since
// state that waits gets dirty again. Queues stay short (window.h), so control frames need no priority.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "hypervisor/hypervisor.h"
#include "transport/scheduling/outflow.h"
#include "transport/scheduling/path.h"
#include "transport/scheduling/probes.h"
#include "transport/scheduling/reservation.h"
#include "transport/scheduling/traffic_meter.h"

namespace baton::transport {

class Scheduler {
 public:
  Scheduler(const Tuning& tuning, Peers& peers, hypervisor::Hypervisor& hypervisor);

  void add_link(LinkId link);
  // Removes its attempts too.
  void remove_link(LinkId link);
  // Attempts are served in the order in which they are `due`. Call at `precopying`.
  void add(const VmName& vm, AttemptNumber attempt, const v1::VmSpec& spec, LinkId link, Time due);
  void remove(const VmName& vm);
  // Sets an attempt aside while it has no link; and takes it up on a new one. False on a protocol error.
  void suspend(const VmName& vm);
  [[nodiscard]] bool resume(const VmName& vm, LinkId link, const peer::Resumed& resumed);
  // Null if the VM has not been added.
  Outflow* outflow(const VmName& vm);

  // False on a protocol error.
  [[nodiscard]] bool on_received(Time now, LinkId link, const peer::Received& received);
  void ping(Time now, LinkId link);
  void on_pong(Time now, LinkId link, Time pinged_at);
  void on_quiet(Time now, LinkId link, const peer::Quiet& quiet);
  // The last allowance holds until the next, however long that takes.
  void on_heartbeat(Time now, const cluster::ControllerHeartbeat& heartbeat);

  // Sends and reads whatever is due. Call after anything has changed, and at the time that it returns.
  Time pump(Time now, bool controller_listens);
  // How late the host has lately been in running the agent.
  void on_lateness(Time now, Duration lateness);
  // The VMs whose flow has changed in a way that their source should see, since the last call.
  std::vector<VmName> take_stirred() { return std::exchange(stirred_, {}); }
  migration::Flow describe(Time now, const VmName& vm);
  cluster::Traffic traffic(Time now) const;
  // See cluster::Traffic.
  uint64_t reservation() const { return reservation_.number(); }
  const cluster::Allowance& allowance() const { return allowance_; }
  // Of the path that last carried state; 0 if none has.
  Duration idle_round_trip() const { return last_path_ ? last_path_->idle().value() : Duration{}; }
  // While its link was busy.
  Rate rate() const;
  // Its destinations, and not its own link, are what keeps it from sending faster.
  bool has_room(Time now) const;
  // What the VM's path is carrying. Unknown unless that path is being served, and has been kept busy for a while.
  Rate path_rate(const VmName& vm) const;
  // It has yet to be added, or was held back at the last pump.
  bool is_waiting(const VmName& vm) const {
    const Entry* entry = find(vm);
    return !entry || entry->held_back;
  }
  // The same, of all that the link had to send.
  bool is_waiting(LinkId link) const { return routes_.at(link).waiting(); }

 private:
  struct Route {
    Path path;
    // It was found idle from end to end while attempts waited for it, so it is served beside the usual few.
    bool spare = false;
    uint32_t pings_with_room = 0;
    // A pause was lost while its state was still on the way, so priority gains less here than it once did.
    bool failed_a_pause = false;
    // What it last carried with the whole bottleneck to itself.
    Rate reserved_rate{};
    Time watch_at{};
    Time quiet_until{};
    // In the present pump: how many attempts it serves, the most urgent of them, and whether any is held back.
    uint32_t serving = 0;
    migration::Urgency urgency{};
    bool wanted = false;

    bool waiting() const { return wanted && serving == 0; }
  };

  struct Entry {
    uint64_t serial = 0;
    VmName vm;
    AttemptNumber attempt;
    LinkId link;
    Route* route = nullptr;
    Time due{};
    Outflow outflow;
    bool held_back = false;
    bool kept_quiet = false;
    // See count_waits.
    bool overtaken = false;
    Duration owed{};
    bool overdue = false;
    uint32_t reservations_granted = 0;
    Time last_reserved{};
    // See watch_pause.
    Time paused_at = kNever;
    bool pause_is_behind = false;

    bool has_ordinary_work() const {
      return outflow.demand().reservation_ticket == 0 && outflow.has_work(Outflow::Scope::kEverything);
    }
  };

  // What an attempt asks of the link just now.
  struct Claim {
    Entry* entry = nullptr;
    migration::Urgency urgency{};
    Outflow::Scope scope{};
    // Its turn is a long way off.
    bool early = false;
  };

  void insert(std::unique_ptr<Entry> entry);
  Entry* find(const VmName& vm) const;
  Entry* find(uint64_t serial) const;
  bool uses_reservation(const Entry& entry) const;
  void tend_reservation(Time now, bool controller_listens);
  Time tend_probes(Time now);
  Time watch_queues(Time now);
  void look_for_spare_routes(Time now);
  void weigh_spare_room(Time now, Route& route, Duration queueing);
  bool short_of_cpu() const { return late_share_ > 0.5; }
  void watch_pause(Time now, Entry& entry) const;
  void count_waits(Time now);
  void note_who_is_overtaken(const std::vector<Claim>& chosen);
  std::vector<Claim> claims();
  size_t usual_routes() const;
  size_t choose(Time now, std::vector<Claim>& claims);
  Path::Service service(const Claim& claim, size_t routes) const;
  void serve(Time now, const Claim& claim);
  void send(Entry& entry, Channel channel, peer::Frame frame, Path::Chunk chunk);
  Rate share() const { return {static_cast<double>(allowance_.share_bytes_per_s())}; }
  // Another host of its rack holds a reservation.
  bool gives_way() const { return allowance_.rack_reservation() != 0 && allowance_.reservation() == 0; }
  Rate link_rate() const;
  Rate ordinary_rate(const Route& route) const;

  const Tuning& tuning_;
  Peers& peers_;
  hypervisor::Hypervisor& hypervisor_;

  std::map<LinkId, Route> routes_;
  // In the order of `due`.
  std::vector<std::unique_ptr<Entry>> entries_;
  std::map<VmName, std::unique_ptr<Entry>> suspended_;
  uint64_t serials_ = 0;
  // Of the last several attempts.
  Bytes mean_state_size_;
  std::vector<VmName> stirred_;
  // The path that last carried state, as it then was.
  std::optional<Path> last_path_;

  // Of what was sent without a reservation.
  RateMeter meter_;
  TrafficMeter traffic_;
  cluster::Allowance allowance_;
  Cap cap_;
  Probes probes_;
  Reservation reservation_;
  Time waits_counted_at_{};

  // The share of the last second or so in which the host was running late.
  double late_share_ = 0;
  Time lateness_heard_at_{};

  Time widened_at_{};
  // In a row, on any waiting path.
  uint32_t pings_without_room_ = 0;
  size_t spare_routes_ = 0;
  Time look_for_spare_at_ = kNever;
};

}  // namespace baton::transport
