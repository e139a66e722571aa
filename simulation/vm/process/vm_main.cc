// baton-vm: one simulated VM. Its agent starts it empty, and proto/baton/vm.proto says what it can be told.
#include <cstdlib>

#include "base/version.h"
#include "hypervisor/handover/failure.h"
#include "hypervisor/ipc/run_folder.h"
#include "hypervisor/ipc/spawn.h"
#include "simulation/vm/process/vm_loop.h"

int main(int argc, char** argv) {
  baton::answer_version_flag("baton-vm", argc, argv);
  using namespace baton::sim;
  Arguments arguments = baton::hypervisor::parse_vm_arguments(argc, argv);
  baton::hypervisor::ignore_harmless_signals();
  baton::hypervisor::AgentLink agent;
  std::optional<Identity> identity;
  std::optional<VmLoop> loop;
  try {
    baton::hypervisor::RunFolder::note_own_pid(baton::hypervisor::kLockFd);
    loop.emplace(identity.emplace(std::move(arguments)), agent).run();
    return 0;
  } catch (const std::exception& error) {
    agent.tell(baton::handover::failed_event(loop ? loop->attempt() : 0, error));
    agent.flush();
    // A checkpoint's thread may be waiting for a disk that hangs, so it is not joined.
    std::_Exit(1);
  }
}
