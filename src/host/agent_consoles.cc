// Passes operators' calls to their guests' consoles, and the answers back. It keeps nothing of them, and waits for
// nothing: a controller repeats a call that goes unanswered.
#include "host/agent.h"

namespace baton::host {

void Agent::on_console_call(const cluster::ConsoleCall& call) {
  const auto vm = vms_.find(VmName{call.vm()});
  if (vm == vms_.end() || !vm->second.custody.runs() || vm->second.custody.unrecorded()) return;
  if (vm->second.custody.record().id() != call.vm_id()) return;
  if (!vm->second.has_console) {
    cluster::HostMessage message;
    message.mutable_console()->set_id(call.id());
    message.mutable_console()->set_refusal(
        "its process is of 0.3.0. Move or restart the guest once, or use --run-dir on its host");
    return session_.send(std::move(message));
  }
  vm::Command command;
  command.mutable_console()->set_id(call.id());
  *command.mutable_console()->mutable_request() = call.request();
  ports_.hypervisor.send(vm->first, std::move(command));
}

void Agent::on_console_answer(const vm::ConsoleCall& answer) {
  cluster::HostMessage message;
  message.mutable_console()->set_id(answer.id());
  *message.mutable_console()->mutable_response() = answer.response();
  session_.send(std::move(message));
}

}  // namespace baton::host
