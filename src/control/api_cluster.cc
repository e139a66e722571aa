// The API's calls on the cluster as a whole, and on copies of VMs that its records do not account for.
#include <ranges>

#include "control/keys.h"
#include "control/parts.h"
#include "control/validation.h"

namespace baton::control {
namespace {

constexpr size_t kMostHostsNamed = 100;
// A new store awaits no host that it has never heard of. Any that is up, or only restarting, has called by then.
constexpr Duration kTimeForHostsToCall = 30s;

v1::Cluster cluster_view(const Context& context) {
  const Census& census = context.census;
  v1::Cluster view;
  view.set_id(context.options.cluster.value);
  view.set_state(context.store.state());
  view.set_advice(context.store.advice());
  view.set_restore(context.store.record().restore());
  view.set_hosts_awaited(census.awaited().size());
  for (const std::string& host : census.awaited() | std::views::take(kMostHostsNamed)) view.add_awaited(host);
  view.set_vms_to_correct(census.vms_to_correct().size());
  view.set_unrecorded_vms(census.unrecorded().size());
  if (view.vms_to_correct() > 0) view.set_state(v1::Cluster::RESTORING);
  if (view.hosts_awaited() > 0) {
    view.set_advice("a VM with no running copy does not start until each awaited host has returned or been fenced");
  }
  return view;
}

absl::StatusOr<const cluster::Copy*> unrecorded_copy(const Census& census, const v1::UnrecordedVmRequest& request) {
  absl::Status status = validate_name("VM", request.name());
  status.Update(validate_name("host", request.host()));
  if (!status.ok()) return status;
  const auto* holders = find(census.unrecorded(), request.name());
  const cluster::Copy* copy = holders ? find(*holders, request.host()) : nullptr;
  if (copy) return copy;
  return absl::NotFoundError("that host has no unrecorded VM of that name; see `baton vm list --state unrecorded`");
}

absl::Status check_adoptable(const Context& context, const cluster::Copy& copy) {
  if (context.fleet.vm(copy.vm())) {
    return refused("there is already a VM named {}; to keep this copy instead, delete that VM first", copy.vm());
  }
  if (!context.options.cluster.is(copy.cluster_id())) {
    return refused("that copy belongs to cluster '{}', and cannot join this one", copy.cluster_id());
  }
  if (copy.end()) return refused("that copy is being ended");
  const bool all_heard = context.census.complete() && context.healthy_for() >= kTimeForHostsToCall;
  if (copy.given_up() && (!all_heard || context.census.copies().at(copy.vm()).size() > 1)) {
    return refused(
        "that copy gave the VM up to another host, which may be running it; wait until every host has "
        "reported (`baton cluster show`) and the store has served for {}, check that `baton host list` lacks no "
        "host, and adopt the running copy if there is one",
        to_string(kTimeForHostsToCall));
  }
  return absl::OkStatus();
}

absl::StatusOr<Calls::Write> plan_adopt(Context& context, const v1::UnrecordedVmRequest& request) {
  const absl::StatusOr<const cluster::Copy*> copy = unrecorded_copy(context.census, request);
  if (!copy.ok()) return copy.status();
  if (absl::Status status = check_adoptable(context, **copy); !status.ok()) return status;
  const Host& host = *context.fleet.host(request.host());
  // An older inventory may have come back with an old store, and the VM may have left that host in the lost writes.
  if (!context.census.has_reported(host.name)) {
    return refused("host {} has yet to confirm that it still holds that copy; repeat this once it is up", host.name);
  }

  cluster::VmRecord record;
  record.set_name(request.name());
  record.set_id((*copy)->vm_id());
  *record.mutable_spec() = (*copy)->spec();
  context.census.stamp(record);
  follow_copy(record, host, **copy);
  Calls::Write write{
      .transaction = {.conditions = {{.key = keys::kInventory + host.name, .revision = host.inventory_revision}}},
      .names = {request.name()},
      .about = {host.name}};
  swap_in_followed(write.transaction, 0, record);
  return write;
}

// The host's controller passes the order on with each heartbeat, until the copy has left the inventory.
absl::StatusOr<Calls::Write> plan_end(const Context& context, const v1::UnrecordedVmRequest& request) {
  if (const auto copy = unrecorded_copy(context.census, request); !copy.ok()) return copy.status();
  const Host& host = *context.fleet.host(request.host());
  cluster::InventoryRecord record = host.inventory;
  std::ranges::find(*record.mutable_copies(), request.name(), &cluster::Copy::vm)->set_end(true);
  Calls::Write write{.names = {request.name()}, .about = {host.name}};
  swap_in(write.transaction, keys::kInventory + host.name, host.inventory_revision, record);
  return write;
}

v1::Vm bare_view(const v1::UnrecordedVmRequest& request, v1::Vm::State state) {
  v1::Vm view;
  view.set_name(request.name());
  view.set_host(request.host());
  view.set_state(state);
  return view;
}

}  // namespace

// It needs no receipt: it can take effect only once, and repeating it gives the same answer.
void Api::create_cluster(const Caller& /*caller*/, v1::ChangeRequest request, Reply<v1::Cluster> reply) {
  if (absl::Status status = validate_name("cluster", request.name()); !status.ok()) return reply(status);
  Context& context = parts_.context;
  if (!context.options.cluster.is(request.name())) {
    return reply(refused("this controller was started for cluster '{}'; give that id, or correct its --cluster-id",
                         context.options.cluster.value));
  }
  context.store.create([&context, reply = std::move(reply)](bool answered) {
    if (!answered) return reply(absl::UnavailableError("this controller cannot reach the store; repeat the call"));
    if (context.store.state() != v1::Cluster::READY) return reply(refused("{}", context.store.advice()));
    reply(cluster_view(context));
  });
}

void Api::get_cluster(v1::GetRequest /*request*/, Reply<v1::Cluster> reply) {
  if (parts_.context.store.state() != v1::Cluster::READY) return reply(cluster_view(parts_.context));
  parts_.calls.read(std::move(reply), [this] { return cluster_view(parts_.context); });
}

void Api::adopt_vm(const Caller& caller, v1::UnrecordedVmRequest request, Reply<v1::Vm> reply) {
  parts_.calls.change(
      {caller, "AdoptVm", request}, std::move(reply), [this, request] { return plan_adopt(parts_.context, request); },
      [this, request](const auto&) {
        const Vm* vm = parts_.context.fleet.vm(request.name());
        return vm ? parts_.views.of(*vm) : bare_view(request, v1::Vm::DELETING);
      });
}

void Api::end_unrecorded_vm(const Caller& caller, v1::UnrecordedVmRequest request, Reply<v1::Vm> reply) {
  parts_.calls.change(
      {caller, "EndUnrecordedVm", request}, std::move(reply),
      [this, request] { return plan_end(parts_.context, request); },
      [request](const auto&) { return bare_view(request, v1::Vm::DELETING); });
}

}  // namespace baton::control
