// A host with any kind of VM process, and a test in place of its agent.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <optional>

#include "hypervisor/hypervisor.h"

namespace baton::contract {

inline const VmName kVm{"accel-0"};
// Long enough that a loaded machine never sets off the watchdog.
inline constexpr Duration kAmpleBudget = 120s;

// What the hosts of one test share. Time passes only in run_until() and run_for().
class World {
 public:
  virtual ~World() = default;
  virtual Time now() const = 0;

  // Throws if that takes a minute.
  void run_until(const std::function<bool()>& done);
  void run_for(Duration duration);

  // The VM's record and journal, as the store would keep them.
  uint64_t epoch = 1;
  std::vector<journal::Entry> journal;
  bool store_is_up = true;

 private:
  // Lets one thing happen, or a millisecond pass.
  virtual void run_one() = 0;
};

vm::Command command(uint64_t attempt, const std::string& text);

// It has at most the one VM, kVm. It answers appends by itself, and keeps other events for the test.
class DrivenHost : hypervisor::Hypervisor::Listener {
 public:
  // What the VM is doing, as seen by some other way than its events.
  struct Facts {
    bool running = false;
    // Absent if there is no such way.
    std::optional<bool> tracking;
    uint32_t throttle_percent = 0;
  };

  explicit DrivenHost(World& world) : world_(world) {}

  virtual hypervisor::Hypervisor& hypervisor() = 0;
  virtual Facts facts() = 0;
  // How often a guest has begun to run on this host; and entered stop-copy.
  virtual size_t count_runs() const = 0;
  virtual size_t count_switchovers() const = 0;
  // Whether the VM's state is that of one which never moved.
  virtual ::testing::AssertionResult matches_reference(const v1::VmSpec& spec) = 0;
  // Lands a chunk from a host of the same kind, perhaps with a bit flipped that many bytes in.
  virtual void land(DrivenHost& from, const peer::Chunk& chunk, std::optional<size_t> corrupt_at) = 0;

  void launch(const std::string& backend = "simulated");
  // Boots the VM, or else raises its epoch and recovers it. Returns once it runs.
  vm::Standing start(const v1::VmSpec& spec, bool first_boot = true);
  void crash();
  void await_exit();
  void lose_agent();
  std::vector<VmName> start_agent();

  virtual void send(vm::Command command) { hypervisor().send(kVm, std::move(command)); }
  // The command is in Protobuf's text format.
  void send(uint64_t attempt, const std::string& text) { send(command(attempt, text)); }
  // Removes the oldest event of that kind, waiting for one if need be.
  vm::Event await(vm::Event::KindCase kind);
  std::optional<vm::Event> take(vm::Event::KindCase kind);

 private:
  virtual void on_agent_starting() {}
  virtual void on_agent_lost() = 0;

  void on_vm_event(const VmName& vm, const vm::Event& event) override;
  void on_vm_exit(const VmName& vm) override;
  void on_append(const journal::Append& append);

  World& world_;
  std::deque<vm::Event> events_;
  bool has_vm_ = false;
};

}  // namespace baton::contract
