// A VM whose owner does not answer in time stays as it was known to be.
#include "control/status/inspections.h"

#include "control/condition/condition.h"
#include "hypervisor/backends.h"

namespace baton::control {
namespace {

constexpr Duration kLookEvery = 10ms;
// Long enough for a question that was lost to be repeated.
constexpr Duration kTimeToAnswer = 2s;
// Well within a call's time.
constexpr Duration kLongestBatch = 5s;
// For each batch, so that a dry run of the whole fleet does not swamp the storage.
constexpr size_t kMostAsked = 256;

bool has_images_open(const Vm& vm) {
  return hypervisor::is_real_guest(vm.record.spec()) && vm.owner->up() && !has_no_process(vm.record);
}

}  // namespace

Inspections::Inspections(Context& context, Reports& reports, StorageProbes& probes)
    : context_(context), reports_(reports), probes_(probes), alarm_(context.timers, [this] { work(); }) {}

void Inspections::inspect(const Vm& vm) {
  if (!has_images_open(vm) || !singly_.insert(vm.name).second) return;
  begin({vm.name}, [this, name = vm.name] { singly_.erase(name); });
}

void Inspections::inspect_vms_of(const Names& hosts, std::function<void()> then) {
  std::deque<std::string> vms;
  for (const std::string& name : hosts) {
    for (const Vm* vm : context_.fleet.host(name)->vms) {
      if (vm->owner->name == name && has_images_open(*vm)) vms.push_back(vm->name);
    }
  }
  vms.empty() ? then() : begin(std::move(vms), std::move(then));
}

void Inspections::begin(std::deque<std::string> vms, std::function<void()> then) {
  batches_.push_back({.unasked = std::move(vms), .give_up = context_.now() + kLongestBatch, .then = std::move(then)});
  advance(batches_.back());
  alarm_.ring_within(kLookEvery);
}

void Inspections::advance(Batch& batch) {
  std::erase_if(batch.asked, [this](const auto& probe) {
    if (probe->answered) take(probe->message);
    return probe->answered || context_.now() >= probe->asked_at + kTimeToAnswer;
  });
  for (; !batch.unasked.empty() && batch.asked.size() < kMostAsked; batch.unasked.pop_front()) {
    const Vm* vm = context_.fleet.vm(batch.unasked.front());
    if (vm && has_images_open(*vm)) batch.asked.push_back(probes_.ask(vm->owner->name, vm->name, /*for_blocker=*/true));
  }
}

void Inspections::work() {
  for (auto batch = batches_.begin(); batch != batches_.end();) {
    advance(*batch);
    const bool is_over = batch->asked.empty() || context_.now() >= batch->give_up;
    if (is_over) batch->then();
    batch = is_over ? batches_.erase(batch) : std::next(batch);
  }
  if (!batches_.empty()) alarm_.ring_within(kLookEvery);
}

void Inspections::take(const cluster::StorageProbe& answer) {
  const Vm* vm = context_.fleet.vm(answer.vm());
  if (!vm || vm->owner->name != answer.host()) return;
  v1::Failure defect = answer.blocker();
  if (defect.reason() == v1::REASON_NONE && !answer.error().empty()) {
    defect.set_reason(v1::REASON_PEER_LOST);
    defect.set_detail("host " + answer.host() + " has trouble with the shared storage: " + answer.error());
    defect.set_advice("check that host's --storage-dir");
  }
  reports_.on_inspection(*vm, std::move(defect));
}

}  // namespace baton::control
