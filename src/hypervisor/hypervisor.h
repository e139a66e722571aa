// What the agent needs of a hypervisor: the seam for a real one. proto/baton/vm.proto has the commands.
#pragma once

#include <set>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "baton/peer.pb.h"
#include "baton/vm.pb.h"

namespace baton::hypervisor {

// The pages that a source has yet to send. Memory goes in rounds, and a round holds each page at most once.
// The first round, which `precopying` starts, is every page that is not known to be zero.
class DirtyLog {
 public:
  virtual ~DirtyLog() = default;

  // What is left of this round. Called for every chunk, so it must be cheap.
  virtual Bytes round_left() const = 0;
  // What has been written since this round began.
  virtual Bytes dirtied() const = 0;
  // About how much has been written since the last call, even to pages that were dirty already. It changes no round.
  // Always 0 if the hypervisor cannot tell.
  virtual Bytes sample_writes() { return {}; }
  // A real guest's process finds the pages of the first round while that is being sent. This adds those that it has
  // found by its latest status. None of them has been sent before.
  virtual void take_in_found() {}
  // Adds those writes to the round, and starts noting writes afresh.
  virtual void begin_round() = 0;
  // Moves up to `most` of the round into the chunk's `pages` and `bytes`. A page that has been written again
  // is passed over, since the next round has it: so hot pages go last. Leaves the chunk empty only if the
  // round is then over.
  virtual void take(Bytes most, peer::Chunk& chunk) = 0;
};

// No method calls the Listener before it returns.
class Hypervisor {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_vm_event(const VmName& vm, const vm::Event& event) = 0;
    // Every process of the VM is gone, its memory is freed, and its name is unlocked. No event follows.
    virtual void on_vm_exit(const VmName& vm) = 0;
  };

  virtual ~Hypervisor() = default;

  // Called once, first. Returns the VMs whose processes an earlier agent left; each then says `found`, or exits.
  virtual std::vector<VmName> adopt(Listener& listener) = 0;
  // Starts an empty process of that backend (backends.h), which takes commands at once. If it cannot, the VM says
  // `failed` and exits.
  virtual void launch(const VmName& vm, const std::string& backend) = 0;
  // Does nothing if the process is gone. If its channel closes, commands and events are lost until it says `found`.
  virtual void send(const VmName& vm, vm::Command command) = 0;
  // Ends the VM's processes, whatever they are doing. It still waits for on_vm_exit.
  virtual void kill(const VmName& vm) = 0;
  // Keeps a few bytes under that name for later agents, for as long as the process lives. It does not wait for that.
  virtual void write_note(const VmName& /*vm*/, const std::string& /*name*/, const std::string& /*bytes*/) {}
  // Empty if there is none.
  virtual std::string read_note(const VmName& /*vm*/, const std::string& /*name*/) const { return ""; }
  // Deletes the checkpoints of a VM that has left the host.
  virtual void forget(const VmName& vm) = 0;
  // The VMs that have checkpoints on the host's disk.
  virtual std::vector<VmName> checkpoints() const = 0;
  // Valid from `precopying` until the next begin_precopy or on_vm_exit.
  virtual DirtyLog& dirty_log(const VmName& vm) = 0;
};

}  // namespace baton::hypervisor
