// The kernel's driver of one VFIO function, as far as migration goes. Tests have a driver of their own.
#pragma once

#include <memory>
#include <span>

#include "base/descriptor.h"
#include "baton/v1/qemu.pb.h"
#include "qemu/vfio/uapi.h"

namespace baton::qemu::vfio {

// Each call may take any time, and throws std::system_error if the driver refuses.
class Driver {
 public:
  virtual ~Driver() = default;

  virtual const v1::VfioMigration& abilities() const = 0;
  virtual State state() = 0;
  // It opens and closes the device's stream as the states require. If it fails, the device may be in any state.
  virtual void set_state(State state) = 0;
  // What stop-copy would have to read, were it to begin now.
  virtual uint64_t stop_copy_size() = 0;
  // It reports each regrowth only once.
  virtual PrecopyInfo precopy_info() = 0;
  // 0 if there is nothing for now; or, in stop-copy, if the stream has ended.
  virtual size_t read(std::span<std::byte> into) = 0;
  // Returns once the device has loaded them.
  virtual void write(std::span<const std::byte> bytes) = 0;
};

std::unique_ptr<Driver> kernel_driver(Descriptor function, bool mediated);

}  // namespace baton::qemu::vfio
