// A host whose VM is a real guest: the kernel of guest.cc, under baton-qemu.
#pragma once

#include "tests/simulated_vm/test_host.h"

namespace baton::qemu {

bool has_qemu_10();

// Its VM leaves as it would for a host of 0.3.0, with the guest's memory in QEMU's stream.
class QemuHost : public sim::testing::TestHost {
 public:
  QemuHost(sim::testing::World& world, const std::string& name);

  Facts facts() override;
  ::testing::AssertionResult matches_reference(const v1::VmSpec& spec) override;

  pid_t qemus_pid() const;
  // As /proc gives it.
  char vcpu_state() const;
  Bytes allocated_memory() const;
  // Changes a page in a way that QEMU cannot track.
  void write_behind_qemus_back(Bytes address) const;
  // Returns once the guest writes to one page, over and over, and to no other.
  void have_guest_write_one_page();
  // That asks by a write which QEMU does not see. This undoes it.
  void withdraw_request() const;

 private:
  std::filesystem::path memory_file() const;
  std::string console() const;
  std::filesystem::path in_proc(const std::string& name) const { return "/proc/" + std::to_string(pid()) + "/" + name; }
  // Returns once the guest has checked all of its pages again.
  void await_a_pass();

  sim::testing::World& world_;
};

// Its VM leaves with the guest's memory apart from the stream.
class PagesHost final : public QemuHost {
 public:
  using QemuHost::QemuHost;
  using QemuHost::send;

  void send(vm::Command command) override {
    if (command.has_begin_precopy()) command.mutable_begin_precopy()->set_takes_guest_pages(true);
    QemuHost::send(std::move(command));
  }
};

}  // namespace baton::qemu
