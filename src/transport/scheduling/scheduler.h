// Shares a host's link among the attempts that leave it. It does no I/O of its own, and has no clock.
//
// It sends to only a few destinations at a time, and finishes some VMs early rather than all of them late, since
// state that waits gets dirty again. Queues stay short (path.h), so control frames need no priority.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "hypervisor/hypervisor.h"
#include "transport/scheduling/contention.h"
#include "transport/scheduling/outflow.h"
#include "transport/scheduling/path.h"
#include "transport/scheduling/reservation.h"
#include "transport/scheduling/return_queue.h"
#include "transport/scheduling/traffic_meter.h"

namespace baton::transport {

class Scheduler {
 public:
  Scheduler(const Tuning& tuning, Peers& peers, hypervisor::Hypervisor& hypervisor);

  void add_link(Time now, LinkId link);
  void on_link_up(LinkId link, uint32_t version);
  // Removes its attempts too.
  void remove_link(LinkId link);
  // Attempts are served in the order in which they are `due`. Call at `precopying`.
  void add(const VmName& vm, AttemptNumber attempt, const v1::VmSpec& spec, LinkId link, Time due);
  // Of the attempt that was just added.
  void allow_compression(const VmName& vm);
  // For a new priority or deadline. It does nothing unless the VM is being sent.
  void set_due(const VmName& vm, Time due);
  void remove(const VmName& vm);
  // Sets an attempt aside while it has no link; and takes it up on a new one. False on a protocol error.
  void suspend(const VmName& vm);
  [[nodiscard]] bool resume(const VmName& vm, LinkId link, const peer::Resumed& resumed);
  // Null if the VM has not been added.
  Outflow* outflow(const VmName& vm);

  // False on a protocol error.
  [[nodiscard]] bool on_received(Time now, LinkId link, const peer::Received& received);
  void ping(Time now, LinkId link);
  void on_pong(Time now, LinkId link, Time pinged_at, const peer::Ping& pong);
  void on_quiet(Time now, LinkId link, const peer::Quiet& quiet);
  // The last allowance holds until the next, however long that takes. Only its cap falls, if the controller is lost.
  void on_heartbeat(Time now, const cluster::ControllerHeartbeat& heartbeat);

  // Sends and reads whatever is due. Call after anything has changed, and at the time that it returns.
  // `lateness`: how long the agent has lately had to wait for a processor.
  Time pump(Time now, bool controller_listens, Duration lateness);
  // The VMs whose flow has changed in a way that their source should see, since the last call.
  std::vector<VmName> take_stirred() { return std::exchange(stirred_, {}); }
  migration::Flow describe(Time now, const VmName& vm);
  cluster::Traffic traffic() const;
  bool has_tenants() const { return contention_.shares_its_link(); }
  // See cluster::Traffic.
  uint64_t reservation() const { return reservation_.number(); }
  const cluster::Allowance& allowance() const { return allowance_; }
  // While its link was busy.
  Rate rate() const;
  // What the VM's path is carrying. Unknown unless that path is being served, and has been kept busy for a while.
  Rate path_rate(const VmName& vm) const;
  // It has yet to be added, or was held back at the last pump.
  bool is_waiting(const VmName& vm) const {
    const Entry* entry = find(vm);
    return !entry || entry->held_back;
  }
  bool is_idle(LinkId link) const { return routes_.at(link).path.in_flight().none(); }

 private:
  struct Route {
    Path path;
    // Its peer understands peer::Chunk.number.
    bool takes_repeats = false;
    Time pinged_at{};
    // When the last ping that has been answered was sent.
    Time answered_ping_at{};
    // See watch_destinations.
    Time next_question{};
    uint32_t unanswered_questions = 0;
    Time silence_ended_at{};
    // Its shortest round trip.
    Duration distance = Duration::max();
    ReturnQueue return_queue;
    // Of its destination's link.
    Rate share;
    Bytes retransmitted;
    // A pause was lost while its state was still on the way, so priority gains less here than it once did.
    bool failed_a_pause = false;
    // What it last carried with the whole bottleneck to itself.
    Rate reserved_rate;
    Time quiet_until{};
    // In the present pump: it is kept clear for a pause; how many attempts it serves; the most urgent of them; and
    // whether it is served as a slow route.
    bool kept_clear = false;
    uint32_t serving = 0;
    migration::Urgency urgency{};
    bool slow = false;

