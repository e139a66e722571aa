// One host's byte-free VMs. They behave as real ones do, by arithmetic, at a cost that does not depend on their size.
//
// Whoever implements transport::Peers carries a Payload beside each chunk that is not padding: from payload() on
// the source, to land() on the destination if the chunk is admitted.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "hypervisor/hypervisor.h"
#include "simulation/model/process.h"

namespace baton::model {

// It stands for the machine, so it outlasts any one agent. It must also outlast the tasks that it schedules.
class Hypervisor final : public hypervisor::Hypervisor, private Process::Host {
 public:
  Hypervisor(Scheduler& scheduler, Observer& observer, Options options = {});

  std::vector<VmName> adopt(Listener& listener) override;
  void launch(const VmName& vm, const std::string& backend) override;
  void send(const VmName& vm, vm::Command command) override;
  void kill(const VmName& vm) override;
  void forget(const VmName& vm) override { checkpoints_.erase(vm); }
  std::vector<VmName> checkpoints() const override { return {checkpoints_.begin(), checkpoints_.end()}; }
  hypervisor::DirtyLog& dirty_log(const VmName& vm) override;

  // Call it when the chunk is handed to send_chunk, before the device's window moves on.
  Payload payload(const VmName& vm, const peer::Chunk& chunk) const;
  void land(const VmName& vm, const peer::Chunk& chunk, const Payload& payload);

  // A client writes to the guest, which confirms it through the Observer. False: the VM does not run here.
  bool write(const VmName& vm, uint64_t value);
  // Null once the process has been reaped.
  const Process* find(const VmName& vm) const;

  // The agent is gone, and hears nothing more. Its commands that are on their way are still carried out.
  void lose_agent();
  // So is every process, at once.
  void crash();
  // Each of these two strikes the VM's present process, if there is one, and returns how to undo that.
  std::function<void()> hang_device(const VmName& vm, uint64_t which);
  // The agent lives on, and dials again when it is undone. Until then, what either end says is lost.
  std::function<void()> close_channel(const VmName& vm);
  void wipe_disk() { checkpoints_.clear(); }

 private:
  struct Slot {
    std::shared_ptr<Process> process;
    // It takes no command before this.
    Time ready_at;
    bool channel_closed = false;
  };

  const Environment& environment() const override { return environment_; }
  void tell_agent(const VmName& vm, vm::Event event) override;
  bool has_checkpoint(const VmName& vm) const override { return checkpoints_.contains(vm); }
  void keep_checkpoint(const VmName& vm) override { checkpoints_.insert(vm); }

  // Runs the task after everything that is already on its way to that process.
  void tell_process(const Slot& slot, std::function<void(Process&)> task);
  void dial(const VmName& vm, Slot& slot);
  void after(Duration delay, std::function<void()> agents_task);
  void reap(const VmName& vm, const std::weak_ptr<Process>& process);

  Environment environment_;
  std::map<VmName, Slot> slots_;
  std::set<VmName> checkpoints_;
  Listener* agent_ = nullptr;
  // Rises when an agent comes or goes, so that none hears what was meant for another.
  uint64_t session_ = 0;
  // The VMs that have been adopted, and have yet to notice. What they say until then is lost.
  std::set<VmName> unconnected_;
};

}  // namespace baton::model
