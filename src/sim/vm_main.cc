// baton-vm: one simulated VM. Its agent starts it empty, and proto/baton/vm.proto says what it can be told.
#include "sim/vm_loop.h"

int main(int argc, char** argv) {
  using namespace baton::sim;
  Arguments arguments = parse_arguments(argc, argv);
  prepare_process();
  AgentLink agent;
  std::optional<Identity> identity;
  std::optional<VmLoop> loop;
  try {
    loop.emplace(identity.emplace(std::move(arguments)), agent).run();
    return 0;
  } catch (const std::exception& error) {
    baton::vm::Event event;
    event.set_failed(error.what());
    event.set_corrupt(dynamic_cast<const CorruptState*>(&error) != nullptr);
    agent.tell(loop ? loop->arriving_by() : 0, std::move(event));
    agent.flush();
    return 1;
  }
}
