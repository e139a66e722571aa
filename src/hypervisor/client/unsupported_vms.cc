// Attaches to each process in doubt, reads its first event, and hangs up. To the process that is an agent's crash.
#include "hypervisor/client/unsupported_vms.h"

#include <algorithm>

#include "base/ids.h"
#include "baton/vm.pb.h"
#include "hypervisor/ipc/poller.h"
#include "hypervisor/ipc/run_folder.h"

namespace baton::hypervisor {
namespace {

// For all of them together.
constexpr Duration kLongestWait = 5s;

uint64_t first_token_in(const vm::Event& event) {
  if (event.has_powered_off()) return event.powered_off().identity().first_token();
  return (event.has_never_ran() ? event.never_ran() : event.found()).identity().first_token();
}

bool is_unsupported(const RunFolder& folder, Time deadline) {
  if (std::error_code error; exists(folder.path() / kIdentityFile, error) || !folder.is_locked()) return false;
  Descriptor socket = folder.connect(kAgentSocket);
  // Callers have filled the queue of a process that is frozen. Otherwise nothing listens, so it has ended.
  if (!socket) return errno == EAGAIN;
  Channel channel(std::move(socket));
  vm::Command attach;
  attach.mutable_attach();
  channel.queue(attach);
  channel.flush();
  Poller poller;
  do {
    poller.watch(channel);
    poller.wake_by(deadline);
    poller.wait();
    channel.receive();
    if (vm::Event event; channel.take(event)) return first_token_in(event) == 0;
  } while (channel.open() && Time::clock::now() < deadline);
  // One that has never run exits when it loses its agent.
  return channel.open();
}

}  // namespace

std::vector<std::string> unsupported_vms(const std::filesystem::path& run_dir) {
  const Time deadline = Time::clock::now() + kLongestWait;
  std::vector<std::string> vms;
  for (const std::filesystem::path& folder : std::filesystem::directory_iterator(run_dir)) {
    std::string vm = folder.filename();
    if (is_valid_name(vm) && is_unsupported(RunFolder(folder), deadline)) vms.push_back(std::move(vm));
  }
  std::ranges::sort(vms);
  return vms;
}

}  // namespace baton::hypervisor
