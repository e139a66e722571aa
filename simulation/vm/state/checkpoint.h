// Copies of a running VM's state on its host's disk: every region in turn, and then a trailer.
//
// A checkpoint is copied while the VM runs, so its blocks come from different steps. Replaying from the step at
// which it began rewrites all that changed since. That is sound only if the journal passed through all those steps.
// So when a checkpoint is complete its name becomes an input, and one that the journal does not name is ignored.
#pragma once

#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>

#include "hypervisor/disk/checkpoint_files.h"
#include "hypervisor/disk/disk.h"
#include "simulation/vm/state/vm_state.h"

namespace baton::sim {

// Writes one checkpoint, on a thread of its own: a slow disk must not hold up a pause.
class CheckpointWriter {
 public:
  // The state must be that of this step and fold, or later.
  CheckpointWriter(const VmState& state, hypervisor::CheckpointFiles files, uint64_t epoch, uint64_t step,
                   const wire::Fold& fold);

  // A hash of the journal's position and content when it began.
  uint64_t name() const { return name_; }
  // Lets it write this much more.
  void allow(Bytes bytes);

  // Becomes readable when it has finished.
  int finished_fd() const { return finished_.get(); }
  // Waits for that. Returns what went wrong, if anything.
  std::string finish();

 private:
  void write(hypervisor::Disk& disk, const std::stop_token& stop);
  bool await_allowance(Bytes bytes, const std::stop_token& stop);

  const VmState& state_;
  const hypervisor::CheckpointFiles files_;
  const uint64_t name_;
  wire::CheckpointTrailer trailer_;
  std::string error_;
  Descriptor finished_;

  std::mutex mutex_;
  std::condition_variable_any allowed_;
  int64_t allowance_ = 0;

  std::jthread thread_;
};

// Fills a state of zeros from a checkpoint, ready to become what the journal says. Returns false, and leaves zeros,
// if the file is missing, torn, or not named by the journal, or if its disk hangs.
bool load_checkpoint(const std::filesystem::path& path, const wire::Fold& journal, VmState& state);

}  // namespace baton::sim
