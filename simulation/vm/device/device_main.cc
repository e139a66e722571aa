// baton-device: one device of a simulated VM, in a process of its own. It answers its VM's process, and dies with it.
#include <sys/prctl.h>

#include <csignal>

#include "base/version.h"
#include "hypervisor/ipc/poller.h"
#include "hypervisor/ipc/shared_layout.h"
#include "hypervisor/ipc/spawn.h"
#include "simulation/vm/device/device.h"

namespace baton::sim {
namespace {

// False once the VM's process is gone.
bool await(hypervisor::Channel& channel, hypervisor::Poller& poller, google::protobuf::MessageLite& message) {
  while (!channel.take(message)) {
    if (!channel.open()) return false;
    channel.flush();
    poller.watch(channel);
    poller.wait();
    channel.receive();
  }
  return true;
}

void serve(const Identity& identity) {
  hypervisor::Channel channel{Descriptor{hypervisor::kChannelFd}};
  hypervisor::Poller poller;
  wire::DeviceSetup setup;
  if (!await(channel, poller, setup)) return;

  DeviceState state(DeviceShape(setup.group(), setup.guest(), setup.device()), Descriptor{kDeviceStateFd});
  const hypervisor::SharedLayout shared(setup.sharing(), Descriptor{kSharedFileFd});
  Device device(identity, setup.device(), setup.group(), state, shared);
  for (wire::DeviceRequest request; await(channel, poller, request);) channel.queue(device.on_request(request));
}

}  // namespace
}  // namespace baton::sim

int main(int argc, char** argv) {
  baton::answer_version_flag("baton-device", argc, argv);
  using namespace baton::sim;
  // Closing the channel is not enough, since a device that is stopped or busy would not notice.
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  Arguments arguments = baton::hypervisor::parse_vm_arguments(argc, argv);
  try {
    serve(Identity(std::move(arguments)));
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "baton-device: %s\n", error.what());
    return 1;
  }
}
