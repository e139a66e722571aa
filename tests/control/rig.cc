// Carries messages between the rig's controllers and hosts, each after a short delay.
#include "tests/control/rig.h"

#include "control/keys.h"
#include "migration/ending.h"
#include "migration/record.h"

namespace baton::control {
namespace {

constexpr Duration kTrip = 200us;
constexpr Duration kSettle = 30ms;

}  // namespace

Node::Node(Rig& rig, Options options)
    : rig(rig),
      name(options.name),
      store(rig.store.connect(*this)),
      controller(std::move(options), {*this, *store, *this, *this}) {}

Time Node::now() const {
  return rig.queue.now();
}

void Node::at(Time time, std::function<void()> task) {
  rig.queue.at(time, [this, task = std::move(task)] {
    if (!dead_) paused_ ? held_.push_back(task) : task();
  });
}

void Node::resume() {
  paused_ = false;
  for (const auto& task : std::exchange(held_, {})) task();
}

void Node::kill() {
  dead_ = true;
  for (auto& [host_name, host] : rig.hosts) {
    if (host.node == this) host.on_lost();
  }
}

void Node::wake_at(Time time) {
  at(time, [this, wake = ++wakes_] {
    if (wake == wakes_) controller.on_wake();
  });
}

void Node::send(SessionId session, cluster::ControllerMessage message) {
  rig.queue.at(now() + kTrip, [host = rig.sessions.at(session), session, message = std::move(message)] {
    if (host->session == session) host->on_message(message);
  });
}

void Node::hang_up(SessionId session) {
  rig.queue.at(now() + kTrip, [host = rig.sessions.at(session), session] {
    if (host->session == session) host->on_lost();
  });
}

void Node::gossip(const std::string& address, const cluster::Gossip& gossip) {
  for (Node& node : rig.nodes) {
    if (node.name == address) node.at(now() + kTrip, [&node, gossip] { node.controller.on_gossip(gossip); });
  }
}

PuppetHost::PuppetHost(Rig& rig, v1::HostSpec spec) : spec(std::move(spec)), rig_(rig) {
  beat();
}

void PuppetHost::beat() {
  rig_.queue.at(rig_.queue.now() + 100ms, [this] { beat(); });
  if (silent_ || superseded) return;
  if (rig_.queue.now() > heard_ + 2s) on_lost();
  if (!node) call(*std::next(rig_.nodes.begin(), static_cast<int>(calls_++ % rig_.nodes.size())));
  cluster::HostMessage message;
  *message.mutable_heartbeat()->mutable_backlog() = backlog;
  if (received_bytes_per_s > 0) message.mutable_heartbeat()->set_received_bytes_per_s(received_bytes_per_s);
  if (!attached) return;
  if (sends_reports) {
    for (const auto& report : std::exchange(reports, {})) *message.mutable_heartbeat()->add_vms() = report;
  }
  send(message);
}

void PuppetHost::call(Node& controller) {
  if (controller.dead()) return;
  node = &controller;
  heard_ = rig_.queue.now();
  session = SessionId{rig_.sessions.size() + 1};
  rig_.sessions[session] = this;
  cluster::HostMessage message;
  *message.mutable_hello()->mutable_spec() = spec;
  message.mutable_hello()->set_run(run);
  message.mutable_hello()->set_instance(instance_);
  send(message);
}

void PuppetHost::send(const cluster::HostMessage& message) {
  if (!node) return;
  node->at(rig_.queue.now() + kTrip,
           [to = node, id = session, message] { to->controller.on_host_message(id, message); });
}

void PuppetHost::on_lost() {
  if (node) node->at(rig_.queue.now() + kTrip, [to = node, id = session] { to->controller.on_host_lost(id); });
  node = nullptr;
  session = {};
  attached = false;
}

void PuppetHost::restart() {
  on_lost();
  ++instance_;
  run = 0;
  silent_ = false;
  superseded.reset();
  views.clear();
}

void PuppetHost::on_message(const cluster::ControllerMessage& message) {
  if (silent_) return;
  heard_ = rig_.queue.now();
  if (message.has_welcome()) run = message.welcome().run();
  attached |= message.has_welcome();
  if (message.has_heartbeat()) weight = message.heartbeat().weight();
  if (message.has_superseded()) superseded = message.superseded();
  if (message.has_change()) last_change = message.change();
  if (message.has_append()) last_append = message.append().appended();
  for (const auto& view : message.records().views()) on_view(view);
  if (!message.has_redirect()) return;
  on_lost();
  for (Node& home : rig_.nodes) {
    if (home.name == message.redirect().address()) call(home);
  }
}

void PuppetHost::on_view(const cluster::RecordView& view) {
  views[view.vm()] = view;
  const cluster::VmRecord& record = view.record();
  if (record.owner() == spec.name() && record.deleting()) return change(view.vm(), cluster::Change::REMOVE);
  if (record.owner() == spec.name() && record.epoch_run() == 0) {
    change(view.vm(), cluster::Change::RECOVER);
    reports.emplace_back().set_vm(view.vm());
    reports.back().set_started_from("boot");
    reports.back().set_epoch(record.epoch() + 1);
  }
  if (releases && migration::has_leftover(record, HostName{spec.name()})) {
    change(view.vm(), cluster::Change::RELEASE);
  }
}

void PuppetHost::release_leftovers() {
  releases = true;
  for (const auto& [vm, view] : views) on_view(view);
}

void PuppetHost::change(const std::string& vm, cluster::Change::Kind kind, const cluster::Ending& ending) {
  cluster::HostMessage message;
  message.mutable_change()->set_vm(vm);
  cluster::Change& change = *message.mutable_change()->mutable_change();
  change.set_kind(kind);
  change.set_attempt(views[vm].record().last_attempt());
  change.set_epoch(views[vm].record().epoch());
  *change.mutable_ending() = ending;
  send(message);
}

v1::VmSpec vm_spec(Bytes memory, const std::string& model, bool can_regrow) {
  v1::VmSpec spec;
  spec.set_memory_bytes(memory.count());
  v1::DeviceGroup& devices = *spec.add_devices();
  devices.set_count(1);
  devices.set_model(model);
  devices.set_can_regrow(can_regrow);
  return spec;
}

Node& Rig::start_controller(Options options) {
  if (options.name.empty()) options.name = fmt::format("c{}", nodes.size());
  options.address = options.name;
  options.instance = nodes.size() + 1;
  Node& node = nodes.emplace_back(*this, std::move(options));
  node.controller.start();
  if (!asked) asked = &node;
  wait(kSettle);
  return node;
}

void Rig::start_controllers(int count) {
  for (int i = 0; i < count; ++i) start_controller();
  wait(2s);
}

Node& Rig::planner() {
  const std::string& name = store.entries().at(keys::kPlanner).value;
  return *std::ranges::find(nodes.rbegin(), nodes.rend(), name, &Node::name);
}

Node& Rig::other_than(const Node& node) {
  return *std::ranges::find_if(nodes, [&](const Node& other) { return &other != &node && !other.dead(); });
}

PuppetHost& Rig::add_host(const std::string& name, const HostPlan& plan) {
  v1::HostSpec spec;
  spec.set_name(name);
  spec.set_rack(plan.rack);
  spec.set_peer_address(name + ":1");
  spec.set_vm_slots(plan.slots);
  spec.mutable_device_models()->Add(plan.models.begin(), plan.models.end());
  spec.set_protocol(plan.protocol);
  spec.mutable_labels()->insert(plan.labels.begin(), plan.labels.end());
  PuppetHost& host = hosts.try_emplace(name, *this, std::move(spec)).first->second;
  wait(kSettle);
  return host;
}

void Rig::add_vm(const std::string& name, const std::string& host, const v1::VmSpec& spec) {
  const auto vm =
      call(&Api::create_vm, fmt::format("name: '{}' host: '{}' spec {{ {} }}", name, host, spec.DebugString()));
  ASSERT_TRUE(vm.ok()) << vm.status();
  wait(kSettle);
}

void Rig::add_vms(int count, const std::string& host, const v1::VmSpec& spec) {
  for (int i = 0; i < count; ++i) add_vm(fmt::format("{}-vm{}", host, i), host, spec);
}

std::string Rig::migrate(const std::string& vm, const std::string& more) {
  std::string name = call(&Api::start_migration, fmt::format("vm: '{}' {}", vm, more)).value().name();
  wait(kSettle);
  return name;
}

std::string Rig::start_drain(const std::string& request) {
  std::string name = call(&Api::start_drain, request).value().name();
  wait(kSettle);
  return name;
}

void Rig::arm(const std::string& vm) {
  host(record(vm).owner()).change(vm, cluster::Change::ARM);
  wait(kSettle);
}

void Rig::complete(const std::string& vm) {
  arm(vm);
  host(record(vm).attempt().destination()).change(vm, cluster::Change::CLAIM);
  wait(kSettle);
}

void Rig::fail(const std::string& vm, v1::Reason reason, bool retry) {
  host(record(vm).owner()).change(vm, cluster::Change::CLOSE, migration::failed_ending(reason, retry, "as told"));
  wait(kSettle / 2);
}

void Rig::complete_all() {
  for (int round = 0; round < 1000; ++round) {
    wait(300ms);
    const auto open = open_attempts();
    if (open.empty()) return;
    for (const auto& each : open) complete(each.name());
  }
  FAIL() << "attempts keep being opened";
}

cluster::VmRecord Rig::record(const std::string& vm) const {
  cluster::VmRecord record;
  record.ParseFromString(store.entries().at(keys::kVm + vm).value);
  return record;
}

std::vector<cluster::VmRecord> Rig::open_attempts() const {
  std::vector<cluster::VmRecord> open;
  for (const auto& [key, entry] : store.entries()) {
    if (!key.starts_with(keys::kVm)) continue;
    if (auto each = record(key.substr(keys::kVm.size())); each.has_attempt()) open.push_back(std::move(each));
  }
  return open;
}

}  // namespace baton::control
