// baton-qemu: one real guest. Its agent starts it empty, and proto/baton/vm.proto says what it can be told.
#include "base/log.h"
#include "base/version.h"
#include "hypervisor/ipc/run_folder.h"
#include "hypervisor/ipc/spawn.h"
#include "qemu/machine/probe.h"
#include "qemu/vm_loop.h"

#ifdef BATON_SIMULATION
#include "simulation/vm/process/guest_devices.h"
#endif

namespace {

// For people and scripts: whether this machine can run real guests, and how.
int check() try {
  const baton::qemu::Abilities abilities = baton::qemu::probe(baton::qemu::Accelerator::kBest);
  std::puts(baton::qemu::describe(abilities).c_str());
  return 0;
} catch (const std::exception& error) {
  std::puts(error.what());
  return 1;
}

}  // namespace

int main(int argc, char** argv) try {
  using namespace baton;
  answer_version_flag("baton-qemu", argc, argv);
  if (argc == 2 && std::string_view(argv[1]) == "--check") return check();
  const hypervisor::VmArguments arguments = hypervisor::parse_vm_arguments(argc, argv);
  log::start("baton-qemu", arguments.vm.value, "info");
  // QEMU may say something in a pause.
  log::write_in_background();
  hypervisor::ignore_harmless_signals();
  hypervisor::RunFolder::note_own_pid(hypervisor::kLockFd);
  hypervisor::AgentLink agent;
#ifdef BATON_SIMULATION
  const auto make_devices = [&](const v1::VmSpec& spec, uint64_t epoch) {
    return std::make_unique<sim::GuestDevices>(arguments, agent, spec, epoch);
  };
#else
  const auto make_devices = [](const v1::VmSpec&, uint64_t) -> std::unique_ptr<qemu::Devices> {
    throw std::runtime_error("its host's Baton was built without simulated devices");
  };
#endif
  const int status = qemu::VmLoop(arguments, agent, make_devices).run();
  log::flush();
  return status;
} catch (const std::exception& error) {
  baton::log::flush();
  std::fprintf(stderr, "baton-qemu: %s\n", error.what());
  return 1;
}
