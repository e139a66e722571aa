// The host's side of one of a guest's NICs: a tap on a bridge, which goes away with the VM's processes.
//
// What is sent to a guest during its pause goes to the source, and a client would wait 200 ms before it sent it again.
// So the source records those frames. The destination announces the guest as it starts it, which moves its address in
// every switch. When the source hears that, it sends the frames again, and they now reach the destination. It
// sends them through the tap, as the guest would, so they stay in the guest's VLANs.
#pragma once

#include <future>
#include <memory>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "hypervisor/ipc/poller.h"
#include "qemu/network/bridge_port.h"
#include "qemu/settings/settings.h"

namespace baton::qemu {

class Nic {
 public:
  // Throws if there is no such bridge, it cannot keep the NIC in its VLANs, or the process lacks CAP_NET_ADMIN.
  Nic(const v1::QemuNic& settings, const Mac& guest);

  // The first queue, which is never detached.
  int tap() const { return tap_->queues.front().get(); }
  const std::vector<Descriptor>& queues() const { return tap_->queues; }
  // One for each queue, or none.
  const std::vector<Descriptor>& vhost() const { return vhost_; }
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
  // Once the guest runs here again, after another host may have announced it. This too waits for that lock.
  void announce_again();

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
  void follow_mtu();
  void send_announcements() const;
  void take_frames();
  void send_frames_again();
  void send(std::string frame) const;

  const v1::QemuNic settings_;
  const Mac guest_;
  const Mac tap_address_;
  // It stays in place when the NIC is moved, for the port's sake.
  std::unique_ptr<const Tap> tap_;
  std::unique_ptr<BridgePort> port_;
  std::vector<Descriptor> vhost_;
  uint32_t tap_mtu_ = 0;
  int header_size_ = 0;
  std::future<int> next_header_size_;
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
