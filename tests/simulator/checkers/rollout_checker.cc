// Compares each write of a step with the records, the hosts' processes, and what workers have done to the hosts.
#include "tests/simulator/checkers/rollout_checker.h"

#include "migration/ownership/record.h"

namespace baton::simulator {

using v1::RolloutHost;

void RolloutChecker::on_work(const std::string& host) {
  if (!world_.records.is_cordoned(host)) world_.log.violate("rollout", "{} is worked on with no cordon", host);
  check_empty(host, "worked on");
  down_[host] = world_.records.hosts.at(host).run();
}

void RolloutChecker::on_back(const std::string& host) {
  down_.erase(host);
}

void RolloutChecker::on_updated(const v1::Rollout& answer) {
  const auto out = std::ranges::count_if(world_.records.steps, [](const auto& entry) {
    return entry.second.state() == RolloutHost::EMPTYING || entry.second.state() == RolloutHost::READY;
  });
  if (out > answer.limits().max_hosts()) world_.log.reach("rollout", "limit below what is out");
  if (out <= std::max(answer.limits().max_hosts(), answer.places_taken())) return;
  world_.log.violate("rollout", "{} hosts are out, after an answer that {} were, with a limit of {}", out,
                     answer.places_taken(), answer.limits().max_hosts());
}

void RolloutChecker::on_rollout_step(const std::string& host, const cluster::RolloutStepRecord& before,
                                     const cluster::RolloutStepRecord& after) {
  if (after.state() == RolloutHost::READY) check_empty(host, "ready");
  if (!after.lease().empty() && after.lease() != before.lease()) {
    check_running(host, "given to a worker");
    if (!before.lease().empty()) world_.log.reach("rollout", "lease passed on");
  }
  if (after.state() == RolloutHost::FAILED && !after.worker().empty()) worked_on_and_failed_.insert(host);
  if (after.state() == RolloutHost::DONE) worked_on_and_failed_.erase(host);
  if (before.state() == RolloutHost::FAILED && after.state() == RolloutHost::READY) {
    world_.log.reach("rollout", "tried again");
    check_window(host);
  }
  if (after.state() != RolloutHost::EMPTYING || after.drain() == before.drain()) return;
  check_running(host, "begun");
  check_window(host);
}

void RolloutChecker::on_vm_record(const cluster::VmRecord& /*before*/, const cluster::VmRecord& /*after*/) {
  for (const auto& [host, step] : world_.records.steps) {
    if (is_ready(host)) check_empty(host, "ready");
  }
  for (const std::string& host : worked_on_and_failed_) check_empty(host, "failed, and not reported done");
}

void RolloutChecker::on_run(const Place& place, const model::Snapshot& /*state*/, std::string_view /*from*/) {
  if (is_ready(place.host.value))
    world_.log.violate("rollout", "{} is ready, but runs {}", place.host.value, place.vm.value);
}

bool RolloutChecker::is_ready(const std::string& host) const {
  const auto step = world_.records.steps.find(host);
  return step != world_.records.steps.end() && step->second.state() == RolloutHost::READY;
}

// Whatever its worker has reported, and whether or not any controller has noticed that it is down.
bool RolloutChecker::is_out(const std::string& host) const {
  const RolloutHost::State state = world_.records.steps.at(host).state();
  if (state == RolloutHost::EMPTYING || state == RolloutHost::READY) return true;
  if (state != RolloutHost::DONE || !down_.contains(host)) return false;
  const cluster::HostRecord& record = world_.records.hosts.at(host);
  if (record.fenced() || record.removed() || record.fenced_run() >= down_.at(host)) return false;
  world_.log.reach("rollout", "done, but down");
  return true;
}

void RolloutChecker::check_empty(const std::string& host, std::string_view as) {
  for (const auto& [name, vm] : world_.records.vms) {
    if (migration::names_host(vm, HostName{host}) || world_.host(HostName{host}).vms().find(VmName{name}))
      world_.log.violate("rollout", "{} is {}, but has {}", host, as, name);
  }
}

void RolloutChecker::check_running(const std::string& host, std::string_view what) {
  const cluster::RolloutRecord& record = world_.records.rollout.value();
  const auto failures = std::ranges::count_if(world_.records.steps, [&](const auto& entry) {
    return entry.second.state() == RolloutHost::FAILED && entry.second.round() == record.round();
  });
  if (record.rollout().state() == v1::Rollout::RUNNING && failures < record.rollout().limits().max_failures()) return;
  world_.log.violate("rollout", "{} is {} while the rollout is {}, with {} failures", host, what,
                     v1::Rollout::State_Name(record.rollout().state()), failures);
}

void RolloutChecker::check_window(const std::string& host) {
  const Records& records = world_.records;
  const std::string& rack = records.hosts.at(host).spec().rack();
  uint32_t out = 0;
  uint32_t out_in_rack = 0;
  for (const auto& [name, step] : records.steps) {
    if (!is_out(name)) continue;
    ++out;
    out_in_rack += records.hosts.at(name).spec().rack() == rack;
  }
  const v1::RolloutLimits& limits = records.rollout.value().rollout().limits();
  if (out > limits.max_hosts() || (limits.max_per_rack() > 0 && out_in_rack > limits.max_per_rack())) {
    world_.log.violate("rollout", "with {}, {} hosts are out and {} of its rack, against {}", host, out, out_in_rack,
                       limits.ShortDebugString());
  }
}

}  // namespace baton::simulator
