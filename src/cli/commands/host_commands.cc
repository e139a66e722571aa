// baton host: list, show, fence and remove. cordon_commands.cc has the rest.
#include <fmt/core.h>

#include <set>
#include <thread>

#include "cli/commands/commands.h"

namespace baton::cli {
namespace {

// No cell has all the names, so none can tell that one is mistyped.
void require_known_if_all_answer(Context& context, const v1::HostSelector& selector) try {
  Zone zone = context.zone();
  split(zone, selector);
} catch (const Error& error) {
  if (error.exit() == Exit::kNotFound || error.exit() == Exit::kBadInput) throw;
}

void add_list(CLI::App& host, Context& context) {
  using Arguments = Listing<v1::ListHostsRequest>;
  CLI::App& command = add_command(host, "list", "List hosts", {"baton host list --rack rack-0 --watch"});
  auto& arguments = on_run<Arguments>(command, [&](Arguments given) {
    if (is_empty(given.request.selector())) given.request.clear_selector();
    if (context.spans_cells() && given.request.has_selector()) {
      given.request.set_strict(false);
      require_known_if_all_answer(context, given.request.selector());
    }
    context.show_list([&](Client& client) { return client.list(given.request, given.limit); }, given.limit);
  });
  arguments.request.set_strict(true);
  add_selector(command, *arguments.request.mutable_selector());
  command.add_flag_callback(
      "--cordoned", [&] { arguments.request.set_only_cordoned(true); }, "Only those that have a cordon");
  add_states(command, *v1::Host::State_descriptor(), *arguments.request.mutable_states());
  add_limit(command, arguments.limit);
}

void add_show(CLI::App& host, Context& context) {
  CLI::App& command = add_command(host, "show", "Show one host", {"baton host show host-0"});
  auto& name = on_run<std::string>(command, [&](const std::string& name) {
    context.show([&] { return detail_view(context.client().get(&Stub::GetHost, name)); });
  });
  add_text(command, "HOST", &name, "Its name")->required();
}

struct FenceArguments {
  v1::FenceHostRequest request;
  v1::HostSelector selector;
  bool powered_off = false;
  std::optional<Duration> wait;
};

std::string etag_of_host(Client& client, const std::string& name) {
  return client.get(&Stub::GetHost, name).etag();
}

// Only a fence after a restore needs it. So one that is given while no controller answers goes without.
std::string etag_if_known(Context& context, const std::string& name) {
  return context.etags({name}, [](Client& client, const std::string& host) -> std::string {
    try {
      return etag_of_host(client, host);
    } catch (const Error&) {
      return {};
    }
  })[0];
}

std::set<std::string> vms_of(Client& client, const std::string& host) {
  v1::ListVmsRequest request;
  request.set_host(host);
  std::set<std::string> names;
  try {
    for (const v1::Vm& vm : client.list(request, SIZE_MAX)) {
      if (vm.state() != v1::Vm::UNRECORDED) names.insert(vm.name());
    }
  } catch (const Error& error) {
    // A host that only a claim names can be fenced too.
    if (error.exit() != Exit::kNotFound) throw;
  }
  return names;
}

// Those that its latest fence has already given to other hosts.
std::set<std::string> vms_taken_from(Client& client, const std::string& host) {
  v1::ListEventsRequest request;
  request.mutable_filter()->set_host(host);
  request.mutable_filter()->add_kinds(v1::FleetEvent::VM_LOST);
  request.mutable_filter()->add_kinds(v1::FleetEvent::HOST_FENCED);
  request.mutable_page()->set_reverse(true);
  std::set<std::string> names;
  do {
    const v1::ListEventsResponse response = client.call(&Stub::ListEvents, request);
    for (const v1::FleetEvent& event : response.events()) {
      if (event.kind() == v1::FleetEvent::HOST_FENCED) return names;
      names.insert(event.vm());
    }
    request.mutable_page()->set_token(response.next_page_token());
  } while (!request.page().token().empty());
  return names;
}

// Returns those that are still down.
std::vector<v1::Vm> await_recovery(Client& client, std::set<std::string> names, Duration patience) {
  constexpr Duration kLookEvery = 200ms;
  for (const Time give_up = Time::clock::now() + patience;; std::this_thread::sleep_for(kLookEvery)) {
    std::vector<v1::Vm> down;
    for (const std::string& name : std::exchange(names, {})) {
      try {
        v1::Vm vm = client.get(&Stub::GetVm, name);
        if (!is_down(vm)) continue;
        names.insert(name);
        down.push_back(std::move(vm));
      } catch (const Error& error) {
        if (error.exit() != Exit::kNotFound) throw;
      }
    }
    if (down.empty() || Time::clock::now() >= give_up) return down;
  }
}

// Waits for VMs that a fence has released, and says which are still down.
std::string report_on_recovery(Context& context, const std::set<std::string>& vms, Duration wait, const char* whose) {
  const std::vector<v1::Vm> down = await_recovery(context.client(), vms, wait);
  if (!down.empty()) context.exit = Exit::kFailed;
  return fmt::format("Still down: {} of {} {}.\n{}", down.size(), whose, counted(vms.size(), "VM"),
                     down.empty() ? "" : table(down));
}

void fence_one(Context& context, FenceArguments arguments) {
  if (arguments.request.run() == 0) {
    throw Error(Exit::kBadInput, fmt::format("say which run is powered off: add --run, with the run that 'baton host "
                                             "show {}' gave while it was",
                                             arguments.request.name()));
  }
  arguments.request.set_etag(etag_if_known(context, arguments.request.name()));
  arguments.request.set_idempotency_key(context.idempotency_key());
  auto vms = arguments.wait ? vms_of(context.client(), arguments.request.name()) : std::set<std::string>{};
  const v1::Host host = context.client().call(&Stub::FenceHost, arguments.request);
  if (arguments.wait) vms.merge(vms_taken_from(context.client(), arguments.request.name()));
  std::string report = "It holds no VM.\n";
  if (arguments.wait && !vms.empty()) {
    report = report_on_recovery(context, vms, *arguments.wait, "its");
  } else if (host.vms() > 0) {
    report = fmt::format(
        "Its {} will be down until started elsewhere, which takes room; 'baton vm list --down' says which still "
        "are, and why.\n",
        counted(host.vms(), "VM"));
  }
  context.print(
      {fmt::format("Fenced run {} of {}. {}", arguments.request.run(), host.spec().name(), report), to_json(host)});
}

// The operator's word is about the runs of the moment at which it is given, so they are read at once or not at all.
void fence_many(Context& context, const FenceArguments& arguments) {
  if (arguments.request.run() != 0)
    throw Error(Exit::kBadInput, "--run is for a single host; the present run of each of these is fenced");
  Client& client = context.client();
  v1::ListHostsRequest listing;
  *listing.mutable_selector() = arguments.selector;
  listing.set_strict(true);
  v1::FenceHostsRequest request;
  *request.mutable_selector() = arguments.selector;
  std::set<std::string> vms;
  std::string runs;
  for (const v1::Host& host : client.without_waiting([&] { return client.list(listing, SIZE_MAX); })) {
    (*request.mutable_etags())[host.spec().name()] = host.etag();
    runs += fmt::format("{} {}\n", host.spec().name(), host.etag());
    if (arguments.wait) vms.merge(vms_of(client, host.spec().name()));
  }
  // One etag stands for all those runs, so that a repeat of the command fences no later one.
  const std::vector etag{fmt::format("{:x}", std::hash<std::string>{}(runs))};
  if (const auto given = std::exchange(context.flags.etags, etag); !given.empty() && given != etag) {
    throw Error(Exit::kRefused,
                "these are not the runs that --etag stands for: a host has started again, joined or left. Look again, "
                "and repeat this without --etag and its key only if they are all off");
  }
  request.set_idempotency_key(context.idempotency_key());
  const v1::FenceHostsResponse response = client.call(&Stub::FenceHosts, request);
  for (const auto& [host, etag] : request.etags()) {
    if (arguments.wait) vms.merge(vms_taken_from(client, host));
  }
  const std::string report = arguments.wait ? report_on_recovery(context, vms, *arguments.wait, "their")
                                            : "'baton vm list --down' says which VMs have yet to start elsewhere.\n";
  context.print({fmt::format("Fenced {}. {}", counted(response.hosts_size(), "host"), report), to_json(response)});
}

void fence(Context& context, FenceArguments arguments) {
  const v1::HostSelector& selector = arguments.selector;
  if (is_empty(selector)) throw Error(Exit::kBadInput, "HOST is required, or --rack or --label");
  const bool is_one = selector.hosts_size() == 1 && selector.racks().empty() && selector.labels().empty();
  if (!arguments.powered_off) {
    throw Error(Exit::kBadInput, fmt::format("if {} is in fact still running, fencing it makes its VMs run twice. Cut "
                                             "its power, then give your word with --powered-off",
                                             is_one ? selector.hosts(0) : "one of these hosts"));
  }
  if (!is_one) return fence_many(context, arguments);
  arguments.request.set_name(selector.hosts(0));
  fence_one(context, arguments);
}

void add_fence(CLI::App& host, Context& context) {
  CLI::App& command =
      add_command(host, "fence", "Declare hosts powered off, so that their VMs may resume elsewhere",
                  {"baton host fence host-0 --powered-off --run 3", "baton host fence --rack rack-0 --powered-off"});
  auto& arguments = on_run<FenceArguments>(command, [&](const FenceArguments& given) { fence(context, given); });
  add_selector(command, arguments.selector);
  command.add_flag("--powered-off", arguments.powered_off, "Your word that it is. Baton cannot check");
  command.add_option_function<uint64_t>(
      "--run", [&](uint64_t run) { arguments.request.set_run(run); },
      "Required for a single host: the run that 'baton host show' gave; refused if the host has started again since");
  add_duration(
      command, "--wait", [&](Duration wait) { arguments.wait = wait; },
      "Wait this long for its VMs to run elsewhere, and exit with 1 if some do not");
}

void add_remove(CLI::App& host, Context& context) {
  CLI::App& command =
      add_command(host, "remove", "Retire an empty host whose agent is stopped", {"baton host remove host-0"});
  auto& name = on_run<std::string>(command, [&](const std::string& name) {
    const std::string etag = context.etags({name}, etag_of_host)[0];
    v1::ChangeRequest request = context.change(name);
    request.set_etag(etag);
    const v1::Host removed = context.client().call(&Stub::RemoveHost, request);
    context.print({fmt::format("Removed {}.\n", removed.spec().name()), to_json(removed)});
  });
  add_text(command, "HOST", &name, "Its name")->required();
}

}  // namespace

void add_host_commands(CLI::App& app, Context& context) {
  CLI::App& host = add_command(app, "host", "List, show, cordon and fence hosts; ask whether they are safe to reboot",
                               {"baton host list"});
  host.require_subcommand(1);
  for (const auto add : {add_list, add_show, add_fence, add_remove, add_cordon_commands}) add(host, context);
  add_host_set_command(host, context);
  add_host_label_command(host, context);
}

}  // namespace baton::cli
