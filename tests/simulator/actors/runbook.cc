// What is true of each VM, and the call that says so.
#include "tests/simulator/actors/runbook.h"

#include <regex>

#include "tests/simulator/actors/liar.h"
#include "tests/simulator/actors/operator.h"

namespace baton::simulator {
namespace {

using control::Api;
using State = model::Process::State;

v1::RecoverVmsRequest recovery_of(const VmName& vm) {
  v1::RecoverVmsRequest request;
  request.add_names(vm.value);
  return request;
}

v1::FenceHostRequest fence_as_shown(const v1::Host& host) {
  v1::FenceHostRequest request;
  request.set_name(host.spec().name());
  request.set_run(host.run());
  request.set_etag(host.etag());
  return request;
}

}  // namespace

Runbook::Runbook(World& world, const Scenario& scenario, SurvivalChecker& survival)
    : world_(world), scenario_(scenario), survival_(survival) {
  world.witnesses.add(*this);
  client_.suffer_delays();
}

void Runbook::on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) {
  const bool recovered = !before.has_attempt() && after.epoch() == before.epoch() + 1 && after.running_run() == 0;
  if (recovered && after.epoch_run() != 0 && !new_agents_.contains(HostName{after.owner()}))
    starts_.insert({HostName{after.owner()}, VmName{after.name()}});
  if (after.start_failures_size() > before.start_failures_size())
    starts_.erase({HostName{before.owner()}, VmName{after.name()}});
}

void Runbook::on_run(const Place& place, const model::Snapshot& /*state*/, std::string_view /*from*/) {
  starts_.erase(place);
}

void Runbook::on_note(const HostName& host, std::string_view event) {
  if (event == "agent_started") new_agents_.insert(host);
  if (event == "attached") new_agents_.erase(host);
  if (event != "records_forgotten" && event != "agent_started") return;
  std::erase_if(starts_, [&](const Place& place) { return place.host == host; });
}

void Runbook::resolve_vms() {
  for (const Scenario::Vm& vm : scenario_.vms) {
    for (Host& host : world_.hosts) {
      if (host.vms().find(vm.name) && !runs_as_recorded(host, vm.name)) adopt_or_end({host.name(), vm.name});
    }
    recover(vm.name);
    delete_again(vm.name);
  }
}

void Runbook::recover(const VmName& vm) {
  const auto is_true = [this, vm] {
    const cluster::VmRecord* record = record_of(vm);
    return record && runs_nowhere(vm, record->id());
  };
  client_.change_as_seen(is_true, &Api::recover_vms, recovery_of(vm), [this](const auto& recovered) {
    if (recovered.ok()) world_.log.reach("operator", "recovered a VM");
  });
}

// A VM whose deletion the store has lost says so as it fails to start.
void Runbook::delete_again(const VmName& vm) {
  const auto was_deleted = [this, vm] {
    const cluster::VmRecord* record = record_of(vm);
    return record && !record->deleting() && std::ranges::any_of(record->start_failures(), [](const auto& failure) {
             return failure.reason().starts_with("the VM was deleted");
           });
  };
  v1::ChangeRequest request;
  request.set_name(vm.value);
  client_.change_as_seen(was_deleted, &Api::delete_vm, request, [this](const auto& deleted) {
    if (deleted.ok()) world_.log.reach("operator", "deleted a VM again");
  });
}

void Runbook::adopt_or_end(const Place& place) {
  v1::UnrecordedVmRequest request;
  request.set_name(place.vm.value);
  request.set_host(place.host.value);
  const bool given_up = world_.host(place.host).vms().find(place.vm)->state() == State::kGivenUp;
  client_.change_as_seen([this, place] { return should_adopt(place); }, &Api::adopt_vm, request,
                         [this, given_up](const auto& adopted) {
                           if (adopted.ok())
                             world_.log.reach("operator", given_up ? "adopted a given-up copy" : "adopted a VM");
                         });
  const auto may_end = [this, place] {
    if (should_end(place)) survival_.allow_to_end(place);
    return should_end(place);
  };
  client_.change_as_seen(may_end, &Api::end_unrecorded_vm, request, [this](const auto& ended) {
    if (ended.ok()) world_.log.reach("operator", "ended a copy");
  });
}

bool Runbook::should_adopt(const Place& place) const {
  const model::Process* process = world_.host(place.host).vms().find(place.vm);
  if (!process || should_end(place)) return false;
  if (process->state() == State::kRunning) return true;
  return process->state() == State::kGivenUp && runs_nowhere(place.vm, process->vm_id());
}

