// The stages of a trial, and what progress means in each.
#include "tests/simulator/trial.h"

#include "control/placement/placement.h"
#include "tests/simulator/actors/absences.h"
#include "tests/simulator/actors/hedged_reader.h"
#include "tests/simulator/actors/liar.h"
#include "tests/simulator/actors/lost_quorum.h"
#include "tests/simulator/actors/storm.h"
#include "tests/simulator/actors/stuck_vms.h"
#include "tests/simulator/checkers/checkers.h"
#include "tests/simulator/world/voters.h"

namespace baton::simulator {
namespace {

// From when the last fault has healed.
constexpr Duration kTimeToRunAgain = 5s;
// A drain may try each of a host's VMs in turn, up to its deadline.
constexpr Duration kTimeToSettle = 400s;
constexpr double kUnreliable = 0.2;

// What is still wrong, if anything.
using Complaint = std::optional<std::string>;

class Trial {
 public:
  Trial(Scenario scenario, uint64_t seed, Tracing tracing)
      : scenario_(std::move(scenario)), world_(scenario_.fleet, seed, tracing) {
    if (scenario_.has_last_resorts) checkers_.migrations.set_fair_deadline(from_ms(scenario_.settings.deadline_ms()));
    for (const Scenario::Vm& vm : scenario_.vms) {
      if (vm.easy) checkers_.migrations.expect_to_complete(vm.name);
    }
  }

  TrialResult run() {
    boot();
    const Time end = world_.now() + scenario_.storm;
    people_.work_until(end);
    stuck_vms_.work_until(end);
    storm_.rage_until(end);
    for (Host* spare : absences_.spares()) {
      // One with slots that had to come back for its vote may have VMs by now.
      if (!spare->away() && spare->slots() == 0)
        world_.after(world_.random.up_to(scenario_.storm), [this, spare] { absences_.leave(*spare); });
    }
    world_.run_for(scenario_.storm);
    settle();
    move_once_more();
    if (scenario_.spare_hosts > 0 && world_.random.chance(0.5)) end_absences();
    return {world_.log.violation(), checkers_.migrations.counts(), world_.log.coverage(), world_.events(),
            world_.fingerprint()};
  }

 private:
  void boot() {
    demand(10s, [this] { return not_shown_truly(); });
    demand(10s, [this] { return complain_if(awaits_voters(world_.store.entries()), "no voters are chosen"); });
    // A spare host must stay empty, so one that has slots is seen to be gone before there are any VMs.
    for (Host* spare : absences_.spares()) {
      if (spare->slots() > 0) absences_.leave(*spare);
    }
    demand(10s, [this] { return not_shown_truly(); });
    people_.keep_vms();
    demand(10s, [this] { return unsettled(); });
  }

  void settle() {
    demand(kTimeToSettle, [this] { return complain_if(!storm_.healed(), "a fence is not answered"); });
    world_.log.trace("trial", "every fault has healed");
    // A fenced host's VMs go to no host that is cordoned.
    const auto fenced = [](const auto& host) { return host.second.fenced(); };
    if (std::ranges::any_of(world_.records.hosts, fenced) || world_.random.chance(0.3)) people_.lift_all_cordons();
    mend_a_lost_quorum();
    // It can be lost later too, once the voters are next needed.
    const auto runs_or_is_lost = [this] { return !not_running() || quorum_is_lost(world_); };
    const Time due = world_.now() + kTimeToRunAgain;
    const bool lost = world_.run_until(runs_or_is_lost, kTimeToRunAgain) && quorum_is_lost(world_);
    if (lost) mend_a_lost_quorum();
    demand(lost ? kTimeToRunAgain : due - world_.now(), [this] { return not_running(); });
    const auto has_slots = [](const Host* spare) { return spare->away() && spare->slots() > 0; };
    const auto undone = [this] {
      return people_.idle() && stuck_vms_.idle() ? unfinished() : "a request is not answered";
    };
    if (std::ranges::any_of(absences_.spares(), has_slots)) {
      // docs/limits.md: what has room only on an unreachable host waits for it, up to a limit.
      const bool finished = world_.run_until([&] { return !undone(); }, kTimeToSettle);
      if (!finished && people_.idle() && only_room_is_awaited() && !could_go_to_a_present_host())
        world_.run_until([&] { return !undone(); }, control::Placement::kLongestAbsence);
    }
    demand(kTimeToSettle, undone);
    people_.lift_all_cordons();
    demand(kTimeToSettle, [this] { return unsettled(); });
    people_.check_requests();
  }

