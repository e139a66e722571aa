// Keeps a VM's policy beside its process, so that an adoption has it even after both the record and the agent are lost.
#pragma once

#include <fmt/core.h>

#include <optional>

#include "baton/cluster.pb.h"
#include "hypervisor/hypervisor.h"

namespace baton::host {

// For one process.
class PolicyNote {
 public:
  void on_record(const VmName& vm, const cluster::VmRecord& record, hypervisor::Hypervisor& hypervisor) {
    std::pair latest{record.id(), record.policy().SerializeAsString()};
    if (written_ == latest) return;
    hypervisor.write_note(vm, name_for(record.id()), latest.second);
    written_ = std::move(latest);
  }

  // Gives a copy the policy that an earlier agent saw, unless this one has seen its record.
  static void complete(cluster::Copy& copy, const hypervisor::Hypervisor& hypervisor) {
    if (copy.silent() || copy.has_policy()) return;
    const std::string note = hypervisor.read_note(VmName{copy.vm()}, name_for(copy.vm_id()));
    if (note.empty() || !copy.mutable_policy()->ParseFromString(note)) copy.clear_policy();
  }

 private:
  // By the VM's id, since the record may be that of another VM with the process's name.
  static std::string name_for(uint64_t vm_id) { return fmt::format("policy-{:016x}", vm_id); }

  std::optional<std::pair<uint64_t, std::string>> written_;
};

}  // namespace baton::host
