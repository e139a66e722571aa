// The machine under a simulated agent: its identifiers, and the locks that its kernel holds.
#pragma once

#include <functional>

#include "host/ports.h"

namespace baton::simulator {

struct Machine final : host::Machine {
  cluster::Machine describe() const override { return description; }
  void lock(uint32_t lock_id) override { agents_lock = lock_id; }
  void unlock() override { agents_lock.reset(); }
  size_t count_other_processes(uint32_t lock_id) const override { return count_others ? count_others(lock_id) : 0; }

  void reboot() { description.set_boot_id(description.boot_id() + "+"); }
  void install(const std::string& serial) {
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
  // Set if the kernel has another agent, with a run directory of its own.
  std::function<size_t(uint32_t lock_id)> count_others;
};

}  // namespace baton::simulator