  // With most of its voters lost, Baton cannot rule out a rollback, and so waits for an operator.
  void mend_a_lost_quorum() {
    for (const Time limit = world_.now() + kTimeToSettle; quorum_is_lost(world_) && !world_.log.violation();) {
      if (world_.now() > limit) world_.log.violate("progress", "the runbook does not mend a lost quorum");
      lost_quorum_.mend();
      lost_quorum_.vouch_for_vms();
      world_.run_for(1s);
    }
  }

  // The checker of migrations sees to it that these complete.
  void move_once_more() {
    world_.run_for(5s);
    demand(kTimeToSettle, [this] { return unsettled(); });
    world_.log.trace("trial", "every easy VM must move once more");
    for (const Scenario::Vm& vm : scenario_.vms) {
      if (!vm.easy || world_.log.violation()) continue;
      const std::string from = world_.records.vms.at(vm.name.value).owner();
      people_.migrate(vm.name);
      demand(kTimeToSettle, [this] { return unsettled(); });
      const bool stuck = checkers_.copies.running_on(vm.name) == HostName{from};
      demand(0s, [&] { return complain_if(stuck, vm.name.value + " is stuck"); });
    }
  }

  void end_absences() {
    absences_.all_come_back();
    demand(10s, [this] { return not_shown_truly(); });
    demand(kTimeToRunAgain, [this] { return unsettled(); });
  }

  void demand(Duration limit, const std::function<Complaint()>& complaint) {
    if (world_.run_until([&] { return !complaint(); }, limit) || world_.log.violation()) return;
    world_.log.violate("progress", "after {}, {}", to_string(limit), *complaint());
  }

  static Complaint complain_if(bool wrong, std::string text) {
    return wrong ? Complaint{std::move(text)} : std::nullopt;
  }

  Complaint not_shown_truly() const {
    for (const Host& host : world_.hosts) {
      const auto found = world_.records.hosts.find(host.name().value);
      if (found == world_.records.hosts.end()) return host.name().value + " has not joined";
      const bool is_up = !found->second.unreachable() && !found->second.fenced() && !found->second.removed();
      if (is_up == (host.away() || host.retired())) return host.name().value + (is_up ? " is up" : " is not up");
    }
    return std::nullopt;
  }

  Complaint not_running() const {
    for (const auto& [name, record] : world_.records.vms) {
      if (!record.deleting() && !checkers_.copies.running_on(VmName{name})) return name + " is not running";
    }
    return std::nullopt;
  }

  Complaint unfinished() const {
    for (const auto& [name, drain] : world_.records.drains) {
      if (drain.drain().state() == v1::Drain::RUNNING) return name + " is unfinished";
    }
    for (const auto& [name, migration] : world_.records.migrations) {
      if (!is_finished(migration)) return name + " is unfinished";
    }
    return std::nullopt;
  }

  bool only_room_is_awaited() const {
    // A drain records no migration until it has a destination.
    bool any = false;
    for (const auto& [name, drain] : world_.records.drains) {
      if (drain.drain().state() != v1::Drain::RUNNING) continue;
      const auto is_left = [&](const auto& vm) { return std::ranges::count(drain.hosts(), vm.second.owner()) > 0; };
      if (std::ranges::none_of(world_.records.vms, is_left)) return false;
      any = true;
    }
    for (const auto& [name, migration] : world_.records.migrations) {
      if (is_finished(migration)) continue;
      if (migration.state() == v1::Migration::CLEANING_UP || world_.records.vms.at(migration.vm()).has_attempt())
        return false;
      any = true;
    }
    return any;
  }

