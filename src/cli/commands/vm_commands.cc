// baton vm: create, list, show and delete.
#include <fmt/format.h>

#include <ranges>
#include <set>
#include <thread>

#include "cli/commands/backend_flags.h"
#include "cli/commands/commands.h"
#include "cli/commands/policy_flags.h"
#include "cli/local/real_guest_flags.h"
#include "hypervisor/backends.h"

namespace baton::cli {
namespace {

struct CreateArguments {
  std::string file;
  VmGroup group;
  std::optional<Bytes> memory;
  v1::DeviceGroup devices;
  bool no_wait = false;
  bool name_is_new = false;

  // The defaults of docs/workloads.md.
  CreateArguments() {
    devices.set_model("a1");
    devices.set_initial_bytes((1_MiB).count());
    devices.set_final_bytes((4_KiB).count());
  }
};

std::vector<VmGroup> groups_of(CreateArguments arguments, const BackendFlags& backend) {
  if (!arguments.file.empty()) {
    std::vector<VmGroup> groups = backend.read_file(arguments.file);
    for (VmGroup& group : groups) {
      if (!arguments.group.on.empty()) group.on = arguments.group.on;
    }
    return groups;
  }
  if (arguments.group.name.empty()) throw Error(Exit::kBadInput, "give the VM a name, or describe VMs with --file");
  if (arguments.devices.count() != 0) *arguments.group.spec.add_devices() = arguments.devices;
  complete_real_guest(arguments.group);
  v1::VmSpec& spec = arguments.group.spec;
  spec.set_memory_bytes(arguments.memory.value_or(hypervisor::is_real_guest(spec) ? 1_GiB : 64_MiB).count());
  backend.complete(arguments.group);
  return {arguments.group};
}

std::vector<v1::CreateVmRequest> requests_of(Context& context, const std::vector<VmGroup>& groups) {
  std::vector<v1::Host> fleet;
  std::vector<v1::CreateVmRequest> requests;
  for (const VmGroup& group : groups) {
    if (!group.on.empty() && fleet.empty()) fleet = context.client().list(v1::ListHostsRequest{}, SIZE_MAX);
    const std::vector<std::string> hosts = hosts_meant_by(group.on, fleet);
    if (!group.on.empty() && hosts.empty()) {
      throw Error(Exit::kNotFound, fmt::format("no host is named {0} or {0}-NUMBER; see 'baton host list', and choose "
                                               "with --on",
                                               group.on));
    }
    for (v1::CreateVmRequest& request : requests_for(group, hosts)) {
      request.set_idempotency_key(fmt::format("{}-{}", context.idempotency_key(), requests.size()));
      requests.push_back(std::move(request));
    }
  }
  return requests;
}

// The name may be another VM's by now. A repeat of the call shows the one that it made.
v1::Vm look_at_created(Client& client, v1::CreateVmRequest request) {
  // So that it makes nothing, should the store have lost the first.
  request.set_etag("none");
  try {
    return client.call(&Stub::CreateVm, request);
  } catch (const Error& error) {
    if (error.exit() != Exit::kRefused) throw;
    throw Error(Exit::kFailed, fmt::format("VM {} was created, but the store has lost that call; see 'baton vm list'",
                                           request.name()));
  }
}

// A VM that one host has failed to start is soon given to another, if there is one to try. Its state is
// unknown while hosts find their controllers again, as after those have restarted.
v1::Vm await_start(Context& context, const v1::CreateVmRequest& request) {
  constexpr Duration kTimeToReassign = 5s;
  constexpr Duration kTimeToReattach = 10s;
  const std::string& name = request.name();
  v1::Vm vm;
  Time last_starting = Time::clock::now();
  wait_until(context, name + " is still starting", [&] {
    vm = look_at_created(context.client(), request);
    if (vm.state() == v1::Vm::STARTING) last_starting = Time::clock::now();
    if (vm.state() == v1::Vm::UNKNOWN) return Time::clock::now() >= last_starting + kTimeToReattach;
    if (vm.state() != v1::Vm::FAILED) return vm.state() != v1::Vm::STARTING;
    if (Time::clock::now() < last_starting + kTimeToReassign) return false;
    throw Error(Exit::kFailed, fmt::format("VM {} was created, but {}. It starts once that is put right; or delete it",
                                           name, vm.waiting_for()));
  });
  return vm;
}

// Each VM of a call that was refused has had its own outcome, which its key still gives.
size_t count_created(Client& client, const v1::CreateVmsRequest& request) {
  return static_cast<size_t>(std::ranges::count_if(request.vms(), [&](const v1::CreateVmRequest& vm) {
    try {
      client.call(&Stub::CreateVm, vm);
      return true;
    } catch (const Error& error) {
      if (error.exit() == Exit::kUnreachable) throw;
      return false;
    }
  }));
}

void create(Context& context, const CreateArguments& arguments, const BackendFlags& backend) {
  constexpr size_t kBatch = 100;
  std::vector<v1::CreateVmRequest> requests = requests_of(context, groups_of(arguments, backend));
  require_unused_in_other_cells(context, requests);
  for (v1::CreateVmRequest& vm : requests) {
    vm.set_etag(context.etag());
    vm.set_name_is_new(arguments.name_is_new);
  }
  for (size_t first = 0; first < requests.size(); first += kBatch) {
    const auto batch = std::span(requests).subspan(first, std::min(kBatch, requests.size() - first));
    v1::CreateVmsRequest request;
    request.mutable_vms()->Add(batch.begin(), batch.end());
    try {
      context.client().call(&Stub::CreateVms, request);
    } catch (const Error& error) {
      if (error.exit() == Exit::kUnreachable) throw;
      const size_t created = first + count_created(context.client(), request);
      if (created == 0) throw;
      throw Error(Exit::kFailed, fmt::format("created {} of {}, as 'baton vm list' shows; the first to be refused: {}",
                                             created, counted(requests.size(), "VM"), error.what()));
    }
  }
  show_created(context, requests, arguments.no_wait);
}

double to_fractional_ms(Duration duration) {
  return to_seconds(duration) * 1000;
}

void add_guest_flags(CLI::App& command, CreateArguments& arguments) {
  v1::VmSpec& spec = arguments.group.spec;
  add_text(command, "--backend", spec.mutable_backend(),
           "What runs it: simulated, or qemu if it has a --disk or a --kernel");
  add_size(
      command, "--memory", [&](Bytes size) { arguments.memory = size; }, "Default 64MiB, or 1GiB for a real guest");
  add_real_guest_flags(command, spec);
}

// Returns --devices, which the others need.
CLI::Option& add_device_flags(CLI::App& command, v1::DeviceGroup& devices) {
  CLI::Option* count = command.add_option_function<uint32_t>(
      "--devices", [&](uint32_t number) { devices.set_count(number); }, "How many devices, all alike");
  add_text(command, "--model", devices.mutable_model(), "Their model (default a1)")->needs(count);
  const auto set_initial = [&](Bytes size) { devices.set_initial_bytes(size.count()); };
  const auto set_bulk = [&](Bytes size) { devices.set_state_bytes(size.count()); };
  add_size(command, "--initial", set_initial, "Initial state of each (default 1MiB)")->needs(count);
  add_size(command, "--bulk", set_bulk, "Bulk state of each")->needs(count);
  const auto set_stop = [&](Duration time) { devices.set_stop_ms(to_fractional_ms(time)); };
  const auto set_resume = [&](Duration time) { devices.set_resume_ms(to_fractional_ms(time)); };
  add_duration(command, "--stop", set_stop, "How long each takes to stop")->needs(count);
  add_duration(command, "--resume", set_resume, "How long each takes to run again")->needs(count);
  return *count;
}

void add_create(CLI::App& vm, Context& context, BackendFlags& backend) {
  CLI::App& command = add_command(vm, "create", "Create VMs, and wait until they run",
                                  {"baton vm create db --disk db.qcow2 --memory 2GiB --vcpus 2 --nic br0",
                                   "baton vm create web --count 4 --on host-0 --memory 256MiB --dirty 4MiB/s",
                                   "baton vm create trainer --devices 8 --load 80ms --regrow 512KiB --regrow-times 2",
                                   "baton vm create --file workloads/smoke.toml --on host-0"});
  auto& arguments =
      on_run<CreateArguments>(command, [&](const CreateArguments& given) { create(context, given, backend); });
  add_text(command, "NAME", &arguments.group.name, "Its name");
  command.add_option("--count", arguments.group.count, "Create NAME-0, NAME-1, ...")
      ->check(CLI::Range(1U, kMostVmsInGroup).description(""));
  add_guest_flags(command, arguments);
  backend.add_to(command, add_device_flags(command, arguments.devices));
  add_policy_flags(command, arguments.group.policy);
  CLI::Option* file =
      command.add_option("-f,--file", arguments.file, "Instead of all those: a workload's [[vms]] tables")
          ->type_name("FILE");
  for (CLI::Option* other : command.get_options()) {
    if (other != file && other != command.get_help_ptr()) file->excludes(other);
  }
  add_text(command, "--on", &arguments.group.on, "A host, or the hosts NAME-0, NAME-1, ... (default: any)");
  command.add_flag("--no-wait", arguments.no_wait, "Return as soon as they are accepted");
  command.add_flag("--name-is-new", arguments.name_is_new,
                   "After a restore, or while hosts are awaited: no host that is away has a VM of this name");
}

void add_list(CLI::App& vm, Context& context) {
  using Arguments = Listing<v1::ListVmsRequest>;
  CLI::App& command =
      add_command(vm, "list", "List VMs", {"baton vm list --host host-0", "baton vm list --state in_doubt"});
  auto& arguments = on_run<Arguments>(command, [&](const Arguments& given) {
    context.show_list([&](Client& client) { return client.list(given.request, given.limit); }, given.limit);
  });
  add_text(command, "--host", arguments.request.mutable_host(), "Only those of this host");
  command.add_flag_callback(
      "--down", [&] { arguments.request.set_only_down(true); }, "Only those that should run, and are not known to");
  add_states(command, *v1::Vm::State_descriptor(), *arguments.request.mutable_states());
  add_limit(command, arguments.limit);
}

void add_show(CLI::App& vm, Context& context) {
  CLI::App& command = add_command(vm, "show", "Show one VM", {"baton vm show web-0"});
  auto& name = on_run<std::string>(command, [&](const std::string& name) {
    context.show([&] { return detail_view(context.client().get(&Stub::GetVm, name)); });
  });
  add_text(command, "VM", &name, "Its name")->required();
}

bool is_gone(Context& context, const std::string& name) {
  try {
    return context.client().get(&Stub::GetVm, name).state() != v1::Vm::DELETING;
  } catch (const Error& error) {
    if (error.exit() != Exit::kNotFound) throw;
    return true;
  }
}

struct DeleteArguments {
  std::vector<std::string> names;
  bool no_wait = false;
};

void require_deleting(const v1::Vm& vm) {
  if (vm.state() == v1::Vm::DELETING) return;
  throw Error(
      Exit::kFailed,
      fmt::format("a copy of {} has been adopted meanwhile, which undid its deletion; see 'baton vm list'", vm.name()));
}

void delete_vms(Context& context, const DeleteArguments& arguments) {
  const std::vector<std::string> etags = context.etags(arguments.names, &Client::first_etag_of_vm);
  std::vector<v1::Vm> vms;
  std::vector<v1::ChangeRequest> requests;
  std::set<std::string> seen;
  for (size_t i = 0; i < arguments.names.size(); ++i) {
    if (!seen.insert(arguments.names[i]).second) continue;
    v1::ChangeRequest& request = requests.emplace_back(context.change(arguments.names[i]));
    request.set_etag(etags[i]);
    request.mutable_idempotency_key()->append(fmt::format("-{}", i));
  }
  // A name that was not found goes first, so that a mistyped one stops the command before it has ended any VM.
  std::ranges::stable_partition(requests, [](const v1::ChangeRequest& request) { return request.etag() == "none"; });
  for (const v1::ChangeRequest& request : requests) {
    try {
      vms.push_back(context.client().call(&Stub::DeleteVm, request));
    } catch (const Error& error) {
      if (vms.empty()) throw;
      throw Error(
          error.exit() == Exit::kUnreachable ? Exit::kUnreachable : Exit::kFailed,
          fmt::format("deleting {}, but stopped at {}: {}", fmt::join(vms | std::views::transform(&v1::Vm::name), " "),
                      request.name(), error.what()));
    }
  }
  for (const v1::ChangeRequest& request : requests) {
    if (arguments.no_wait) break;
    await_effect(
        context, request.name() + " is still being deleted", [&] { return is_gone(context, request.name()); },
        [&] { require_deleting(context.client().call(&Stub::DeleteVm, request)); });
  }
  if (arguments.no_wait) std::ranges::for_each(vms, require_deleting);
  context.print({fmt::format("{} {}.\n", arguments.no_wait ? "Deleting" : "Deleted", counted(vms.size(), "VM")),
                 list_view(vms).json});
}

void add_delete(CLI::App& vm, Context& context) {
  CLI::App& command = add_command(vm, "delete", "Stop VMs and forget them", {"baton vm delete web-0 web-1"});
  auto& arguments = on_run<DeleteArguments>(command, [&](const DeleteArguments& given) { delete_vms(context, given); });
  settings::add_list(command, "VM", arguments.names, "Their names", settings::problem_with_name)
      ->type_name("")
      ->required();
  command.add_flag("--no-wait", arguments.no_wait, "Return before their hosts have stopped them");
}

}  // namespace

void show_created(Context& context, const std::vector<v1::CreateVmRequest>& requests, bool no_wait) {
  std::vector<v1::Vm> vms;
  vms.reserve(requests.size());
  for (const v1::CreateVmRequest& request : requests) {
    vms.push_back(no_wait ? look_at_created(context.client(), request) : await_start(context, request));
  }
  context.print(list_view(vms));
  if (no_wait) return;
  for (const v1::Vm& vm : vms) require_running(vm, "created");
}

void wait_until(Context& context, const std::string& what, const std::function<bool()>& settled) {
  constexpr Duration kLookEvery = 50ms;
  constexpr Duration kPatience = 2min;
  const Time give_up = std::chrono::steady_clock::now() + kPatience;
  for (; !settled(); std::this_thread::sleep_for(kLookEvery)) {
    context.limit_wait(what + "; 'baton vm show' says why");
    if (context.flags.longest_wait || std::chrono::steady_clock::now() < give_up) continue;
    throw Error(Exit::kFailed, fmt::format("{} after {}; 'baton vm show' says why", what, to_string(kPatience)));
  }
}

void await_effect(Context& context, const std::string& what, const std::function<bool()>& settled,
                  const std::function<void()>& repeat) {
  wait_until(context, what, settled);
  try {
    repeat();
  } catch (const Error& error) {
    if (error.exit() != Exit::kRefused && error.exit() != Exit::kNotFound) throw;
    throw Error(Exit::kFailed,
                "the store has lost the record of this command, which may not have been carried out; "
                "see 'baton cluster show' and 'baton vm list'");
  }
  wait_until(context, what, settled);
}

bool is_running(const v1::Vm& vm) {
  return vm.state() == v1::Vm::RUNNING || vm.state() == v1::Vm::MIGRATING;
}

bool is_down(const v1::Vm& vm) {
  // A controller of 0.3.0 gives only the state.
  return !vm.down().empty() || (!is_running(vm) && vm.state() != v1::Vm::STOPPED && vm.state() != v1::Vm::DELETING);
}

// A VM also stops starting when its host becomes unreachable, or when somebody stops or deletes it.
void require_running(const v1::Vm& vm, std::string_view done) {
  if (is_running(vm)) return;
  throw Error(Exit::kFailed, fmt::format("{0} was {1}, but its state is {2}; 'baton vm show {0}' says why", vm.name(),
                                         done, word(vm.state())));
}

void add_vm_commands(CLI::App& app, Context& context, BackendFlags& backend) {
  CLI::App& vm = add_command(app, "vm", "Create, list, show, stop, start and delete VMs; talk to a guest",
                             {"baton vm create web --count 4", "baton vm list"});
  vm.require_subcommand(1);
  add_create(vm, context, backend);
  add_vm_set_command(vm, context);
  add_vm_import_command(vm, context);
  add_vm_restart_command(vm, context);
  for (const auto add :
       {add_list, add_show, add_delete, add_real_guest_commands, add_unrecorded_commands, add_guest_commands})
    add(vm, context);
}

}  // namespace baton::cli
