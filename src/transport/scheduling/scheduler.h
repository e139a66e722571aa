// Shares a host's link among the attempts that leave it. It does no I/O of its own, and has no clock.
//
// Order says whom to serve, and each Path how much it may have in flight. This gives the paths their shares of the
// link, and fills them. Queues stay short (path.h), so control frames need no priority.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "hypervisor/hypervisor.h"
#include "transport/scheduling/contention.h"
#include "transport/scheduling/order.h"
#include "transport/scheduling/pinger.h"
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
  void ping(Time now, LinkId link) { pinger_.ping(now, link); }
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
  bool rate_is_settled() const { return meter_.settled(); }
  // Adds what the VM's path and its destination's devices are taking. See is_limited_by_destination for the queue.
  void report(Time now, const VmName& vm, std::optional<Duration> queue_to_controller,
              cluster::HostHeartbeat::VmReport& report);
  // It has yet to be added, or was held back at the last pump.
  bool is_waiting(const VmName& vm) const {
    const Entry* entry = find(vm);
    return !entry || entry->held_back;
  }
  bool is_idle(LinkId link) const { return routes_.at(link).path.in_flight().none(); }

 private:
  void insert(std::unique_ptr<Entry> entry);
  Entry* find(const VmName& vm) const;
  Entry* find(uint64_t serial) const;
  bool uses_reservation(const Entry& entry) const { return entry.uses(reservation_); }
  void tend_reservation(Time now);
  void review_contention(Time now);
  void warm_up(Time now, Entry& entry);
  Time tend_pauses(Time now);
  void watch_pause(Time now, Entry& entry) const;
  size_t usual_routes() const;
  Order::Link link_for_order() const;
  Rate part_of_destination(const Route& route) const;
  Rate due(Time now, const Claim& claim, size_t routes) const;
  void prepare(Time now, const Claim& claim, size_t routes);
  void serve(Time now, const Claim& claim);
  Time bulk_allowed_at() const { return std::max(cap_.open_at(), pace().known() ? paced_until_ : Time{}); }
  std::optional<Bytes> largest_pause(Time now, const Entry& entry) const;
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

  Routes routes_;
  Entries entries_;
  std::map<VmName, std::unique_ptr<Entry>> suspended_;
  uint64_t serials_ = 0;
  std::vector<VmName> stirred_;
  // On any link, since it last had none.
  Duration least_trip_ = Duration::max();
  // The most that any one path has carried.
  Rate best_path_;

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
  Order order_{tuning_, routes_, entries_, reservation_};
  Pinger pinger_{tuning_, peers_, routes_, entries_, stirred_};
};

}  // namespace baton::transport
