// Erases what a deleted VM's guest has on the storage: the folder that it kept under each claim, and the arrivals in
// the claims. The claims themselves stay.
//
// It erases nothing if a process that the newest claim names may be alive, since a store that has lost records can
// delete a VM that runs elsewhere. It touches nothing under a later claim than that, so a call may take effect late.
#pragma once

#include "storage/registry.h"

namespace baton::storage {

class Eraser {
 public:
  // This host must have no process of the VM.
  Eraser(Registry& registry, VmName vm, uint64_t vm_id);

  // Call after any news of the VM's claim, and at the time that it returns.
  Time advance(Time now);
  bool finished() const { return !step_; }
  // Its `why` is empty unless the last call failed, or this one is slow.
  const cluster::ClaimObstacle& obstacle() const { return obstacle_; }

 private:
  struct OwnClaim {
    uint64_t number = 0;
    // Without its arrival; 0 if it has none.
    uint64_t bare_size = 0;
  };

  void read_first();
  void read_newest();
  void prove_ended();
  void mark();
  void read_claim();
  void cut_arrival();
  void remove_folder();
  void go_back_to(uint64_t number);
  void turn_to_oldest();
  // The callback of a step's call. After a failure, the step is repeated instead.
  Storage::Done then(std::function<void(const Result&)> handler);
  void on_answer(cluster::ClaimObstacle obstacle);

  Registry& registry_;
  const VmName vm_;
  const uint64_t vm_id_;
  // Each step makes one call.
  void (Eraser::*step_)() = &Eraser::read_first;
  std::vector<claims::Holder> unproven_;
  // The claim that it has read back to, and the VM's own that are yet to be cleared, oldest last.
  uint64_t number_ = 0;
  std::vector<OwnClaim> own_;

  // kNever unless a call is under way.
  Time slow_at_ = kNever;
  Retry retry_;
  cluster::ClaimObstacle obstacle_;
  Lifetime lifetime_;
};

}  // namespace baton::storage
