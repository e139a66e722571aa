// Each lie is as close to the truth as the liar can make it, since those are the ones that a check might let through.
#include "tests/simulator/actors/liar.h"

#include "tests/simulator/actors/lost_quorum.h"

namespace baton::simulator {
namespace {

// For a Welcome, before it calls again.
constexpr Duration kPatience = 500ms;
constexpr size_t kCalls = 3;

journal::Entry garbage(uint64_t from, bool compacts) {
  journal::Entry entry;
  entry.set_from(from);
  entry.set_to(from + 1);
  entry.set_content("garbage");
  entry.set_compacts(compacts);
  return entry;
}

}  // namespace

Liar::Call::Call(Liar& liar) : liar(liar), stream(liar.world_.network, liar.world_.controller_directory, liar.node_) {}

Liar::Liar(World& world, const Scenario& scenario)
    : world_(world),
      scenario_(scenario),
      random_(world.random.bits()),
      executor_(world.queue),
      node_{.name = kName.value, .executor = executor_, .rate = Rate::of(1_GiB, 1s)},
      instance_(random_.bits()) {
  if (!scenario.has_liar) return;
  while (calls_.size() < kCalls) calls_.emplace_back(*this);
  world.repeat([this, longest = random_.spread(30ms, 300ms)] { return random_.up_to(longest); },
               [this] {
                 if (!silenced_) act();
                 return !silenced_;
               });
}

void Liar::silence() {
  silenced_ = true;
  for (Call& call : calls_) call.stream.disconnect();
}

void Liar::act() {
  Call& call = random_.pick(calls_);
  if (!call.votes && must_vote()) return dial(call);
  if (!call.welcomed || random_.chance(0.02)) {
    // A call that is welcomed ends any other to the same controller, so it makes few while it has one.
    const bool attached = std::ranges::any_of(calls_, &Call::welcomed);
    if (call.began < world_.now() - kPatience && (!attached || random_.chance(0.2))) return dial(call);
    return attached ? act() : void();
  }
  const std::string& name = random_.pick(scenario_.vms).name.value;
  cluster::VmRecord& vm = records_[name];
  vm.set_name(name);
  const auto truth = world_.records.vms.find(name);
  const bool claimed = truth != world_.records.vms.end() && kName.is(truth->second.owner());
  cluster::HostMessage message;
  const double draw = random_.share();
  if (draw < 0.2) {
    *message.mutable_unrecorded() = false_list();
  } else if (claimed && vm.has_attempt()) {
    // No controller may withdraw the attempt after that.
    world_.log.reach("liar", "armed an attempt");
    message.mutable_change()->set_vm(name);
    message.mutable_change()->mutable_change()->set_kind(cluster::Change::ARM);
    message.mutable_change()->mutable_change()->set_attempt(vm.attempt().number());
  } else if (draw < 0.4 || claimed) {
    *message.mutable_heartbeat() = false_heartbeat(vm);
  } else if (draw < 0.55) {
    *message.mutable_append() = false_append(vm);
  } else {
    *message.mutable_change() = false_change(vm);
  }
  call.stream.send(std::move(message));
}

bool Liar::must_vote() const {
  return quorum_is_lost(world_);
}

void Liar::dial(Call& call) {
  if (random_.chance(0.2)) {
    instance_ = random_.bits();
    run_ = 0;
  }
  cluster::Hello& hello = call.hello = {};
  hello.mutable_spec()->set_name(kName.value);
  hello.mutable_spec()->set_rack(fmt::format("rack-{}", random_.below(scenario_.fleet.racks + 1)));
  hello.mutable_spec()->set_peer_address(host_name(0));
  hello.mutable_spec()->set_protocol(v1::PROTOCOL_REUSABLE);
  for (const std::string& model : scenario_.fleet.device_models) hello.mutable_spec()->add_device_models(model);
  hello.set_instance(instance_);
  hello.set_run(run_ == 0 ? 0 : near(run_));
  // No attempt opens from a host that names its boot until it has echoed the clock, so mostly it names none.
  if (random_.chance(0.9)) hello.mutable_machine()->set_boot_id(random_.chance(0.1) ? "1" : "");
  call.votes = must_vote();
  if (!positions_.empty() && call.votes) *hello.mutable_seen() = positions_.back();
  if (!positions_.empty() && !call.votes && random_.chance(0.7)) *hello.mutable_seen() = false_position();
  call.welcomed = false;
  call.began = world_.now();
  call.stream.connect(random_.pick(world_.controllers).node().name, call);
  cluster::HostMessage message;
  *message.mutable_hello() = hello;
  call.stream.send(std::move(message));
}

void Liar::on_message(Call& call, const cluster::ControllerMessage& message) {
  if (message.has_position()) {
    const bool third = positions_.size() >= 2 && positions_.end()[-2].timeline() == message.position().timeline();
    (third ? positions_.back() : positions_.emplace_back()) = message.position();
  }
  if (message.has_welcome() && message.welcome().run() != 0) {
    world_.log.reach("liar", "welcomed");
    call.welcomed = true;
    run_ = message.welcome().run();
  }
  if (message.has_challenge() && !call.hello.has_answer()) {
    call.hello.mutable_answer()->set_revision(message.challenge().revision());
    cluster::HostMessage answer;
    *answer.mutable_hello() = call.hello;
    call.stream.send(std::move(answer));
  }
  if (message.has_start_again() || message.has_superseded()) {
    instance_ = random_.bits();
    run_ = 0;
  }
  // A voter that never answers is only one more host that is away.
  if (message.sync_position()) {
    cluster::HostMessage answer;
    answer.set_synced_revision(UINT64_MAX);
    call.stream.send(std::move(answer));
  }
  if (message.has_heartbeat()) time_ = message.heartbeat().time();
  if (message.change().view().has_record()) records_[message.change().view().vm()] = message.change().view().record();
  for (const cluster::RecordView& view : message.records().views()) {
    if (view.has_record()) records_[view.vm()] = view.record();
  }
  if (message.has_append()) journal_lengths_[message.append().vm()] = message.append().appended().length();
}

cluster::StorePosition Liar::false_position() {
  cluster::StorePosition position = random_.pick(positions_);
  const bool forged = random_.chance(0.5);
  world_.log.reach("liar", forged ? "forged a position" : "replayed a position");
  if (!forged) return position;
  position.set_revision(position.revision() + random_.one_of({1, 1'000'000}));
  if (random_.chance(0.3)) position.set_timeline(random_.bits());
  if (random_.chance(0.3)) position.set_generation(random_.bits());
  if (random_.chance(0.3)) position.clear_signature();
  return position;
}

cluster::ChangeRequest Liar::false_change(const cluster::VmRecord& vm) {
  cluster::ChangeRequest request;
  request.set_vm(vm.name());
  cluster::Change& change = *request.mutable_change();
  if (vm.id() == 0) return request;
  const auto& kinds = *cluster::Change::Kind_descriptor();
  change.set_kind(cluster::Change::Kind(kinds.value(static_cast<int>(random_.below(kinds.value_count())))->number()));
  change.set_attempt(near(vm.last_attempt()));
  change.set_epoch(near(vm.epoch()));
  change.mutable_ending()->mutable_failure()->set_reason(v1::REASON_CHECKSUM);
  *change.mutable_arrival() = garbage(journal_lengths_[vm.name()], /*compacts=*/true);
  return request;
}

// Never from 0, where the journal of a VM that it is just claiming would take it.
cluster::AppendRequest Liar::false_append(const cluster::VmRecord& vm) {
  cluster::AppendRequest request;
  request.set_vm(vm.name());
  request.mutable_append()->set_epoch(near(vm.epoch()));
  const uint64_t length = std::max<uint64_t>(journal_lengths_[vm.name()], 1);
  *request.mutable_append()->mutable_entry() = garbage(length, random_.chance(0.5));
  return request;
}

cluster::CopyList Liar::false_list() {
  cluster::CopyList list;
  const double share = random_.one_of({0.1, 0.5, 1.0});
  for (const auto& [name, vm] : records_) {
    if (vm.id() == 0 || !random_.chance(share)) continue;
    cluster::Copy& copy = *list.add_copies();
    copy.set_vm(name);
    copy.set_vm_id(vm.id());
    copy.set_lineage(random_.chance(0.7) ? vm.lineage() : random_.bits());
    copy.set_epoch(near(vm.epoch()));
    copy.set_newest_attempt(near(vm.last_attempt()));
    copy.set_given_up(random_.chance(0.1));
    copy.set_silent(random_.chance(0.1));
    copy.set_end(random_.chance(0.1));
    copy.set_cluster_id(MemoryStore::kCluster.value);
    *copy.mutable_spec() = vm.spec();
    // The VM as it was at its first boot.
    copy.mutable_snapshot()->set_compacts(true);
  }
  return list;
}

cluster::HostHeartbeat Liar::false_heartbeat(const cluster::VmRecord& vm) {
  const auto amount = [this] { return random_.one_of<uint64_t>({0, 1, 1'000'000, uint64_t{1} << 40, UINT64_MAX}); };
  cluster::HostHeartbeat heartbeat;
  cluster::Backlog& backlog = *heartbeat.mutable_backlog();
  backlog.set_attempts(amount());
  backlog.set_unsent_attempts(amount());
  backlog.set_unsent_bytes(amount());
  backlog.set_bytes_per_s(amount());
  backlog.set_longest_load_ms(amount());
  heartbeat.set_received_bytes_per_s(amount());
  cluster::Traffic& traffic = *heartbeat.mutable_traffic();
  traffic.set_bytes_per_s(amount());
  traffic.set_limit(cluster::Traffic::Limit(random_.below(cluster::Traffic::Limit_ARRAYSIZE)));
  traffic.set_competing(random_.chance(0.5));
  traffic.set_reservation(amount());
  traffic.set_reserved_bytes_per_s(amount());
  traffic.set_delivered_bytes(amount());
  *heartbeat.mutable_clock()->mutable_heard() = time_;
  heartbeat.mutable_clock()->set_heard_at_ms(amount());
  heartbeat.mutable_clock()->set_sent_at_ms(amount());
  auto& report = *heartbeat.add_vms();
  report.set_vm(vm.name());
  report.set_started_from("boot");
  report.set_trouble("it is on fire");
  report.set_epoch(near(vm.epoch()));
  report.set_longest_load_ms(amount());
  report.mutable_progress()->set_attempt(vm.last_attempt());
  report.mutable_progress()->set_left_bytes(amount());
  return heartbeat;
}

uint64_t Liar::near(uint64_t truth) {
  if (random_.chance(0.6)) return truth;
  return random_.one_of<uint64_t>(
      {truth - 1, truth + 1, truth + 1, 1, UINT64_MAX / 4 - 1, UINT64_MAX / 2 - 1, UINT64_MAX});
}

}  // namespace baton::simulator
