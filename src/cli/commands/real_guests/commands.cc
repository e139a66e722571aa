// baton vm console, stop and start.
#include "cli/commands/commands.h"

#include <fmt/core.h>

#include "cli/commands/real_guests/remote_console.h"
#include "cli/local/console.h"

namespace baton::cli {
namespace {

struct PowerArguments {
  v1::PowerRequest request;
  bool no_wait = false;
};

using PowerCall = decltype(&Stub::StopVm);

void change_power(Context& context, const PowerArguments& arguments, PowerCall call, const std::string& otherwise,
                  const std::function<bool(const v1::Vm&)>& is_settled) {
  v1::PowerRequest request = arguments.request;
  request.set_etag(context.etag(request.name()));
  request.set_idempotency_key(context.idempotency_key());
  v1::Vm vm = context.client().call(call, request);
  // A repeat of a stop may find that the guest has been started since.
  if (!arguments.no_wait && !vm.has_ended()) {
    const auto look = [&] {
      // Its name may be another VM's by now.
      if (vm.state() == v1::Vm::DELETING) throw Error(Exit::kFailed, request.name() + " has since been deleted");
      return is_settled(vm = context.client().get(&Stub::GetVm, request.name()));
    };
    await_effect(context, request.name() + otherwise, look, [&] { vm = context.client().call(call, request); });
  }
  context.print(list_view(std::vector{vm}));
}

void add_power_flags(CLI::App& command, PowerArguments& arguments) {
  add_text(command, "VM", arguments.request.mutable_name(), "Its name")->required();
  command.add_flag("--no-wait", arguments.no_wait, "Return as soon as it is accepted");
}

void add_stop(CLI::App& vm, Context& context) {
  CLI::App& command = add_command(vm, "stop", "Press a real guest's power button, and wait until it is off",
                                  {"baton vm stop web", "baton vm stop web --force"});
  auto& arguments = on_run<PowerArguments>(command, [&](const PowerArguments& given) {
    change_power(context, given, &Stub::StopVm, " has not stopped",
                 [](const v1::Vm& vm) { return vm.state() == v1::Vm::STOPPED; });
  });
  add_power_flags(command, arguments);
  // Off by default, since the guest loses what it has not synced. Turn it on for a guest that ignores its button.
  command.add_flag_callback(
      "--force", [&] { arguments.request.set_force(true); }, "Cut its power instead");
}

void add_start(CLI::App& vm, Context& context) {
  CLI::App& command = add_command(vm, "start", "Boot a real guest that has stopped", {"baton vm start web"});
  auto& arguments = on_run<PowerArguments>(command, [&](const PowerArguments& given) {
    change_power(context, given, &Stub::StartVm, " has not started", [](const v1::Vm& vm) {
      if (!is_down(vm) || vm.has_halt()) require_running(vm, "started");
      if (vm.state() != v1::Vm::FAILED) return is_running(vm);
      throw Error(Exit::kFailed,
                  fmt::format("{}. The hosts keep trying until you stop {}", vm.waiting_for(), vm.name()));
    });
  });
  add_power_flags(command, arguments);
}

struct ConsoleArguments {
  std::string vm;
  std::string run_dir;
};

void add_console(CLI::App& vm, Context& context) {
  CLI::App& command = add_command(vm, "console", "Attach to a real guest's serial port; Ctrl+] leaves it",
                                  {"baton vm console web", "sudo baton vm console web --run-dir /run/baton-host"});
  auto& arguments = on_run<ConsoleArguments>(command, [&](const ConsoleArguments& given) {
    if (given.run_dir.empty()) return attach_to_console(context, given.vm);
    const Descriptor console = dial_console(std::filesystem::path(given.run_dir) / given.vm);
    if (!console) throw Error(Exit::kNotFound, fmt::format("no real guest {} runs on this host", given.vm));
    if (attach_terminal(console) == ConsoleEnd::kByGuest) {
      fmt::print(stderr, "\n{} has stopped, or has left this host.\n", given.vm);
    }
  });
  add_text(command, "VM", &arguments.vm, "Its name")->required();
  command
      .add_option("--run-dir", arguments.run_dir, "Its agent's: on the guest's host, attach without the controllers")
      ->type_name("DIR");
}

}  // namespace

void add_real_guest_commands(CLI::App& vm, Context& context) {
  for (const auto add : {add_console, add_stop, add_start}) add(vm, context);
}

}  // namespace baton::cli
