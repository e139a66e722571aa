// baton migrate, and baton migration: list, show, explain, cancel, set and watch.
#include <fmt/core.h>

#include "cli/commands/commands.h"
#include "cli/commands/policy_flags.h"
#include "cli/output/explain.h"

namespace baton::cli {
namespace {

// Shows its progress until it is over, then explains how it ended.
v1::Migration follow(Context& context, const std::string& name) {
  v1::Migration migration;
  HighWater high_water;
  context.follow([&] {
    migration = high_water(context.client().get(&Stub::GetMigration, name));
    const bool over = is_over(migration);
    if (!over)
      context.limit_wait(fmt::format("the migration goes on; see 'baton migration explain {}'", migration.name()));
    return View{over ? explain(migration).text() : progress(migration), to_json(migration), over};
  });
  return migration;
}

void follow_expecting(Context& context, const std::string& name, std::initializer_list<v1::Migration::State> wanted) {
  if (std::ranges::count(wanted, follow(context, name).state()) == 0) context.exit = Exit::kFailed;
}

void follow_expecting_a_move(Context& context, const std::string& name) {
  follow_expecting(context, name, {v1::Migration::COMPLETED, v1::Migration::RELOCATED});
}

struct MigrateArguments {
  v1::StartMigrationRequest request;
  bool no_wait = false;
};

void migrate(Context& context, MigrateArguments arguments) {
  arguments.request.set_idempotency_key(context.idempotency_key());
  arguments.request.set_etag(context.etag(arguments.request.vm()));
  const v1::Migration migration = context.client().call(&Stub::StartMigration, arguments.request);
  const std::string started = fmt::format("Started migration {}.", migration.name());
  if (arguments.no_wait) return context.print({started + "\n", to_json(migration)});
  if (migration.state() == v1::Migration::EXPIRED) {
    throw Error(Exit::kFailed, fmt::format("this key started migration {}, which ended too long ago to say how; "
                                           "'baton vm show' says where the VM is",
                                           migration.name()));
  }
  context.say(started + " Ctrl-C stops watching, not the migration.\n");
  await_own_work([&] { follow_expecting_a_move(context, migration.name()); });
}

void add_migrate(CLI::App& app, Context& context) {
  CLI::App& command = add_command(app, "migrate", "Move one VM, showing progress",
                                  {"baton migrate web-0", "baton migrate web-0 --to host-2 --pause-budget 100ms"});
  auto& arguments = on_run<MigrateArguments>(command, [&](const MigrateArguments& given) { migrate(context, given); });
  add_text(command, "VM", arguments.request.mutable_vm(), "Its name")->required();
  add_text(command, "--to", arguments.request.mutable_destination(), "The destination (default: any that fits)");
  add_settings(command, *arguments.request.mutable_settings());
  command.add_option_function<int32_t>(
      "--priority", [&](int32_t priority) { arguments.request.set_priority(priority); },
      "Added to the VM's own. The higher passes other moves, from -1000 to 1000 (default 0)");
  add_overrides(command, [&] { return arguments.request.mutable_overrides(); });
  command.add_flag("--no-wait", arguments.no_wait, "Return as soon as it is accepted");
}

void add_filter(CLI::App& command, v1::MigrationFilter& filter) {
  add_text(command, "--vm", filter.mutable_vm(), "Only those of this VM");
  add_text(command, "--drain", filter.mutable_drain(), "Only those of this drain");
  add_text(command, "--host", filter.mutable_host(), "Only those from or to this host");
  add_states(command, *v1::Migration::State_descriptor(), *filter.mutable_states());
}

void add_list(CLI::App& migration, Context& context) {
  using Arguments = Listing<v1::ListMigrationsRequest>;
  CLI::App& command =
      add_command(migration, "list", "List migrations, newest first",
                  {"baton migration list --state queued,running --watch", "baton migration list --vm web-0"});
  auto& arguments = on_run<Arguments>(command, [&](const Arguments& given) {
    const auto fetch = [&](Client& client) {
      v1::ListMigrationsRequest request = given.request;
      request.mutable_filter()->set_drain(name_in_cell(client, request.filter().drain()));
      return client.list(request, given.limit);
    };
    context.show_list(fetch, given.limit);
  });
  arguments.request.mutable_page()->set_reverse(true);
  arguments.request.set_strict(true);
  add_filter(command, *arguments.request.mutable_filter());
  add_limit(command, arguments.limit);
}

// An operator usually knows the VM's name, so that stands for its newest migration.
std::string resolve(Context& context, const std::string& name) {
  try {
    return context.client().get(&Stub::GetMigration, name).name();
  } catch (const Error& error) {
    if (error.exit() != Exit::kNotFound) throw;
    v1::ListMigrationsRequest request;
    request.mutable_filter()->set_vm(name);
    request.mutable_page()->set_reverse(true);
    const std::vector<v1::Migration> newest = context.client().list(request, 1);
    if (newest.empty()) throw;
    return newest.front().name();
  }
}

CLI::Option* add_name(CLI::App& command, std::string* name) {
  return add_text(command, "MIGRATION", name, "Its name, or a VM's for that VM's newest migration");
}

// A command that looks at one migration.
void add_look(CLI::App& command, Context& context, View (*view_of)(const v1::Migration&)) {
  auto& name = on_run<std::string>(command, [&context, view_of](const std::string& given) {
    const std::string name = resolve(context, given);
    HighWater high_water;
    context.show([&] {
      const v1::Migration migration = high_water(context.client().get(&Stub::GetMigration, name));
      View view = view_of(migration);
      view.last = is_over(migration);
      return view;
    });
  });
  add_name(command, &name)->required();
}

void add_show(CLI::App& migration, Context& context) {
  add_look(add_command(migration, "show", "Show one migration, with each device's bytes left and latest request",
                       {"baton migration show web-0 --watch"}),
           context, detail_view<v1::Migration>);
}

void add_explain(CLI::App& migration, Context& context) {
  add_look(add_command(migration, "explain", "Say why it has not switched over, or why it failed, and what would help",
                       {"baton migration explain web-0"}),
           context, [](const v1::Migration& found) {
             const Explanation explanation = explain(found);
             return View{explanation.text(), explanation.json()};
           });
}

struct CancelArguments {
  std::string name;
  bool no_wait = false;
};

void cancel(Context& context, const CancelArguments& arguments) {
  const v1::ChangeRequest request = context.dated(context.change(arguments.name));
  const v1::Migration migration = arguments.no_wait
                                      ? context.client().call(&Stub::CancelMigration, request)
                                      : context.client().call_until_stored(&Stub::CancelMigration, request);
  const std::string& name = migration.name();
  const bool has_moved = migration.state() == v1::Migration::COMPLETED || migration.state() == v1::Migration::RELOCATED;
  if (arguments.no_wait && !has_moved)
    return context.print({fmt::format("Cancelling migration {}.\n", name), to_json(migration)});
  // Once the source has given the VM up it is too late, and the migration completes.
  follow_expecting(context, name, {v1::Migration::FAILED});
}

void add_cancel(CLI::App& migration, Context& context) {
  CLI::App& command = add_command(migration, "cancel", "Cancel a migration, and wait until both hosts are clean",
                                  {"baton migration cancel web-0"});
  auto& arguments = on_run<CancelArguments>(command, [&](const CancelArguments& given) { cancel(context, given); });
  add_name(command, &arguments.name)->required();
  command.add_flag("--no-wait", arguments.no_wait, "Return as soon as it is accepted");
}

void set(Context& context, const v1::UpdateMigrationRequest& request) {
  if (request.settings().ByteSizeLong() == 0 && !request.overrides().emergency()) {
    throw Error(Exit::kBadInput, "say what to change: --pause-budget, --deadline, --max-throttle or --max-guest-loss");
  }
  context.print(detail_view(context.client().call(&Stub::UpdateMigration, context.dated(request))));
}

void add_set(CLI::App& migration, Context& context) {
  using Request = v1::UpdateMigrationRequest;
  CLI::App& command = add_command(migration, "set", "Change the settings of an unfinished migration",
                                  {"baton migration set web-0 --pause-budget 1s --deadline 10m"});
  auto& request = on_run<Request>(command, [&](const Request& given) { set(context, given); });
  add_name(command, request.mutable_name())->required();
  add_settings(command, *request.mutable_settings());
  add_overrides(command, [&] { return request.mutable_overrides(); });
}

void watch(Context& context, const v1::MigrationFilter& filter) {
  context.flags.watch = true;
  if (!filter.name().empty()) {
    return follow_expecting_a_move(context, resolve(context, filter.name()));
  }
  context.client().watch(filter, [&](const v1::Migration& migration) {
    context.print({progress(migration), to_json(migration)});
  });
}

void add_watch(CLI::App& migration, Context& context) {
  CLI::App& command = add_command(migration, "watch", "Follow one migration to its end, or log every change to many",
                                  {"baton migration watch web-0", "baton migration watch --state failed --json"});
  auto& filter = on_run<v1::MigrationFilter>(command, [&](const v1::MigrationFilter& given) { watch(context, given); });
  add_name(command, filter.mutable_name());
  add_filter(command, filter);
}

}  // namespace

void add_migration_commands(CLI::App& app, Context& context) {
  add_migrate(app, context);
  CLI::App& migration = add_command(app, "migration", "List, show, explain, cancel, change and watch migrations",
                                    {"baton migration list", "baton migration explain web-0"});
  migration.require_subcommand(1);
  for (const auto add : {add_list, add_show, add_explain, add_cancel, add_set, add_watch}) add(migration, context);
}

}  // namespace baton::cli
