// Queues a clearing's migrations in one write, and lets go of the room once it is taken, unwanted or not to be had.
#include "control/migrations/room_maker.h"

#include <fmt/ranges.h>

#include "control/migrations/default_deadline.h"
#include "control/requests/validation.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

constexpr size_t kMostJobs = 256;
constexpr Duration kReviewEvery = 100ms;

// What an operator has allowed for one VM costs no other guest more than the defaults do. Retuning a migration says
// nothing about any other VM, and nor does its VM's policy.
v1::Settings for_a_bystander(const cluster::MigrationRecord& cause) {
  const v1::Settings asked =
      with_defaults(cause.has_first_settings() ? cause.first_settings() : cause.migration().settings());
  const v1::Settings usual = with_defaults({});
  v1::Settings settings;
  // A source serves the earliest deadline first, and this move is as urgent as the one that waits for it.
  if (asked.has_deadline_ms() && !cause.has_sent_at_default_deadline()) settings.set_deadline_ms(asked.deadline_ms());
  settings.set_pause_budget_ms(std::min(asked.pause_budget_ms(), usual.pause_budget_ms()));
  settings.set_max_throttle_percent(std::min(asked.max_throttle_percent(), usual.max_throttle_percent()));
  return with_defaults(settings);
}

}  // namespace

RoomMaker::RoomMaker(Context& context, const Membership& membership, Placement& placement)
    : context_(context), membership_(membership), placement_(placement), alarm_(context.timers, [this] { review(); }) {}

void RoomMaker::begin(const Vm& vm, const Course& course) {
  if (writing_.contains(vm.name)) return;
  end(vm.name);
  if (jobs_.size() >= kMostJobs) return;
  const Clearing& clearing = course.clearing.value();
  const v1::Settings gentle = for_a_bystander(course.migration.value_or(cluster::MigrationRecord{}));
  Duration longest{};
  for (const Clearing::Move& move : clearing.moves)
    longest = std::max(longest, first_deadline(gentle, *move.vm, context_.fleet));
  Job& job = jobs_[vm.name] = {vm.owner, clearing.host, {}, context_.now() + 2 * longest};
  placement_.keep_room(vm, *clearing.host);

  store::Transaction transaction{.conditions = {membership_.term()}};
  // These moves count toward the drain's limits, which may just have been lowered.
  if (const Drain* drain = course.migration ? context_.fleet.drain(course.migration->migration().drain()) : nullptr)
    transaction.conditions.push_back({.key = keys::kDrain + drain->name, .revision = drain->revision});
  for (const Clearing::Move& move : clearing.moves) {
    cluster::MigrationRecord migration = new_migration(context_, *move.vm, gentle);
    migration.mutable_migration()->set_makes_room_for(vm.name);
    cluster::VmRecord record = move.vm->record;
    record.set_migration(migration.migration().name());
    swap_in(transaction, keys::kMigration + record.migration(), 0, migration);
    swap_in(transaction, move.vm->record, move.vm->revision, record);
    placement_.keep_room(*move.vm, *move.to);
    job.leaving.push_back(move.vm->name);
  }
  const std::string note = fmt::format("moving {} off {}", fmt::join(job.leaving, ", "), job.host->name);
  writing_.insert(vm.name);
  context_.commit(std::move(transaction), [this, name = vm.name, note](const store::Outcome& outcome) {
    writing_.erase(name);
    if (committed(outcome)) context_.observer.on_note("making_room", name, note);
  });
  alarm_.ring_within(kReviewEvery);
}

bool RoomMaker::is_at_work_for(const std::string& vm) const {
  const Job* job = find(jobs_, vm);
  const auto is_leaving = [&](const std::string& name) {
    const Vm* other = context_.fleet.vm(name);
    if (!other || !job->host->vms.contains(other)) return false;
    const Migration* migration = context_.fleet.migration(other->record.migration());
    const bool has_failed = migration && migration->stored().state() == v1::Migration::CLEANING_UP;
    return other->owner != job->host || (!other->record.migration().empty() && !has_failed);
  };
  return job && (writing_.contains(vm) || std::ranges::any_of(job->leaving, is_leaving));
}

void RoomMaker::review() {
  for (auto next = jobs_.begin(); next != jobs_.end();) {
    const auto& [name, job] = *next++;
    if (!is_needed(name, job)) end(name);
  }
  if (!jobs_.empty()) alarm_.ring_within(kReviewEvery);
}

bool RoomMaker::is_needed(const std::string& name, const Job& job) const {
  const Vm* vm = context_.fleet.vm(name);
  if (!membership_.planning() || context_.now() >= job.give_up) return false;
  if (!vm || vm->owner != job.source || vm->record.has_attempt()) return false;
  if (!seeks_a_host(*vm, context_.fleet, /*if_paused=*/false)) return false;
  const auto has_stayed = [&](const std::string& other) {
    return context_.fleet.vm(other) && context_.fleet.vm(other)->owner == job.host;
  };
  return is_at_work_for(name) || std::ranges::none_of(job.leaving, has_stayed);
}

void RoomMaker::end(const std::string& vm) {
  const auto job = jobs_.extract(vm);
  if (!job) return;
  placement_.stop_keeping_room(job.key());
  for (const std::string& other : job.mapped().leaving) placement_.stop_keeping_room(other);
}

}  // namespace baton::control
