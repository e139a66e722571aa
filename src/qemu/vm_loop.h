// baton-qemu's one thread: the handover's backend, and the loop that sleeps until something is due.
#pragma once

#include <optional>

#include "hypervisor/handover/handover.h"
#include "hypervisor/ipc/agent_link.h"
#include "qemu/claims/claim_watch.h"
#include "qemu/claims/mark_raiser.h"
#include "qemu/device_port.h"
#include "qemu/receiver.h"
#include "qemu/sender.h"
#include "qemu/vfio/live/receiver.h"
#include "qemu/vfio/live/sender.h"
#include "qemu/whole_vm.h"

namespace baton::qemu {

class VmLoop final : private handover::Backend {
 public:
  VmLoop(const hypervisor::VmArguments& arguments, hypervisor::AgentLink& agent, Devices::Factory make_devices)
      : arguments_(arguments), agent_(agent), make_devices_(std::move(make_devices)) {}

  // Returns the exit status, once its agent has been told why it cannot go on.
  int run();

 private:
  Time now() const override { return Time::clock::now(); }
  void tell_agent(vm::Event event) override;
  std::string boot(const vm::Start& start, Bytes promised) override;
  handover::Receiver& receive(uint64_t attempt, const vm::Receive& receive, Bytes promised) override;
  void arrive(uint64_t attempt) override;
  bool starting() const override;
  handover::Sender& sender() override;
  const v1::VmSpec& spec() const override { return machine_->spec(); }
  void on_power_button(bool pressed) override;

  void serve();
  void sleep();
  void set_priority();
  bool serve_agent();
  void follow_claim();
  void ping_qemu(const vm::Command& ping);
  void inspect();
  void answer_inspection();
  void tell_mark();
  void answer_console();
  void make_machine(const v1::VmSpec& spec, uint64_t epoch, Bytes promised, bool incoming);
  void make_senders();
  bool has_vfio_streams() { return !devices_ && stream_number(shared()) > 0; }
  void tell_loading(std::optional<vm::Loading> loading);
  const hypervisor::SharedLayout& shared() { return devices_ ? devices_->shared() : *own_window_; }
  bool may_have_a_grant_coming() const { return receiver_ && receiver_->finished(); }
  void tell_never_ran();
  void tell_powered_off();
  void tell_until_killed(const vm::Event& event);
  bool await_agent();

  const hypervisor::VmArguments& arguments_;
  hypervisor::AgentLink& agent_;
  const Devices::Factory make_devices_;
  hypervisor::Poller poller_;

  // Those two if the guest has simulated devices, and otherwise this.
  std::unique_ptr<Devices> devices_;
  std::unique_ptr<DevicePort> device_port_;
  std::unique_ptr<hypervisor::SharedLayout> own_window_;

  std::unique_ptr<Machine> machine_;
  std::unique_ptr<Receiver> receiver_;
  std::unique_ptr<Sender> sender_;
  // Only if the guest has VFIO devices with streams.
  std::unique_ptr<vfio::Receiver> vfio_receiver_;
  std::unique_ptr<vfio::Sender> vfio_sender_;
  std::unique_ptr<WholeReceiver> whole_receiver_;
  std::unique_ptr<WholeSender> whole_sender_;
  std::optional<NameCheck> inspection_;
  std::optional<NameCheck::Result> inspected_images_;
  std::string cache_trouble_;
  std::optional<MarkRaiser> mark_;
  handover::Handover handover_{*this};
  ClaimWatch claim_watch_{arguments_.image_dir.parent_path(), arguments_.vm};
  // Until then, a guest that switches itself off is taken to obey its power button.
  Time may_obey_until_{};
  bool in_pause_ = false;
  bool asking_about_caches_ = false;
  bool pinging_qemu_ = false;
  Time release_window_at_ = kNever;
};

}  // namespace baton::qemu
