// Compares each write of a VM's record with its policy. It shares no code with placement.
#include "tests/simulator/checkers/policy_checker.h"

namespace baton::simulator {
namespace {

// A controller dates a write before the store has it, and by a clock that may be a little behind.
constexpr Duration kNoticeSlack = 1s;

std::vector<std::string> hosts_of(const cluster::VmRecord& vm) {
  std::vector<std::string> hosts{vm.owner(), vm.attempt().destination(), vm.fallback(), vm.restart_host()};
  std::erase(hosts, "");
  return hosts;
}

}  // namespace

void PolicyChecker::on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) {
  if (before.owner() != after.owner()) arrived_[after.name()] = world_.now();
  if (!after.policy().group().empty()) check_group(after);
  if (!after.has_attempt() || after.attempt().number() == before.attempt().number()) return;
  const v1::Migration& migration = world_.records.migrations.at(after.attempt().migration());
  // The LastResortChecker has its limit.
  if (!after.attempt().long_pause()) check_budget(after, migration);
  if (migration.attempts() == 1) check_notice(after, migration);
}

void PolicyChecker::on_migration(const v1::Migration& /*before*/, const v1::Migration& after) {
  announced_.try_emplace(after.name(), world_.now());
}

void PolicyChecker::on_drain(const cluster::DrainRecord& /*before*/, const cluster::DrainRecord& after) {
  // A trial's rollout starts before any VM could have had its notice.
  announced_.try_emplace(after.drain().name(), after.has_noticed_at() ? Time{} : world_.now());
}

void PolicyChecker::check_group(const cluster::VmRecord& vm) {
  const Records& records = world_.records;
  for (const auto& [name, other] : records.vms) {
    if (name == vm.name() || other.policy().group() != vm.policy().group()) continue;
    const bool by_rack = vm.policy().spread() == v1::VmPolicy::RACKS || other.policy().spread() == v1::VmPolicy::RACKS;
    world_.log.reach("policy", by_rack ? "racks apart" : "hosts apart");
    const auto place = [&](const std::string& host) { return by_rack ? records.hosts.at(host).spec().rack() : host; };
    for (const std::string& host : hosts_of(vm)) {
      if (std::ranges::count(hosts_of(other), place(host), place) == 0) continue;
      world_.log.violate("policy", "{} and {}, of one group, are both in {}", vm.name(), name, place(host));
    }
  }
}

void PolicyChecker::check_budget(const cluster::VmRecord& vm, const v1::Migration& migration) {
  const v1::Settings& given = vm.attempt().settings();
  const v1::VmPolicy& own = vm.policy();
  const uint64_t loss_ms =
      given.has_max_guest_loss_ms() ? given.max_guest_loss_ms() : std::max(1000U, 3 * given.pause_budget_ms());
  if (own.pause_budget_ms() == given.pause_budget_ms()) world_.log.reach("policy", "own budget");
  if ((own.pause_budget_ms() == 0 || given.pause_budget_ms() <= own.pause_budget_ms()) &&
      (own.max_guest_loss_ms() == 0 || loss_ms <= own.max_guest_loss_ms()))
    return;
  const auto records_it = [&](const auto& entry) {
    const std::string& subject = entry.second.entry().subject();
    return subject.starts_with(migration.drain().empty() ? migration.name() : migration.drain()) &&
           subject.find("overrides VMs' own budgets") != std::string::npos;
  };
  if (std::ranges::any_of(world_.records.receipts, records_it)) return world_.log.reach("policy", "budget overridden");
  world_.log.violate("policy", "{} has a looser budget than {}'s own, and no override is in the audit trail",
                     migration.name(), vm.name());
}

void PolicyChecker::check_notice(const cluster::VmRecord& vm, const v1::Migration& migration) {
  if (vm.policy().notice_ms() == 0) return;
  if (!migration.makes_room_for().empty())
    return world_.log.violate("policy", "{} is moved aside with no notice", vm.name());
  const auto is_emergency_of_its_host = [&](const auto& entry) {
    return entry.second.drain().overrides().emergency() && std::ranges::count(entry.second.hosts(), vm.owner()) > 0;
  };
  if (migration.overrides().emergency() || std::ranges::any_of(world_.records.drains, is_emergency_of_its_host))
    return world_.log.reach("policy", "notice overridden");
  // A migration that is queued also serves any drain of its host.
  Time told = announced_.at(migration.drain().empty() ? migration.name() : migration.drain());
  for (const auto& [name, drain] : world_.records.drains) {
    if (migration.drain().empty() && std::ranges::count(drain.hosts(), vm.owner()) > 0)
      told = std::min(told, announced_.at(name));
  }
  told = std::max(told, arrived_.at(vm.name()));
  if (world_.now() + kNoticeSlack >= told + from_ms(vm.policy().notice_ms()))
    return world_.log.reach("policy", "notice given");
  // The write that announced it may have been held up for any time.
  if (world_.faults.hit_between(FaultHistory::kControlPlane, told, told)) return;
  world_.log.violate("policy", "{} begins {} after {} was told, though that asks for {}", migration.name(),
                     to_string(world_.now() - told), vm.name(), to_string(from_ms(vm.policy().notice_ms())));
}

}  // namespace baton::simulator
