// A host gives no answer while its storage hangs, so silence counts as trouble with that.
#include "control/status/inspections.h"

#include "control/condition/condition.h"
#include "hypervisor/backends.h"

namespace baton::control {
namespace {

constexpr Duration kLookEvery = 10ms;
// Long enough for a question that was lost to be repeated, on a busy host.
constexpr Duration kTimeToAnswer = 4s;
// Well within a call's time.
constexpr Duration kLongestBatch = 5s;
// For each batch, so that a dry run of the whole fleet does not swamp the storage.
constexpr size_t kMostAsked = 256;
// So many other destinations are asked at once, since little time is left once one has been found to hang.
constexpr size_t kSpareDestinations = 128;

v1::Failure trouble_with_storage(const std::string& host, const std::string& error) {
  v1::Failure trouble;
  if (error.empty()) return trouble;
  trouble.set_reason(v1::REASON_PEER_LOST);
  trouble.set_detail("host " + host + " has trouble with the shared storage: " + error);
  trouble.set_advice("check that host's --storage-dir");
  return trouble;
}

bool has_images_open(const Vm& vm) {
  return hypervisor::is_real_guest(vm.record.spec()) && vm.owner->up() && !has_no_process(vm.record);
}

}  // namespace

Inspections::Inspections(Context& context, Reports& reports, StorageProbes& probes)
    : context_(context), reports_(reports), probes_(probes), alarm_(context.timers, [this] { work(); }) {}

void Inspections::inspect(const Vm& vm) {
  if (!has_images_open(vm) || !singly_.insert(vm.name).second) return;
  begin({.unasked = {{vm.owner->name, vm.name}}, .then = [this, name = vm.name] { singly_.erase(name); }});
}

void Inspections::inspect_vms_of(const Names& hosts, Names destinations, std::function<void()> then) {
  std::deque<Question> questions;
  bool has_running_vms = false;
  for (const std::string& name : hosts) {
    const Host& host = *context_.fleet.host(name);
    if (host.up()) questions.push_back({name});
    for (const Vm* vm : host.vms) {
      has_running_vms |= !has_no_process(vm->record);
      if (vm->owner == &host && has_images_open(*vm)) questions.push_back({name, vm->name});
    }
  }
  if (!has_running_vms) return then();
  std::vector<std::string> held_back;
  size_t spares = 0;
  for (const auto& [name, host] : context_.fleet.hosts()) {
    if (hosts.contains(name) || host.cordoned() || !host.up()) continue;
    const bool is_asked = destinations.contains(name) || spares++ < kSpareDestinations;
    is_asked ? questions.push_front({name}) : held_back.push_back(name);
  }
  begin({.unasked = std::move(questions),
         .counted_on = std::move(destinations),
         .held_back = std::move(held_back),
         .then = std::move(then)});
}

void Inspections::begin(Batch batch) {
  batch.give_up = context_.now() + kLongestBatch;
  batches_.push_back(std::move(batch));
  advance(batches_.back());
  alarm_.ring_within(kLookEvery);
}

void Inspections::advance(Batch& batch) {
  std::erase_if(batch.asked, [&](const Question& question) {
    if (!question.probe->answered && context_.now() < question.probe->asked_at + kTimeToAnswer) return false;
    take(question);
    if (batch.counted_on.contains(question.host) && reports_.storage_trouble_of(question.host)) {
      for (std::string& host : std::exchange(batch.held_back, {})) batch.unasked.push_back({std::move(host)});
    }
    return true;
  });
  for (; !batch.unasked.empty() && batch.asked.size() < kMostAsked; batch.unasked.pop_front()) {
    Question& question = batch.asked.emplace_back(std::move(batch.unasked.front()));
    // A probe reads a VM's claims. The name need not be that of any VM.
    const bool is_of_vm = !question.vm.empty();
    question.probe = probes_.ask(question.host, is_of_vm ? question.vm : question.host, /*for_blocker=*/is_of_vm);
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

void Inspections::take(const Question& question) {
  const cluster::StorageProbe& answer = question.probe->message;
  const bool blames_vm = answer.blocker().reason() != v1::REASON_NONE;
  if (question.vm.empty()) {
    const std::string silence = "it has not answered a test of that for " + to_string(kTimeToAnswer);
    const std::string error = !question.probe->answered ? silence : blames_vm ? "" : answer.error();
    return reports_.on_storage_inspection(question.host, trouble_with_storage(question.host, error));
  }
  const Vm* vm = context_.fleet.vm(question.vm);
  if (!question.probe->answered || !vm || vm->owner->name != question.host) return;
  reports_.on_inspection(*vm, blames_vm ? answer.blocker() : trouble_with_storage(question.host, answer.error()),
                         {from_us(answer.vfio_stop_us()), from_us(answer.vfio_start_us())});
}

}  // namespace baton::control
