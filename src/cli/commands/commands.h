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

// up, down, certs, web and audit.
void add_cluster_commands(CLI::App& app, Context& context);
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
