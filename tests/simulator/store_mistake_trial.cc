// A trial in which, amid the usual work and faults, an operator also replaces the store's disks.
//
// Lost writes break what the API confirmed, and the records of migrations, so those are not checked. What must hold is
// that no VM runs twice or is ended, that no journal is overwritten, and that afterwards every VM runs, can move, and
// survives a crash with its inputs. Only a VM that may be on a host that is away may wait, and only until that is back.
#include "control/state/keys.h"
#include "migration/ownership/record.h"
#include "tests/simulator/actors/absences.h"
#include "tests/simulator/actors/liar.h"
#include "tests/simulator/actors/lost_quorum.h"
#include "tests/simulator/actors/runbook.h"
#include "tests/simulator/actors/store_mistakes.h"
#include "tests/simulator/actors/storm.h"
#include "tests/simulator/actors/stuck_vms.h"
#include "tests/simulator/checkers/claim_checker.h"
#include "tests/simulator/checkers/gate_checker.h"
#include "tests/simulator/checkers/generation_checker.h"
#include "tests/simulator/checkers/journal_checker.h"
#include "tests/simulator/checkers/last_resort_checker.h"
#include "tests/simulator/trial.h"
#include "tests/simulator/world/voters.h"

namespace baton::simulator {
namespace {

using control::Api;
using Complaint = std::optional<std::string>;

constexpr Duration kTimeToSettle = 400s;
constexpr double kUnreliable = 0.4;

class StoreMistakeTrial {
 public:
  StoreMistakeTrial(Scenario scenario, uint64_t seed, Tracing tracing)
      : scenario_(std::move(scenario)), world_(scenario_.fleet, seed, tracing) {
    world_.log.waive("promise 6");
  }

  TrialResult run() {
    const int count = world_.random.one_of({1, 1, 2, 3});
    const Time end = world_.now() + 6s + count * 12s;
    plan_absences(end);
    world_.run_for(3s);
    people_.keep_vms();
    world_.run_for(3s);
    people_.work_until(end);
    stuck_vms_.work_until(end);
    if (world_.random.chance(0.7)) storm_.rage_until(end);
    if (world_.random.chance(0.5)) resolve_vms_until(end);
    for (int made = 0; made < count && !world_.log.violation(); ++made) {
      mistakes_.take_backup();
      world_.run_for(world_.random.spread(10ms, 8s));
      mistakes_.make_one();
      world_.run_for(world_.random.spread(10ms, 10s));
    }
    world_.run_until([&] { return world_.now() > end && storm_.healed(); }, kTimeToSettle);
    world_.run_for(10s);
    liar_.silence();
    world_.run_for(10s);
    // The liar cannot be fenced while a VM that it has claimed may run on a host that is away.
    const auto claimed = [](const auto& vm) { return Liar::kName.is(vm.second.owner()); };
    if (std::ranges::any_of(world_.records.vms, claimed)) absences_.all_come_back();
    settle();
    // Hosts that are away may hold up only what they could have a part in.
    use_the_cluster(/*name_is_new=*/true);
    undrain_own_hosts();
    settle();
    // One that comes back may show a rollback, after which another is awaited.
    for (size_t round = 0; round < absences_.spares().size(); ++round) {
      hear_from_every_host();
      settle();
    }
    // The liar may have shown a true rollback as its last word. No name is given out until it is fenced.
    if (is_unaccounted_for(Liar::kName)) {
      runbook_.undo_liars_claims();
      world_.run_for(10s);
      settle();
    }
    use_the_cluster(/*name_is_new=*/false);
    if (world_.random.chance(0.5)) absences_.all_come_back();
    settle();
    return {world_.log.violation(), {}, world_.log.coverage(), world_.events(), world_.fingerprint()};
  }