// Never the newest copy of the VM that the record names. Baton must find a way to keep that.
bool Runbook::should_end(const Place& place) const {
  const model::Process* process = world_.host(place.host).vms().find(place.vm);
  if (!process || (process->state() != State::kRunning && process->state() != State::kGivenUp)) return false;
  const cluster::VmRecord* record = record_of(place.vm);
  return (record && record->id() != process->vm_id()) || survival_.is_overtaken(place);
}

// Only the run that was shown is powered off. If the fence is refused, a later one has begun on the new machine.
void Runbook::fence_replaced_machines() {
  for (Host& host : world_.hosts) {
    if (host.away() || !world_.records.hosts.contains(host.name().value)) continue;
    const cluster::HostRecord& record = world_.records.hosts.at(host.name().value);
    if (host.retired() && record.generation() != world_.records.generation) {
      client_.change(&Api::fence_host, fence_of(world_, host.name().value));
    }
    client_.get(&Api::get_host, host.name().value, [this](const absl::StatusOr<v1::Host>& found) {
      if (found.ok() && !found->refused_agent().empty()) {
        client_.change(&Api::fence_host, fence_as_shown(*found));
      }
    });
  }
}

// A VM that waits for its claim shows the command.
void Runbook::clear_refused_claims(const std::function<void(Host&)>& bring_back) {
  for (const auto& [name, record] : world_.records.vms) {
    client_.get(&Api::get_vm, name, [this, bring_back](const absl::StatusOr<v1::Vm>& found) {
      static const std::regex kCommand{R"(baton host fence (\S+) --run (\d+))"};
      std::smatch words;
      if (!found.ok() || !std::regex_search(found->waiting_for(), words, kCommand)) return;
      v1::FenceHostRequest request;
      request.set_name(words.str(1));
      request.set_run(std::stoull(words.str(2)));
      Host& holder = world_.host(HostName{request.name()});
      if (holder.has_machine_of(RunNumber{request.run()})) return holder.away() ? bring_back(holder) : void();
      client_.change(&Api::fence_host, request, [this](const auto& fenced) {
        if (fenced.ok()) world_.log.reach("operator", "fenced a run that only a claim names");
      });
    });
  }
}

// The fence has other hosts start the liar's VMs. So it waits until resolve_vms() has adopted each real copy that runs.
void Runbook::undo_liars_claims() {
  const auto liar = world_.records.hosts.find(Liar::kName.value);
  if (liar == world_.records.hosts.end()) return;
  const auto runs_elsewhere = [this](const auto& vm) {
    const auto runs_it = [&](Host& host) {
      const model::Process* process = host.vms().find(VmName{vm.first});
      return process && process->vm_id() == vm.second.id() && process->state() == State::kRunning;
    };
    return Liar::kName.is(vm.second.owner()) && !vm.second.deleting() && std::ranges::any_of(world_.hosts, runs_it);
  };
  const bool fenced = liar->second.fenced() && liar->second.generation() == world_.records.generation;
  if (!fenced && std::ranges::none_of(world_.records.vms, runs_elsewhere)) {
    client_.change(&Api::fence_host, fence_of(world_, liar->first));
  }
}

bool Runbook::runs_as_recorded(Host& host, const VmName& vm) const {
  const model::Process* process = host.vms().find(vm);
  const cluster::VmRecord* record = record_of(vm);
  return process && record && record->generation() == world_.records.generation && host.name().is(record->owner()) &&
         process->vm_id() == record->id() && process->state() == State::kRunning;
}

bool Runbook::may_run(Host& host, const VmName& vm, uint64_t vm_id) const {
  if (host.has_agent() && starts_.contains({host.name(), vm})) return true;
  const model::Process* process = host.vms().find(vm);
  if (!process || process->state() == State::kGivenUp) return false;
  return process->vm_id() == vm_id || process->state() == State::kEmpty;
}

bool Runbook::runs_nowhere(const VmName& vm, uint64_t vm_id) const {
  return std::ranges::none_of(world_.hosts, [&](Host& host) { return may_run(host, vm, vm_id); });
}

const cluster::VmRecord* Runbook::record_of(const VmName& vm) const {
  const auto record = world_.records.vms.find(vm.value);
  return record == world_.records.vms.end() ? nullptr : &record->second;
}

}  // namespace baton::simulator
