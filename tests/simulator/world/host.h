// A simulated host: the production agent and its byte-free VMs, on a machine that can fail.
#pragma once

#include <set>

#include "host/options.h"
#include "tests/simulator/world/controller.h"
#include "tests/simulator/world/fault_history.h"
#include "tests/simulator/world/machine.h"
#include "tests/simulator/world/peer_links.h"
#include "tests/simulator/world/shared_storage.h"
#include "tests/simulator/world/witness.h"

namespace baton::simulator {

class Host final : private model::Observer, private host::Observer {
 public:
  struct Surroundings {
    model::EventQueue& queue;
    Network& network;
    Directory<PeerLinks>& hosts;
    Directory<ControllerRun>& controllers;
    Witnesses& witnesses;
    FaultHistory& faults;
    Log& log;
    SharedStorage::Files& files;
  };

  Host(Surroundings around, host::Options agent, model::Options vms, Rate link, uint64_t seed);
  ~Host() override;

  const HostName& name() const { return name_; }
  bool is_legacy() const { return options_.spec.protocol() == v1::PROTOCOL_LEGACY; }
  uint32_t slots() const { return options_.spec.vm_slots(); }
  Node& node() { return node_; }
  Executor& agent_executor() { return agent_executor_; }
  Executor& vm_executor() { return vm_executor_; }
  model::Hypervisor& vms() { return vms_; }
  SharedStorage& storage() { return storage_; }
  // False for a run whose machine has been destroyed.
  bool has_machine_of(RunNumber run) const { return runs_on_machine_.contains(run); }
  // Whether its agent has begun this attempt, and has not said that it is over.
  bool holds(const VmName& vm, AttemptNumber attempt) const { return attempts_.contains({vm, attempt}); }
  bool holds_any_attempt() const { return !attempts_.empty(); }
  bool holds_no_vm() const { return running_vms_.empty(); }
  bool has_agent() const { return run_ != nullptr; }
  // The newest that a controller has given it, which it keeps on its disk.
  const cluster::StorePosition& position() const { return options_.position; }
  bool away() const { return away_; }
  bool retired() const { return retired_; }
  bool was_ever_wiped() const { return wiped_; }

  // It begins stopped. Stops and crashes add up: the agent starts when each has been undone.
  void stop_agent();
  void crash(bool power_lost);
  void start_agent();
  // It has crashed and been fenced, and will never be started: that is no longer a fault.
  void retire();
  // While it stays away (see absences.h), the lack of its agent is no fault.
  void set_away(bool away);
  // The next agent runs on other hardware.
  void replace_machine();
  // An operator's mistake: a second agent with this host's name and certificate, on another machine or on this one
  // with another run directory. It is stopped before a fence, or the end of this host's processes, would let it in.
  void start_clone();
  bool has_clone_on_this_machine() const { return clone_ && clone_->machine_.count_others; }
  void stop_clone();
  void wipe_disk();
  void kill_vm(const VmName& vm);
  void reset_connections();
  // Only those to other hosts.
  void reset_links();
  void stall_channel(transport::Channel channel, Duration time);
  void corrupt_next_chunk(std::function<void()> when_done);
  // While these are above zero, devices garble their estimates, and new processes may find no memory.
  int garbling = 0;
  int short_of_memory = 0;
  // While this is, no process starts.
  int broken = 0;
  // As its agent last left them for baton-beat.
  struct BeatOrders {
    RunNumber run;
    uint32_t interval_ms = 0;
    Time beat_from;
  } beat_orders;

 private:
  struct Run;

  model::Options with_faults(model::Options options);
  void end_absence();
  void stop_clone_if_nothing_holds_it_off();
  void garble(vm::DeviceStatus& status);

  void on_run(const VmName& vm, const model::Snapshot& state, std::string_view from) override;
  void on_stop(const VmName& vm, const model::Snapshot& state, AttemptNumber attempt) override;
  void on_exit(const VmName& vm) override;
  void on_input(const VmName& vm, const model::Snapshot& after) override;
  void on_confirmed(const VmName& vm, uint64_t sequence) override;
  void on_declare(const VmName& vm, uint32_t device, uint64_t generation) override;
  void on_loaded(const VmName& vm, AttemptNumber attempt, uint32_t device, uint64_t generation) override;
  void on_switchover(const VmName& vm, AttemptNumber attempt) override;
  void on_misuse(const VmName& vm, std::string_view what) override;

  void on_phase(const Subject& subject, v1::Phase phase) override;
  void on_request(const Subject& subject, uint32_t device, uint64_t request) override;
  void on_ack(const Subject& subject, uint32_t device, uint64_t request, bool accepted) override;
  void on_attempt_over(const Subject& subject, const v1::Tally& tally) override;
  void on_note(const Subject& subject, std::string_view event, std::string_view detail) override;
  void on_superseded() override;
  void on_joined(const ClusterId& cluster) override { options_.cluster = cluster; }
  void on_position(const cluster::StorePosition& position) override { options_.position = position; }
  void on_heartbeat(RunNumber run, const cluster::ControllerHeartbeat& heartbeat) override {
    beat_orders = {run, heartbeat.beat_ms(), around_.queue.now() + from_ms(heartbeat.heartbeat_ms()) * 3 / 2};
  }

  Surroundings around_;
  host::Options options_;
  HostName name_;
  Random random_;
  Executor agent_executor_;
  Executor vm_executor_;
  Node node_;
  model::Hypervisor vms_;
  SharedStorage storage_;
  int stops_ = 1;
  bool wiped_ = false;
  // The loss of an agent counts as a fault until a controller has welcomed the next.
  std::optional<size_t> absence_;
  bool away_ = false;
  bool retired_ = false;
  bool striking_ = false;
  std::set<std::pair<VmName, AttemptNumber>> attempts_;
  Machine machine_;
  std::set<RunNumber> runs_on_machine_;
  std::set<VmName> running_vms_;
  bool is_clone_ = false;
  std::unique_ptr<Host> clone_;
  std::unique_ptr<Run> run_;
};

}  // namespace baton::simulator
