// VMs that arrive together, and that each fit in the host's memory alone.
#include <gtest/gtest.h>

#include <fstream>

#include "tests/simulated_vm/test_host.h"

namespace baton::sim::testing {
namespace {

Bytes available_memory() {
  std::ifstream meminfo("/proc/meminfo");
  std::string word;
  while (meminfo >> word && word != "MemAvailable:") continue;
  uint64_t kib = 0;
  meminfo >> kib;
  return 1_KiB * kib;
}

class Admission : public ::testing::Test, hypervisor::Hypervisor::Listener {
 protected:
  Admission() { host_.adopt(*this); }
  ~Admission() override {
    for (const VmName& vm : std::set(alive_)) end(vm);
  }

  // Its memory is all zeros, so that none of it is ever touched.
  void offer(const VmName& vm, Bytes memory) {
    vm::Command receive = command(1, "receive { spec { behaviour { zero_fraction: 1 } } }");
    receive.mutable_receive()->mutable_spec()->set_memory_bytes(memory.count());
    alive_.insert(vm);
    host_.launch(vm, "simulated");
    host_.send(vm, std::move(receive));
  }
  vm::Event answer_of(const VmName& vm) {
    world_.run_until([&] { return answers_.contains(vm); });
    return answers_.at(vm);
  }
  void end(const VmName& vm) {
    host_.kill(vm);
    world_.run_until([&] { return !alive_.contains(vm); });
  }

 private:
  void on_vm_event(const VmName& vm, const vm::Event& event) override { answers_.emplace(vm, event); }
  void on_vm_exit(const VmName& vm) override { alive_.erase(vm); }

  World world_;
  hypervisor::ProcessHypervisor host_{world_.io,
                                      {.programs = {{"simulated", BATON_VM_PROGRAM}},
                                       .host = HostName{"host"},
                                       .run_dir = world_.folder / "run",
                                       .data_dir = world_.folder / "data"}};
  std::set<VmName> alive_;
  std::map<VmName, vm::Event> answers_;
};

// Others may take or free memory meanwhile, so the line is left vague: together they ask for four times what there is.
TEST_F(Admission, RefusesThoseForWhichTheOthersLeaveNoRoomUntilTheOthersAreGone) {
  constexpr int kVms = 40;
  const Bytes each = available_memory() / 10;
  const auto vm = [](int number) { return VmName{"vm-" + std::to_string(number)}; };
  for (int i = 0; i < kVms; ++i) offer(vm(i), each);
  EXPECT_TRUE(answer_of(vm(0)).has_receiving());
  int refused = 0;
  for (int i = 0; i < kVms; ++i) {
    refused += answer_of(vm(i)).failed().find("is promised to other VMs") != std::string::npos;
  }
  EXPECT_GE(refused, 1);

  for (int i = 0; i < kVms; ++i) end(vm(i));
  offer(vm(kVms), each);
  EXPECT_TRUE(answer_of(vm(kVms)).has_receiving());
}

}  // namespace
}  // namespace baton::sim::testing
