// What an agent tells its controllers so that they can check their store: which cluster this is, how much of the
// store's history the host has seen, and which of its copies of VMs the records do not account for.
#include <fmt/core.h>

#include "host/agent.h"
#include "storage/claim_files.h"

namespace baton::host {
namespace {

// Well within what a controller takes in one message. Copies that are adopted leave the list, and so make room.
constexpr Bytes kMostSnapshots = 1_MiB;
// Copies beyond this are listed by name alone, as if they were silent. A controller shows far fewer at once.
constexpr Bytes kMostSpecs = 4_MiB;

cluster::Copy policy_of(const cluster::VmRecord& record) {
  cluster::Copy copy;
  copy.set_vm(record.name());
  copy.set_vm_id(record.id());
  *copy.mutable_policy() = record.policy();
  return copy;
}

}  // namespace

bool Agent::may_call() const {
  return !facts_.cluster.value.empty() || now() >= call_regardless_at_;
}

void Agent::complete_hello(cluster::Hello& hello) {
  hello.set_cluster_id(facts_.cluster.value);
  *hello.mutable_seen() = options_.position;
  hello.set_processes(facts_.processes);
  hello.set_reports_storage(true);
  hello.set_heeds_backed_up(true);
  hello.set_serves_consoles(true);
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

void Agent::on_welcome(const cluster::Welcome& welcome) {
  may_list_ = false;
  if (welcome.has_former()) registry_.set_former_name(welcome.former().host());
  // An earlier controller may yet store a list that it was sent.
  listed_ = welcome.list_unrecorded() || list_sequence_ > 0 ? std::nullopt : std::optional<std::string>{""};
  if (!welcome.forget_records()) return;
  ports_.observer.on_note({}, "records_forgotten", "the store was restored; attempts end, and VMs keep running");
  last_resorts_.Clear();
  for (auto& [name, vm] : vms_) {
    const cluster::VmRecord& record = vm.custody.record();
    if (facts_.name.is(record.owner()) && record.policy().when_stuck() != v1::VmPolicy::WAIT)
      *last_resorts_.Add() = policy_of(record);
    vm.custody.forget_record();
    touch(vm);
  }
}

void Agent::read_listed_runs() {
  if (std::exchange(reading_listed_runs_, true)) return;
  const auto on_read = [this](const storage::Result& result) {
    reading_listed_runs_ = false;
    if (superseded_) return;
    claims::Runs runs;
    if (!storage::from_text(result.content, runs)) runs.Clear();
    session_.on_listed_runs(now(), std::move(runs));
    settle();
  };
  ports_.storage.read_newest(storage::runs_folder(facts_.name.value), 0, lifetime_.guard(on_read));
}

void Agent::register_on_storage() {
  claims::Runs::Run run;
  run.set_run(facts_.run.value);
  *run.add_machines() = session_.restart_check().machine();
  for (const VmName& name : std::exchange(adopted_, {})) run.add_adopted(name.value);
  registry_.begin(facts_.cluster, std::move(run));
}

void Agent::on_recorded_storage(const v1::HostStorage& recorded) {
  known_storage_ = recorded.SerializeAsString();
  registry_.mount().set_recorded(recorded.id());
  registry_.mount().set_verdict(recorded);
  report_storage();
}

void Agent::report_storage() {
  const storage::Mount& mount = registry_.mount();
  if (mount.is_replaced() && !superseded_)
    return start_again("storage_replaced", "the storage is now " + mount.found()->id());
  const std::string& trouble = registry_.error().empty() ? mount.refusal() : registry_.error();
  if (std::exchange(noted_storage_error_, trouble) != trouble && !trouble.empty())
    ports_.observer.on_note({}, "storage_unusable", trouble);
  // Another host is to look for this run's registration, so that comes first.
  if (!mount.found() || (!registry_.registered() && trouble.empty())) return;
  cluster::HostMessage message;
  v1::HostStorage& found = *message.mutable_storage_found() = *mount.found();
  // Until then nobody can tell whether this is a copy, so the host must be given no VM.
  if (!registry_.registered() && found.refusal().empty()) {
    mount.is_usable() ? found.set_refusal("its agent cannot register on --storage-dir: " + trouble)
                      : found.set_unconfirmed(true);
  }
  message.set_registration(registry_.last_listing());
  const bool is_listed_anew = std::exchange(reported_listing_, message.registration()) != message.registration();
  const std::string text = found.SerializeAsString();
  if (std::exchange(known_storage_, text) != text || is_listed_anew) session_.send(std::move(message));
}

bool Agent::has_taken_over(RunNumber run, const cluster::Machine& machine) {
  return !superseded_ && session_.restart_check().has_taken_over(run, machine);
}

void Agent::ask_if_fenced(const cluster::HostRun& run) {
  if (superseded_) return;
  cluster::HostMessage message;
  *message.mutable_fence_question() = run;
  session_.send(std::move(message));
}

void Agent::note_position(const cluster::StorePosition& position, bool provisional) {
  options_.position.clear_earlier_generations();
  if (!position.signer().empty()) options_.position.clear_revocations();
  options_.position.MergeFrom(position);
  options_.position.set_provisional(provisional);
  ports_.observer.on_position(options_.position);
}

void Agent::sync_position() {
  ports_.observer.sync_position(
      [this, generation = options_.position.generation(), revision = options_.position.revision()] {
        if (superseded_ || generation != options_.position.generation()) return;
        cluster::HostMessage message;
        message.set_synced_revision(revision);
        session_.send(std::move(message));
      });
}

void Agent::start_again(std::string_view event, std::string_view why) {
  superseded_ = true;
  session_.hang_up();
  ports_.observer.on_note({}, event, fmt::format("{}; the agent starts again, and its VMs keep running", why));
  ports_.observer.on_outdated();
}

void Agent::list_unrecorded() {
  cluster::HostMessage message;
  cluster::CopyList& list = *message.mutable_unrecorded();
  Bytes snapshots;
  Bytes specs;
  for (const auto& [name, vm] : vms_) {
    if (!vm.custody.is_listed()) continue;
    cluster::Copy& copy = *list.add_copies() = vm.custody.copy();
    if (copy.silent() && now() < list_regardless_at_) return;
    specs += Bytes{copy.spec().ByteSizeLong()};
    if (specs > kMostSpecs) {
      copy.set_silent(true);
      copy.clear_spec();
      copy.clear_snapshot();
    }
    copy.set_vm(name.value);
    PolicyNote::complete(copy, ports_.hypervisor);
    snapshots += Bytes{copy.snapshot().ByteSizeLong()};
    if (snapshots > kMostSnapshots) copy.clear_snapshot();
  }
  *list.mutable_last_resorts() = last_resorts_;
  const std::string text = list.SerializeAsString();
  if (std::exchange(latest_list_, text) != text) ++list_sequence_;
  list.set_run(facts_.run.value);
  list.set_sequence(list_sequence_);
  if (std::exchange(listed_, text) != text) session_.send(std::move(message));
}

}  // namespace baton::host
