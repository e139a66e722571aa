// Hosts with real VM processes, and a test in place of their agents.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>

#include "base/descriptor.h"
#include "hypervisor/client/process_hypervisor.h"
#include "tests/simulated_vm/history_file.h"
#include "tests/support/scratch.h"

namespace baton::sim::testing {

inline const VmName kVm{"accel-0"};
// Long enough that a loaded machine never sets off the watchdog.
inline constexpr Duration kAmpleBudget = 120s;

// What the hosts of one test share.
struct World {
  // Throws if that takes a minute.
  void run_until(const std::function<bool()>& done);
  void run_for(Duration duration);

  baton::testing::Scratch scratch;
  boost::asio::io_context io;
  const std::filesystem::path folder = scratch.path();
  const std::filesystem::path history = folder / "history.jsonl";

  // The VM's record and journal, as the store would keep them.
  uint64_t epoch = 1;
  std::vector<journal::Entry> journal;
  bool store_is_up = true;
};

vm::Command command(uint64_t attempt, const std::string& text);

// It has at most the one VM, kVm. It answers appends by itself, and keeps other events for the test.
class TestHost : hypervisor::Hypervisor::Listener {
 public:
  TestHost(World& world, const std::string& name);
  ~TestHost() override;

  hypervisor::ProcessHypervisor& hypervisor() { return *hypervisor_; }
  const hypervisor::ProcessOptions& options() const { return options_; }

  void launch();
  // Boots the VM, or else raises its epoch and recovers it. Returns once it runs.
  vm::Standing start(const v1::VmSpec& spec, bool first_boot = true);
  void crash();
  void await_exit();
  void lose_agent();
  std::vector<VmName> start_agent();

  void send(vm::Command command) { hypervisor_->send(kVm, std::move(command)); }
  // The command is in Protobuf's text format.
  void send(uint64_t attempt, const std::string& text) { send(command(attempt, text)); }
  // Removes the oldest event of that kind, waiting for one if need be.
  vm::Event await(vm::Event::KindCase kind);
  std::optional<vm::Event> take(vm::Event::KindCase kind);

  // The guest's socket. tell_guest() does not wait for the answer.
  Descriptor tell_guest(const std::string& request);
  static std::optional<std::string> try_answer(const Descriptor& client);
  std::string await_answer(const Descriptor& client);
  std::string ask_guest(const std::string& request) { return await_answer(tell_guest(request)); }
  nlohmann::json stat() { return nlohmann::json::parse(ask_guest("stat").substr(3)); }
  ::testing::AssertionResult matches_reference(const v1::VmSpec& spec);

  // The VM's process, which leads the group of its devices.
  pid_t pid() const;

 private:
  void on_vm_event(const VmName& vm, const vm::Event& event) override;
  void on_vm_exit(const VmName& vm) override;
  void on_append(const journal::Append& append);

  World& world_;
  const hypervisor::ProcessOptions options_;
  std::optional<hypervisor::ProcessHypervisor> hypervisor_;
  std::deque<vm::Event> events_;
  bool has_vm_ = false;
};

}  // namespace baton::sim::testing
