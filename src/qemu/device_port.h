// How a guest reads its simulated devices: on its second serial port it says "DEVICE BLOCK", and hears
// "DEVICE BLOCK HASH". A question may go unanswered if the guest moves just then, so it must ask again.
#pragma once

#include "base/descriptor.h"
#include "qemu/devices.h"

namespace baton::qemu {

class DevicePort {
 public:
  DevicePort();

  // For QEMU to inherit.
  int far_end() const { return far_end_.get(); }

  void watch(hypervisor::Poller& poller) const { poller.watch(port_.get()); }
  void on_wake(const hypervisor::Poller& poller, Devices& devices);

 private:
  Descriptor port_;
  Descriptor far_end_;
  std::string question_;
};

}  // namespace baton::qemu
