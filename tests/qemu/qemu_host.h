// A host whose VM is a real guest: the kernel of guest.cc, under baton-qemu.
#pragma once

#include "tests/simulated_vm/test_host.h"

namespace baton::qemu {

bool has_qemu_10();

class QemuHost final : public sim::testing::TestHost {
 public:
  QemuHost(sim::testing::World& world, const std::string& name);

  Facts facts() override;
  ::testing::AssertionResult matches_reference(const v1::VmSpec& spec) override;

  pid_t qemus_pid() const;
  // As /proc gives it.
  char vcpu_state() const;
  // Changes a page of a guest that has compare_memory, in a way that QEMU cannot track.
  void write_behind_qemus_back(Bytes address) const;

 private:
  std::string console() const;
  std::filesystem::path in_proc(const std::string& name) const { return "/proc/" + std::to_string(pid()) + "/" + name; }
  // Returns once the guest has checked all of its pages again.
  void await_a_pass();

  sim::testing::World& world_;
};

}  // namespace baton::qemu
