// Carries each UseConsole to the host that owns the VM, through whichever controller serves that host.
//
// It is repeated until it is answered, and at once if the VM changes hosts. Nothing outlives a call, so a session
// needs no particular controller.
#pragma once

#include "control/hosts/gossiper.h"
#include "control/requests/api.h"

namespace baton::control {

class ConsoleRelay : public Fleet::Listener {
 public:
  ConsoleRelay(Context& context, Sessions& sessions, Gossiper& gossiper);

  void ask(const Vm& vm, v1::UseConsoleRequest request, Reply<v1::UseConsoleResponse> reply);
  // From a host that is attached here.
  void on_answer(const Host& host, cluster::ConsoleCall answer);
  void on_gossip(const cluster::Gossip& gossip);

 private:
  struct Call {
    cluster::ConsoleCall message;
    Reply<v1::UseConsoleResponse> reply;
    Time give_up;
  };

  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void send(const cluster::ConsoleCall& call, bool urgent);
  void pass_to_host(const cluster::ConsoleCall& call);
  bool is_within_rates(const std::string& host);
  void take(const cluster::ConsoleCall& answer);
  void repeat();

  Context& context_;
  Sessions& sessions_;
  Gossiper& gossiper_;
  // Both by id: this controller's calls; and until when it passes on an answer to each of the others'.
  std::map<uint64_t, Call> calls_;
  std::map<uint64_t, Time> relayed_;
  // Token buckets, each as the time at which it will be full again: one for each host, and one for all.
  std::map<std::string, Time> paid_until_;
  Time all_paid_until_;
  Alarm alarm_;
};

// Refused unless the VM is a real guest that has a process, or is about to.
absl::Status check_has_console(const Vm& vm);

}  // namespace baton::control
