// Everything that a controller touches. baton-controller and the simulator each supply their own.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/units.h"
#include "baton/control.pb.h"
#include "store/store.h"

namespace baton::control {

// One host's stream. Never reused while a controller runs.
using SessionId = Id<struct SessionTag, uint64_t>;

// The controller has one thread. No port calls it back before returning.
class Clock {
 public:
  virtual ~Clock() = default;
  virtual Time now() const = 0;
  // Milliseconds since 1970. It may be wrong and may step, so it only labels records for people: see cluster_clock.h.
  virtual uint64_t wall_ms() const = 0;
  // Calls Controller::on_wake at that time, or as soon as the events that are already waiting have been handled.
  // Replaces the last call.
  virtual void wake_at(Time time) = 0;
};

class Network {
 public:
  virtual ~Network() = default;
  // Signs the message's position, if it has one.
  virtual void send(SessionId session, cluster::ControllerMessage message) = 0;
  // By a controller of this cluster.
  virtual bool is_signed(const cluster::StorePosition& position) const = 0;
  // Ends the stream after what was sent. Whatever still arrives from it is ignored.
  virtual void hang_up(SessionId session) = 0;
  // To Controller::on_gossip of the controller that advertises this address. It may be lost.
  virtual void gossip(const std::string& address, const cluster::Gossip& gossip) = 0;
  // Every revoked certificate, as in v1.Revocation.name. Only a network with TLS has a use for them.
  // `list` is signed with each position from now on: see revocation_list.h.
  virtual void set_revoked(const std::set<std::string>& /*names*/, const std::string& /*list*/) {}
  // Whoever finds an old key can put any date on what it signs. So positions are also sealed with the store's secret,
  // and an expired signer is believed only with that seal, and if it was never revoked: a thief may have read the
  // store.
  virtual void set_seal(const std::string& /*key*/, const std::set<std::string>& /*once_revoked*/) {}
  // The revocations that would cover this controller's own certificate.
  virtual std::set<std::string> own_revocation_names() const { return {}; }
};

// Hears what the controller does, for logs and metrics. It has no say in any of it.
class Observer {
 public:
  virtual ~Observer() = default;
  // `event` is a fixed name, such as "attempt_withdrawn". `subject` names a host, migration, drain or controller.
  virtual void on_note(std::string_view /*event*/, std::string_view /*subject*/, std::string_view /*detail*/) {}
  // At the one controller that recorded it, once the source's tally is in or cannot be waited for.
  virtual void on_migration_finished(const v1::Migration& /*migration*/) {}
  virtual void on_transaction(store::Outcome::Kind /*kind*/, Duration /*took*/) {}
  // The store no longer holds what this controller has read from it. The controller has stopped using the store, and
  // must be replaced by a new one.
  virtual void on_store_replaced() {}
  // A controller that started earlier is running under this one's name, at that address. This one must stop.
  virtual void on_name_taken(std::string_view /*address*/) {}
  // A controller that started earlier is too old to run beside. This one must stop.
  virtual void on_cluster_too_old(std::string_view /*why*/) {}
};

// A file on a controller's own disk, for Options::kept_revocations or kept_stops of its next run.
class KeptFile {
 public:
  virtual ~KeptFile() = default;
  // Replaces what it holds. `done` is called once that would outlast a power cut, or with what went wrong.
  virtual void save(std::string list, std::function<void(const std::string& error)> done) = 0;
};

// Reads and cuts hosts' power.
class PowerDevices {
 public:
  enum class Action { kRead, kCut };
  enum class State { kUnknown, kOn, kOff, kOtherMachine };
  struct Call {
    v1::PowerDevice device;
    Action action = Action::kRead;
    // Unless this is empty, nothing is done before the device has named that machine.
    std::string firmware_uuid;
    // Nothing is sent to the device after this, even if the controller has stopped or died.
    Time deadline;
  };
  struct Result {
    State state = State::kUnknown;
    // With kUnknown and kOtherMachine. It holds no secret.
    std::string error;
  };

  virtual ~PowerDevices() = default;
  // Calls `done` once, at about the deadline at the latest.
  virtual void call(Call call, std::function<void(Result)> done) = 0;
};

struct Ports {
  Clock& clock;
  store::Store& store;
  Network& network;
  Observer& observer;
  // Null without TLS.
  KeptFile* revocation_file = nullptr;
  // Without it, only operators fence.
  PowerDevices* power = nullptr;
  KeptFile* stop_file = nullptr;
};

}  // namespace baton::control
