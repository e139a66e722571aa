// baton vm restart.
#include <fmt/core.h>

#include "cli/commands/commands.h"

namespace baton::cli {
namespace {

struct RestartArguments {
  v1::RestartVmRequest request;
  bool no_wait = false;
};

void restart(Context& context, RestartArguments given) {
  v1::RestartVmRequest& request = given.request;
  request.set_etag(context.etag(request.name()));
  request.set_idempotency_key(context.idempotency_key());
  v1::Vm vm = context.client().call(&Stub::RestartVm, request);
  const v1::EndedProcess ended = vm.ended();
  // A repeat may find that the VM has been elsewhere, and has come back.
  const bool was_over = is_running(vm) && vm.epoch() > ended.epoch() + 1;
  const auto is_settled = [&] {
    if (vm.state() != v1::Vm::DELETING) vm = context.client().get(&Stub::GetVm, request.name());
    return is_running(vm) || vm.has_halt() ? vm.epoch() > ended.epoch() : !is_down(vm);
  };
  if (!given.no_wait) {
    await_effect(context, request.name() + " has not started again", is_settled,
                 [&] { vm = context.client().call(&Stub::RestartVm, request); });
    require_running(vm, "restarted");
    if (request.elsewhere() && vm.host() == ended.host() && !was_over)
      throw Error(Exit::kFailed,
                  fmt::format("{} has restarted on {}, since no other host took it", vm.name(), vm.host()));
  }
  context.print(list_view(std::vector{vm}));
}

}  // namespace

void add_vm_restart_command(CLI::App& vm, Context& context) {
  CLI::App& command = add_command(vm, "restart", "End a VM's process as a crash would, and start another",
                                  {"baton vm restart web --elsewhere"});
  auto& arguments = on_run<RestartArguments>(command, [&](const RestartArguments& given) { restart(context, given); });
  add_text(command, "VM", arguments.request.mutable_name(), "Its name")->required();
  command.add_flag_callback(
      "--elsewhere", [&] { arguments.request.set_elsewhere(true); },
      "On another host, as when a broken device keeps it from migrating");
  command.add_flag("--no-wait", arguments.no_wait, "Return as soon as it is accepted");
}

}  // namespace baton::cli
