// Each function declares a family of commands: their flags, their help and what they do.
#pragma once

#include "cli/commands/context.h"
#include "cli/commands/flags.h"

namespace baton::cli {

class BackendFlags;

using Stub = Client::Stub;

// Looks at a VM until `settled` says so, and throws if that takes too long.
void wait_until(Context& context, const std::string& what, const std::function<bool()>& settled);
// The same as wait_until, after a change. A store that has lost the change can look as if it had taken effect, so
// `repeat` then makes the call again, with its key.
void await_effect(Context& context, const std::string& what, const std::function<bool()>& settled,
                  const std::function<void()>& repeat);
// Prints the VMs that those calls made; once they run, unless `no_wait`.
void show_created(Context& context, const std::vector<v1::CreateVmRequest>& requests, bool no_wait);
bool is_running(const v1::Vm& vm);
// It should run, and is not known to.
bool is_down(const v1::Vm& vm);
// `done` is what the command has done to it, such as "created".
void require_running(const v1::Vm& vm, std::string_view done);

// What the command's arguments name, and so which cell it is for.
std::vector<Subject> subjects_of(const CLI::App& command);
// Calls `run` for each cell in which the request's selector matches hosts, with that cell's part of the selector.
void in_each_cell(Context& context, const v1::HostSelector& selector,
                  const std::function<void(Context&, const v1::HostSelector&)>& run);
template <typename Request>
void in_each_cell(Context& context, Request request, const std::function<void(Context&, const Request&)>& run) {
  in_each_cell(context, v1::HostSelector{request.selector()}, [&](Context& cell, const v1::HostSelector& part) {
    *request.mutable_selector() = part;
    run(cell, request);
  });
}
// The same for the cells that `parts` has. One cell's failure does not keep the others from their turns.
void in_cells(Context& context, const std::vector<std::string>& cells,
              const std::function<void(Context&, const std::string& cell)>& run);
// Throws if another cell of the zone has a VM of one of these names.
void require_unused_in_other_cells(Context& context, const std::vector<v1::CreateVmRequest>& vms);

// Drains across cells. The first returns false, and does nothing but choose the cell, if the hosts are all in one.
bool start_across_cells(Context& context, const v1::StartDrainRequest& request, bool no_wait);
bool is_across_cells(Context& context, const std::string& drain);
void show_drain_across_cells(Context& context, const std::string& drain);
void follow_drain_across_cells(Context& context, const std::string& drain);
void change_across_cells(Context& context, const std::string& drain, Client::Method<v1::ChangeRequest, v1::Drain> call);
void update_across_cells(Context& context, const v1::UpdateDrainRequest& request);
// Those that have a part of it, or may have.
std::vector<std::string> cells_of_drain(Context& context, const std::string& drain);
// The name that the cell has for a drain.
std::string name_in_cell(Client& client, const std::string& drain);
// Throws unless the hosts of this finished drain are safe to reboot, or become so in time.
void require_safe_to_reboot(Context& context, const v1::Drain& drain);

// up, down, certs, web and audit.
void add_cluster_commands(CLI::App& app, Context& context);
// zone show and deal.
void add_zone_commands(CLI::App& app, Context& context);
// cluster create, show, backup and restore.
void add_record_commands(CLI::App& app, Context& context);
// vm adopt, end and recover.
void add_unrecorded_commands(CLI::App& vm, Context& context);
void add_host_commands(CLI::App& app, Context& context);
// host set.
void add_host_set_command(CLI::App& host, Context& context);
void add_host_label_command(CLI::App& host, Context& context);
void add_rack_commands(CLI::App& app, Context& context);
void add_fencing_commands(CLI::App& app, Context& context);
void add_events_command(CLI::App& app, Context& context);
void add_vm_restart_command(CLI::App& vm, Context& context);
// host cordon, uncordon, undrain and safe-to-reboot.
void add_cordon_commands(CLI::App& host, Context& context);
void add_vm_commands(CLI::App& app, Context& context, BackendFlags& backend);
void add_vm_set_command(CLI::App& vm, Context& context);
void add_vm_import_command(CLI::App& vm, Context& context);
// vm write and vm read.
void add_guest_commands(CLI::App& vm, Context& context);
// Throws unless that is the cluster that the command is meant for.
LocalCluster open_local_cluster(Context& context, const std::string& vm);
// vm console, stop and start.
void add_real_guest_commands(CLI::App& vm, Context& context);
// migrate and migration.
void add_migration_commands(CLI::App& app, Context& context);
void add_drain_commands(CLI::App& app, Context& context);
void add_rollout_commands(CLI::App& app, Context& context);
// revoke and revocation.
void add_revocation_commands(CLI::App& app, Context& context);
// storage create and check.
void add_storage_commands(CLI::App& app, Context& context);
void add_completion_command(CLI::App& app, Context& context);

}  // namespace baton::cli
