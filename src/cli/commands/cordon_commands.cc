// baton host: cordon, uncordon, undrain and safe-to-reboot.
#include <fmt/core.h>

#include "cli/commands/commands.h"
#include "cli/commands/reboot_check.h"

namespace baton::cli {
namespace {

void require_hosts(const v1::HostSelector& selector) {
  if (is_empty(selector)) throw Error(Exit::kBadInput, "say which hosts: by name, --rack or --label");
}

void cordon(Context& context, v1::CordonHostsRequest request) {
  const v1::Cordon cordon = context.client().call(&Stub::CordonHosts, context.dated(std::move(request)));
  context.print({fmt::format("Made cordon {0}. Lift it with 'baton host uncordon --cordon {0}'.\n", cordon.name()),
                 to_json(cordon)});
}

void add_cordon(CLI::App& host, Context& context) {
  using Request = v1::CordonHostsRequest;
  CLI::App& command = add_command(host, "cordon", "Keep new VMs off some hosts, without moving any",
                                  {"baton host cordon host-0 --reason 'failing memory, ticket 4711'"});
  auto& request = on_run<Request>(command, [&](const Request& given) {
    require_hosts(given.selector());
    in_each_cell<Request>(context, given, cordon);
  });
  add_selector(command, *request.mutable_selector());
  add_force(command, [&] { request.set_force(true); });
  add_text(command, "--reason", request.mutable_reason(), "Why, for whoever meets the cordon")
      ->type_name("TEXT")
      ->required();
}

using LiftMethod = Client::Method<v1::UncordonHostsRequest, v1::UncordonHostsResponse>;

void lift_in_cell(Context& context, LiftMethod method, v1::UncordonHostsRequest request) {
  request.set_cordon(name_in_cell(context.client(), request.cordon()));
  const v1::UncordonHostsResponse response = context.client().call(method, context.dated(std::move(request)));
  // Lifting your own cordon is a success even if others remain. Changing nothing on a cordoned host is not.
  if (response.lifted().empty() && !response.remaining().empty()) context.exit = Exit::kFailed;
  context.print({outcome(response), to_json(response)});
}

void lift(Context& context, LiftMethod method, const v1::UncordonHostsRequest& request) {
  if (request.cordon().empty()) require_hosts(request.selector());
  if (!is_empty(request.selector())) {
    const auto lift_part = [method](Context& cell, const auto& part) { lift_in_cell(cell, method, part); };
    return in_each_cell<v1::UncordonHostsRequest>(context, request, lift_part);
  }
  if (!is_across_cells(context, request.cordon())) return lift_in_cell(context, method, request);
  in_cells(context, cells_of_drain(context, request.cordon()),
           [&](Context& cell, const std::string&) { lift_in_cell(cell, method, request); });
}

// `flag` is the one that names a single cordon.
void add_lift_flags(CLI::App& command, Context& context, LiftMethod method, const std::string& flag) {
  using Request = v1::UncordonHostsRequest;
  auto& request = on_run<Request>(command, [&context, method](const Request& given) { lift(context, method, given); });
  add_selector(command, *request.mutable_selector());
  add_text(command, flag, request.mutable_cordon(), "Only this one; from all its hosts, unless some are given");
  add_text(command, "--owner", request.mutable_owner(), "Lift this owner's instead of your own. This is audited")
      ->type_name("ROLE:NAME");
}

void add_uncordon(CLI::App& host, Context& context) {
  CLI::App& command = add_command(host, "uncordon", "Lift your cordons from some hosts, including those of your drains",
                                  {"baton host uncordon host-0", "baton host uncordon host-0 --owner operator:bob"});
  add_lift_flags(command, context, &Stub::UncordonHosts, "--cordon");
}

void add_undrain(CLI::App& host, Context& context) {
  CLI::App& command = add_command(
      host, "undrain", "Lift the cordons of your drains from some hosts, and stop emptying those hosts",
      {"baton host undrain host-0", "baton host undrain --rack rack-1", "baton host undrain --drain DRAIN"});
  add_lift_flags(command, context, &Stub::UndrainHosts, "--drain");
}

struct SafetyArguments {
  v1::ListHostsRequest request;
  Duration wait{};
};

// A cell that does not answer has no safe host, so there is no partial answer.
void safe_to_reboot_across_cells(Context& context, const SafetyArguments& arguments) {
  Zone zone = context.zone();
  const Selectors parts = split(zone, arguments.request.selector());
  std::map<std::string, std::vector<v1::Host>> by_cell;
  const auto look = [&] {
    std::vector<v1::Host> all;
    for (const auto& [cell, selector] : parts) {
      v1::ListHostsRequest request = arguments.request;
      *request.mutable_selector() = selector;
      std::ranges::copy(by_cell[cell] = zone.clients().at(cell).list(request, SIZE_MAX), std::back_inserter(all));
    }
    return all;
  };
  const std::vector<v1::Host> hosts = await_safe_to_reboot(look, arguments.wait);
  if (hosts.empty() || !all_safe_to_reboot(hosts)) context.exit = Exit::kFailed;
  context.print({reboot_report(hosts), list_view(by_cell, {}).json});
}

void safe_to_reboot(Context& context, const SafetyArguments& arguments) {
  require_hosts(arguments.request.selector());
  if (context.spans_cells()) return safe_to_reboot_across_cells(context, arguments);
  const auto look = [&] { return context.client().list(arguments.request, SIZE_MAX); };
  const std::vector<v1::Host> hosts = await_safe_to_reboot(look, arguments.wait);
  if (hosts.empty() || !all_safe_to_reboot(hosts)) context.exit = Exit::kFailed;
  context.print({reboot_report(hosts), list_view(hosts).json});
}

void add_safe_to_reboot(CLI::App& host, Context& context) {
  CLI::App& command =
      add_command(host, "safe-to-reboot", "Exit with 0 only if all of some hosts are cordoned and known to be empty",
                  {"baton host safe-to-reboot host-0", "baton host safe-to-reboot --rack rack-1 --wait 30m"});
  auto& arguments =
      on_run<SafetyArguments>(command, [&](const SafetyArguments& given) { safe_to_reboot(context, given); });
  // A mistyped name must not pass for a safe host.
  arguments.request.set_strict(true);
  add_selector(command, *arguments.request.mutable_selector());
  add_duration(
      command, "--wait", [&](Duration wait) { arguments.wait = wait; }, "Wait this long for them to become so");
}

}  // namespace

void add_cordon_commands(CLI::App& host, Context& context) {
  for (const auto add : {add_cordon, add_uncordon, add_undrain, add_safe_to_reboot}) add(host, context);
}

}  // namespace baton::cli
