// What an agent tells its controllers so that they can check their store: which cluster this is, how much of the
// store's history it has seen, and which copies of VMs the host holds.
#include <fmt/core.h>

#include "host/agent.h"

namespace baton::host {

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

cluster::CopyList Agent::take_inventory() {
  cluster::CopyList inventory;
  for (auto& [name, vm] : vms_) {
    if (vm.custody.is_unsettled()) inventory.set_partial(true);
    vm.reported_as_unrecorded = vm.custody.unrecorded();
    std::optional<cluster::Copy> copy = vm.custody.copy();
    if (!copy) continue;
    copy->set_vm(name.value);
    *inventory.add_copies() = std::move(*copy);
  }
  inventory_due_ = inventory.partial();
  return inventory;
}

void Agent::send_inventory() {
  const auto unsettled = [](const auto& entry) { return entry.second.custody.is_unsettled(); };
  if (!session_.attached() || std::ranges::any_of(vms_, unsettled)) return;
  cluster::HostMessage message;
  *message.mutable_inventory() = take_inventory();
  session_.send(std::move(message));
}

}  // namespace baton::host