    Duration queue() const { return path.round_trip() - std::min(distance, path.round_trip()); }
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
    bool was_held_back = false;
    bool kept_quiet = false;
    // See count_waits.
    bool overtaken = false;
    Duration owed{};
    bool overdue = false;
    uint32_t reservations_granted = 0;
    Time last_reserved{};
    uint32_t chunks_numbered = 0;
    // See watch_pause.
    Time paused_at = kNever;
    bool pause_is_behind = false;
    bool warmed_up = false;
    // See watch_destinations. Since the destination last said that it could take the VM.
    uint32_t questions = 0;

    // What it will have sent by the end of its round.
    Bytes cost() const { return outflow.sent() + outflow.round_left(); }
    bool wants_clear_path(Time now) const { return now < outflow.demand().clear_path_until; }
    bool goes_last() const { return outflow.flooding() || outflow.demand().urgency == migration::Urgency::kFlooding; }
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
    // If it is to feed slow devices: about how long they have yet to load.
    Duration load_left{};
  };

  void insert(std::unique_ptr<Entry> entry);
  Entry* find(const VmName& vm) const;
  Entry* find(uint64_t serial) const;
  bool uses_reservation(const Entry& entry) const;
  void tend_reservation(Time now);
  void review_contention(Time now);
  void warm_up(Time now, Entry& entry);
  Time tend_pauses(Time now);
  Time watch_queues(Time now);
  Time watch_destinations(Time now);
  void ask_destination(LinkId link);
  void on_destinations_answer(Time now, LinkId link, const peer::Ping& pong);
  Time ping_every(Time now, const Entry& entry, Duration period);
  void watch_pause(Time now, Entry& entry) const;
  void count_waits(Time now);
  void note_who_is_overtaken(const std::vector<Claim>& chosen);
  Rate slowest_load_rate() const;
  Duration load_that_outlasts_link(const Entry& entry, Bytes ahead, Rate if_unmeasured) const;
  std::vector<Claim> claims(Time now);
  size_t usual_routes() const;
  bool pause_needs_workers(Time now, const Entry& entry) const;
  size_t choose(Time now, std::vector<Claim>& claims);
  Rate part_of_destination(const Route& route) const;
  Rate due(Time now, const Claim& claim, size_t routes) const;
  void prepare(Time now, const Claim& claim, size_t routes);
  void serve(Time now, const Claim& claim);
  Time bulk_allowed_at() const { return std::max(cap_.open_at(), pace().known() ? paced_until_ : Time{}); }
  void pad(Time now, Entry& entry, Channel channel, Bytes bytes);
  void send(Entry& entry, Channel channel, peer::Frame frame, Path::Chunk chunk, Compressed payload = {});
  Rate share() const { return {static_cast<double>(allowance_.share_bytes_per_s())}; }
  bool rack_is_the_limit() const { return share().known() && share() < meter_.best(); }
  // Another host of its rack holds a reservation.
  bool gives_way() const {
    return controller_listens_ && allowance_.rack_reservation() != 0 && allowance_.reservation() == 0;
  }
  double weight() const { return allowance_.weight() > 0 ? allowance_.weight() : 1; }
  Rate pace() const;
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
  std::vector<VmName> stirred_;
  // On any link, since it last had none.
  Duration least_trip_ = Duration::max();
  // The most that any one path has carried.
  Rate best_path_;
  // Its destinations, and not its own link, are what keeps it from sending faster.
  bool has_room_ = false;

  // Of what was sent without a reservation.
  RateMeter meter_;
  // Its best rate when that last grew by much; and until when it is taken to be still growing.
  Rate best_before_;
  Time growing_until_{};
  TrafficMeter traffic_;
  cluster::Allowance allowance_;
  Cap cap_;
  Contention contention_;
  bool controller_listens_ = false;
  Duration lateness_{};
  Time paced_until_{};
  Reservation reservation_;
  Time waits_counted_at_{};
};

}  // namespace baton::transport
