// The steps that the controller's tests are written in.
#include "tests/control/rig.h"

#include "control/state/keys.h"
#include "migration/ending.h"
#include "simulation/settings/validation.h"

namespace baton::control {
namespace {

constexpr Duration kSettle = 30ms;

}  // namespace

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
  if (nodes.empty()) store.create_cluster();
  options.cluster = simulator::MemoryStore::kCluster;
  if (options.address.empty()) options.address = options.name;
  options.check_backend_settings = sim::validate_behaviours;
  options.instance = nodes.size() + 1;
  if (options.steady_clock == 0) options.steady_clock = 1;
  Node& node = nodes.emplace_back(*this, std::move(options));
  node.controller.start();
  if (!asked) asked = &node;
  wait(kSettle);
  return node;
}

void Rig::start_controllers(int count, const Options& options) {
  for (int i = 0; i < count; ++i) start_controller(options);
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
  spec.mutable_backends()->Add(plan.backends.begin(), plan.backends.end());
  spec.set_memory_bytes(plan.memory.count());
  spec.mutable_device_counts()->insert(plan.device_counts.begin(), plan.device_counts.end());
  spec.set_device_slots(plan.device_slots);
  PuppetHost& host = hosts.try_emplace(name, *this, std::move(spec), plan.machine).first->second;
  wait(kSettle);
  return host;
}

void Rig::quote_etag(decltype(&Api::create_vms) /*method*/, v1::CreateVmsRequest& request) {
  const std::string etag = call(&Api::get_cluster, "").value_or(v1::Cluster{}).etag();
  for (v1::CreateVmRequest& vm : *request.mutable_vms()) vm.set_etag(etag);
}

void Rig::quote_etag(decltype(&Api::start_migration) /*method*/, v1::StartMigrationRequest& request) {
  if (request.etag().empty()) request.set_etag(call(&Api::get_vm, named(request.vm())).value_or(v1::Vm{}).etag());
}

void Rig::quote_etag(decltype(&Api::delete_vm) /*method*/, v1::ChangeRequest& request) {
  if (request.etag().empty()) request.set_etag(call(&Api::get_vm, named(request.name())).value_or(v1::Vm{}).etag());
}

void Rig::quote_etag(decltype(&Api::remove_host) /*method*/, v1::ChangeRequest& request) {
  if (request.etag().empty()) request.set_etag(call(&Api::get_host, named(request.name())).value_or(v1::Host{}).etag());
}

void Rig::quote_etag(decltype(&Api::adopt_vm) /*method*/, v1::UnrecordedVmRequest& request) {
  if (!request.etag().empty()) return;
  const auto listed = call(&Api::list_vms, "states: UNRECORDED").value_or(v1::ListVmsResponse{});
  for (const v1::Vm& copy : listed.vms()) {
    if (copy.name() == request.name() && copy.host() == request.host()) request.set_etag(copy.etag());
  }
}

void Rig::quote_etag(decltype(&Api::recover_vms) /*method*/, v1::RecoverVmsRequest& request) {
  if (!request.etags().empty()) return;
  for (const auto& name : request.names()) request.add_etags(call(&Api::get_vm, named(name)).value_or(v1::Vm{}).etag());
}

void Rig::fence(const std::string& name) {
  host(name).go_silent();
  const v1::Host shown = call(&Api::get_host, named(name)).value();
  const std::string request = fmt::format("{} run: {} etag: '{}'", named(name), shown.run(), shown.etag());
  absl::Status status = call(&Api::fence_host, request).status();
  if (absl::IsUnavailable(status)) status = call(&Api::fence_host, request).status();
  ASSERT_TRUE(status.ok()) << status;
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
  const auto ending =
      migration::failed_ending(reason, retry ? migration::Retry::kMayHelp : migration::Retry::kUseless, "as told");
  host(record(vm).owner()).change(vm, cluster::Change::CLOSE, ending);
  wait(kSettle / 2);
}

void Rig::report_progress(const std::string& vm, const std::string& progress, const std::string& more) {
  const cluster::VmRecord stored = record(vm);
  host(stored.owner())
      .reports.push_back(parse<cluster::HostHeartbeat::VmReport>(
          fmt::format("vm: '{}' {} progress {{ attempt: {} {} }}", vm, more, stored.last_attempt(), progress)));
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
