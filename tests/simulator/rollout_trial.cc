// A trial in which a crowded fleet, whose VMs have policies, is maintained during the storm. Once that is over, an
// operator who follows the runbook must see the rollout end.
#include "tests/simulator/actors/absences.h"
#include "tests/simulator/actors/lost_quorum.h"
#include "tests/simulator/actors/rollout_steerer.h"
#include "tests/simulator/actors/rollout_workers.h"
#include "tests/simulator/actors/storm.h"
#include "tests/simulator/actors/tenants.h"
#include "tests/simulator/checkers/checkers.h"
#include "tests/simulator/checkers/policy_checker.h"
#include "tests/simulator/trial.h"
#include "tests/simulator/world/voters.h"

namespace baton::simulator {
namespace {

using control::Api;
using v1::RolloutHost;

constexpr char kRollout[] = "kernel";
// Each host may wait for a VM's deadline, twice, in each of the operator's rounds.
constexpr Duration kTimeToFinish = 1h;
constexpr int kResumptionsBeforeGivingUp = 2;

// The network and the VMs are those of ordinary trials.
Scenario draw_crowded_scenario(uint64_t seed) {
  Random random(seed);
  Scenario scenario = draw_scenario(seed, 0);
  Fleet& fleet = scenario.fleet;
  const Rate link = fleet.hosts[0].link;
  const uint32_t slots = random.between(3, 5);
  fleet.hosts.assign(random.between(5, 9), {.link = link, .slots = slots});
  fleet.racks = random.between(1, 4);
  fleet.tenant_flows.clear();
  const auto count = static_cast<size_t>(random.spread(0.4, 0.75) * static_cast<double>(slots * fleet.hosts.size()));
  for (uint64_t more = 1; scenario.vms.size() < count; ++more)
    std::ranges::move(draw_scenario(model::mix(seed, more), 0).vms, std::back_inserter(scenario.vms));
  scenario.vms.resize(count);
  for (size_t i = 0; i < count; ++i) {
    Scenario::Vm& vm = scenario.vms[i];
    vm.name = vm_name(i);
    vm.policy = draw_budget_and_priority(random);
    if (random.chance(0.1)) vm.policy.set_notice_ms(to_ms(random.spread(3s, 10s)));
    if (i < 5) vm.policy.set_group(i < 3 ? "group-0" : "group-1");
    if (i >= 3 && i < 5 && fleet.racks > 2) vm.policy.set_spread(v1::VmPolicy::RACKS);
  }
  scenario.storm = random.spread(15s, 45s);
  scenario.request_every = random.spread(200ms, 3s);
  return scenario;
}

class RolloutTrial {
 public:
  RolloutTrial(Scenario scenario, uint64_t seed, Tracing tracing)
      : scenario_(std::move(scenario)), world_(scenario_.fleet, seed, tracing) {}

  TrialResult run(bool steered = false) {
    demand(10s, "the hosts have not joined", [this] {
      return world_.records.hosts.size() == world_.hosts.size() && !awaits_voters(world_.store.entries());
    });
    people_.keep_vms();
    demand(10s, "the VMs do not all run", [this] { return running_vms() == scenario_.vms.size() && people_.idle(); });
    start_rollout();
    const Time end = world_.now() + scenario_.storm;
    people_.work_until(end);
    tenants_.work_until(end);
    storm_.rage_until(end);
    meddle_until(end);
    if (steered) steerer_.work_until(end, scenario_.fleet.hosts[0].link);
    world_.run_for(scenario_.storm);
    settle(steered);
    return {world_.log.violation(), checkers_.migrations.counts(), world_.log.coverage(), world_.events(),
            world_.fingerprint()};
  }

