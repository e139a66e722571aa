// baton vm write and baton vm read, which go to a guest's own socket as its clients would.
#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/commands/commands.h"
#include "cli/local/guest.h"
#include "hypervisor/backends.h"

namespace baton::cli {
namespace {

constexpr Duration kAskAgainAfter = 50ms;

struct SlotArguments {
  std::string vm;
  uint32_t slot = 0;
  uint64_t value = 0;
  std::string run_dir;
};

// Follows the VM from host to host: a refusal means that the request was certainly not applied.
std::string ask(Context& context, const SlotArguments& arguments, const std::string& request) {
  const Duration patience = context.flags.timeout;
  if (!arguments.run_dir.empty()) return ask_guest(arguments.run_dir + "/" + arguments.vm, request, patience);
  const LocalCluster cluster = open_local_cluster(context, arguments.vm);
  const Time give_up = std::chrono::steady_clock::now() + patience;
  for (;; std::this_thread::sleep_for(kAskAgainAfter)) {
    const v1::Vm vm = context.client().get(&Stub::GetVm, arguments.vm);
    if (hypervisor::is_real_guest(vm.spec()))
      throw Error(Exit::kRefused, vm.name() + " is a real guest; use 'baton vm console'");
    try {
      return ask_guest(cluster.run_dir(vm.host()) / vm.name(), request, patience);
    } catch (const Error& error) {
      if (error.exit() != Exit::kRefused || std::chrono::steady_clock::now() > give_up) throw;
    }
  }
}

void add_slot_flags(CLI::App& command, SlotArguments& arguments) {
  add_text(command, "VM", &arguments.vm, "Its name")->required();
  command.add_option("SLOT", arguments.slot, "From 0 to 255")->required();
  command.add_option("--run-dir", arguments.run_dir, "Its agent's, on a host that is not part of a local cluster")
      ->type_name("DIR");
}

View slot_view(const SlotArguments& arguments, uint64_t value, const std::string& text) {
  // A string, as in the API's JSON: many readers round a 64-bit number.
  return {text,
          nlohmann::json{{"vm", arguments.vm}, {"slot", arguments.slot}, {"value", std::to_string(value)}}.dump()};
}

void add_write(CLI::App& vm, Context& context) {
  CLI::App& command =
      add_command(vm, "write", "Put a number in a slot of a local guest's memory", {"baton vm write web-0 7 12345"});
  auto& arguments = on_run<SlotArguments>(command, [&](const SlotArguments& given) {
    ask(context, given, fmt::format("write {} {}", given.slot, given.value));
    context.print(slot_view(given, given.value, "Confirmed.\n"));
  });
  add_slot_flags(command, arguments);
  command.add_option("VALUE", arguments.value, "Up to 64 bits")->required();
}

void add_read(CLI::App& vm, Context& context) {
  CLI::App& command = add_command(vm, "read", "Read a slot of a local guest's memory", {"baton vm read web-0 7"});
  auto& arguments = on_run<SlotArguments>(command, [&](const SlotArguments& given) {
    context.show([&] {
      const uint64_t value = std::stoull(ask(context, given, fmt::format("read {}", given.slot)));
      return slot_view(given, value, fmt::format("{}\n", value));
    });
  });
  add_slot_flags(command, arguments);
}

}  // namespace

LocalCluster open_local_cluster(Context& context, const std::string& vm) {
  context.enter_cell();
  if (context.flags.controllers.empty()) return LocalCluster::open(context.flags.dir);
  if (LocalCluster::exists(context.flags.dir)) {
    LocalCluster cluster = LocalCluster::open(context.flags.dir);
    // Another cluster may have a host and a VM of the same names as this machine's.
    if (context.client().get(&Stub::GetCluster, "").id() == cluster.id()) return cluster;
  }
  throw Error(Exit::kBadInput,
              fmt::format("{0} is on host {1}, and this command reaches it only from there. Repeat it on {1} as root, "
                          "with that agent's --run-dir, which the package sets to /run/baton-host",
                          vm, context.client().get(&Stub::GetVm, vm).host()));
}

void add_guest_commands(CLI::App& vm, Context& context) {
  add_write(vm, context);
  add_read(vm, context);
}

}  // namespace baton::cli
