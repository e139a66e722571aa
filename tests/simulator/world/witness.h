// How checkers and the fault injector hear what happens on hosts and in the store, at the instant that it happens.
#pragma once

#include "baton/control.pb.h"
#include "baton/record.pb.h"
#include "host/ports.h"
#include "simulation/model/environment.h"

namespace baton::simulator {

// One VM's process on one host.
struct Place {
  HostName host;
  VmName vm;

  auto operator<=>(const Place&) const = default;
};

class Witness {
 public:
  using Subject = host::Observer::Subject;

  virtual ~Witness() = default;

  // See model::Observer.
  virtual void on_run(const Place& /*place*/, const model::Snapshot& /*state*/, std::string_view /*from*/) {}
  virtual void on_stop(const Place& /*place*/, const model::Snapshot& /*state*/, AttemptNumber /*attempt*/) {}
  // `by_fault`: it was not the agent's doing.
  virtual void on_exit(const Place& /*place*/, bool /*by_fault*/) {}
  virtual void on_input(const Place& /*place*/, const model::Snapshot& /*after*/) {}
  virtual void on_confirmed(const Place& /*place*/, uint64_t /*sequence*/) {}
  virtual void on_declare(const Place& /*place*/, uint32_t /*device*/, uint64_t /*generation*/) {}
  virtual void on_loaded(const Place& /*place*/, AttemptNumber /*attempt*/, uint32_t /*device*/,
                         uint64_t /*generation*/) {}
  virtual void on_switchover(const Place& /*place*/, AttemptNumber /*attempt*/) {}

  // See host::Observer.
  virtual void on_phase(const HostName& /*host*/, const Subject& /*subject*/, v1::Phase /*phase*/) {}
  virtual void on_note(const HostName& /*host*/, std::string_view /*event*/) {}
  virtual void on_claim_refused(const Place& /*place*/) {}
  virtual void on_request(const Subject& /*subject*/, uint32_t /*device*/, uint64_t /*request*/) {}
  virtual void on_ack(const Subject& /*subject*/, uint32_t /*device*/, uint64_t /*request*/, bool /*accepted*/) {}
  // A source has handed a chunk that is not padding to the network.
  virtual void on_state_sent(const Place& /*place*/, Bytes /*bytes*/) {}

  // A host is about to ask the storage to delete old claims in this folder.
  virtual void on_deleting_claims(const std::string& /*folder*/) {}

  // The store has committed a write. A record that is new was empty before.
  virtual void on_vm_record(const cluster::VmRecord& /*before*/, const cluster::VmRecord& /*after*/) {}
  virtual void on_migration(const v1::Migration& /*before*/, const v1::Migration& /*after*/) {}
  virtual void on_drain(const cluster::DrainRecord& /*before*/, const cluster::DrainRecord& /*after*/) {}
  virtual void on_cordons_changed() {}
  virtual void on_rollout_step(const std::string& /*host*/, const cluster::RolloutStepRecord& /*before*/,
                               const cluster::RolloutStepRecord& /*after*/) {}
  // With no entry, the whole journal is erased.
  virtual void on_journal(const std::string& /*journal*/, const journal::Entry* /*entry*/) {}
  // A controller has begun a generation.
  virtual void on_generation(const cluster::ClusterRecord& /*after*/) {}

  // The store has other disks. The second call follows if those are meant to stay, and so writes are lost.
  virtual void on_disks_swapped() {}
  virtual void on_writes_lost() {}

  // A client has been shown a host.
  virtual void on_host_shown(const v1::Host& /*host*/) {}
};

class Witnesses {
 public:
  void add(Witness& witness) { all_.push_back(&witness); }

  template <typename Method, typename... Arguments>
  void tell(Method method, const Arguments&... arguments) const {
    for (Witness* witness : all_) (witness->*method)(arguments...);
  }

 private:
  std::vector<Witness*> all_;
};

}  // namespace baton::simulator
