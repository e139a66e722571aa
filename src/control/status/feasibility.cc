// Adds to a VM's blockers what its size and its links rule out.
#include "control/status/feasibility.h"

#include <fmt/core.h>

#include <ranges>

#include "base/bit_rate.h"
#include "control/bandwidth/allocator.h"
#include "control/condition/blockers.h"
#include "control/migrations/default_deadline.h"
#include "control/migrations/schedule.h"
#include "control/migrations/vm_policy.h"
#include "migration/ending.h"

namespace baton::control {

Feasibility::Feasibility(const v1::Drain& drain, Names hosts, const Context& context, const Reports& reports)
    : context_(context),
      fleet_(context.fleet),
      reports_(reports),
      settings_(drain.settings()),
      overrides_(drain.overrides()),
      drain_cap_(Rate::of(Bytes{drain.limits().cap_bytes_per_s()}, 1s)),
      time_limit_(from_ms(drain.limits().time_limit_ms())),
      hosts_(std::move(hosts)),
      with_storage_trouble_(reports.hosts_with_storage_trouble()) {
  for (const auto& [name, host] : fleet_.hosts()) {
    if (!is_destination(host)) continue;
    ++destinations_by_rack_[host.spec().rack()];
    ++destinations_by_link_[fleet_.link_capacity(host)];
  }
}

Rate Feasibility::fastest_destination(const Host& source) const {
  Rate fastest;
  for (const auto& [link, count] : destinations_by_link_) {
    if (count == 1 && is_destination(source) && link == fleet_.link_capacity(source)) continue;
    if (!link.known()) return {};
    fastest = link;
  }
  return fastest;
}

Feasibility::Limit Feasibility::slowest_limit(const Host& source) const {
  Limit slowest;
  const auto consider = [&](Rate rate, const char* what) {
    if (rate.known() && (!slowest.rate.known() || rate < slowest.rate)) slowest = {rate, what};
  };
  const std::string& rack = source.spec().rack();
  consider(payload_of(drain_cap_), "the drain's cap");
  consider(payload_of(fleet_.host_cap(source)), "its host's cap");
  consider(payload_of(fleet_.rack_cap(rack)), "its rack's cap");
  for (const Cordon* cordon : source.cordons) {
    const Drain* other = fleet_.drain(cordon->name);
    if (other && !is_over(other->stored())) consider(payload_of(fleet_.drain_cap(*other)), "another drain's cap");
  }
  consider(payload_of(fleet_.link_capacity(source)), "its host's link");
  const size_t* in_rack = find(destinations_by_rack_, rack);
  if (!in_rack || (*in_rack == 1 && is_destination(source)))
    consider(payload_of(fleet_.uplink_capacity(rack)), "its rack's uplink");
  consider(payload_of(fastest_destination(source)), "the fastest destination's link");
  if (!fleet_.link_capacity(source).known()) {
    consider(Rate::of(Bytes{reports_.of_host(source.name).backlog.bytes_per_s()}, 1s),
             "its host's link, as last measured,");
  }
  return slowest;
}

std::optional<v1::Failure> Feasibility::obstacle_to(const Vm& vm, const Host& source) {
  const v1::Settings strict = within_budget(settings_, vm.record.policy(), overrides_);
  if (auto failure = foreseen_failure(vm, strict, context_, reports_); failure || has_no_process(vm.record))
    return failure;
  return lack_of_time(vm, source, settings_);
}

std::optional<v1::Failure> Feasibility::lack_of_time(const Vm& vm, const Host& source, const v1::Settings& settings) {
  if (auto obstacle = obstacle_to_one_migration(vm, source, settings); obstacle || time_limit_ == 0s) return obstacle;
  if (given_time_.contains(&vm)) return std::nullopt;
  const auto too_late = [&](const std::string& why, const std::string& advice) {
    const std::string detail = fmt::format("{}, and the time limit is {}", why, to_string(time_limit_));
    return migration::failed_ending(v1::REASON_DEADLINE, migration::Retry::kUseless, detail, advice).failure();
  };
  const Limit limit = slowest_limit(source);
  const Duration copying = limit.rate.known() ? limit.rate.time_for(vm.size) : 0s;
  Duration& used = time_used_[&source];
  if (used + copying >= time_limit_) {
    return too_late(fmt::format("its host would have sent it after {}, at the {} that {} allows",
                                to_string(used + copying), format_bit_rate(limit.rate), limit.what),
                    "allow a longer limit");
  }
  if (const Duration wait = wait_under_new_drain(vm, overrides_, context_); wait + copying >= time_limit_)
    return too_late(describe_wait(vm, wait, context_), "allow a longer limit, or add --emergency");
  used += copying;
  given_time_.insert(&vm);
  return std::nullopt;
}

const v1::Failure* Feasibility::failure_to_converge(const Vm& vm) const {
  for (const std::string& name : fleet_.migrations_of_vm(vm.name) | std::views::reverse) {
    const cluster::MigrationRecord& record = fleet_.migration(name)->record;
    const v1::Migration& migration = record.migration();
    if (migration.method() != v1::METHOD_LIVE || !is_finished(migration) || record.cancel()) continue;
    const v1::Reason reason = migration.failure().reason();
    const bool is_the_guests =
        reason == v1::REASON_STALLED || reason == v1::REASON_PAUSE_BUDGET || reason == v1::REASON_LEGACY_REGROWTH;
    const bool had_as_much = migration.settings().pause_budget_ms() >=
                             within_budget(settings_, vm.record.policy(), overrides_).pause_budget_ms();
    return is_the_guests && had_as_much ? &migration.failure() : nullptr;
  }
  return nullptr;
}

bool Feasibility::has_way_around(const v1::Failure& failure, const Vm& vm, const Host& source) {
  const v1::MoveMethod method = last_resort_after(failure.reason(), vm.record.policy());
  if (method == v1::METHOD_LIVE || has_no_process(vm.record)) return false;
  const Duration wait = wait_under_new_drain(vm, overrides_, context_) + restart_notice_of(vm, overrides_);
  if (time_limit_ != 0s && wait >= time_limit_) return false;
  if (method == v1::METHOD_LONG_PAUSE) {
    // The deadlines that a dry run foresees are for a single copy, which a long pause needs too.
    const v1::Settings settings = for_long_pause(settings_, vm.record.policy());
    return failure.reason() != v1::REASON_DEADLINE && !foreseen_failure(vm, settings, context_, reports_) &&
           !lack_of_time(vm, source, settings);
  }
  const auto holds = [](const Blocker& blocker) { return blocker.effect == Blocker::kHolds; };
  return !reports_.claim_obstacle(vm) && !cannot_start(vm) &&
         std::ranges::none_of(blockers_of(vm, context_, reports_), holds);
}

bool Feasibility::cannot_start(const Vm& vm) const {
  const v1::Failure* defect = reports_.defect_of(vm);
  return defect && prevents_start(*defect);
}

Placement::Unplaced Feasibility::kept_by_storage(const Names& hosts, const Names& landing, const Names& counted_on,
                                                 const Placement& placement) {
  const auto troubled = std::ranges::find_if(with_storage_trouble_, [&](const auto& name) {
    return !hosts.contains(name) && reports_.storage_trouble_of(name);
  });
  if (troubled == with_storage_trouble_.end()) return {};
  v1::Failure failure = *reports_.storage_trouble_of(*troubled);
  failure.set_detail("no host that is known to reach the shared storage has room for it; " + failure.detail());
  if (!reaching_storage_) reaching_storage_ = placement.subset(reports_.hosts_that_reach_storage());
  const auto reaches_it = [&](const std::string& name) { return reaching_storage_->rooms.room_on(*fleet_.host(name)); };
  if (std::ranges::all_of(counted_on, reaches_it)) return {};
  Placement::Unplaced kept;
  for (const auto& [vm, lack_of_room] : placement.rehearse(hosts, landing, reaching_storage_.get()).unplaced) {
    if (!has_no_process(vm->record) && !cannot_start(*vm)) kept.emplace_back(vm, failure);
  }
  return kept;
}

// Pages of zeros are not sent, but only the source knows how many there are. So the whole VM counts.
std::optional<v1::Failure> Feasibility::obstacle_to_one_migration(const Vm& vm, const Host& source,
                                                                  const v1::Settings& settings) const {
  using migration::failed_ending;
  const Limit limit = slowest_limit(source);
  const Duration deadline = settings.has_deadline_ms() ? from_ms(settings.deadline_ms()) : longest_default_deadline(vm);
  if (!limit.rate.known() || limit.rate.time_for(vm.size) < deadline) return std::nullopt;
  return failed_ending(v1::REASON_DEADLINE, migration::Retry::kUseless,
                       fmt::format("its {} take {} at the {} that {} allows, and the deadline is {}",
                                   to_string(vm.size), to_string(limit.rate.time_for(vm.size)),
                                   format_bit_rate(limit.rate), limit.what, to_string(deadline)),
                       "allow a longer deadline")
      .failure();
}

}  // namespace baton::control
