// baton-qemu: one real guest. Its agent starts it empty, and proto/baton/vm.proto says what it can be told.
#include "hypervisor/handover/failure.h"
#include "hypervisor/ipc/run_folder.h"
#include "hypervisor/ipc/spawn.h"
#include "qemu/vm_loop.h"

int main(int argc, char** argv) {
  using namespace baton;
  hypervisor::VmArguments arguments = hypervisor::parse_vm_arguments(argc, argv);
  hypervisor::ignore_harmless_signals();
  hypervisor::AgentLink agent;
  qemu::VmLoop loop(std::move(arguments), agent);
  try {
    hypervisor::RunFolder::note_own_pid(hypervisor::kLockFd);
    loop.run();
    return 0;
  } catch (const std::exception& error) {
    agent.tell(handover::failed_event(loop.attempt(), error));
    agent.flush();
    return 1;
  }
}
