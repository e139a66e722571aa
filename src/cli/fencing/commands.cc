// baton fencing: show, set and devices.
#include "cli/commands/commands.h"

#include <fmt/core.h>

#include <fstream>

#include "cli/fencing/device_text.h"
#include "cli/output/fencing_views.h"

namespace baton::cli {
namespace {

// What a stock etcd takes in one write.
constexpr int kHostsInOneCall = 100;

View view_of(const v1::Fencing& fencing) {
  return {fencing_page(fencing), to_json(fencing)};
}

void add_show(CLI::App& fencing, Context& context) {
  add_command(fencing, "show", "Show the policy, and the hosts that need attention", {"baton fencing show"})
      .callback([&] { context.show([&] { return view_of(context.client().get(&Stub::GetFencing, "")); }); });
}

void add_set(CLI::App& fencing, Context& context) {
  CLI::App& command =
      add_command(fencing, "set", "Change the policy", {"baton fencing set --wait 90s --max-cuts 10 --reserve 5"});
  auto& request = on_run<v1::SetFencingRequest>(command, [&](const v1::SetFencingRequest& given) {
    context.print(view_of(context.client().call(&Stub::SetFencing, context.dated(given))));
  });
  v1::FencingPolicy& policy = *request.mutable_policy();
  add_duration(
      command, "--wait", [&](Duration wait) { policy.set_wait_ms(to_ms(wait)); },
      "How long a host must have been silent (at first 1m)");
  command.add_option_function<uint32_t>(
      "--max-cuts", [&](uint32_t cuts) { policy.set_max_cuts(cuts); },
      "The most hosts to power off in any period; with 0, only those found off are fenced (at first 5)");
  add_duration(
      command, "--period", [&](Duration period) { policy.set_period_ms(to_ms(period)); },
      "For --max-cuts (at first 1h)");
  add_percent(
      command, "--reserve", [&](uint32_t percent) { policy.set_reserve_percent(percent); },
      "The share of the fleet that new VMs and rollouts leave free for restarts (at first 0)");
}

struct DeviceArguments {
  std::string host;
  std::vector<std::string> methods;
  std::string file;
  bool none = false;
  bool no_wait = false;
};

MethodsByHost methods_in(const DeviceArguments& given) {
  if (!given.file.empty()) {
    std::ifstream file(given.file);
    MethodsByHost methods = parse_device_file(file);
    if (methods.empty()) throw Error(Exit::kBadInput, given.file + " cannot be read, or names no device");
    return methods;
  }
  if (given.host.empty() || given.methods.empty() != given.none)
    throw Error(Exit::kBadInput, "give a host and its devices, a host and --none, or --from");
  MethodsByHost methods{{given.host, {}}};
  for (const std::string& text : given.methods) methods[given.host].push_back(parse_method(text));
  return methods;
}

v1::Host await_check(Context& context, const std::string& name) {
  const auto has_verdict = [](const v1::PowerMethod& method) { return method.checked() || !method.problem().empty(); };
  v1::Host host;
  wait_until(context, "the devices of " + name + " have not been checked", [&] {
    host = context.client().get(&Stub::GetHost, name);
    return host.state() != v1::Host::UP || std::ranges::all_of(host.power().methods(), has_verdict);
  });
  const auto passed = [](const v1::PowerMethod& method) { return method.checked() && method.problem().empty(); };
  if (!std::ranges::all_of(host.power().methods(), passed)) context.exit = Exit::kFailed;
  return host;
}

void set_devices(Context& context, const DeviceArguments& given) {
  const MethodsByHost methods = methods_in(given);
  for (auto next = methods.begin(); next != methods.end();) {
    v1::SetPowerDevicesRequest request = context.dated(v1::SetPowerDevicesRequest{});
    if (next != methods.begin()) request.mutable_idempotency_key()->append("/" + next->first);
    for (; next != methods.end() && request.hosts_size() < kHostsInOneCall; ++next) {
      v1::SetPowerDevicesRequest::Host& host = *request.add_hosts();
      host.set_name(next->first);
      host.mutable_methods()->Add(next->second.begin(), next->second.end());
    }
    context.client().call(&Stub::SetPowerDevices, request);
  }
  std::vector<v1::Host> hosts;
  for (const auto& [name, unused] : methods) {
    if (!given.no_wait) hosts.push_back(await_check(context, name));
  }
  context.print(
      {fmt::format("Set the power devices of {}.\n{}", counted(methods.size(), "host"), power_devices_of(hosts)),
       list_view(hosts).json});
}

void add_devices(CLI::App& fencing, Context& context) {
  CLI::App& command =
      add_command(fencing, "devices", "Give hosts their power devices, in place of any that they had",
                  {"baton fencing devices host-0 'fence_ipmilan ip=192.0.2.7 lanplus=1 cipher=17 credentials=bmc'",
                   "baton fencing devices --from devices.txt", "baton fencing devices host-0 --none"});
  auto& arguments =
      on_run<DeviceArguments>(command, [&](const DeviceArguments& given) { set_devices(context, given); });
  CLI::Option* host = add_text(command, "HOST", &arguments.host, "Its name");
  command
      .add_option(
          "DEVICE", arguments.methods,
          "'AGENT KEY=VALUE... [trusted]', in the order to try them. Join with ' + ' those that must all be off")
      ->type_name("");
  add_text(command, "--from", &arguments.file, "Instead, a file with a host's name and a DEVICE on each line")
      ->type_name("FILE")
      ->excludes(host);
  command.add_flag("--none", arguments.none, "Leave the host to be fenced by operators alone")->needs(host);
  command.add_flag("--no-wait", arguments.no_wait, "Do not wait for the devices to be checked");
}

}  // namespace

void add_fencing_commands(CLI::App& app, Context& context) {
  CLI::App& fencing =
      add_command(app, "fencing", "Have Baton fence dead hosts through their power devices", {"baton fencing show"});
  fencing.require_subcommand(1);
  for (const auto add : {add_show, add_set, add_devices}) add(fencing, context);
}

}  // namespace baton::cli
