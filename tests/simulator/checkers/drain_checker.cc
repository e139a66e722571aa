// Compares each drain's record with where the VMs are.
#include "tests/simulator/checkers/drain_checker.h"

#include <ranges>

#include "migration/ownership/record.h"

namespace baton::simulator {
namespace {

// It went on until it had nothing more to try.
bool ran_its_course(const cluster::DrainRecord& record) {
  return record.drain().state() == v1::Drain::FINISHED || record.drain().state() == v1::Drain::INCOMPLETE;
}

bool is_blocked(const cluster::DrainRecord& record, const std::string& vm) {
  return std::ranges::count(record.drain().blockers(), vm, &v1::Drain::Blocker::vm) > 0;
}

}  // namespace

void DrainChecker::on_drain(const cluster::DrainRecord& before, const cluster::DrainRecord& after) {
  const v1::Drain& drain = after.drain();
  if (ran_its_course(before) || !ran_its_course(after)) return;
  const bool finished = drain.state() == v1::Drain::FINISHED;
  if (finished != (drain.vms_moved() == drain.vms_total()) || finished != (drain.percent_done() == 100)) {
    world_.log.violate("drain", "{} is {} at {}%, with {} of {} VMs moved", drain.name(),
                       v1::Drain::State_Name(drain.state()), drain.percent_done(), drain.vms_moved(),
                       drain.vms_total());
  }
  for (const auto& [name, vm] : world_.records.vms) {
    if (vm.deleting() || std::ranges::count(after.hosts(), vm.owner()) == 0) continue;
    if (!finished && is_blocked(after, name)) continue;
    world_.log.violate("drain", "{} is {}, but {} is still on {}{}", drain.name(), v1::Drain::State_Name(drain.state()),
                       name, vm.owner(), finished ? "" : " and is not listed as blocked");
  }
}

void DrainChecker::on_migration(const v1::Migration& before, const v1::Migration& after) {
  if (!before.name().empty() || after.drain().empty()) return;
  const uint32_t limit = world_.records.drains.at(after.drain()).drain().limits().parallel();
  const auto running = std::ranges::count_if(world_.records.migrations | std::views::values, [&](const auto& each) {
    return each.drain() == after.drain() && each.state() == v1::Migration::RUNNING;
  });
  if (limit > 0 && running > limit) {
    world_.log.violate("drain", "{} runs {} migrations, against a limit of {}", after.drain(), running, limit);
  }
}

void DrainChecker::on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) {
  for (const auto& entry : world_.records.hosts) {
    const std::string& host = entry.first;
    const auto takes_room = [&](const cluster::VmRecord& vm) {
      return migration::names_host(vm, HostName{host}) || vm.fallback() == host || vm.restart_host() == host;
    };
    if (takes_room(before) || !takes_room(after)) continue;
    if (const std::string excess = world_.records.excess_on(host, takes_room); !excess.empty()) {
      world_.log.violate("placement", "{} has come to {}, which now has {}", after.name(), host, excess);
    }
  }
  if (before.owner() == after.owner() || (after.deleting() && after.owner().empty())) return;
  for (const auto& [name, drain] : world_.records.drains) {
    if (!ran_its_course(drain) || !world_.records.has_cordon(after.owner(), name)) continue;
    // A failed migration leaves its VM where it was, and the drain has said that it could not move that one.
    if (before.fallback() == after.owner() && is_blocked(drain, after.name())) continue;
    // Its time limit passed while this VM was on its way, and it has said so.
    const bool was_on_its_way =
        before.attempt().destination() == after.owner() || before.restart_host() == after.owner();
    if (drain.out_of_time() && was_on_its_way && is_blocked(drain, after.name())) continue;
    world_.log.violate("drain", "{} has come to {}, which {} has emptied", after.name(), after.owner(), name);
  }
}

}  // namespace baton::simulator