 private:
  void start_rollout() {
    Random& random = world_.random;
    v1::StartRolloutRequest request;
    request.set_name(kRollout);
    request.set_all_hosts(true);
    *request.mutable_settings() = scenario_.settings;
    v1::RolloutLimits& limits = *request.mutable_limits();
    limits.set_max_hosts(random.between(1, 4));
    limits.set_max_per_rack(random.chance(0.4) ? 1 : 0);
    limits.set_max_failures(random.one_of({1, 2, 100}));
    client_.suffer_delays();
    client_.change(&Api::start_rollout, request);
    demand(30s, "the rollout has not started", [this] { return world_.records.rollout.has_value(); });
    workers_.start(random.between(1, 4));
  }

  void change(void (Api::*method)(const control::Caller&, v1::ChangeRequest, control::Reply<v1::Rollout>)) {
    v1::ChangeRequest request;
    request.set_name(kRollout);
    client_.change(method, request);
  }

  void meddle_until(Time end) {
    world_.repeat(
        [this] { return world_.random.up_to(8s); },
        [this, end] {
          const double draw = world_.random.share();
          if (world_.now() >= end) return false;
          change(draw < 0.01 ? &Api::cancel_rollout : draw < 0.15 ? &Api::pause_rollout : &Api::resume_rollout);
          return true;
        });
  }

  void settle(bool steered) {
    demand(400s, "a fence is not answered", [this] { return storm_.healed(); });
    world_.log.trace("trial", "every fault has healed");
    workers_.stop_misbehaving();
    if (steered) demand(400s, "a change of the rollout is not answered", [this] { return steerer_.idle(); });
    // Its workers leave once it is over, and a retry may have made it run again.
    if (steered) workers_.start(1);
    for (const Time limit = world_.now() + kTimeToFinish; !is_over() && !world_.log.violation(); world_.run_for(5s)) {
      if (world_.now() > limit) world_.log.violate("progress", "the rollout has not ended: {}", waiting_for_);
      follow_runbook();
    }
    // The rollout may have ended without the voters.
    for (const Time limit = world_.now() + 400s; quorum_is_lost(world_) && !world_.log.violation();
         world_.run_for(1s)) {
      if (world_.now() > limit) world_.log.violate("progress", "the runbook does not mend a lost quorum");
      mend_a_lost_quorum();
    }
    demand(60s, "a request is not answered", [this] { return people_.idle() && tenants_.idle(); });
    people_.check_requests();
    check_ending();
  }

  void mend_a_lost_quorum() {
    if (!quorum_is_lost(world_)) return;
    lost_quorum_.mend();
    lost_quorum_.vouch_for_vms();
  }

  void follow_runbook() {
    mend_a_lost_quorum();
    if (std::ranges::any_of(world_.records.cordons, [](const auto& each) { return !is_the_rollouts(each.second); }))
      people_.lift_all_cordons();
    client_.get(&Api::get_rollout, kRollout, [this](const absl::StatusOr<v1::Rollout>& shown) {
      if (!shown.ok() || shown->state() >= v1::Rollout::FINISHED) return;
      waiting_for_ = shown->waiting_for();
      const bool only_blocked =
          shown->counts().emptying() + shown->counts().ready() == 0 && shown->counts().blocked() > 0;
      if (shown->state() != v1::Rollout::RUNNING || only_blocked) change(&Api::resume_rollout);
      for (const RolloutHost& host : shown->hosts()) {
        const bool is_stuck = host.state() == RolloutHost::BLOCKED && only_blocked;
        const bool is_awaited = host.state() != RolloutHost::FAILED || host.awaits_retry();
        const bool is_gone = is_awaited && world_.host(HostName{host.name()}).retired();
        if (is_gone || (is_stuck && ++tries_[host.name()] > kResumptionsBeforeGivingUp)) give_up_on(host);
      }
    });
  }

  void give_up_on(const RolloutHost& host) {
    if (host.reason().empty()) world_.log.violate("rollout", "{} is held up, and no reason is given", host.name());
    if (is_easy_to_empty(host.name()))
      world_.log.violate("progress", "{} could be emptied, but stays blocked: {}", host.name(), host.reason());
    world_.log.reach("operator", "left a host out");
    v1::ReportRolloutHostRequest request;
    request.set_rollout(kRollout);
    request.set_host(host.name());
    request.set_state(RolloutHost::FAILED);
    client_.change(&Api::report_rollout_host, request);
  }

