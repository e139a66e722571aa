// What an agent tells its controllers so that they can check their store: which cluster this is, how much of the
// store's history it has seen, and which copies of VMs the host holds.
#include <fmt/core.h>

#include "host/agent.h"

namespace baton::host {
namespace {

// An adopted process describes itself within milliseconds. One that takes longer than this is stopped or is still
// booting, and the recovery of VMs throughout the cluster must not wait for it.
constexpr Duration kWaitForDescription = 2s;

}  // namespace

bool Agent::may_call() const {
  return !facts_.cluster.value.empty() || now() >= call_regardless_at_;
}

void Agent::complete_hello(cluster::Hello& hello) {
  hello.set_cluster_id(facts_.cluster.value);
  *hello.mutable_seen() = seen_;
  *hello.mutable_inventory() = take_inventory();
}

// Returns false, having hung up, if the controller is another cluster's.
bool Agent::join(const ClusterId& cluster) {
  if (facts_.cluster.value.empty()) facts_.cluster = cluster;
  if (facts_.cluster == cluster) {
    if (facts_.run.value == 0) ports_.observer.on_joined(cluster);
    return true;
  }
  if (std::exchange(refused_by_, cluster) != cluster) {
    ports_.observer.on_note({}, "wrong_cluster",
                            fmt::format("this host belongs to cluster '{}', but its controller to '{}'; correct "
                                        "--controllers, or see the runbook on moving a host to another cluster",
                                        facts_.cluster.value, cluster.value));
  }
  session_.on_lost(now());
  settle();
  return false;
}

void Agent::note_position(const cluster::StorePosition& position) {
  inventory_due_ |= seen_.timeline() != 0 && seen_.timeline() != position.timeline();
  seen_.set_timeline(position.timeline());
  seen_.set_restore(position.restore());
  note_revision(position.revision());
}

void Agent::start_again() {
  superseded_ = true;
  ports_.controllers.disconnect();
  ports_.observer.on_note({}, "store_restored", "the agent starts again, and its VMs keep running");
  ports_.observer.on_outdated();
}

void Agent::check_inventory(Vm& vm) {
  const migration::Custody& custody = vm.custody;
  vm.silent_since = custody.silent() ? std::optional{vm.silent_since.value_or(now())} : std::nullopt;
  inventory_due_ |= vm.reported_as_unrecorded != custody.unrecorded() || (vm.reported_as_silent && !custody.silent()) ||
                    (vm.reported_without_id && custody.vm_id() != 0);
}

bool Agent::holds_up_inventory(const Vm& vm) const {
  const bool overdue = vm.custody.silent() && vm.silent_since && now() >= *vm.silent_since + kWaitForDescription;
  return vm.custody.is_unsettled() && !overdue;
}

cluster::CopyList Agent::take_inventory() {
  cluster::CopyList inventory;
  for (auto& [name, vm] : vms_) {
    if (holds_up_inventory(vm)) inventory.set_partial(true);
    vm.reported_as_unrecorded = vm.custody.unrecorded();
    vm.reported_as_silent = vm.custody.silent();
    std::optional<cluster::Copy> copy = vm.custody.copy();
    vm.reported_without_id = copy && copy->vm_id() == 0;
    if (vm.reported_as_silent) copy.emplace().set_silent(true);
    if (!copy) continue;
    copy->set_vm(name.value);
    *inventory.add_copies() = std::move(*copy);
  }
  inventory_due_ = inventory.partial();
  return inventory;
}

void Agent::send_inventory() {
  const auto unsettled = [this](const auto& entry) { return holds_up_inventory(entry.second); };
  if (!session_.attached() || std::ranges::any_of(vms_, unsettled)) return;
  cluster::HostMessage message;
  *message.mutable_inventory() = take_inventory();
  session_.send(std::move(message));
}

}  // namespace baton::host
