// The machine under a simulated agent: its identifiers, and the locks that its kernel holds.
#pragma once

#include <functional>

#include "host/ports.h"

namespace baton::simulator {

struct Machine final : host::Machine {
  cluster::Machine describe() const override { return description; }
  uint32_t kept_lock_id() const override { return lock_id_on_disk; }
  void keep_lock_id(uint32_t lock_id) override { lock_id_on_disk = lock_id; }
  void lock(uint32_t lock_id) override {
    agents_lock = lock_id;
    // The run directory has it until the next boot.
    description.set_lock_id(lock_id);
  }
  void unlock() override { agents_lock.reset(); }
  size_t count_other_processes(uint32_t lock_id) const override { return count_others ? count_others(lock_id) : 0; }

  void reboot() {
    description.set_boot_id(description.boot_id() + "+");
    description.clear_lock_id();
  }
  void install(const std::string& serial) {
    lock_id_on_disk = 0;
    description.clear_lock_id();
    description.set_firmware_uuid(serial);
    description.clear_mac_addresses();
    description.add_mac_addresses(serial);
    description.set_boot_id(serial);
    description.clear_lock_files();
    description.add_lock_files("kernel");
    description.set_isolated(false);
  }

  cluster::Machine description;
  std::optional<uint32_t> agents_lock;
  uint32_t lock_id_on_disk = 0;
  // Set if the kernel has another agent, with a run directory of its own.
  std::function<size_t(uint32_t lock_id)> count_others;
};

}  // namespace baton::simulator