  // It is up, its VMs are easy and ask for nothing that could hold them back, and the others have slots for them.
  bool is_easy_to_empty(const std::string& name) const {
    const Records& records = world_.records;
    const auto is_open = [&](const std::string& host) {
      const cluster::HostRecord& record = records.hosts.at(host);
      return !record.fenced() && !record.unreachable() && !record.removed() && !records.is_cordoned(host);
    };
    int64_t free_slots = 0;
    for (const auto& [host, record] : records.hosts) {
      if (host != name && is_open(host)) free_slots += record.spec().vm_slots();
    }
    for (const Scenario::Vm& planned : scenario_.vms) {
      const auto found = records.vms.find(planned.name.value);
      if (found == records.vms.end() || !found->second.migration().empty()) return false;
      const cluster::VmRecord& vm = found->second;
      v1::VmPolicy asks = vm.policy();
      asks.clear_priority();
      if (vm.owner() == name && (!planned.easy || asks.ByteSizeLong() > 0)) return false;
      free_slots -= !vm.owner().empty() && is_open(vm.owner());
    }
    return is_open(name) && free_slots >= 0;
  }

  void check_ending() {
    const Records& records = world_.records;
    if (world_.log.violation() || records.rollout->rollout().state() == v1::Rollout::CANCELLED) return;
    for (const auto& [host, step] : records.steps) {
      const bool keeps_cordon = std::ranges::any_of(records.cordons, [&, name = host](const auto& each) {
        return is_the_rollouts(each.second) && records.has_cordon(name, each.first);
      });
      const bool may_fail = records.rollout->rollout().state() == v1::Rollout::INCOMPLETE;
      if (records.hosts.at(host).removed() || (may_fail && step.state() == RolloutHost::FAILED)) continue;
      if (step.state() != RolloutHost::DONE || keeps_cordon)
        world_.log.violate("rollout", "it has ended, but {} is not done and back in service", host);
    }
  }

  static bool is_the_rollouts(const cluster::CordonRecord& record) {
    return record.cordon().owner().starts_with("rollout:");
  }
  bool is_over() const { return world_.records.rollout->rollout().state() >= v1::Rollout::FINISHED; }
  size_t running_vms() const {
    return std::ranges::count_if(scenario_.vms,
                                 [this](const auto& vm) { return checkers_.copies.running_on(vm.name).has_value(); });
  }
  void demand(Duration limit, std::string_view otherwise, const std::function<bool()>& holds) {
    if (world_.run_until(holds, limit) || world_.log.violation()) return;
    world_.log.violate("progress", "after {}, {}", to_string(limit), otherwise);
  }

  Scenario scenario_;
  World world_;
  Checkers checkers_{world_};
  PolicyChecker policies_{world_};
  RolloutChecker rollouts_{world_};
  Operator people_{world_, scenario_};
  Tenants tenants_{world_, scenario_};
  RolloutWorkers workers_{world_, rollouts_, kRollout};
  RolloutSteerer steerer_{world_, rollouts_, kRollout};
  Client client_{world_, "maintainer"};
  Storm storm_{world_, people_};
  Absences absences_{world_, scenario_};
  LostQuorum lost_quorum_{world_, absences_};
  std::string waiting_for_;
  // How often each host has been seen to be all that holds the rollout up.
  std::map<std::string, int> tries_;
};

}  // namespace

TrialResult run_rollout_trial(uint64_t seed, Tracing tracing) {
  return RolloutTrial(draw_crowded_scenario(seed), seed, tracing).run();
}

TrialResult run_steered_rollout_trial(uint64_t seed, Tracing tracing) {
  return RolloutTrial(draw_crowded_scenario(seed), seed, tracing).run(/*steered=*/true);
}

TrialResult run_rollout_trial_with_last_resorts(uint64_t seed, Tracing tracing) {
  return RolloutTrial(with_last_resorts(draw_crowded_scenario(seed), seed), seed, tracing).run();
}

}  // namespace baton::simulator
