// The commands about the cluster's records: cluster create, show, backup and restore; vm adopt, end and recover.
#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <fmt/ranges.h>
#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "cli/backup.h"
#include "cli/commands/commands.h"
#include "cli/output/table.h"
#include "store/flags.h"

namespace baton::cli {
namespace {

View cluster_view(const v1::Cluster& cluster) {
  return {labelled({{"Cluster", cluster.id()},
                    {"State", absl::AsciiStrToLower(v1::Cluster::State_Name(cluster.state()))},
                    {"VMs down", std::to_string(cluster.vms_down())},
                    {"Hosts awaited", std::to_string(cluster.hosts_awaited())},
                    {"VMs not found", std::to_string(cluster.vms_not_found())},
                    {"Missing VMs", std::to_string(cluster.missing_vms())},
                    {"Unrecorded VMs", std::to_string(cluster.unrecorded_vms())},
                    {"Advice", cluster.advice()}}),
          to_json(cluster)};
}

void add_create(CLI::App& cluster, Context& context) {
  CLI::App& command = add_command(cluster, "create", "Mark an empty store as a new cluster's. Do this once",
                                  {"baton cluster create production"});
  auto& id = on_run<std::string>(command, [&](const std::string& id) {
    context.print(cluster_view(context.client().call(&Stub::CreateCluster, context.change(id))));
  });
  add_text(command, "ID", &id, "The controllers' --cluster-id")->required();
}

void add_show(CLI::App& cluster, Context& context) {
  add_command(cluster, "show", "Show the cluster's id, how many VMs are down, and whether its records can be trusted",
              {"baton cluster show"})
      .callback([&] { context.show([&] { return cluster_view(context.client().get(&Stub::GetCluster, "")); }); });
}

struct BackupArguments {
  std::string file;
  store::Flags store;
};

// Both talk to the store itself, since a restore happens while no controller can use it.
void add_copying(CLI::App& command, Context& context, decltype(&back_up) copy, const std::string& report) {
  auto& arguments = on_run<BackupArguments>(command, [&context, copy, report](BackupArguments given) {
    store::EtcdStore::Options& store = given.store.options;
    if (store.members.empty()) context.enter_cell();
    if (store.members.empty() && !context.flags.controllers.empty()) {
      throw Error(Exit::kBadInput, "this talks to the store, not to --controllers; add --store and --store-certs");
    }
    if (store.members.empty()) store = LocalCluster::open(context.flags.dir).store();
    given.store.check(context.flags.insecure);
    const BackupSummary summary = copy(store, given.file, context.flags.timeout);
    const nlohmann::json json{{"cluster", summary.cluster.value}, {"vms", summary.vms}, {"hosts", summary.hosts}};
    context.print({fmt::format("Cluster {}, with {} VMs on {} hosts, {}\n", printable(summary.cluster.value),
                               summary.vms, summary.hosts, report),
                   json.dump()});
  });
  add_text(command, "FILE", &arguments.file, "The backup")->required();
  arguments.store.add_to(command)->allow_extra_args(false)->description("Default: that of this machine's cluster");
}

v1::ListVmsRequest copies_on(const std::string& host) {
  v1::ListVmsRequest request;
  request.set_host(host);
  request.add_states(v1::Vm::UNRECORDED);
  return request;
}

// Empty if there is no such copy.
std::string etag_among(const std::vector<v1::Vm>& copies, const std::string& vm) {
  const auto found = std::ranges::find(copies, vm, &v1::Vm::name);
  return found == copies.end() ? "" : found->etag();
}

void adopt(Context& context, const v1::UnrecordedVmRequest& request) {
  context.print(detail_view(context.client().call(&Stub::AdoptVm, request)));
}

void end(Context& context, const v1::UnrecordedVmRequest& request) {
  Client& client = context.client();
  const v1::Vm copy = client.call(&Stub::EndUnrecordedVm, request);
  bool gone = false;
  const auto settled = [&] {
    gone = etag_among(client.list(copies_on(request.host()), SIZE_MAX), request.name()).empty();
    const v1::Host::State state = client.get(&Stub::GetHost, request.host()).state();
    // What an absent host last listed says nothing about now.
    gone = gone && state != v1::Host::UNREACHABLE;
    return gone || state != v1::Host::UP;
  };
  await_effect(context, request.name() + " is still being ended", settled,
               [&] { client.call(&Stub::EndUnrecordedVm, request); });
  const char* outcome = gone ? "is ended" : "will be ended when that host returns";
  context.print({fmt::format("The copy of {} on {} {}.\n", request.name(), request.host(), outcome), to_json(copy)});
}

void add_resolution(CLI::App& command, Context& context, decltype(&adopt) resolve) {
  auto& request = on_run<v1::UnrecordedVmRequest>(command, [&context, resolve](v1::UnrecordedVmRequest given) {
    const auto read = [&](Client& client, const std::string& vm) {
      return etag_among(client.list_with_first_etags(copies_on(given.host())), vm);
    };
    given.set_etag(context.etags({given.name()}, read)[0]);
    given.set_idempotency_key(context.idempotency_key());
    resolve(context, given);
  });
  add_text(command, "VM", request.mutable_name(), "Its name")->required();
  add_text(command, "--on", request.mutable_host(), "The host that holds it")->required();
}

struct RecoverArguments {
  std::vector<std::string> names;
  bool all = false;
  bool earlier_journal = false;
};

void recover(Context& context, RecoverArguments arguments) {
  constexpr size_t kVmsInOneCall = 25;
  std::vector<std::string>& names = arguments.names;
  if (arguments.all == !names.empty()) throw Error(Exit::kBadInput, "name some VMs, or give --all");
  if (arguments.all && !context.flags.etags.empty()) throw Error(Exit::kBadInput, "--etag needs names, and not --all");
  // Nothing else could tell that a colleague has just gone back to that journal.
  if (arguments.earlier_journal && context.flags.etags.empty()) {
    throw Error(Exit::kBadInput, "say which copy is to be ended: add --etag, with the etag that 'baton vm show' gave");
  }
  std::vector<std::string> etags = context.etags(names, &Client::first_etag_of_vm);
  if (arguments.all) {
    v1::ListVmsRequest missing;
    missing.add_states(v1::Vm::MISSING);
    for (const v1::Vm& vm :
         context.client().without_waiting([&] { return context.client().list_with_first_etags(missing); })) {
      names.push_back(vm.name());
      etags.push_back(vm.etag());
    }
    context.meant_by_all = names;
    context.flags.etags = etags;
  }
  std::vector<v1::Vm> recovered;
  std::string refusal;
  // A call is refused as a whole, so its VMs are then tried one by one.
  for (size_t next = 0, singly_until = 0; next < names.size();) {
    const size_t end = std::min(next + (next < singly_until ? 1 : kVmsInOneCall), names.size());
    v1::RecoverVmsRequest request;
    request.set_earlier_journal(arguments.earlier_journal);
    for (size_t i = next; i < end; ++i) {
      request.add_names(names[i]);
      request.add_etags(etags[i]);
    }
    // By name and not by position, since fewer VMs may be missing when the command is repeated.
    const std::string batch = fmt::format("{}", fmt::join(request.names(), " "));
    request.set_idempotency_key(
        fmt::format("{}-{:x}", context.idempotency_key(), XXH3_64bits(batch.data(), batch.size())));
    try {
      std::ranges::copy(context.client().call(&Stub::RecoverVms, request).vms(), std::back_inserter(recovered));
    } catch (const Error& error) {
      if (error.exit() != Exit::kRefused && (error.exit() != Exit::kNotFound || recovered.empty())) throw;
      singly_until = std::max(singly_until, end);
      if (end > next + 1) continue;
      refusal = error.what();
    }
    next = end;
  }
  if (refusal.empty()) return context.print(list_view(recovered));
  throw Error(recovered.empty() ? Exit::kRefused : Exit::kFailed,
              fmt::format("recovered {} of {}; the last to be refused: {}", recovered.size(),
                          counted(names.size(), "VM"), refusal));
}

void add_recover(CLI::App& vm, Context& context) {
  CLI::App& command =
      add_command(vm, "recover", "Give your word that VMs run nowhere, and start them from their journals",
                  {"baton vm recover web-0 web-1", "baton vm recover --all"});
  auto& arguments = on_run<RecoverArguments>(command, [&](const RecoverArguments& given) { recover(context, given); });
  settings::add_list(command, "VM", arguments.names, "Their names. One that does run somewhere then runs twice",
                     settings::problem_with_name)
      ->type_name("");
  auto* all = command.add_flag("--all", arguments.all, "Every VM that is missing since a restore");
  command
      .add_flag("--earlier-journal", arguments.earlier_journal,
                "End the running copy, and start from the journal that was set aside when it was adopted")
      ->excludes(all);
}

}  // namespace

void add_record_commands(CLI::App& app, Context& context) {
  CLI::App& cluster =
      add_command(app, "cluster", "Create, show, back up and restore the cluster's records", {"baton cluster show"});
  cluster.require_subcommand(1);
  add_create(cluster, context);
  add_show(cluster, context);
  add_copying(add_command(cluster, "backup", "Copy the store to a new file, while the cluster runs",
                          {"baton cluster backup monday.baton --store 10.0.0.1:7420 --store-certs pki/store-client-a"}),
              context, back_up, "is backed up.");
  add_copying(
      add_command(cluster, "restore", "Fill an empty store from a backup", {"baton cluster restore monday.baton"}),
      context, restore, "is restored. Its records are now checked against the hosts: see `baton cluster show`.");
}

void add_unrecorded_commands(CLI::App& vm, Context& context) {
  add_recover(vm, context);
  add_resolution(add_command(vm, "adopt", "Give your word that an unrecorded copy is the VM",
                             {"baton vm adopt web-0 --on host-1"}),
                 context, adopt);
  add_resolution(add_command(vm, "end", "End an unrecorded VM for good, and wait until it is gone",
                             {"baton vm end web-0 --on host-1"}),
                 context, end);
}

}  // namespace baton::cli
