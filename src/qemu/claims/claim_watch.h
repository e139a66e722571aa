// Reads a running guest's newest claim while no agent would hear that its host has been fenced.
//
// A fence can be false. The locks on the guest's disks then keep its next process from opening them, until this has
// found that process's claim. Storage that does not answer changes nothing. See journal/false-fences.md.
#pragma once

#include <filesystem>
#include <future>
#include <optional>
#include <random>

#include "base/ids.h"
#include "baton/claims.pb.h"
#include "baton/vm.pb.h"
#include "hypervisor/ipc/poller.h"
#include "storage/folder/folder.h"

namespace baton::qemu {

// What an agent would do with the guest, if it knew of the claim.
enum class ClaimVerdict {
  kRunOn,
  // The claim is of a later epoch, so the VM has been given to another process.
  kEnd,
  // Its epoch cannot be compared, as after a restore. An operator may want this copy.
  kSuspend,
};

// `newest_attempt` is the last that the process has taken part in.
ClaimVerdict judge(const claims::Claim& newest, const vm::Standing& process, uint64_t newest_attempt);

class ClaimWatch {
 public:
  ClaimWatch(std::filesystem::path storage, VmName vm) : storage_(std::move(storage)), vm_(std::move(vm)) {}

  // Call it as the guest's images are opened. The guest keeps those if the storage is detached from its path, and this
  // then keeps the claims.
  void keep_storage_open();
  // Its agent has pinged it, or the guest does not run. Nothing that was read before counts.
  void rest(Time now);
  void on_agent_lost(Time now);
  void watch(hypervisor::Poller& poller) const;
  // Call it by then. Returns the newest claim, if that has just been read.
  std::optional<claims::Claim> advance(Time now, const ClusterId& cluster);

 private:
  struct Reading {
    uint64_t number = 0;
    std::optional<claims::Claim> claim;
  };

  static Reading read(const storage::Folder& storage, const ClusterId& cluster, const VmName& vm, uint64_t known);
  Duration rest_after_read(Time now);

  const std::filesystem::path storage_;
  const VmName vm_;
  std::shared_ptr<const storage::Folder> kept_open_;
  Time first_read_at_ = kNever;
  Time read_at_ = kNever;
  std::minstd_rand random_{std::random_device{}()};
  uint64_t known_ = 0;
  // The storage may hang, so a thread does the reading, and no other begins until it is done.
  std::future<Reading> reading_;
  bool is_outdated_ = false;
};

}  // namespace baton::qemu
