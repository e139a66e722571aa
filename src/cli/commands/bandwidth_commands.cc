// baton host set and baton rack: the capacities of links and uplinks, and caps on migration traffic over them.
#include <absl/strings/str_join.h>

#include "cli/commands/commands.h"

namespace baton::cli {
namespace {

void add_bandwidth(CLI::App& command, v1::Bandwidth& bandwidth, const std::string& capacity_flag,
                   const std::string& capacity_help) {
  add_link_rate(
      command, capacity_flag, [&](uint64_t rate) { bandwidth.set_capacity_bytes_per_s(rate); }, capacity_help);
  add_link_rate(
      command, "--cap", [&](uint64_t rate) { bandwidth.set_cap_bytes_per_s(rate); },
      "The most of it that migrations may use; 0 removes the cap");
}

template <typename Request>
void set_bandwidth(Context& context, Client::Method<Request, v1::SetBandwidthResponse> method, Request request) {
  if (request.bandwidth().ByteSizeLong() == 0) {
    throw Error(Exit::kBadInput, "say what to change: the capacity, --cap or both");
  }
  const v1::SetBandwidthResponse response = context.client().call(method, context.dated(std::move(request)));
  context.print({"Changed: " + absl::StrJoin(response.names(), " ") + "\n", to_json(response)});
}

void add_rack_list(CLI::App& rack, Context& context) {
  using Arguments = Listing<v1::ListRacksRequest>;
  CLI::App& command = add_command(rack, "list", "List racks, with their uplinks and caps", {"baton rack list"});
  auto& arguments = on_run<Arguments>(command, [&](const Arguments& given) {
    context.show_list([&](Client& client) { return client.list(given.request, given.limit); }, given.limit);
  });
  add_limit(command, arguments.limit);
}

void add_rack_set(CLI::App& rack, Context& context) {
  using Request = v1::SetRackBandwidthRequest;
  CLI::App& command = add_command(rack, "set", "Declare the capacity of racks' uplinks, or cap migrations over them",
                                  {"baton rack set rack-0 rack-1 --uplink-rate 100Gbit/s --cap 40Gbit/s"});
  auto& request = on_run<Request>(command, [&](const Request& given) {
    v1::HostSelector racks;
    *racks.mutable_racks() = given.racks();
    in_each_cell(context, racks, [&](Context& cell, const v1::HostSelector& part) {
      Request own = given;
      *own.mutable_racks() = part.racks();
      set_bandwidth(cell, &Stub::SetRackBandwidth, own);
    });
  });
  const auto add_racks = [&](const std::vector<std::string>& racks) {
    request.mutable_racks()->Add(racks.begin(), racks.end());
  };
  command.add_option_function<std::vector<std::string>>("RACK", add_racks, "These racks")->type_name("")->required();
  add_bandwidth(command, *request.mutable_bandwidth(), "--uplink-rate",
                "What the uplink carries each way; 0 means unknown");
}

}  // namespace

void add_host_set_command(CLI::App& host, Context& context) {
  using Request = v1::SetHostBandwidthRequest;
  CLI::App& command =
      add_command(host, "set", "Declare the capacity of hosts' links, or cap migrations over them",
                  {"baton host set --rack rack-0 --link-rate 25Gbit/s", "baton host set host-0 --cap 5Gbit/s"});
  auto& request = on_run<Request>(command, [&](const Request& given) {
    if (is_empty(given.selector())) throw Error(Exit::kBadInput, "say which hosts: by name, --rack or --label");
    in_each_cell<Request>(
        context, given, [](Context& cell, const Request& part) { set_bandwidth(cell, &Stub::SetHostBandwidth, part); });
  });
  add_selector(command, *request.mutable_selector());
  add_bandwidth(command, *request.mutable_bandwidth(), "--link-rate",
                "What the link carries each way; 0 goes back to the host's own --link-rate, if it has one");
}

void add_rack_commands(CLI::App& app, Context& context) {
  CLI::App& rack = add_command(app, "rack", "List racks, and describe their uplinks", {"baton rack list"});
  rack.require_subcommand(1);
  add_rack_list(rack, context);
  add_rack_set(rack, context);
}

}  // namespace baton::cli
