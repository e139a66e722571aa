// Chooses a host for a VM, from an index that is kept as the fleet changes.
//
// The load of a rack or a host is how long the bytes that are on their way to it will take. Balancing that keeps
// every link busy, and has them all finish together.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "control/hosts/reports.h"
#include "control/placement/clearing.h"
#include "control/placement/host_failures.h"
#include "control/placement/intakes.h"
#include "control/placement/pools/pool_loads.h"
#include "control/placement/reserves.h"

namespace baton::control {

// Names the room that one write has taken.
struct HoldId {
  std::string vm;
  uint64_t serial = 0;

  auto operator<=>(const HoldId&) const = default;
};

class Placement : public Fleet::Listener {
 public:
  struct Choice {
    const Host* host = nullptr;
    // With no host: why. REASON_NONE means that room may yet be freed, or an unreachable host return.
    v1::Reason reason = v1::REASON_NONE;
    // No host that the VM fits is in less doubt.
    HostFailures::Doubts doubts;

    bool is_sound() const { return host && !doubts.avoided; }
    bool is_untried() const { return host && !doubts.tried; }
  };
  using Unplaced = std::vector<std::pair<const Vm*, v1::Failure>>;

  // Takes room as hold() does, for as long as it lives. It leaves no trace, so the same choices can be made again.
  class Trial {
   public:
    explicit Trial(Placement& placement) : placement_(placement) {}
    Trial(const Trial&) = delete;
    Trial& operator=(const Trial&) = delete;
    ~Trial();

    void take(const Host& host, const Resources& resources);
    void give(const Host& host, const Resources& resources) { take(host, Resources{} - resources); }

   private:
    // With the values of `chosen` from before it.
    struct Taken {
      HoldId hold;
      const Host* host = nullptr;
      uint64_t host_chosen = 0;
      uint64_t rack_chosen = 0;
    };

    Placement& placement_;
    std::vector<Taken> taken_;
  };

  // Room on a host that has been unreachable for longer is not waited for. A slow reboot takes less.
  static constexpr Duration kLongestAbsence = 30min;

  Placement(Fleet& fleet, const ClusterClock& clock, const Reports& reports);

  void give_up_on_absent_hosts(const ClusterClock& clock);
  // After `reports` has heard it.
  void on_heartbeat(const Host& host, const cluster::HostHeartbeat& heartbeat);

  Choice choose(const Wish& wish) const;
  // The same verdict, on one host.
  Choice consider(const Host& host, const Need& need) const;
  // On a host that is up: now, or once the migrations that are under way have ended.
  bool may_have_room(const Wish& wish) const;
  // One that is up, and will have room if the migrations that are under way succeed. Otherwise null.
  const Host* host_with_room_on_its_way(const Wish& wish) const;
  // For a VM that choose() gave no host: the moves that would make room, unless room is on its way already.
  std::optional<Clearing> clearing_for(const Wish& wish) const;
  // Why choose() or consider() gave no host.
  v1::Failure explain(const Wish& wish) const;
  v1::Failure explain(const Host& host, const Need& need) const;
  // If no host can take the VM now: an unreachable one that may. Otherwise null.
  const Host* absent_host_for(const Wish& wish) const;
  // Whatever their sizes.
  bool has_room_for_two_vms(const Host& host) const;
  const HostFailures& failures() const { return failures_; }
  // See Intakes.
  void set_measured_capacity(const Host& host, Rate capacity);
  Rate usual_ingress() const { return intakes_.usual(); }
  Rate peak_ingress(const Host& host) const { return intakes_.peak(host.name); }
  Rate ingress_capacity(const Host& host) const { return {intakes_.unit().bytes_per_s * width(host)}; }
  Bytes incoming(const Host& host) const { return seats_.at(&host).incoming; }
  double width(const Host& host) const { return seats_.at(&host).width; }
  // It has hardly any VMs on their way to it, or will have them all within `lead`.
  bool is_running_dry(const Host& host, Duration lead) const;

  // Each of these times is zero until some link has been declared or measured.
  // For what is on its way to the host, and `more`.
  Duration time_to_receive(const Host& host, Bytes more) const;
  // For what the source's open attempts have yet to send, if its destinations keep up.
  Duration time_to_send(const Host& source) const;
  Duration time_if_sent_alone(const Host& source, const Host& destination, Bytes size) const;
  Duration time_if_sent_last(const Host& source, const Host& destination, Bytes size) const;
  // The least that the running drains can still take.
  Duration time_left_in_drains() const { return time_left_in_drains_; }

