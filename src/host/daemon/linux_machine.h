// The Machine of a real host: what Linux says of the hardware and of this boot, and the locks of the host's processes.
#pragma once

#include "host/ports.h"
#include "hypervisor/process_hypervisor.h"

namespace baton::host {

class LinuxMachine final : public Machine {
 public:
  // Reads proc/ and sys/ under `root`. Throws std::runtime_error if there is no boot id.
  LinuxMachine(const std::filesystem::path& root, const std::filesystem::path& run_dir,
               hypervisor::ProcessHypervisor& hypervisor);

  cluster::Machine describe() const override { return description_; }
  void lock(uint32_t lock_id) override;
  void unlock() override { hypervisor_.locks().unlock(); }
  size_t count_other_processes(uint32_t lock_id) const override {
    return hypervisor_.locks().count_others_anywhere(lock_id, hypervisor_.vms());
  }
  bool sees_into_containers() const override { return hypervisor_.locks().is_listed(); }
  size_t count_other_processes_in_scope(uint32_t lock_id) const override {
    return hypervisor_.locks().count_others_in_scope(lock_id, hypervisor_.vms());
  }
  bool has_vms_of_another_host(uint32_t lock_id) const override {
    return description_.lock_id() != 0 && description_.lock_id() != lock_id && !hypervisor_.vms().empty();
  }

 private:
  hypervisor::ProcessHypervisor& hypervisor_;
  const std::filesystem::path lock_id_file_;
  cluster::Machine description_;
};

}  // namespace baton::host
