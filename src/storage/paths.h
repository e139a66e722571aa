// Where a VM's files are on the shared storage. VMs' processes include this too.
#pragma once

#include <algorithm>
#include <string>

#include "base/ids.h"

namespace baton::storage {

inline std::string claims_folder(const VmName& vm) {
  return "vms/" + vm.value;
}

inline std::string numbered(const std::string& folder, uint64_t number) {
  return folder + '/' + std::to_string(number);
}

// The files that a guest began while it held that claim. A name may have been several VMs'.
inline std::string guest_folder(const VmName& vm, uint64_t vm_id, uint64_t claim) {
  return claims_folder(vm) + "/guest-" + std::to_string(vm_id) + '-' + std::to_string(claim);
}

// An empty file, which says why a guest has no others.
inline std::string deletion_file(const VmName& vm, uint64_t vm_id) {
  return claims_folder(vm) + "/deleted-" + std::to_string(vm_id);
}

// An operator who replaces a damaged claim names no VM in it.
inline bool is_anothers_claim(uint64_t its_vm_id, uint64_t vm_id) {
  return its_vm_id != vm_id && its_vm_id != 0;
}

// For one who goes back through the claims, and finds that this one is another VM's: the next that may not be.
inline uint64_t claim_before_row(uint64_t number, uint64_t same_vm_since) {
  return (same_vm_since == 0 ? number : std::min(number, same_vm_since)) - 1;
}

}  // namespace baton::storage
