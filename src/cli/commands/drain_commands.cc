// baton drain: starts one, and has list, show, watch, set, pause, resume and cancel for those that exist.
#include <fmt/core.h>

#include "cli/commands/commands.h"
#include "cli/commands/policy_flags.h"
#include "cli/commands/reboot_check.h"
#include "cli/output/screen.h"

namespace baton::cli {
namespace {

Exit exit_for(const v1::Drain& drain) {
  const bool would_finish = drain.state() == v1::Drain::DRY_RUN && drain.vms_blocked() == 0;
  return drain.state() == v1::Drain::FINISHED || would_finish ? Exit::kOk : Exit::kFailed;
}

// Some of the migrations under way, for a terminal, where they can be redrawn.
std::string some_migrations(Context& context, const v1::Drain& drain) {
  constexpr size_t kShown = 12;
  if (context.flags.json || !output_is_terminal()) return "";
  v1::ListMigrationsRequest request;
  request.mutable_filter()->set_drain(drain.name());
  request.mutable_filter()->add_states(v1::Migration::RUNNING);
  request.mutable_filter()->add_states(v1::Migration::CLEANING_UP);
  const std::vector<v1::Migration> migrations = context.client().list(request, kShown);
  return migrations.empty() ? "" : "\n" + activity(migrations);
}

v1::Drain follow(Context& context, const std::string& name) {
  v1::Drain drain;
  context.follow([&] {
    drain = context.client().get(&Stub::GetDrain, name);
    if (!is_over(drain)) {
      context.limit_wait(fmt::format("the drain goes on; see 'baton drain show {}'", name));
      return View{progress(drain) + some_migrations(context, drain), to_json(drain)};
    }
    context.exit = exit_for(drain);
    return View{outcome(drain), to_json(drain), true};
  });
  return drain;
}

void follow_until_safe(Context& context, const std::string& name) {
  if (is_across_cells(context, name)) return follow_drain_across_cells(context, name);
  const v1::Drain over = follow(context, name);
  if (over.state() == v1::Drain::FINISHED) require_safe_to_reboot(context, over);
}

struct StartArguments {
  v1::StartDrainRequest request;
  bool no_wait = false;
};

void start(Context& context, StartArguments arguments) {
  v1::StartDrainRequest& request = arguments.request;
  if (is_empty(request.selector())) {
    throw Error(Exit::kBadInput, "say which hosts to drain: by name, --rack or --label; see 'baton drain --help'");
  }
  if (context.spans_cells() && start_across_cells(context, request, arguments.no_wait)) return;
  if (!request.dry_run()) request = context.dated(request);
  const v1::Drain drain = arguments.no_wait ? context.client().call(&Stub::StartDrain, request)
                                            : context.client().call_until_stored(&Stub::StartDrain, request);
  if (request.dry_run()) {
    context.exit = exit_for(drain);
    return context.print({outcome(drain), to_json(drain)});
  }
  const std::string started = fmt::format("Started drain {}.", drain.name());
  if (arguments.no_wait) return context.print({started + "\n", to_json(drain)});
  if (drain.state() == v1::Drain::EXPIRED) {
    throw Error(Exit::kFailed,
                fmt::format("this key started drain {}, which has ended and been undone; use a new key", drain.name()));
  }
  context.say(started + " Ctrl-C stops watching, not the drain.\n");
  await_own_work([&] { follow_until_safe(context, drain.name()); });
}

void add_limits(CLI::App& command, v1::DrainLimits& limits) {
  const auto add_cap = [&](const std::string& name, void (v1::DrainLimits::*set)(uint32_t), const std::string& help) {
    return command.add_option_function<uint32_t>(name, std::bind_front(set, &limits), help);
  };
  CLI::Option* parallel = add_cap("--parallel", &v1::DrainLimits::set_parallel,
                                  "At most this many migrations at once (default: what the links can carry)");
  add_cap("--per-host", &v1::DrainLimits::set_per_host, "At most this many from one host");
  add_cap("--per-rack", &v1::DrainLimits::set_per_rack, "At most this many from one rack");
  add_link_rate(
      command, "--cap", [&](uint64_t rate) { limits.set_cap_bytes_per_s(rate); },
      "The most that its migrations may send together, such as 10Gbit/s");
  const auto set_at_once = [&] { limits.set_at_once(true); };
  command.add_flag_callback("--at-once", set_at_once, "Start that many whatever the links can carry")->needs(parallel);
  command.add_flag_callback(
      "--wait-for-room", [&] { limits.set_wait_for_room(true); }, "Do not end while a VM lacks only room");
  const auto set_time_limit = [&](Duration limit) {
    if (limit < 1ms) throw CLI::ValidationError("--time-limit", "it must be at least 1 ms");
    limits.set_time_limit_ms(to_ms(limit));
  };
  add_duration(command, "--time-limit", set_time_limit, "After this long, cancel its migrations and end it");
}

void add_start_flags(CLI::App& command, StartArguments& arguments) {
  v1::StartDrainRequest& request = arguments.request;
  add_selector(command, *request.mutable_selector());
  add_force(command, [&] { request.set_force(true); });
  command.add_flag_callback(
      "--dry-run", [&] { request.set_dry_run(true); }, "Only say whether the VMs fit, and how long copying them takes");
  command.add_flag("--no-wait", arguments.no_wait, "Return as soon as it is accepted");
  command.add_option_function<int32_t>(
      "--priority", [&](int32_t priority) { request.set_priority(priority); },
      "Where drains compete, the higher goes first (default 0)");
  add_text(command, "--reason", request.mutable_reason(), "Why, for whoever meets its cordon")->type_name("TEXT");
  add_limits(command, *request.mutable_limits());
  add_settings(command, *request.mutable_settings());
  add_overrides(command, [&] { return request.mutable_overrides(); });
}

void add_list(CLI::App& drain, Context& context) {
  using Arguments = Listing<v1::ListDrainsRequest>;
  CLI::App& command =
      add_command(drain, "list", "List drains, newest first", {"baton drain list --state running,paused"});
  auto& arguments = on_run<Arguments>(command, [&](const Arguments& given) {
    context.show_list([&](Client& client) { return client.list(given.request, given.limit); }, given.limit);
  });
  arguments.request.mutable_page()->set_reverse(true);
  add_states(command, *v1::Drain::State_descriptor(), *arguments.request.mutable_states());
  add_limit(command, arguments.limit);
}

// A command whose only argument is a drain.
void add_named(CLI::App& drain, const std::string& verb, const std::string& description,
               const std::function<void(const std::string&)>& run) {
  CLI::App& command = add_command(drain, verb, description, {fmt::format("baton drain {} DRAIN", verb)});
  add_text(command, "DRAIN", &on_run<std::string>(command, run), "Its name, from 'baton drain list'")->required();
}

void show(Context& context, const std::string& name) {
  if (is_across_cells(context, name)) return show_drain_across_cells(context, name);
  context.show([&] {
    const v1::Drain drain = context.client().get(&Stub::GetDrain, name);
    return View{details(drain), to_json(drain), is_over(drain)};
  });
}

void add_change(CLI::App& drain, Context& context, const std::string& verb, const std::string& description,
                Client::Method<v1::ChangeRequest, v1::Drain> method) {
  add_named(drain, verb, description, [&context, method](const std::string& name) {
    if (is_across_cells(context, name)) return change_across_cells(context, name, method);
    context.print(detail_view(context.client().call(method, context.dated(context.change(name)))));
  });
}

void add_set(CLI::App& drain, Context& context) {
  using Request = v1::UpdateDrainRequest;
  CLI::App& command = add_command(drain, "set", "Change a drain's limits; a lower one cancels no migration",
                                  {"baton drain set DRAIN --cap 2Gbit/s", "baton drain set DRAIN --parallel 4"});
  auto& request = on_run<Request>(command, [&](Request given) {
    if (is_across_cells(context, given.name())) return update_across_cells(context, given);
    context.print(detail_view(context.client().call(&Stub::UpdateDrain, context.dated(std::move(given)))));
  });
  add_text(command, "DRAIN", request.mutable_name(), "Its name, from 'baton drain list'")->required();
  const auto set_cap = [&](uint64_t rate) { request.set_cap_bytes_per_s(rate); };
  add_link_rate(command, "--cap", set_cap, "The most that its migrations may send together; 0 removes the cap");
  const auto add_limit = [&](const std::string& name, void (Request::*set)(uint32_t), const std::string& which) {
    command.add_option_function<uint32_t>(name, std::bind_front(set, &request),
                                          "At most this many migrations " + which + "; 0 removes the limit");
  };
  add_limit("--parallel", &Request::set_parallel, "at once");
  add_limit("--per-host", &Request::set_per_host, "from one host");
  add_limit("--per-rack", &Request::set_per_rack, "from one rack");
}

}  // namespace

// Scripts reboot a host once `baton drain` has succeeded, so it succeeds only when that is safe.
// A fenced host is powered off already, unless an agent asks for its name, or the fence is from a backup.
void require_safe_to_reboot(Context& context, const v1::Drain& drain) {
  v1::ListHostsRequest request;
  request.set_cordon(drain.name());
  v1::Drain now = drain;
  const auto look = [&] {
    std::vector<v1::Host> hosts;
    // A host that has joined must not make up for one that was undrained.
    for (uint32_t counted = 0; counted != now.hosts(); now = context.client().get(&Stub::GetDrain, drain.name())) {
      counted = now.hosts();
      hosts = context.client().list(request, SIZE_MAX);
    }
    const size_t missing = std::max<size_t>(now.hosts() + now.hosts_undrained(), hosts.size()) - hosts.size();
    if (now.hosts_removed_unfenced() > 0) {
      throw Error(Exit::kFailed, fmt::format("hosts of drain {} have been removed with no fence, so nothing shows that "
                                             "their machines run no VM; check the names in 'baton host list'",
                                             drain.name()));
    }
    if (missing != now.hosts_removed()) {
      throw Error(Exit::kFailed, fmt::format("hosts of drain {} have been undrained, and may take VMs again; "
                                             "'baton audit' says by whom",
                                             drain.name()));
    }
    std::erase_if(hosts, [](const v1::Host& host) {
      return host.state() == v1::Host::FENCED && host.refused_agent().empty() && !host.fence_is_from_backup();
    });
    return hosts;
  };
  const std::vector<v1::Host> hosts = await_safe_to_reboot(look, context.flags.timeout);
  if (all_safe_to_reboot(hosts)) return;
  context.say(reboot_report(hosts));
  throw Error(Exit::kFailed, fmt::format("drain {} has finished, but not all its hosts are safe to reboot; "
                                         "see 'baton host safe-to-reboot --help'",
                                         drain.name()));
}

void add_drain_commands(CLI::App& app, Context& context) {
  CLI::App& drain =
      add_command(app, "drain", "Move every VM off some hosts, and cordon them until 'baton host undrain'",
                  {"baton drain host-0", "baton drain --rack rack-1 --dry-run",
                   "baton drain --label kernel=6.1 --per-rack 20 --priority 5 --no-wait", "baton drain list"});
  drain.require_subcommand(0, 1);
  auto& arguments = on_run<StartArguments>(drain, [&](const StartArguments& given) {
    if (drain.get_subcommands().empty()) start(context, given);
  });
  add_start_flags(drain, arguments);

  add_list(drain, context);
  add_set(drain, context);
  add_named(drain, "show", "Show one drain, with what blocks it",
            [&](const std::string& name) { show(context, name); });
  add_named(drain, "watch", "Follow a drain to its end", [&](const std::string& name) {
    context.flags.watch = true;
    follow_until_safe(context, name);
  });
  add_change(drain, context, "pause", "Start no more of its migrations", &Stub::PauseDrain);
  add_change(drain, context, "resume", "Carry on with a paused drain", &Stub::ResumeDrain);
  add_change(drain, context, "cancel", "Cancel it and its migrations", &Stub::CancelDrain);

  // The flags above start a drain, and would otherwise be silently ignored beside one of these commands.
  for (CLI::App* command : drain.get_subcommands({})) {
    for (CLI::Option* flag : drain.get_options()) {
      if (flag != drain.get_help_ptr()) command->excludes(flag);
    }
  }
}

}  // namespace baton::cli
