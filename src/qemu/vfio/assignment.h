// The devices that one guest has. Its own process chooses and holds them, so they stay its own while agents come and
// go.
#pragma once

#include "base/ids.h"
#include "baton/v1/qemu.pb.h"
#include "qemu/vfio/device.h"

namespace baton::qemu::vfio {

struct Host {
  std::vector<Device> devices;
  std::filesystem::path run_dir;
  // It keeps which guest last had each device. That is only a preference, so this disk may fail or hang.
  std::filesystem::path data_dir;
  Kernel kernel;
};

class Assignment {
 public:
  struct Slot {
    Device device;
    GroupLock lock;
    // Names the group's node without opening it.
    Descriptor node;
  };

  // A guest gets the devices that it last had on this host, in the same slots, if they are free; and those that another
  // guest last had only if there are no others. Throws, and holds none, if too few are free.
  Assignment(const VmName& vm, const v1::QemuSettings& settings, const Host& host);

  // In the order of the spec.
  const std::vector<Slot>& slots() const { return slots_; }
  // Names /dev/vfio/vfio. Empty if there are no slots.
  const Descriptor& container() const { return container_; }

 private:
  std::vector<Slot> slots_;
  Descriptor container_;
};

}  // namespace baton::qemu::vfio