  // What there is of one kind of host.
  struct Rest {
    size_t hosts = 0;
    size_t free_slots = 0;
  };
  using Rests = std::map<const Offer*, Rest, RoomIndex::ByOffer>;
  // Some of the hosts that take VMs. It holds until the fleet next changes.
  struct Subset {
    RoomIndex rooms;
    Rests rests;
  };
  struct Rehearsal {
    Unplaced unplaced;
    // The hosts that the other VMs would go to, or that would make room for them.
    Names counted_on;
  };
  std::unique_ptr<const Subset> subset(const Names& hosts) const;
  // Finds hosts for the VMs of these hosts, and for those `landing` on them, as a drain of them would.
  Rehearsal rehearse(const Names& hosts, const Names& landing, const Subset* among = nullptr) const;

  // Takes room until the mirror shows the VM there, or until it is released. Each write has its own, since two calls
  // may be creating a VM of one name.
  [[nodiscard]] HoldId hold(const std::string& vm, const Host& host, const Resources& resources, Bytes incoming,
                            const Host* source);
  void release(const HoldId& id);
  // Takes room that may not be free yet. Once it is, choose() gives it to that VM.
  HoldId keep_room(const Vm& vm, const Host& host);
  // Takes room for no VM in particular, until it is released.
  [[nodiscard]] HoldId set_aside(const Host& host, const Resources& resources) { return take("", {&host, resources}); }
  void stop_keeping_room(const std::string& vm);
  bool is_room_kept_for(const Wish& wish) const { return kept_for(wish) != nullptr; }
  bool holds_room_for(const std::string& vm) const;
  bool holds_room_on(const Host& host) const { return seats_.at(&host).held.slots > 0; }
  // Its host takes VMs, and has that room now.
  bool is_free(const HoldId& id) const;
  // Nothing for a host that takes no VMs.
  Resources free_on(const Host& host) const;
  // The same, if the migrations that are under way succeed.
  Resources expected_on(const Host& host) const;
  // Until this returns, those two say what the host had.
  std::function<void(const Host&)> before_room_changes = [](const Host&) {};
  std::function<void(const HoldId&)> on_release = [](const HoldId&) {};
  // The host's room may have changed.
  std::function<void(const Host&)> on_recount = [](const Host&) {};
  // Only such a VM is moved to make room for another.
  IsFreeToMove is_free_to_move = [](const Vm&) { return true; };
  // The VMs that drains have yet to place. Room that they cannot do without is kept for them.
  Demand& waiting() { return reserves_.waiting; }
  // What a draining host's open attempts have yet to send.
  void set_unsent(const Host& source, Bytes bytes) { seats_[&source].unsent = bytes; }
  // All that each draining host has yet to send. This also catches up with changes to declared capacities.
  void set_bytes_left(std::span<const std::pair<const Host*, Bytes>> sources);

 private:
  // A source sends to about three attempts at a time, so the next should differ from the last two.
  static constexpr size_t kDestinationsRemembered = 2;

  struct Seat;

  // These three are compared member by member, and the lowest is best. `chosen` rises with each choice.
  struct HostRank {
    double load = 0;
    int64_t slots_taken = 0;
    uint64_t chosen = 0;
    std::string name;
    const Seat* seat = nullptr;

    auto operator<=>(const HostRank&) const = default;
  };
  struct RackRank {
    double load = 0;
    uint64_t chosen = 0;
    std::string name;

    auto operator<=>(const RackRank&) const = default;
  };
  struct Cost {
    bool legacy_again = false;
    HostFailures::Doubts doubts;
    bool kept_for_others = false;
    double loss_to_waiting = 0;
    Maintenance maintenance = Maintenance::kNone;
    bool legacy = false;
    // These three only for a VM that has no bytes to send. It takes the host whose free devices it fits best.
    bool wastes_a_rare_host = false;
    double loss_to_others = 0;
    int64_t devices_left = 0;
    // With the VM added.
    double rack_load = 0;
    double host_load = 0;

    auto operator<=>(const Cost&) const = default;
  };

  // Hosts that offer the same.
  struct Kind {
    const Offer* offer = nullptr;
    // Those that are not cordoned, and those that are. Neither counts fenced ones.
    size_t hosts = 0;
    size_t cordoned = 0;
    size_t free_slots = 0;
    // Only hosts that have a slot to give now.
    std::map<std::string, std::set<HostRank>> racks;
    std::set<RackRank> rack_order;
  };
  struct Rack {
    size_t hosts = 0;
    Bytes incoming;
    uint64_t chosen = 0;
    // The sum of its hosts' widths.
    double links = 0;
    double width = 1;
    RackRank rank;
  };
  // A host as it was last counted.
  struct Seat {
    Kind* kind = nullptr;
    std::string rack;
    // Of the host's record, from which `kind` and `limits` come.
    Revision revision = 0;
    Resources limits;
    PoolLoads::OfHost load;
    Room room;
    bool cordoned = false;
    // 0 unless it takes VMs now.
    size_t free_slots = 0;
    bool long_absent = false;
    Bytes incoming;
    double width = 1;
    HostRank rank;
    // Of its VMs that are to make room for another, and have no attempt yet.
    Resources queued_aside;
    Resources held;
    Bytes held_bytes;
    uint64_t chosen = 0;
    size_t reports_passed_over = 0;
    size_t rates_reported = 0;
    // As a source: see set_unsent.
    Bytes unsent;
    // Where its latest VMs were sent, newest last.
    std::vector<const Host*> sent_to;
    size_t vms_sent = 0;

