// The API's calls on migrations. They record what is wanted, and the planner acts on it.
#include "control/api/selection.h"
#include "control/migrations/vm_policy.h"
#include "control/orders/pending.h"
#include "control/parts.h"
#include "control/requests/checks.h"
#include "control/requests/etags.h"
#include "control/requests/paging.h"
#include "control/requests/validation.h"
#include "control/state/keys.h"

namespace baton::control {
namespace {

absl::StatusOr<v1::Migration> migration_named(const Parts& parts, const std::string& name) {
  const Migration* migration = parts.context.fleet.migration(name);
  if (!migration) return not_found("migration", name);
  return parts.views.of(*migration);
}

// A receipt outlives the migration that it names.
v1::Migration migration_of_receipt(const Parts& parts, const std::string& name) {
  if (const Migration* migration = parts.context.fleet.migration(name)) return parts.views.of(*migration);
  v1::Migration expired;
  expired.set_name(name);
  expired.set_state(v1::Migration::EXPIRED);
  return expired;
}

absl::StatusOr<Calls::Write> plan_start(Parts& parts, const v1::StartMigrationRequest& request) {
  const Fleet& fleet = parts.context.fleet;
  const Vm* vm = fleet.vm(request.vm());
  if (!vm) return no_such_vm(request.vm(), parts.context);
  const absl::StatusOr<Revision> seen = revision_seen(request.etag(), *vm, parts.context);
  if (!seen.ok()) return seen.status();
  if (vm->record.deleting()) return refused("VM {} is being deleted", vm->name);
  if (!vm->record.migration().empty()) {
    return refused("VM {} is already migrating; wait for migration {} or cancel it", vm->name, vm->record.migration());
  }
  if (fleet.unfinished_migrations().size() >= size_t{10} * parts.context.options.fleet_limit + 1000) {
    return overloaded("migrations in its queue");
  }
  cluster::MigrationRecord migration =
      new_migration(parts.context, *vm, with_defaults(request.settings()), request.overrides());
  migration.set_asked_priority(request.priority());
  apply_policy(migration, vm->record.policy());
  if (!request.destination().empty()) {
    if (request.destination() == vm->record.owner()) {
      return refused("VM {} is already on host {}; choose another", vm->name, vm->record.owner());
    }
    const auto destination = usable_host(request.destination(), Wish::to_migrate(*vm, fleet), fleet, parts.placement);
    if (!destination.ok()) return destination.status();
    migration.set_pinned(true);
    migration.mutable_migration()->set_destination(request.destination());
  }

  const std::string& name = migration.migration().name();
  cluster::VmRecord record = vm->record;
  record.set_migration(name);
  const Calls::Subjects subjects{"place of " + vm->name};
  Calls::Write write{
      .names = {name}, .about = {vm->name}, .detail = describe(request.overrides()), .decides = {subjects}};
  swap_in(write.transaction, keys::kMigration + name, 0, migration);
  swap_in(write.transaction, vm->record, vm->revision, record);
  return unless_overtaken(std::move(write), subjects, seen, fleet);
}

// A VM's name stands for its newest migration. Were the client to look that up, a repeat would be another request.
const Migration* migration_meant_by(const std::string& name, const Fleet& fleet) {
  if (const Migration* migration = fleet.migration(name)) return migration;
  const Names& of_vm = fleet.migrations_of_vm(name);
  const auto order = [&](const std::string& each) { return fleet.migration(each)->record.created().order(); };
  return of_vm.empty() ? nullptr : fleet.migration(std::ranges::max(of_vm, {}, order));
}

// Changes an unfinished migration and, in the same write, its open attempt.
absl::StatusOr<Calls::Write> plan_amend(
    const Context& context, const std::string& given, const std::string& etag,
    const std::function<absl::Status(cluster::MigrationRecord&, const Vm&)>& amend) {
  const Fleet& fleet = context.fleet;
  const Migration* migration = migration_meant_by(given, fleet);
  if (!migration) return not_found("migration", given);
  const std::string& name = migration->name;
  if (migration->record.released_vm() && !is_finished(migration->stored())) {
    return refused("migration {} has stopped, and only waits for its destination to clean up; its VM is free", name);
  }
  const Vm* vm = fleet.vm(migration->stored().vm());
  const bool moved = vm && vm->record.owner() == migration->stored().destination();
  if (is_finished(migration->stored()) || !vm) return refused("migration {} has already finished", name);
  if (moved) return refused("it is too late for that: migration {} has given the VM to host {}", name, vm->owner->name);
  cluster::MigrationRecord amended = migration->record;
  if (absl::Status status = amend(amended, *vm); !status.ok()) return status;

  cluster::VmRecord record = vm->record;
  brief_attempt(amended, record);
  const Calls::Subjects subjects{"migration " + name};
  Calls::Write write{.names = {name}, .about = {vm->name}, .decides = {subjects}};
  swap_in(write.transaction, keys::kMigration + name, migration->revision, amended);
  swap_in(write.transaction, vm->record, vm->revision, record);
  // A second cancel undoes nothing.
  if (migration->record.cancel()) return write;
  const absl::StatusOr<Revision> seen = revision_seen(etag, context);
  // Its sender may have named the VM, and meant an earlier migration.
  if (seen.ok() && fleet.is_after(migration->record.created(), *seen)) return has_changed("VM", vm->name);
  return unless_overtaken(std::move(write), subjects, seen, fleet);
}

// Migrations outlive their VMs and their drains.
absl::Status check_names(const v1::MigrationFilter& filter, const Fleet& fleet) {
  const auto& [vm, host, drain] = std::tie(filter.vm(), filter.host(), filter.drain());
  if (!vm.empty() && !fleet.vm(vm) && fleet.migrations_of_vm(vm).empty()) return not_found("VM", vm);
  if (!host.empty() && !fleet.host(host)) return not_found("host", host);
  if (!drain.empty() && !fleet.drain(drain) && fleet.migrations_of_drain(drain).empty())
    return not_found("drain", drain);
  return absl::OkStatus();
}

// The planner may not have recorded it yet.
bool is_failing(const cluster::MigrationRecord& migration, const cluster::VmRecord& vm) {
  if (migration.migration().state() == v1::Migration::CLEANING_UP || migration.cancel()) return true;
  const cluster::Ending& ending = vm.has_attempt() ? vm.attempt().aborted() : vm.ending();
  return migration.attempt() != 0 && !migration.judged() && ending.has_failure() && !may_try_again(migration, ending);
}

// Its source has then ended it, even if that host cannot say so.
bool is_out_of_time(const cluster::MigrationRecord& migration, const v1::Settings& change, const Context& context) {
  const uint64_t deadline_ms = std::max(migration.migration().settings().deadline_ms(), change.deadline_ms());
  return migration.has_started() && context.clock.since(migration.started().cluster_ms()) >= from_ms(deadline_ms);
}

}  // namespace

void Api::start_migration(const Caller& caller, v1::StartMigrationRequest request, Reply<v1::Migration> reply) {
  Checks checks;
  checks.also(validate(request.settings()));
  checks.within("priority", request.priority(), -kHighestPriority, kHighestPriority);
  if (!checks.status().ok()) return reply(checks.status());
  parts_.calls.change(
      {caller, "StartMigration", request}, std::move(reply), [this, request] { return plan_start(parts_, request); },
      [this](const auto& names) { return migration_of_receipt(parts_, names[0]); });
}

void Api::get_migration(v1::GetRequest request, Reply<v1::Migration> reply) {
  parts_.calls.read(std::move(reply), [this, request] {
    absl::StatusOr<v1::Migration> view = migration_named(parts_, request.name());
    const Reports::OfMigration& report = parts_.reports.of_migration(request.name());
    if (view.ok() && report.progress.attempt() != 0) {
      *view->mutable_progress() = report.progress;
      *view->mutable_timeline() = report.timeline;
    }
    return view;
  });
}

void Api::list_migrations(v1::ListMigrationsRequest request, Reply<v1::ListMigrationsResponse> reply) {
  parts_.calls.read(std::move(reply), [this, request]() -> absl::StatusOr<v1::ListMigrationsResponse> {
    const Fleet& fleet = parts_.context.fleet;
    if (absl::Status status = check_names(request.filter(), fleet); request.strict() && !status.ok()) return status;
    v1::ListMigrationsResponse response;
    PageBytes bytes;
    const auto add = [&](const std::string& name) {
      const Migration& migration = *fleet.migration(name);
      if (!matches(request.filter(), migration.stored())) return false;
      bytes.count(*response.add_migrations() = parts_.views.of(migration));
      return true;
    };
    const Names* names = candidates(request.filter(), fleet);
    response.set_next_page_token(names ? fill_page(*names, request.page(), add, bytes)
                                       : fill_page(fleet.migrations(), request.page(), add, bytes));
    return response;
  });
}

void Api::list_last_to_end(std::string drain, size_t count, Reply<v1::ListMigrationsResponse> reply) {
  parts_.calls.read(std::move(reply), [this, drain = std::move(drain), count] {
    const Fleet& fleet = parts_.context.fleet;
    Fleet::Timeline of_drain;
    if (!drain.empty()) {
      for (const std::string& name : fleet.migrations_of_drain(drain)) {
        const Migration& migration = *fleet.migration(name);
        if (is_finished(migration.stored())) of_drain.emplace(migration.record.finished().order(), name);
        if (of_drain.size() > count) of_drain.erase(of_drain.begin());
      }
    }
    v1::ListMigrationsResponse response;
    const Fleet::Timeline& finished = drain.empty() ? fleet.finished_migrations() : of_drain;
    for (auto next = finished.rbegin(); next != finished.rend() && std::cmp_less(response.migrations_size(), count);
         ++next) {
      *response.add_migrations() = parts_.views.of(*fleet.migration(next->second));
    }
    return response;
  });
}

void Api::cancel_migration(const Caller& caller, v1::ChangeRequest request, Reply<v1::Migration> reply) {
  const auto cancel = [](cluster::MigrationRecord& migration, const Vm&) {
    migration.set_cancel(true);
    return absl::OkStatus();
  };
  parts_.calls.change(
      {caller, "CancelMigration", request}, std::move(reply),
      [this, request, cancel] { return plan_amend(parts_.context, request.name(), request.etag(), cancel); },
      [this](const auto& names) { return migration_of_receipt(parts_, names[0]); },
      [this](const auto& receipt) { return awaited_of_migration(receipt.names(0), parts_.context.fleet); });
}

void Api::update_migration(const Caller& caller, v1::UpdateMigrationRequest request, Reply<v1::Migration> reply) {
  if (absl::Status status = validate(request.settings()); !status.ok()) return reply(status);
  const auto retune = [this, request](cluster::MigrationRecord& migration, const Vm& vm) {
    if (is_failing(migration, vm.record)) {
      return refused("migration {} is cleaning up; once it has failed, start another", migration.migration().name());
    }
    if (is_out_of_time(migration, request.settings(), parts_.context)) {
      return refused("migration {} is past its deadline; if it fails, start another", migration.migration().name());
    }
    if (request.settings().has_deadline_ms()) migration.clear_sent_at_default_deadline();
    v1::Settings& settings = *migration.mutable_migration()->mutable_settings();
    if (vm.record.has_attempt() && loosens(request.settings(), settings))
      migration.set_loosened_in(migration.attempt());
    undo_policy(migration);
    if (!migration.has_first_settings()) *migration.mutable_first_settings() = settings;
    settings.MergeFrom(request.settings());
    settings.DiscardUnknownFields();
    migration.set_retuned(true);
    if (request.has_overrides()) migration.mutable_migration()->mutable_overrides()->MergeFrom(request.overrides());
    apply_policy(migration, vm.record.policy());
    if (!loosens(request.settings(), migration.migration().settings())) return absl::OkStatus();
    if (migration.migration().method() == v1::METHOD_LONG_PAUSE)
      return refused("the policy of VM {} allows no longer pause; see `baton vm set --longest-pause`", vm.name);
    return refused("VM {} has a stricter budget of its own; change that with `baton vm set`, or add --override-budget",
                   vm.name);
  };
  parts_.calls.change(
      {caller, "UpdateMigration", request}, std::move(reply),
      [this, request, retune] {
        absl::StatusOr<Calls::Write> write = plan_amend(parts_.context, request.name(), request.etag(), retune);
        if (write.ok()) write->detail = describe(request.overrides());
        return write;
      },
      [this](const auto& names) { return migration_of_receipt(parts_, names[0]); },
      [this](const auto& receipt) { return awaited_of_migration(receipt.names(0), parts_.context.fleet); });
}

void Api::watch_migrations(WatchId id, v1::MigrationFilter filter, Reply<v1::Migration> each) {
  parts_.watches.add(id, std::move(filter), std::move(each));
}

void Api::unwatch(WatchId id) {
  parts_.watches.remove(id);
  parts_.event_watches.remove(id);
}

}  // namespace baton::control
