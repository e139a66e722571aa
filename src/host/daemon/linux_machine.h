// The Machine of a real host: what Linux says of the hardware and of this boot, and the locks of the host's processes.
#pragma once

#include <atomic>

#include "host/daemon/real_guests/network_levels.h"
#include "host/ports.h"
#include "hypervisor/client/process_hypervisor.h"

namespace baton::host {

// A reboot empties the run directory, and a restored store may have no record of the host. So the data directory
// remembers the lock id too, or a later restore could bring back one by which the host's VMs cannot be found.
class KeptLockId {
 public:
  KeptLockId(const std::filesystem::path& data_dir, std::string host);
  // 0 if there is none, or it is another host's.
  uint32_t get() const { return *id_; }
  void set(uint32_t id);

 private:
  std::filesystem::path file_;
  std::string host_;
  // A write that has waited for the disk takes the latest.
  std::shared_ptr<std::atomic<uint32_t>> id_ = std::make_shared<std::atomic<uint32_t>>();
};

class LinuxMachine final : public Machine {
 public:
  // Reads proc/ and sys/ under `root`. Throws std::runtime_error if there is no boot id.
  LinuxMachine(const std::filesystem::path& root, const std::filesystem::path& run_dir, KeptLockId kept,
               hypervisor::ProcessHypervisor& hypervisor, NetworkLevels levels);

  cluster::Machine describe() const override { return description_; }
  uint32_t kept_lock_id() const override { return kept_.get(); }
  void keep_lock_id(uint32_t lock_id) override { kept_.set(lock_id); }
  void lock(uint32_t lock_id) override;
  void unlock() override { hypervisor_.locks().unlock(); }
  size_t count_other_processes(uint32_t lock_id) const override {
    return hypervisor_.locks().count_others_anywhere(lock_id, hypervisor_.vms());
  }
  bool sees_into_containers() const override { return hypervisor_.locks().is_listed(); }
  size_t count_other_processes_in_scope(uint32_t lock_id, const std::string& scope) const override {
    return hypervisor_.locks().count_others_in_scope(lock_id, hypervisor_.vms(), scope);
  }
  bool vms_are_in_scope() const override { return hypervisor_.vms_are_in_scope(); }
  bool has_vms_of_another_host(uint32_t lock_id) const override {
    return description_.lock_id() != 0 && description_.lock_id() != lock_id && !hypervisor_.vms().empty();
  }
  qemu::Levels levels() const override { return levels_.read(); }

 private:
  hypervisor::ProcessHypervisor& hypervisor_;
  const NetworkLevels levels_;
  const std::filesystem::path lock_id_file_;
  KeptLockId kept_;
  cluster::Machine description_;
};

}  // namespace baton::host
