// The controller's end of each host's stream (proto/baton/cluster.proto).
//
// A rack's hosts belong with one controller, but any may serve any host. One that serves a host of another's rack
// has it as a guest, and sends it home once that controller is known to be well.
#pragma once

#include <map>

#include "control/cluster/barrier.h"
#include "control/hosts/host_writes.h"
#include "control/hosts/standbys.h"
#include "control/hosts/unrecorded.h"
#include "control/revocations/revocation_list.h"

namespace baton::control {

// Heartbeats slow down as the fleet grows, so that their cost stays bounded.
struct Pulse {
  Duration heartbeat;
  Duration silence;
  // A host that has lost its controller waits up to this long, so that the others are not stampeded.
  Duration spread;
  // A host with nothing new to say sends only one heartbeat in this long.
  Duration idle;
  // How long the controller waits for it.
  Duration patience;

  // `busy`: for a host that is part of an attempt.
  static Pulse for_fleet(size_t hosts, bool busy = false);
};

class Sessions : public Fleet::Listener {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_attached(const Host& host) = 0;
    virtual void on_detached(const Host& host) = 0;
    virtual void on_heartbeat(const Host& host, const cluster::HostHeartbeat& heartbeat) = 0;
    // A host has synced its position.
    virtual void on_synced() = 0;
    virtual void on_agent_refused(const cluster::RefusedAgent& agent) = 0;
    virtual void on_beats(const Host& witness, const cluster::Beats& beats) = 0;
    virtual void on_storage_probed(const Host& host, const cluster::StorageProbe& answer) = 0;
    virtual void on_console_answer(const Host& host, const cluster::ConsoleCall& answer) = 0;
    // As CopyCheck::takes_on.
    virtual bool checks_storage(const Host& host, const v1::HostStorage& found, uint64_t registration) = 0;
    virtual cluster::StorageTerms storage_terms(const Host& host) const = 0;
    // As HostWrites::NextOwner.
    virtual const Host* next_owner(const cluster::VmRecord& record) const = 0;
    // As HostWrites::HasQuorum.
    virtual bool has_quorum() const = 0;
    // As in Machines.
    virtual const Host* latest_name_of(const cluster::Machine& machine) const = 0;
    // As in rollout/holds.h.
    virtual std::string rollout_hold(const Host& host) const = 0;
    virtual bool restore_hold_from(const cluster::Hello& hello) = 0;
    // Adds what the host should know about sharing the network.
    virtual void add_bandwidth(const Host& host, cluster::ControllerHeartbeat& heartbeat) = 0;
  };

  Sessions(Context& context, const Membership& membership, Barrier& barrier, Listener& listener);

  void on_message(SessionId id, const cluster::HostMessage& message);
  void on_lost(SessionId id);
  // Tells operators why the agent that sent it may not run as the host.
  void refuse(const cluster::Hello& hello, const Host& host, std::string_view why);
  void on_shards_changed();
  // This process was not running for a while, so its hosts' silence means nothing and their Hellos may be stale.
  void on_woken();
  // Ahead of its time, since there is news for it. Does nothing if the host is not attached here.
  void send_heartbeat(const std::string& host);
  // To the attached host whose name follows `last`, going round. Returns its name, or nothing if none is attached.
  std::string send_to_next(const std::string& last, cluster::ControllerMessage message);
  // For a host that is attached here. If it is of another make and cannot say, the answer is that nothing is wrong.
  void probe_storage(const cluster::StorageProbe& probe);
  // The same. Returns false if its agent would not answer.
  bool call_console(const cluster::ConsoleCall& call);

  bool attached(const std::string& host) const { return by_host_.contains(host); }
  // It is attached, and would have shown any rollback of what it had synced.
  bool remembers(const std::string& host) const;
  // It is attached, and has said that the records account for all its copies.
  bool lists_nothing(const std::string& host) const;
  // Whether it is attached, and has synced a position of that revision. If not, it is asked to.
  bool has_synced(const std::string& host, Revision revision);
  // It is attached, and has long left that request unanswered.
  bool fails_to_sync(const std::string& host) const;
  // Those that another controller might otherwise call unreachable.
  std::vector<std::string> hosts_to_vouch_for() const;
  size_t size() const { return by_host_.size(); }
  size_t standbys() const { return standbys_.size(); }
  bool takes_standbys() const { return standbys_.has_room(sessions_.size()); }

 private:
  struct Session {
    Session(Sessions& sessions, SessionId id);
    bool owes_sync() const { return synced < asked_to_sync; }

