// The host's side of one of a guest's NICs: a tap on a bridge, which goes away with the VM's processes.
//
// What is sent to a guest during its pause goes to the source, and a client would wait 200 ms before it sent it again.
// So the source records those frames. The destination announces the guest as it starts it, which moves its address in
// every switch. When the source hears that, it sends the frames again, and they now reach the destination.
#pragma once

#include <string>
#include <vector>

#include "base/descriptor.h"
#include "hypervisor/ipc/poller.h"
#include "qemu/network/links.h"
#include "qemu/settings/settings.h"

namespace baton::qemu {

class Nic {
 public:
  // Throws if there is no such bridge, or the process lacks CAP_NET_ADMIN.
  Nic(const std::string& bridge, const Mac& guest);

  int tap() const { return tap_.file.get(); }
  void add_levels_to(Levels& levels) const;

  // Whether the bridge passes the tap's frames. A new port does so after a moment, or with spanning tree after half a
  // minute. A tap that has lost its bridge is put back. Throws if it is not going to forward.
  bool forwards();
  // Keeps a running guest on its bridge. This can wait for the kernel's lock on all network devices.
  void look_after();
  Time next_look() const { return look_at_; }
  // Why the guest had no network at the last look. Empty if it had.
  const std::string& trouble() const { return trouble_; }
  // On a destination, once QEMU has loaded the guest and set the tap up for it. This waits for the kernel's lock on all
  // network devices, so it must come before the grant, while the watchdog still covers the pause.
  void prepare_to_announce();
  // Just before the guest runs.
  void announce() const;

  // On a source. Without CAP_NET_RAW nothing is recorded. Opening and closing take milliseconds, so the guest should
  // run.
  void open_recorder();
  void close_recorder();
  // The guest is about to stop, so it has had every frame so far.
  void start_recording();
  // The guest is to run here again, and will take those frames from its tap.
  void stop_recording();
  void watch(hypervisor::Poller& poller) const;
  void on_wake(const hypervisor::Poller& poller);

 private:
  void control(unsigned long call, ifreq& request) const;
  void join_bridge();
  void follow_mtu();
  void take_frames();
  void send_again(std::string& frame) const;

  const std::string bridge_;
  const Mac guest_;
  Tap tap_;
  const Mac tap_address_;
  const int tap_index_;
  uint32_t tap_mtu_ = 0;
  int bridge_index_ = 0;
  int header_size_ = 0;
  // When its port was last seen to be enabled, or was made.
  Time enabled_at_{};
  Time look_at_{};
  std::string trouble_;

  Descriptor recorder_;
  bool recording_ = false;
  bool runs_elsewhere_ = false;
  // Each begins with a virtio header.
  std::vector<std::string> frames_;
  size_t recorded_bytes_ = 0;
};

}  // namespace baton::qemu