 private:
  // Some spare hosts join only after the first backup. Those may stay, and the others all leave.
  void plan_absences(Time end) {
    const auto some_time_after = [&](Time start) { return start + world_.random.up_to(end - start); };
    for (Host* spare : absences_.spares()) {
      Time joins = world_.now();
      if (world_.random.chance(0.4)) {
        absences_.hold_back(*spare);
        joins += 6s + world_.random.spread(10ms, 8s);
        world_.queue.at(joins, [this, spare] { absences_.come_back(*spare); });
        if (world_.random.chance(0.3)) continue;
      }
      world_.queue.at(some_time_after(joins), [this, spare] { absences_.leave(*spare); });
    }
  }

  // An operator who does not wait for the hosts to report, nor for the faults to end.
  void resolve_vms_until(Time end) {
    world_.repeat([this, longest = world_.random.spread(100ms, 3s)] { return world_.random.up_to(longest); },
                  [this, end] {
                    runbook_.resolve_vms();
                    return world_.now() < end;
                  });
  }

  // No name is given out, and no VM recovered, while a host that is away may hold it.
  void hear_from_every_host() {
    for (Host* spare : absences_.spares()) {
      if (is_unaccounted_for(spare->name()) || !listed_by(spare->name()).empty()) absences_.come_back(*spare);
    }
  }

  // The copies that the store last heard of there. Baton cannot know whether they have ended since.
  cluster::UnrecordedCopies list_of(const HostName& host) const {
    const auto entry = world_.store.entries().find(control::keys::kUnrecorded + host.value);
    cluster::UnrecordedCopies list;
    if (entry == world_.store.entries().end() || !list.ParseFromString(entry->second.value)) return {};
    return list.generation() == world_.records.generation ? list : cluster::UnrecordedCopies{};
  }

  std::set<std::string> listed_by(const HostName& host) const {
    const cluster::UnrecordedCopies list = list_of(host);
    std::set<std::string> names;
    for (const cluster::Copy& copy : list.copies()) names.insert(copy.vm());
    return names;
  }

  bool is_unaccounted_for(const HostName& host) const {
    const auto record = world_.records.hosts.find(host.value);
    return record != world_.records.hosts.end() && record->second.generation() != world_.records.generation;
  }

  void settle() {
    for (const Time limit = world_.now() + kTimeToSettle; !world_.log.violation(); world_.run_for(1s)) {
      const Complaint complaint = unsettled();
      if (!complaint) return;
      if (world_.now() > limit) world_.log.violate("progress", "after a mistake with the store, {}", *complaint);
      runbook_.fence_replaced_machines();
      runbook_.clear_refused_claims([this](Host& host) { absences_.come_back(host); });
      lost_quorum_.mend();
      runbook_.undo_liars_claims();
      runbook_.resolve_vms();
      people_.lift_all_cordons();
    }
  }

  Complaint unsettled() {
    if (quorum_is_lost(world_)) return "the quorum is lost";
    for (const Host& host : world_.hosts) {
      if (host.away() || host.retired()) continue;
      const auto record = world_.records.hosts.find(host.name().value);
      const bool joined =
          record != world_.records.hosts.end() && host.position().generation() == world_.records.generation;
      if (!joined || is_unaccounted_for(host.name()) || record->second.fenced() || record->second.unreachable())
        return host.name().value + " is not up";
    }
    for (const Scenario::Vm& vm : scenario_.vms) {
      if (waits_for_an_absent_host(vm.name)) continue;
      if (const Complaint complaint = unsettled(vm.name)) return vm.name.value + " " + *complaint;
    }
    return std::nullopt;
  }

  Complaint unsettled(const VmName& vm) {
    for (Host& host : world_.hosts) {
      if (host.away() || !host.vms().find(vm) || runbook_.runs_as_recorded(host, vm)) continue;
      return "still has a copy on " + host.name().value;
    }
    if (!world_.records.vms.contains(vm.value)) return std::nullopt;
    const cluster::VmRecord& record = world_.records.vms.at(vm.value);
    if (record.generation() != world_.records.generation) return "has a record from before the restore";
    if (runbook_.is_fake(record) || Liar::kName.is(record.owner())) return "is still the liar's";
    if (record.deleting() || record.has_attempt() || !record.migration().empty()) return "is still changing";
    if (!runbook_.runs_as_recorded(owner_of(vm), vm)) return "is not running";
    return std::nullopt;
  }

