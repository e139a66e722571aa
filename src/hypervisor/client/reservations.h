// The memory that a host has promised to VMs that are booting or arriving, and that they have yet to touch.
// The kernel still counts it as available, so each new VM is told to leave it alone.
#pragma once

#include <memory>
#include <unordered_map>

#include "base/ids.h"
#include "baton/vm.pb.h"
#include "hypervisor/ipc/memory_file.h"

namespace baton::hypervisor {

// Whatever it is unsure of counts as untouched.
class Reservations {
 public:
  void add(const VmName& vm, const v1::VmSpec& spec);
  // The file into which the VM's memory lands.
  void watch(const VmName& vm, std::weak_ptr<const MemoryFile> memory);
  // A reservation ends when its VM runs, or fails to.
  void on_event(const VmName& vm, const vm::Event& event);
  void remove(const VmName& vm) { reservations_.erase(vm); }

  Bytes untouched(Time now);

 private:
  struct Device {
    Bytes size;
    Bytes taken;
  };
  struct Reservation {
    Bytes memory;
    Bytes memory_touched;
    std::weak_ptr<const MemoryFile> file;
    Time measured_at = Time::min();
    std::vector<Device> devices;
    Bytes devices_untouched;
  };

  std::unordered_map<VmName, Reservation> reservations_;
};

}  // namespace baton::hypervisor
