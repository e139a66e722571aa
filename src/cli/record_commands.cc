// The commands about the cluster's records: cluster create, show, backup and restore; vm adopt and vm end.
#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "cli/backup.h"
#include "cli/commands.h"
#include "cli/table.h"
#include "store/flags.h"

namespace baton::cli {
namespace {

View cluster_view(const v1::Cluster& cluster) {
  const std::string awaited = fmt::format("{} {}", cluster.hosts_awaited(), absl::StrJoin(cluster.awaited(), " "));
  return {labelled({{"Cluster", cluster.id()},
                    {"State", absl::AsciiStrToLower(v1::Cluster::State_Name(cluster.state()))},
                    {"Hosts awaited", awaited},
                    {"VMs to correct", std::to_string(cluster.vms_to_correct())},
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
  add_command(cluster, "show", "Show the cluster's id, and whether its records can be trusted", {"baton cluster show"})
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
    if (store.members.empty()) store = LocalCluster::open(context.flags.dir).store();
    given.store.check(context.flags.insecure);
    log::start("baton", "", "error");
    const BackupSummary summary = copy(store, given.file, context.flags.timeout);
    const nlohmann::json json{{"cluster", summary.cluster.value}, {"vms", summary.vms}, {"hosts", summary.hosts}};
    context.print({fmt::format("Cluster {}, with {} VMs on {} hosts, {}\n", printable(summary.cluster.value),
                               summary.vms, summary.hosts, report),
                   json.dump()});
  });
  add_text(command, "FILE", &arguments.file, "The backup")->required();
  arguments.store.add_to(command)->allow_extra_args(false)->description("Default: that of this machine's cluster");
}

void add_resolution(CLI::App& command, Context& context, Client::Method<v1::UnrecordedVmRequest, v1::Vm> method) {
  auto& request = on_run<v1::UnrecordedVmRequest>(command, [&context, method](v1::UnrecordedVmRequest given) {
    given.set_idempotency_key(context.idempotency_key());
    context.print(detail_view(context.client().call(method, given)));
  });
  add_text(command, "VM", request.mutable_name(), "Its name")->required();
  add_text(command, "--on", request.mutable_host(), "The host that holds it")->required();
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
  add_resolution(add_command(vm, "adopt", "Make a record for an unrecorded VM", {"baton vm adopt web-0 --on host-1"}),
                 context, &Stub::AdoptVm);
  add_resolution(add_command(vm, "end", "End an unrecorded VM, for good", {"baton vm end web-0 --on host-1"}), context,
                 &Stub::EndUnrecordedVm);
}

}  // namespace baton::cli