  // A record from before the restore does not wait for the host that it names, if a copy runs on another.
  bool waits_for_an_absent_host(const VmName& vm) {
    const auto found = world_.records.vms.find(vm.value);
    const bool unheard = std::ranges::any_of(world_.hosts, [&](const Host& host) {
      return host.away() && (is_unaccounted_for(host.name()) || listed_by(host.name()).contains(vm.value));
    });
    if (found == world_.records.vms.end()) {
      const auto runs_it = [&](Host& host) {
        const model::Process* process = host.vms().find(vm);
        return process && process->state() == model::Process::State::kRunning;
      };
      return (unheard && std::ranges::none_of(world_.hosts, runs_it)) ||
             std::ranges::any_of(world_.hosts, [&](Host& host) { return host.away() && host.vms().find(vm); });
    }
    const cluster::VmRecord& record = found->second;
    const std::string& migration = record.migration();
    bool named = world_.records.pinned.contains(migration) &&
                 !world_.is_present(HostName{world_.records.migrations.at(migration).destination()});
    bool may_run_there = false;
    bool runs_here = false;
    for (Host& host : world_.hosts) {
      named |= host.away() && migration::names_host(record, host.name());
      (host.away() ? may_run_there : runs_here) |= runbook_.may_run(host, vm, record.id());
    }
    if (record.generation() != world_.records.generation) return (named || may_run_there || unheard) && !runs_here;
    if (!record.has_adopted() || record.adopted().host() != record.owner()) return named;
    // One that was adopted may have to stay on its host.
    const auto owner = world_.records.hosts.find(record.owner());
    const bool is_down =
        (owner != world_.records.hosts.end() && owner->second.fenced()) || !record.start_failures().empty();
    const auto lists_it = [&](const Host& host) { return host.away() && listed_by(host.name()).contains(vm.value); };
    // So may a later run of that host have to leave it stopped. After a plain reboot, only a listed copy excuses that.
    const uint64_t held_by = std::max({record.adopted().run(), record.epoch_run(), record.running_run()});
    if (owner != world_.records.hosts.end() && owner->second.run() != held_by && !runs_here) {
      const auto is_wiped_owner = [&](const Host& host) {
        return host.name().is(record.owner()) && host.was_ever_wiped();
      };
      const bool may_be_new = owner->second.fenced_run() != 0 || std::ranges::any_of(world_.hosts, is_wiped_owner);
      if (may_be_new && owner->second.fresh_run() > held_by ? unheard : std::ranges::any_of(world_.hosts, lists_it))
        return true;
    }
    return named || (is_down ? unheard : !migration.empty() && std::ranges::any_of(world_.hosts, lists_it));
  }

  Host& owner_of(const VmName& vm) { return world_.host(HostName{world_.records.vms.at(vm.value).owner()}); }

  void demand(std::string_view what, const std::function<bool()>& done) {
    if (!world_.run_until(done, kTimeToSettle))
      world_.log.violate("progress", "after a mistake with the store, {}", what);
  }

  void use_the_cluster(bool name_is_new) {
    demand("no majority forms", [this] { return !awaits_majority(world_.store.entries()); });
    create_a_vm(name_is_new);
    crash_and_move_a_vm();
  }

  void undrain_own_hosts() {
    v1::UncordonHostsRequest request;
    for (const auto& [host, record] : world_.records.hosts) request.mutable_selector()->add_hosts(host);
    client_.change(&Api::undrain_hosts, request);
    demand("a request is not answered", [this] { return client_.unanswered() == 0; });
  }

  void create_a_vm(bool name_is_new) {
    people_.lift_all_cordons();
    stuck_vms_.lift_cordons();
    world_.run_for(1s);
    // The operator's calls may be delayed.
    world_.run_until([this] { return world_.records.cordons.empty(); }, 30s);
    const VmName vm = vm_name(scenario_.vms.size() + (name_is_new ? 1 : 0));
    v1::CreateVmRequest request;
    request.set_name(vm.value);
    request.set_name_is_new(name_is_new);
    request.mutable_spec()->set_memory_bytes(4096);
    client_.change(&Api::create_vm, request);
    demand("no VM can be created",
           [&] { return world_.records.vms.contains(vm.value) && runbook_.runs_as_recorded(owner_of(vm), vm); });
  }

