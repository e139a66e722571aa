// The descriptors of a guest's VFIO devices, which the shim passes on as QEMU opens them.
#pragma once

#include "baton/v1/spec.pb.h"
#include "hypervisor/ipc/channel.h"
#include "qemu/process/launch.h"
#include "qemu/vfio/assignment.h"
#include "qemu/vfio/driver.h"

namespace baton::qemu::vfio {

class Loan {
 public:
  // Throws std::system_error.
  Loan(const v1::VmSpec& spec, const Assignment& assignment);

  // If not, QEMU must be started with their migration off, and so refuses it by itself.
  bool is_wanted() const { return channel_.has_value(); }
  void add_to(CommandLine& command) const;
  // Call it once QEMU has built its machine, and before the guest has run. Returns none if the guest cannot move.
  std::vector<std::unique_ptr<Driver>> take();
  // Why it cannot. Empty if it can.
  const std::string& refusal() const { return refusal_; }

 private:
  const Assignment& assignment_;
  std::optional<hypervisor::Channel> channel_;
  Descriptor far_end_;
  std::string refusal_;
};

}  // namespace baton::qemu::vfio
