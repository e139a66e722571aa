// Kernel locks that show which of a host's processes are alive, even if their run directory is gone or out of sight.
//
// They are shared byte-range locks on files that a whole machine has in common: the kernel's own files for the user
// and time namespaces, which neither a mount nor most containers replace. The run directory is locked as well, for a
// container that replaces both. A host's lock id chooses a range of bytes: its agent locks the first, and each VM one
// that follows from its name. A lock lasts exactly as long as the descriptor that holds it.
//
// A file that is held open keeps its inode number. So a later agent that finds the same number on the same kernel
// has either the same file, or proof that nobody holds the old one.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "base/ids.h"

namespace baton::hypervisor {

// All methods throw std::system_error.
class ProcessLocks {
 public:
  explicit ProcessLocks(const std::filesystem::path& run_dir);

  // Each as DEVICE:INODE.
  std::vector<std::string> file_ids() const;

  void lock_as_agent(uint32_t lock_id);
  void unlock();
  // For the VM's process to inherit. They are under the agent's lock id.
  std::vector<Descriptor> lock_for(const VmName& vm) const;
  // How many locks under this id belong neither to this agent nor to one of these VMs.
  size_t count_others(uint32_t lock_id, const std::vector<VmName>& known) const;
  // The same, on any file of the machine: /proc/locks lists even those of a container that has no file in common with
  // us.
  size_t count_others_anywhere(uint32_t lock_id, const std::vector<VmName>& known);
  // Whether the last such count saw there the lock that this agent holds. A sandbox may hide that file, or show an
  // empty one.
  bool is_listed() const { return listed_; }

  // Any account can take a lock, and the kernel does not say whose it is. But /proc shows those of one's own user.
  // This names that user, and the namespaces that decide what it shows. Empty if /proc may hide some.
  static std::string scope();
  // As count_others, but 0 if no process in that scope holds any of the locks. An error rules out none.
  // `wider` may add users to it: see hypervisor/process_scope.h.
  size_t count_others_in_scope(uint32_t lock_id, const std::vector<VmName>& known, const std::string& wider = "") const;
  // Whether any later agent in that scope would count this process as that VM's. An error means no.
  bool is_in_scope(pid_t process, const VmName& vm) const;

 private:
  std::vector<Descriptor> files_;
  uint32_t lock_id_ = 0;
  bool locked_ = false;
  bool listed_ = false;
};

}  // namespace baton::hypervisor