  bool could_go_to_a_present_host() {
    const auto has_room = [this](const Host& host, const std::string& newcomer) {
      const auto counts = [&](const auto& vm) { return vm.name() == newcomer || host.name().is(vm.owner()); };
      return !host.away() && !host.retired() && !world_.records.is_cordoned(host.name().value) &&
             world_.records.excess_on(host.name().value, counts).empty();
    };
    return std::ranges::any_of(world_.records.vms, [&](const auto& entry) {
      const cluster::VmRecord& vm = entry.second;
      const auto drains_it = [&](const auto& drain) {
        return drain.second.drain().state() == v1::Drain::RUNNING &&
               std::ranges::count(drain.second.hosts(), vm.owner()) > 0;
      };
      if (vm.migration().empty() && std::ranges::none_of(world_.records.drains, drains_it)) return false;
      const Host& source = world_.host(HostName{vm.owner()});
      const bool needs_reusable =
          source.is_legacy() && std::ranges::any_of(vm.spec().devices(), &v1::DeviceGroup::can_regrow);
      return std::ranges::any_of(world_.hosts, [&](const Host& host) {
        return &host != &source && has_room(host, vm.name()) && !(needs_reusable && host.is_legacy());
      });
    });
  }

  Complaint unsettled() {
    if (!people_.idle()) return "a request is not answered";
    for (const Scenario::Vm& vm : scenario_.vms) {
      if (auto complaint = unsettled(vm.name)) return vm.name.value + " " + *complaint;
    }
    for (const Host& host : world_.hosts) {
      if (host.holds_any_attempt()) return host.name().value + " still holds an attempt";
    }
    return unfinished();
  }

  Complaint unsettled(const VmName& vm) {
    if (!world_.records.vms.contains(vm.value)) return "does not exist";
    const cluster::VmRecord& record = world_.records.vms.at(vm.value);
    if (record.deleting()) return "is still being deleted";
    if (record.has_attempt() || !record.migration().empty()) return "is still migrating";
    if (!record.leftovers().empty()) return "has leftovers on " + record.leftovers(0).host();
    if (checkers_.copies.running_on(vm) != HostName{record.owner()}) return "is not running on its owner";
    if (checkers_.copies.confirmed(vm) < checkers_.copies.applied(vm)) return "has inputs that are not confirmed";
    for (Host& host : world_.hosts) {
      const model::Process* process = host.vms().find(vm);
      if (process && !host.name().is(record.owner())) return "still has a process on " + host.name().value;
      if (process && process->attempt().value != 0) return "is still tracked";
    }
    return std::nullopt;
  }

  Scenario scenario_;
  World world_;
  Checkers checkers_{world_};
  Operator people_{world_, scenario_};
  StuckVms stuck_vms_{world_, scenario_};
  Storm storm_{world_, people_};
  Absences absences_{world_, scenario_};
  LostQuorum lost_quorum_{world_, absences_};
  Liar liar_{world_, scenario_};
  HedgedReader reader_{world_};
};

}  // namespace

TrialResult run_trial(uint64_t seed, Tracing tracing) {
  if (seed % kSeedsForEachMistake == 0) return run_store_mistake_trial(seed, tracing);
  return Trial(draw_scenario(seed, kUnreliable), seed, tracing).run();
}

TrialResult run_last_resort_trial(uint64_t seed, Tracing tracing) {
  if (seed % kSeedsForEachMistake == 0) return run_store_mistake_trial_with_last_resorts(seed, tracing);
  if (seed % kSeedsForEachMistake == 1) return run_rollout_trial_with_last_resorts(seed, tracing);
  return Trial(with_last_resorts(draw_scenario(seed, kUnreliable), seed), seed, tracing).run();
}

}  // namespace baton::simulator