    // If every VM that may give its room up does so.
    Room at_best() const { return {room.host, room.offer, room.free + room.host->unsettled + held + queued_aside}; }
  };
  struct Hold {
    const Host* host;
    Resources resources;
    Bytes incoming;
  };
  struct Candidate {
    const Host* host = nullptr;
    Cost cost;
    // Not 0: the host is so slow that the VM would arrive after the rest of the drain, as if it had this load.
    double late_load = 0;
    double loss_to_others = 0;

    // The search should look further.
    bool is_poor() const {
      return !host || cost.doubts.any() || cost.loss_to_waiting > 0 || loss_to_others > 0 || cost.devices_left > 0;
    }
    bool is_as_harmless_as(const Candidate& other) const {
      return host && !cost.doubts.any() && cost.loss_to_waiting <= other.cost.loss_to_waiting &&
             loss_to_others <= other.loss_to_others;
    }
    void keep_better(const Candidate& other) {
      if (other.host && (!host || other.cost < cost)) *this = other;
    }
  };

  struct Search : Wish {
    std::vector<Reserves::Shortage> shortages;
  };

  void on_host(const Host& host) override { on_host_load(host); }
  void on_host_load(const Host& host) override;
  void on_migration(const Migration& migration) override;
  void on_migration_expired(const std::string& /*name*/) override { clearings_ = {}; }
  void on_caught_up() override;
  void on_bandwidth() override { widths_are_stale_ = true; }
  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void on_report_about(const Host& host);
  HoldId take(const std::string& vm, const Hold& hold);
  void remember_destination(const Host& source, const Host& host);
  // Null for no host, or one that has not been counted.
  const Seat* seat_of(const Host* host) const;
  void recount(const Host& host);
  Bytes bytes_on_their_way(const Host& host) const;
  void count(const Seat& seat, bool present);
  void index_room(const Seat& seat);
  Kind& kind_of(const Host& host, Maintenance maintenance);

  Candidate best_of_kind(const Kind& kind, const Search& wish) const;
  Candidate best_in_rack(const std::set<HostRank>& hosts, const Search& wish, int& patience) const;
  Candidate assess(const Seat& seat, const Search& wish) const;
  Candidate with_rack_load(Candidate candidate, const Search& wish) const;
  double late_load(const Seat& seat, const Wish& wish) const;
  Duration time_for(Bytes bytes, double width) const;
  Duration time_to_send(const Host& source, Bytes bytes) const;
  const Host* neighbour_as_good_as(const Candidate& best, const Search& wish) const;
  const Host* next_in_run(const Candidate& best, const Search& wish) const;
  const Hold* kept_for(const Wish& wish) const;
  bool has_a_rare_model(const Kind& kind, const Names& besides) const;
  bool kept_for_others(const Kind& kind, const Need& need) const;
  bool awaits_a_rival(const Wish& wish) const;
  v1::Reason why_nowhere(const Wish& wish) const;
  const std::vector<const Host*>& recent_destinations(const Wish& wish) const;

  const Fleet& fleet_;
  const Reports& reports_;
  Intakes intakes_;
  HostFailures failures_;
  std::map<Offer, Kind> kinds_;
  std::map<std::string, Rack> racks_;
  std::unordered_map<const Host*, Seat> seats_;
  // The hosts that take VMs now; those that would, but for a cordon; and those that may have more room by themselves,
  // with all that they may have. The last has those of them that are up, with what they will have if all goes well.
  RoomIndex open_;
  RoomIndex cordoned_;
  RoomIndex awaited_;
  RoomIndex expected_;
  std::map<HoldId, Hold> holds_;
  // By VM.
  std::map<std::string, HoldId> kept_;
  Reserves reserves_;
  PoolLoads pool_loads_;
  mutable ClearingSearch clearings_;
  Duration time_left_in_drains_{};
  // Each host's load, if all that those drains have left were spread evenly.
  double fair_load_ = 0;
  // Many attempts are being opened.
  Time rush_until_{};
  // The most that any host has sent.
  Rate fastest_source_;
  bool has_counted_all_ = false;
  bool widths_are_stale_ = false;
  uint64_t choices_ = 0;
};

}  // namespace baton::control
