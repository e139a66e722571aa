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
  const v1::Vm before = context.client().get(&Stub::GetVm, request.name());
  v1::Vm vm = context.client().call(&Stub::RestartVm, request);
  // A repeat of a command that has had its effect finds the VM changed.
  const bool is_repeat = before.etag() != request.etag();
  const auto runs_again = [&] {
    vm = context.client().get(&Stub::GetVm, request.name());
    return (is_repeat || vm.epoch() > before.epoch()) &&
           (vm.state() == v1::Vm::RUNNING || vm.state() == v1::Vm::MIGRATING);
  };
  if (!given.no_wait) {
    await_effect(request.name() + " has not started again", runs_again,
                 [&] { context.client().call(&Stub::RestartVm, request); });
    if (request.elsewhere() && !is_repeat && vm.host() == before.host())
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
