// A host's ports, its faults, and the telling of what happens on it.
#include "tests/simulator/world/host.h"

#include "host/ack_provoker.h"
#include "host/agent.h"
#include "tests/simulator/world/controller_stream.h"

namespace baton::simulator {

// One agent process, and the ports that die with it.
struct Host::Run final : host::Clock {
  Run(Host& host, host::Observer& observer)
      : executor(host.agent_executor_),
        alarm(executor, [this] { agent.on_wake(); }),
        controllers(host.around_.network, host.around_.controllers, host.node_),
        more_controllers(host.around_.network, host.around_.controllers, host.node_),
        peers(std::make_shared<PeerLinks>(PeerLinks::Surroundings{host.around_.network, host.around_.hosts,
                                                                  host.around_.log, host.around_.witnesses, host.node_,
                                                                  host.vms_, host.options_.spec.protocol()})),
        provoker(host.vms_, *peers),
        agent(host.options_,
              {*this, controllers, provoker, provoker, observer, host.machine_, host.storage_, &more_controllers}) {}

  Time now() const override { return executor.now(); }
  void wake_at(Time time) override { alarm.set(time); }

  Executor& executor;
  Alarm alarm;
  ControllerStream controllers;
  ControllerStream more_controllers;
  std::shared_ptr<PeerLinks> peers;
  host::AckProvoker provoker;
  host::Agent agent;
};

Host::Host(Surroundings around, host::Options agent, model::Options vms, Rate link, uint64_t seed)
    : around_(around),
      options_(std::move(agent)),
      name_(options_.spec.name()),
      random_(seed),
      agent_executor_(around.queue),
      vm_executor_(around.queue),
      node_{.name = name_.value, .executor = agent_executor_, .rate = link},
      vms_(vm_executor_, *this, with_faults(std::move(vms))),
      storage_(around.files, around.queue, agent_executor_, around.witnesses, ~seed) {
  around_.hosts[node_.name].node = &node_;
  machine_.install(name_.value);
}

Host::~Host() = default;

void Host::stop_agent() {
  ++stops_;
  if (!run_) return;
  if (!absence_ && !is_clone_ && !away_) absence_ = around_.faults.begin(name_);
  machine_.unlock();
  stop_clone_if_nothing_holds_it_off();
  run_->controllers.disconnect();
  run_->more_controllers.disconnect();
  run_->peers->abandon();
  run_.reset();
  attempts_.clear();
  vms_.lose_agent();
}

void Host::crash(bool power_lost) {
  if (power_lost) node_.powered = false;
  striking_ = true;
  stop_agent();
  vms_.crash();
  striking_ = false;
  running_vms_.clear();
  stop_clone_if_nothing_holds_it_off();
  if (power_lost) machine_.reboot();
}

void Host::replace_machine() {
  stop_clone();
  machine_.install(std::to_string(random_.bits()));
  runs_on_machine_.clear();
}

void Host::start_clone() {
  if (!run_ || absence_ || (clone_ && clone_->stops_ == 0)) return;
  if (!clone_) {
    host::Options options = options_;
    options.spec.set_name(name_.value + "-clone");
    clone_ = std::make_unique<Host>(around_, options, model::Options{}, node_.rate, random_.bits());
    clone_->options_.spec.set_name(name_.value);
    clone_->is_clone_ = true;
  }
  Machine& machine = clone_->machine_ = {};
  machine.install("clone");
  switch (random_.below(5)) {
    case 0:
      machine.description.set_firmware_uuid(machine_.description.firmware_uuid());
      break;
    case 1:
      machine.description.clear_firmware_uuid();
      machine.description.clear_mac_addresses();
      break;
    case 3:
      machine.description = machine_.description;
      machine.count_others = [this](uint32_t id) { return running_vms_.size() + (machine_.agents_lock == id ? 1 : 0); };
      break;
    case 4:
      // A container that shares no file with the host's processes.
      machine.description = machine_.description;
      machine.description.set_lock_files(0, "container");
      machine.description.set_isolated(true);
      machine.count_others = [](uint32_t /*lock_id*/) { return size_t{0}; };
      break;
    default:
      break;
  }
  machine.description.clear_lock_id();
  clone_->start_agent();
}

void Host::stop_clone() {
  if (clone_ && clone_->stops_ == 0) clone_->stop_agent();
}

void Host::stop_clone_if_nothing_holds_it_off() {
  if (has_clone_on_this_machine() && absence_ && running_vms_.empty()) stop_clone();
}

void Host::start_agent() {
  --stops_;
  agent_executor_.at(agent_executor_.now(), [this] {
    if (stops_ > 0 || run_) return;
    on_note({}, "agent_started", "");
    node_.powered = true;
    options_.instance = random_.bits();
    host::Observer& observer = *this;
    run_ = std::make_unique<Run>(*this, observer);
    run_->agent.start();
  });
}

void Host::retire() {
  around_.log.reach("fault", "host gone for good");
  retired_ = true;
  end_absence();
}

void Host::set_away(bool away) {
  away_ = away;
  stop_clone();
  end_absence();
}

void Host::end_absence() {
  if (absence_) around_.faults.end(*std::exchange(absence_, {}), around_.queue.now());
}

void Host::wipe_disk() {
  wiped_ = true;
  vms_.wipe_disk();
  options_.position.Clear();
  machine_.lock_id_on_disk = 0;
}

void Host::kill_vm(const VmName& vm) {
  striking_ = true;
  vms_.kill(vm);
  striking_ = false;
}

void Host::reset_connections() {
  if (!run_) return;
  if (random_.chance(0.8)) run_->peers->reset();
  if (random_.chance(0.5)) {
    run_->controllers.reset();
    run_->more_controllers.reset();
  }
}

void Host::reset_links() {
  if (run_) run_->peers->reset();
}

void Host::stall_channel(transport::Channel channel, Duration time) {
  if (run_) run_->peers->stall(channel, time);
}

void Host::corrupt_next_chunk(std::function<void()> when_done) {
  if (run_) run_->peers->on_corrupting = std::move(when_done);
}

model::Options Host::with_faults(model::Options options) {
  options.largest_device_window = options_.tuning.largest_device_window;
  options.agents_scheduler = &agent_executor_;
  options.distort = [this](const VmName&, vm::DeviceStatus& status) { garble(status); };
  options.out_of_memory = [this](const VmName&) { return broken > 0 || (short_of_memory > 0 && random_.chance(0.7)); };
  return options;
}

// A device that says that it has no initial state left must be telling the truth, unless its query failed.
void Host::garble(vm::DeviceStatus& status) {
  if (garbling == 0 || random_.chance(0.4)) return;
  const auto absurd = random_.one_of<uint64_t>({~uint64_t{0}, uint64_t{1} << 63, uint64_t{1} << 50, uint64_t{1} << 40});
  switch (random_.below(5)) {
    case 0:
      return status.set_initial_bytes(absurd);
    case 1:
      return status.set_dirty_bytes(random_.one_of<uint64_t>({0, absurd}));
    case 2:
      return status.set_stop_copy_bytes(random_.one_of<uint64_t>({0, absurd}));
    default:
      status.set_failed(true);
      status.set_initial_bytes(0);
      status.set_dirty_bytes(0);
      status.set_stop_copy_bytes(0);
  }
}

void Host::on_run(const VmName& vm, const model::Snapshot& state, std::string_view from) {
  running_vms_.insert(vm);
  around_.log.reach("run", from);
  around_.log.trace(name_.value, "{} RUNS from {} at step {}, input {}", vm.value, from, state.step, state.sequence);
  around_.witnesses.tell(&Witness::on_run, Place{name_, vm}, state, from);
}

void Host::on_stop(const VmName& vm, const model::Snapshot& state, AttemptNumber attempt) {
  around_.log.trace(name_.value, "{} STOPS at step {}", attempt_label(vm, attempt), state.step);
  around_.witnesses.tell(&Witness::on_stop, Place{name_, vm}, state, attempt);
}

void Host::on_exit(const VmName& vm) {
  running_vms_.erase(vm);
  stop_clone_if_nothing_holds_it_off();
  around_.log.trace(name_.value, "{} exits", vm.value);
  around_.witnesses.tell(&Witness::on_exit, Place{name_, vm}, striking_);
}

void Host::on_input(const VmName& vm, const model::Snapshot& after) {
  around_.witnesses.tell(&Witness::on_input, Place{name_, vm}, after);
}

void Host::on_confirmed(const VmName& vm, uint64_t sequence) {
  around_.log.trace(name_.value, "{} confirms input {}", vm.value, sequence);
  around_.witnesses.tell(&Witness::on_confirmed, Place{name_, vm}, sequence);
}

void Host::on_declare(const VmName& vm, uint32_t device, uint64_t generation) {
  around_.log.trace(name_.value, "{} device {} declares generation {}", vm.value, device, generation);
  around_.witnesses.tell(&Witness::on_declare, Place{name_, vm}, device, generation);
}

void Host::on_loaded(const VmName& vm, AttemptNumber attempt, uint32_t device, uint64_t generation) {
  around_.log.trace(name_.value, "{} device {} loaded generation {}", attempt_label(vm, attempt), device, generation);
  around_.witnesses.tell(&Witness::on_loaded, Place{name_, vm}, attempt, device, generation);
}

void Host::on_switchover(const VmName& vm, AttemptNumber attempt) {
  around_.log.trace(name_.value, "{} enters stop-copy", attempt_label(vm, attempt));
  around_.witnesses.tell(&Witness::on_switchover, Place{name_, vm}, attempt);
}

void Host::on_misuse(const VmName& vm, std::string_view what) {
  around_.log.violate("misuse", "{} on {}: {}", vm.value, name_.value, what);
}

void Host::on_phase(const Subject& subject, v1::Phase phase) {
  attempts_.emplace(subject.vm, subject.attempt);
  around_.log.trace(name_.value, "{} {} as {} ({})", attempt_label(subject.vm, subject.attempt), v1::Phase_Name(phase),
                    subject.role == host::Role::kSource ? "source" : "destination", subject.migration);
  around_.witnesses.tell(&Witness::on_phase, name_, subject, phase);
}

void Host::on_request(const Subject& subject, uint32_t device, uint64_t request) {
  around_.witnesses.tell(&Witness::on_request, subject, device, request);
}

void Host::on_ack(const Subject& subject, uint32_t device, uint64_t request, bool accepted) {
  if (!accepted) around_.log.reach("host", "stale_ack");
  around_.log.trace(name_.value, "{} device {} {} ack {}", attempt_label(subject.vm, subject.attempt), device,
                    accepted ? "fresh" : "stale", request);
  around_.witnesses.tell(&Witness::on_ack, subject, device, request, accepted);
}

void Host::on_attempt_over(const Subject& subject, const v1::Tally& /*tally*/) {
  attempts_.erase({subject.vm, subject.attempt});
  around_.log.trace(name_.value, "{} is over", attempt_label(subject.vm, subject.attempt));
}

void Host::on_note(const Subject& subject, std::string_view event, std::string_view detail) {
  if (event == "attached") end_absence();
  if (event == "attached") runs_on_machine_.insert(run_->agent.run());
  if (event == "attached" && is_clone_) around_.log.violate("promise 2", "{} has replaced its original", name_.value);
  if (event == "protocol_error") around_.log.violate("misuse", "{} met a protocol error: {}", name_.value, detail);
  around_.log.reach("host", event);
  around_.log.trace(name_.value, "{} {} {}", attempt_label(subject.vm, subject.attempt), event, detail);
  around_.witnesses.tell(&Witness::on_note, name_, event);
  if (event == "claim_refused") around_.witnesses.tell(&Witness::on_claim_refused, Place{name_, subject.vm});
}

// The agent exits, and is started again a second later, as by systemd.
void Host::on_superseded() {
  around_.log.reach("host", "superseded");
  around_.log.trace(name_.value, "agent is superseded");
  around_.queue.at(around_.queue.now(), [this] { stop_agent(); });
  around_.queue.at(around_.queue.now() + 1s, [this] { start_agent(); });
}

}  // namespace baton::simulator