    const SessionId id;
    cluster::Hello hello;
    // Null until it is welcomed.
    const Host* host = nullptr;
    // It has been sent a Challenge, and has not answered.
    bool challenged = false;
    // What its host has seen of the store is not of this generation.
    bool outdated = false;
    // Its host has lost no position since a rollback was last ruled out.
    bool remembers = false;
    // Its host's latest list had no copies.
    bool lists_nothing = false;
    // Of the positions that it was last asked to sync, and that it has.
    Revision asked_to_sync = 0;
    Revision synced = 0;
    // While it owes a sync: since when it has given none.
    Time owing_since;
    // Of the position that it was last sent.
    Revision shown = 0;
    RunNumber run;
    Pulse pulse;
    Time heard;
    // For ControllerHeartbeat.echo_us: how far its host's clock is ahead, less a trip. It wraps around.
    std::optional<uint64_t> clock_offset_us;
    Time next_look_at_storage = Time::min();
    Alarm alarm;
    size_t writes_in_flight = 0;
    cluster::Records unsent;
    // One of those gives the host an attempt to send.
    bool needs_cap = false;
    // As the host was last told.
    std::string cordon;
    std::string rollout_hold;
    v1::HostStorage storage;
  };

  void on_host(const Host& host) override;
  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void on_drain(const Drain& drain) override;
  void on_quorum() override;
  void on_rollout_step(const Host& host) override;
  void send_soon(const std::string& host, const std::string& vm, const cluster::VmRecord* record, Revision revision);

  void follow_levels(Session& session, const cluster::HostHeartbeat& heartbeat);
  void on_synced(Session& session, uint64_t revision);
  void on_storage_found(Session& session, const v1::HostStorage& found, uint64_t registration);
  void follow_storage(const Host& host);
  void ask_empty_host_for_its_storage(Session& session);
  void on_hello(SessionId id, const cluster::Hello& hello);
  // Carries on with the session once the mirror is fresh.
  void admit_when_fresh(SessionId id, bool may_register);
  void check_position(Session& session, bool may_register);
  void admit(Session& session, bool may_register);
  // Whether its agent has shown that it may replace the host's latest run. If not, the agent is told.
  bool may_replace(Session& session, const Host& host);
  void on_message_before_welcome(Session& session, const cluster::HostMessage& message);
  void answer_fence_question(Session& session, const cluster::HostRun& run);
  void relay_write(Session& session, const cluster::HostMessage& message);
  // Whether the host's fence lets any machine have its name.
  // Tells the agent too, for a reason that it does not know by itself.
  void refuse(const Session& session, const Host& host, std::string_view why);
  bool is_name_free(const Host& host) const;
  void welcome(Session& session, const Host& host);
  HostWrites::Done relay_to(Session& session);
  void on_pulse(Session& session);
  void announce_cordon(Session& session);
  void send(Session& session, cluster::ControllerMessage message);
  void send_heartbeat(Session& session);
  void send_orders_to_end(Session& session);
  void send_records();
  void send_cap(Session& session);
  void send_guests_home();
  bool has_lost_store(Duration at_least) const;
  // To its rack's controller, or `anywhere` but here. Returns false if it stays.
  bool redirect(Session& session, bool anywhere);
  void close(Session& session);
  Session* session(SessionId id);
  Session* session_of(const std::string& host);

  Context& context_;
  const Membership& membership_;
  Barrier& barrier_;
  Listener& listener_;
  HostWrites writes_;
  UnrecordedLists unrecorded_;
  Standbys standbys_{context_, membership_};
  LostRevocations lost_revocations_{context_};
  std::map<SessionId, Session> sessions_;
  std::map<std::string, Session*> by_host_;
  Names guests_;
  // Those that the log has named as unable to prove a rollback.
  Names dissenters_;
  // The ids of those that any host has had.
  Names storages_;
  std::string last_looked_at_;
  // When each host was last sent elsewhere. If it comes straight back, it cannot get there.
  std::map<std::string, Time> redirected_;
  std::vector<SessionId> with_unsent_;
  // From the quorum's record, as hosts were last told of it.
  uint64_t confirmed_ = 0;
  Revision witnessed_ = 0;
  Time hellos_from_ = Time::min();
  Time last_healthy_;
  size_t live_controllers_ = 0;
  // The hosts of a controller that was lost, or has restarted, may still be calling until then.
  Time takeover_until_ = Time::min();
  Alarm flush_;
  Alarm rebalance_;
};

}  // namespace baton::control
