// baton rollout: start, list, show, hosts, set, pause, resume, retry and cancel; and for workers, work, next, done,
// fail and release.
#include "cli/commands/commands.h"

#include <fmt/core.h>

#include "cli/commands/policy_flags.h"
#include "cli/output/rollout_views.h"
#include "cli/rollouts/across_cells.h"
#include "cli/rollouts/worker.h"

namespace baton::cli {
namespace {

void add_name(CLI::App& command, std::string* name) {
  add_text(command, "ROLLOUT", name, "Its name, from 'baton rollout list'")->required();
}

CLI::Option* add_lease(CLI::App& command, const std::function<void(Duration)>& set, const std::string& help) {
  const auto checked = [set](Duration lease) {
    if (lease < 1s || lease > 7 * 24h) throw CLI::ValidationError("--lease-time", "it must be from 1 s to 7 days");
    set(lease);
  };
  return add_duration(command, "--lease-time", checked, help);
}

CLI::Option* add_worker_flags(CLI::App& command, WorkerFlags& flags) {
  CLI::Option* exec = add_text(command, "--exec", &flags.command,
                               "Run this shell command for each ready host, which is $BATON_HOST. Status 0 means done")
                          ->type_name("COMMAND");
  command.add_option("--parallel", flags.parallel, "Run at most this many of those at once (default 64)")
      ->check(CLI::Range(1, 500))
      ->needs(exec);
  add_lease(
      command, [&flags](Duration lease) { flags.lease = lease; },
      "If this worker is silent for so long, its commands are killed and others get its hosts (default 2m)")
      ->needs(exec);
  return exec;
}

void work_to_the_end(Context& context, const std::string& name, const WorkerFlags& flags) {
  if (context.spans_cells()) return work_across_cells(context, name, flags);
  work(context, name, flags);
  const v1::Rollout rollout = context.client().get(&Stub::GetRollout, name);
  context.exit = rollout.state() == v1::Rollout::FINISHED ? Exit::kOk : Exit::kFailed;
  context.print({outcome(rollout), to_json(rollout)});
}

struct StartArguments {
  v1::StartRolloutRequest request;
  WorkerFlags worker;
};

void start(Context& context, StartArguments arguments) {
  v1::StartRolloutRequest& request = arguments.request;
  if (is_empty(request.selector()) != request.all_hosts()) {
    throw Error(Exit::kBadInput, "say which hosts to maintain: either --all, or by name, --rack or --label");
  }
  if (context.spans_cells()) return start_across_cells(context, request, arguments.worker);
  if (!request.dry_run()) request = context.dated(request);
  const v1::Rollout rollout = context.client().call(&Stub::StartRollout, request);
  if (request.dry_run() && rollout.counts().blocked() > 0) context.exit = Exit::kFailed;
  if (request.dry_run()) return context.print({outcome(rollout), to_json(rollout)});
  if (is_over(rollout)) context.say("A rollout of this name is already over. For another pass, choose a new name.\n");
  if (arguments.worker.command.empty()) return context.print({outcome(rollout), to_json(rollout)});
  if (!is_over(rollout)) context.say(outcome(rollout) + "If this command is stopped, repeat it to carry on.\n");
  await_own_work([&] { work_to_the_end(context, rollout.name(), arguments.worker); });
}

// `Limits` is a v1::RolloutLimits, or a request to change them.
template <typename Limits>
void add_limits(CLI::App& command, Limits& limits) {
  constexpr bool kStarts = std::is_same_v<Limits, v1::RolloutLimits>;
  const std::string default_is_one = kStarts ? " (default 1)" : "";
  const std::string zero_lifts_it = kStarts ? "" : "; 0 removes the limit";
  const auto add = [&](const std::string& name, void (Limits::*set)(uint32_t), int least, const std::string& help) {
    command.add_option_function<uint32_t>(name, std::bind_front(set, &limits), help)
        ->check(CLI::Range(least, 1'000'000));
  };
  add("--max-hosts", &Limits::set_max_hosts, 1, "At most this many hosts out of service at once" + default_is_one);
  add("--max-per-rack", &Limits::set_max_per_rack, kStarts ? 1 : 0, "At most this many of one rack" + zero_lifts_it);
  add("--max-failures", &Limits::set_max_failures, 1, "Halt once this many hosts have failed" + default_is_one);
  add_percent(
      command, "--reserve", [&limits](uint32_t percent) { limits.set_reserve_percent(percent); },
      "Keep this share of the fleet's slots, memory and devices free, such as 5%");
  add_link_rate(
      command, "--cap", [&limits](uint64_t rate) { limits.set_cap_bytes_per_s(rate); },
      "The most that its migrations may send together, such as 10Gbit/s" + zero_lifts_it);
  const auto set_time_limit = [&limits](Duration limit) {
    if (limit > 0s && limit < 1ms) throw CLI::ValidationError("--exec-time-limit", "it must be at least 1 ms");
    limits.set_command_time_limit_ms(to_ms(limit));
  };
  add_duration(command, "--exec-time-limit", set_time_limit,
               "Every worker kills its command after this long, and the host has failed" + zero_lifts_it);
}

void add_start(CLI::App& rollout, Context& context) {
  CLI::App& command =
      add_command(rollout, "start", "Start a rollout, or carry on with the one of that name",
                  {"baton rollout start kernel --all --max-hosts 20 --max-per-rack 1 --reserve 5% --dry-run",
                   "baton rollout start kernel --rack rack-1 --exec './patch \"$BATON_HOST\"'"});
  auto& arguments = on_run<StartArguments>(command, [&](const StartArguments& given) { start(context, given); });
  v1::StartRolloutRequest& request = arguments.request;
  add_text(command, "NAME", request.mutable_name(), "A name for it")->required();
  add_selector(command, *request.mutable_selector());
  command.add_flag_callback(
      "--all", [&request] { request.set_all_hosts(true); }, "Every host");
  command.add_flag_callback(
      "--dry-run", [&request] { request.set_dry_run(true); }, "Only check the limits, and say what would be blocked");
  request.mutable_limits()->set_max_hosts(1);
  add_limits(command, *request.mutable_limits());
  add_worker_flags(command, arguments.worker);
  add_settings(command, *request.mutable_settings());
  add_overrides(command, [&request] { return request.mutable_overrides(); });
}

void add_set(CLI::App& rollout, Context& context) {
  using Request = v1::UpdateRolloutRequest;
  CLI::App& command =
      add_command(rollout, "set", "Change its limits; a lower one takes back no host that is out",
                  {"baton rollout set kernel --max-hosts 20 --max-failures 3", "baton rollout set kernel --cap 0"});
  auto& request = on_run<Request>(command, [&](Request given) {
    if (context.spans_cells()) return update_across_cells(context, given);
    const v1::Rollout changed = context.client().call(&Stub::UpdateRollout, context.dated(std::move(given)));
    context.print({outcome(changed) + limits_of(changed), to_json(changed)});
  });
  add_name(command, request.mutable_name());
  add_limits(command, request);
}

void add_retry(CLI::App& rollout, Context& context) {
  using Request = v1::ReportRolloutHostRequest;
  CLI::App& command = add_command(rollout, "retry", "Try a failed host again, once the rollout has a place for it",
                                  {"baton rollout retry kernel host-0"});
  auto& request = on_run<Request>(command, [&](Request given) {
    // A restored cell must first hear from them.
    tell_other_cells(context, given.rollout());
    const v1::RolloutHost host = context.client().call(&Stub::ReportRolloutHost, context.dated(given));
    context.print({outcome(host), to_json(host)});
    tell_other_cells(context, given.rollout());
    context.say(fmt::format("That needs a worker; and if the rollout has halted, 'baton rollout resume {}'.\n",
                            given.rollout()));
  });
  request.set_retry(true);
  add_name(command, request.mutable_rollout());
  add_text(command, "HOST", request.mutable_host(), "The host")->required();
}

void add_work(CLI::App& rollout, Context& context) {
  using Arguments = std::pair<std::string, WorkerFlags>;
  CLI::App& command = add_command(rollout, "work", "Run a command for each ready host, until the rollout ends",
                                  {"baton rollout work kernel --exec './patch \"$BATON_HOST\"'"});
  auto& arguments =
      on_run<Arguments>(command, [&](const Arguments& given) { work_to_the_end(context, given.first, given.second); });
  add_name(command, &arguments.first);
  add_worker_flags(command, arguments.second)->required();
}

void add_next(CLI::App& rollout, Context& context) {
  using Request = v1::TakeRolloutHostRequest;
  CLI::App& command = add_command(rollout, "next", "Take a ready host, and print its name and your lease",
                                  {"baton rollout next kernel --lease-time 30m"});
  auto& request = on_run<Request>(command, [&](Request given) {
    const auto taken = context.spans_cells()
                           ? take_across_cells(context, given)
                           : context.client().call(&Stub::TakeRolloutHost, context.dated(std::move(given)));
    const bool found = !taken.host().empty();
    context.print({found ? fmt::format("{} {}\n", taken.host(), taken.lease()) : "", to_json(taken)});
    if (found) return;
    if (is_over(taken.rollout())) throw Error(Exit::kRefused, "the rollout is over");
    throw Error(Exit::kFailed, "there is no host to take now; ask again, or see 'baton rollout show'");
  });
  add_name(command, request.mutable_rollout());
  add_lease(
      command, [&request](Duration lease) { request.set_lease_ms(to_ms(lease)); },
      "With no report for so long, the host goes to another worker (default 1h)");
}

void add_report(CLI::App& rollout, Context& context, const std::string& verb, const std::string& description,
                v1::RolloutHost::State state) {
  using Request = v1::ReportRolloutHostRequest;
  CLI::App& command = add_command(rollout, verb, description, {fmt::format("baton rollout {} kernel host-0", verb)});
  auto& request = on_run<Request>(command, [&](Request given) {
    const v1::RolloutHost host = context.client().call(&Stub::ReportRolloutHost, context.dated(given));
    context.print({outcome(host), to_json(host)});
    if (host.state() == v1::RolloutHost::FAILED) tell_other_cells(context, given.rollout());
  });
  request.set_state(state);
  add_name(command, request.mutable_rollout());
  add_text(command, "HOST", request.mutable_host(), "The host")->required();
  add_text(command, "--lease", request.mutable_lease(), "From 'baton rollout next'; needed while a worker holds it")
      ->type_name("LEASE");
  command
      .add_flag_callback(
          "--force", [&request] { request.set_force(true); },
          "In place of a lease: you have made sure that its worker's commands have all ended")
      ->excludes("--lease");
  if (state == v1::RolloutHost::FAILED) add_text(command, "--reason", request.mutable_reason(), "What went wrong");
}

void add_lists(CLI::App& rollout, Context& context) {
  add_command(rollout, "list", "List rollouts", {"baton rollout list"}).callback([&context] {
    context.show_list([](Client& client) { return client.list_rollouts(); });
  });

  using Request = v1::ListRolloutHostsRequest;
  CLI::App& command =
      add_command(rollout, "hosts", "List a rollout's hosts", {"baton rollout hosts kernel --state blocked,failed"});
  auto& request = on_run<Request>(command, [&context](const Request& given) {
    context.show_list([&](Client& client) { return client.list(given, SIZE_MAX); });
    require_every_part(context, given.rollout());
  });
  add_name(command, request.mutable_rollout());
  add_states(command, *v1::RolloutHost::State_descriptor(), *request.mutable_states());
  add_text(command, "--rack", request.mutable_rack(), "Only those of this rack")->type_name("NAME");
}

// A command whose only argument is a rollout.
void add_named(CLI::App& rollout, const std::string& verb, const std::string& description,
               const std::function<void(const std::string&)>& run) {
  CLI::App& command = add_command(rollout, verb, description, {fmt::format("baton rollout {} kernel", verb)});
  add_name(command, &on_run<std::string>(command, run));
}

void add_change(CLI::App& rollout, Context& context, const std::string& verb, const std::string& description,
                Client::Method<v1::ChangeRequest, v1::Rollout> method) {
  add_named(rollout, verb, description, [&context, method](const std::string& name) {
    if (context.spans_cells()) return change_across_cells(context, name, method);
    const v1::Rollout changed = context.client().call(method, context.dated(context.change(name)));
    context.print({outcome(changed), to_json(changed)});
  });
}

}  // namespace

void add_rollout_commands(CLI::App& app, Context& context) {
  CLI::App& rollout = add_command(
      app, "rollout", "Empty, maintain and return many hosts, a few at a time",
      {"baton rollout start kernel --all --max-hosts 4 --exec './patch \"$BATON_HOST\"'", "baton rollout show kernel"});
  rollout.require_subcommand(1);
  add_start(rollout, context);
  add_lists(rollout, context);
  add_named(rollout, "show", "Show its hosts by state and rack, and what is blocked", [&](const std::string& name) {
    if (context.spans_cells()) return show_rollout_across_cells(context, name);
    context.show([&] {
      const v1::Rollout shown = context.client().get(&Stub::GetRollout, name);
      return View{details(shown), to_json(shown), is_over(shown)};
    });
  });
  add_set(rollout, context);
  add_change(rollout, context, "pause", "Begin no more hosts, and give none to workers", &Stub::PauseRollout);
  add_change(rollout, context, "resume", "Carry on after a pause or a halt, and try blocked hosts again",
             &Stub::ResumeRollout);
  add_retry(rollout, context);
  add_change(rollout, context, "cancel", "End it, and return the hosts that no worker has had", &Stub::CancelRollout);
  add_named(rollout, "tend", "In a zone, pass its limit and its halts between the cells, as 'work' also does",
            [&](const std::string& name) { tend_across_cells(context, name); });
  add_work(rollout, context);
  add_next(rollout, context);
  add_report(rollout, context, "done", "Report a host as maintained, which returns it to service",
             v1::RolloutHost::DONE);
  add_report(rollout, context, "fail", "Report a host as failed; it keeps its cordon", v1::RolloutHost::FAILED);
  add_report(rollout, context, "release", "End a host's lease, so that another worker may take it",
             v1::RolloutHost::READY);
}

}  // namespace baton::cli
