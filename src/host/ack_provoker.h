// A test point, as a wrapper around two of an agent's ports. It holds each acknowledgment back until the VM has been
// told that it is on its way, so that a device can regrow just then (journal/fault-workloads.md).
//
// To the agent, the acknowledgment was merely slow. baton-host has one only with --test-points.
#pragma once

#include <deque>
#include <map>

#include "hypervisor/hypervisor.h"
#include "transport/peers.h"

namespace baton::host {

class AckProvoker final : public hypervisor::Hypervisor,
                          public transport::Peers,
                          private hypervisor::Hypervisor::Listener,
                          private transport::Peers::Listener {
 public:
  AckProvoker(Hypervisor& vms, Peers& peers) : vms_(vms), peers_(peers) {}

  std::vector<VmName> adopt(Hypervisor::Listener& listener) override;
  void launch(const VmName& vm, const std::string& backend) override { vms_.launch(vm, backend); }
  void send(const VmName& vm, vm::Command command) override { vms_.send(vm, std::move(command)); }
  void kill(const VmName& vm) override { vms_.kill(vm); }
  void write_note(const VmName& vm, const std::string& name, const std::string& bytes) override {
    vms_.write_note(vm, name, bytes);
  }
  std::string read_note(const VmName& vm, const std::string& name) const override { return vms_.read_note(vm, name); }
  void forget(const VmName& vm) override { vms_.forget(vm); }
  std::vector<VmName> checkpoints() const override { return vms_.checkpoints(); }
  hypervisor::DirtyLog& dirty_log(const VmName& vm) override { return vms_.dirty_log(vm); }

  void listen(Peers::Listener& listener) override;
  LinkId dial(const HostName& peer, const std::string& address) override { return peers_.dial(peer, address); }
  void hang_up(LinkId link) override { peers_.hang_up(link); }
  void send(LinkId link, const peer::Frame& frame) override { peers_.send(link, frame); }
  void send_twice(LinkId link, const peer::Frame& frame) override { peers_.send_twice(link, frame); }
  void send_chunk(LinkId link, transport::Channel channel, peer::Frame frame) override {
    peers_.send_chunk(link, channel, std::move(frame));
  }
  transport::Compressor* compressor(LinkId link) override { return peers_.compressor(link); }
  void send_compressed(LinkId link, transport::Channel channel, peer::Frame frame,
                       transport::Compressed payload) override {
    peers_.send_compressed(link, channel, std::move(frame), std::move(payload));
  }
  void set_options(LinkId link, const transport::ChannelOptions& options) override {
    peers_.set_options(link, options);
  }
  Bytes retransmitted(LinkId link) override { return peers_.retransmitted(link); }
  Bytes duplicated(LinkId link) override { return peers_.duplicated(link); }
  Bytes sent_by_interface() override { return peers_.sent_by_interface(); }
  void admit(LinkId link, const VmName& vm, AttemptNumber attempt) override { peers_.admit(link, vm, attempt); }
  void revoke(const VmName& vm) override { peers_.revoke(vm); }

 private:
  struct Held {
    LinkId link;
    transport::Channel channel;
    peer::Frame frame;
  };
  // The latest attempt in which a VM here was the source.
  struct Sending {
    uint64_t attempt = 0;
    uint32_t devices = 0;
    std::deque<Held> held;
  };

  void on_vm_event(const VmName& vm, const vm::Event& event) override;
  void on_vm_exit(const VmName& vm) override;
  void on_link_up(LinkId link, const HostName& peer, uint32_t version) override {
    peer_listener_->on_link_up(link, peer, version);
  }
  void on_link_down(LinkId link, const std::string& why, transport::LinkFailure failure) override {
    peer_listener_->on_link_down(link, why, failure);
  }
  void on_frame(LinkId link, transport::Channel channel, const peer::Frame& frame) override;

  Hypervisor& vms_;
  Peers& peers_;
  Hypervisor::Listener* vm_listener_ = nullptr;
  Peers::Listener* peer_listener_ = nullptr;
  std::map<VmName, Sending> sending_;
};

}  // namespace baton::host
