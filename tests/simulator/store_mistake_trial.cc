// A trial in which, amid the usual work and faults, an operator also replaces the store's disks.
//
// Lost writes break what the API confirmed, and the records of migrations, so those are not checked. What must hold is
// that no VM runs twice or is ended, and that afterwards every VM runs, can move, and survives a crash with its inputs.
#include "tests/simulator/gate_checker.h"
#include "tests/simulator/store_mistakes.h"
#include "tests/simulator/storm.h"
#include "tests/simulator/survival_checker.h"
#include "tests/simulator/trial.h"

namespace baton::simulator {
namespace {

using control::Api;

constexpr Duration kTimeToSettle = 400s;

class StoreMistakeTrial {
 public:
  StoreMistakeTrial(uint64_t seed, Tracing tracing)
      : scenario_(draw_scenario(seed)), world_(scenario_.fleet, seed, tracing) {
    world_.log.waive("promise 6");
  }

  TrialResult run() {
    world_.run_for(3s);
    people_.keep_vms();
    world_.run_for(3s);
    const int count = world_.random.one_of({1, 1, 2, 3});
    const Time end = world_.now() + count * 12s;
    people_.work_until(end);
    if (world_.random.chance(0.7)) storm_.rage_until(end);
    for (int made = 0; made < count && !world_.log.violation(); ++made) {
      mistakes_.take_backup();
      world_.run_for(world_.random.spread(10ms, 8s));
      mistakes_.make_one();
      world_.run_for(world_.random.spread(10ms, 10s));
    }
    world_.run_until([&] { return world_.now() > end && storm_.healed(); }, kTimeToSettle);
    world_.run_for(20s);
    settle();
    move_and_crash();
    return {world_.log.violation(), {}, world_.log.coverage(), world_.events(), world_.fingerprint()};
  }

 private:
  void settle() {
    for (const Time limit = world_.now() + kTimeToSettle; !world_.log.violation(); world_.run_for(1s)) {
      const std::optional<std::string> complaint = unsettled();
      if (!complaint) return;
      if (world_.now() > limit) world_.log.violate("progress", "after a mistake with the store, {}", *complaint);
      if (client_.unanswered() == 0) follow_runbook();
    }
  }

  // Fences the hosts that are gone, and adopts each unrecorded copy that can be. The others are ended.
  void follow_runbook() {
    for (Host& host : world_.hosts) {
      if (!world_.records.hosts.contains(host.name().value)) continue;
      client_.get(&Api::get_host, host.name().value, [this, &host](const absl::StatusOr<v1::Host>& found) {
        if (!host.node().powered) return people_.fence(host.name(), [] {});
        if (found.ok() && !found->refused_agent().empty()) fence_replaced_machine(*found);
      });
      for (const Scenario::Vm& vm : scenario_.vms) {
        if (host.vms().find(vm.name) && !runs_as_recorded(host, vm.name)) resolve({host.name(), vm.name});
      }
    }
    for (const auto& [name, record] : world_.records.vms) recover_if_it_runs_nowhere(record);
    people_.lift_all_cordons();
  }

  void recover_if_it_runs_nowhere(const cluster::VmRecord& record) {
    const auto holds_it = [&](Host& host) { return host.vms().find(VmName{record.name()}) != nullptr; };
    if (std::ranges::any_of(world_.hosts, holds_it)) return;
    v1::RecoverVmsRequest request;
    request.add_names(record.name());
    client_.change(&Api::recover_vms, request, [this](const auto& recovered) {
      if (recovered.ok()) world_.log.reach("operator", "recovered a VM");
    });
  }

  // Only the run that was shown is powered off. If the fence is refused, a later one has begun on the new machine.
  void fence_replaced_machine(const v1::Host& host) {
    v1::FenceHostRequest request;
    request.set_name(host.spec().name());
    request.set_run(host.run());
    client_.change(&Api::fence_host, request);
  }

  void resolve(const Place& place) {
    v1::UnrecordedVmRequest request;
    request.set_name(place.vm.value);
    request.set_host(place.host.value);
    client_.change(&Api::adopt_vm, request, [this, place, request](const absl::StatusOr<v1::Vm>& adopted) {
      if (adopted.ok()) world_.log.reach("operator", "adopted a VM");
      if (!absl::IsFailedPrecondition(adopted.status())) return;
      survival_.allow_to_end(place);
      client_.change(&Api::end_unrecorded_vm, request);
    });
  }

  bool runs_as_recorded(Host& host, const VmName& vm) const {
    const model::Process* process = host.vms().find(vm);
    const auto record = world_.records.vms.find(vm.value);
    return process && record != world_.records.vms.end() && host.name().is(record->second.owner()) &&
           process->vm_id() == record->second.id() && process->state() == model::Process::State::kRunning;
  }

  std::optional<std::string> unsettled() {
    for (const auto& [name, record] : world_.records.vms) {
      if (record.deleting() || record.has_attempt() || !record.migration().empty()) return name + " is still changing";
      if (!runs_as_recorded(world_.host(HostName{record.owner()}), VmName{name})) return name + " is not running";
    }
    for (Host& host : world_.hosts) {
      for (const Scenario::Vm& vm : scenario_.vms) {
        if (!host.vms().find(vm.name) || runs_as_recorded(host, vm.name)) continue;
        return fmt::format("{} still has a copy of {}", host.name().value, vm.name.value);
      }
    }
    return std::nullopt;
  }

  Host& owner_of(const VmName& vm) { return world_.host(HostName{world_.records.vms.at(vm.value).owner()}); }

  void move_and_crash() {
    for (const Scenario::Vm& vm : scenario_.vms) {
      if (!vm.easy || !world_.records.vms.contains(vm.name.value) || world_.log.violation()) continue;
      // A rollback that nothing revealed leaves the journal short until the guest's next write.
      owner_of(vm.name).vms().write(vm.name, 0);
      world_.run_for(3s);
      const uint64_t inputs = owner_of(vm.name).vms().find(vm.name)->inputs();
      owner_of(vm.name).kill_vm(vm.name);
      world_.run_for(100ms);
      settle();
      if (world_.log.violation()) return;
      const Host& from = owner_of(vm.name);
      if (owner_of(vm.name).vms().find(vm.name)->inputs() < inputs) {
        world_.log.violate("promise 7", "the journal of {} was not brought up to date", vm.name.value);
      }
      people_.lift_all_cordons();
      world_.run_for(1s);
      people_.migrate(vm.name);
      world_.run_for(1s);
      settle();
      if (&owner_of(vm.name) == &from) world_.log.violate("progress", "{} is stuck", vm.name.value);
      return;
    }
  }

  Scenario scenario_;
  World world_;
  GateChecker gates_{world_};
  SurvivalChecker survival_{world_};
  Operator people_{world_, scenario_};
  Client client_{world_, "restorer"};
  Storm storm_{world_, people_};
  StoreMistakes mistakes_{world_};
};

}  // namespace

TrialResult run_store_mistake_trial(uint64_t seed, Tracing tracing) {
  return StoreMistakeTrial(seed, tracing).run();
}

}  // namespace baton::simulator