  void crash_and_move_a_vm() {
    // One of the operator's own creations may have waited until now.
    settle();
    for (const Scenario::Vm& vm : scenario_.vms) {
      if (!vm.easy || !world_.records.vms.contains(vm.name.value) || world_.log.violation()) continue;
      if (waits_for_an_absent_host(vm.name)) continue;
      const uint64_t inputs = owner_of(vm.name).vms().find(vm.name)->inputs();
      owner_of(vm.name).kill_vm(vm.name);
      world_.run_for(100ms);
      demand(vm.name.value + " does not run again by itself",
             [&] { return !unsettled() && owner_of(vm.name).vms().find(vm.name); });
      if (world_.log.violation()) return;
      if (owner_of(vm.name).vms().find(vm.name)->inputs() < inputs) {
        world_.log.violate("promise 7", "the journal of {} was not brought up to date", vm.name.value);
      }
      return move(vm.name);
    }
  }

  // Nothing shows whether it or the owner has the real VM, so an operator must shut it out.
  void fence_the_liar_if_it_contests(const VmName& vm) {
    const cluster::VmRecord& record = world_.records.vms.at(vm.value);
    if (record.adopted().host() != record.owner()) return;
    if (listed_by(Liar::kName).contains(vm.value)) runbook_.undo_liars_claims();
  }

  // So it is with a host that left before it could say more of a copy than that it does not answer.
  void hear_from_hosts_that_contest(const VmName& vm) {
    const cluster::VmRecord& record = world_.records.vms.at(vm.value);
    if (record.adopted().host() != record.owner()) return;
    const auto contests = [&](const cluster::Copy& copy) {
      return vm.is(copy.vm()) && copy.silent() && copy.in_first_report();
    };
    for (Host* spare : absences_.spares()) {
      if (spare->away() && std::ranges::any_of(list_of(spare->name()).copies(), contests)) absences_.come_back(*spare);
    }
  }

  void move(const VmName& vm) {
    fence_the_liar_if_it_contests(vm);
    hear_from_hosts_that_contest(vm);
    const Host& from = owner_of(vm);
    if (world_.random.chance(0.8)) {
      people_.migrate(vm);
    } else {
      v1::StartDrainRequest request;
      request.mutable_selector()->add_hosts(from.name().value);
      *request.mutable_settings() = scenario_.settings;
      client_.change(&Api::start_drain, request);
    }
    demand(vm.value + " is stuck", [&] { return &owner_of(vm) != &from; });
  }

  Scenario scenario_;
  World world_;
  LastResortChecker last_resorts_{world_, [this](const Place& place) { survival_.allow_to_end(place); }};
  GateChecker gates_{world_};
  SurvivalChecker survival_{world_};
  GenerationChecker generations_{world_};
  JournalChecker journals_{world_};
  ClaimChecker claims_{world_};
  Operator people_{world_, scenario_};
  Runbook runbook_{world_, scenario_, survival_};
  Client client_{world_, "latecomer"};
  Storm storm_{world_, people_};
  StoreMistakes mistakes_{world_};
  Absences absences_{world_, scenario_};
  LostQuorum lost_quorum_{world_, absences_};
  StuckVms stuck_vms_{world_, scenario_};
  Liar liar_{world_, scenario_};
};

}  // namespace

TrialResult run_store_mistake_trial(uint64_t seed, Tracing tracing) {
  return StoreMistakeTrial(draw_scenario(seed, kUnreliable), seed, tracing).run();
}

TrialResult run_store_mistake_trial_with_last_resorts(uint64_t seed, Tracing tracing) {
  return StoreMistakeTrial(with_last_resorts(draw_scenario(seed, kUnreliable), seed), seed, tracing).run();
}

}  // namespace baton::simulator
