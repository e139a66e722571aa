// Hosts with real VM processes, and a test in place of their agents.
#pragma once

#include "base/descriptor.h"
#include "hypervisor/client/process_hypervisor.h"
#include "tests/hypervisor/contract/driven_host.h"
#include "tests/simulated_vm/history_file.h"
#include "tests/support/scratch.h"

namespace baton::sim::testing {

using contract::command;
using contract::kAmpleBudget;
using contract::kVm;

class World final : public contract::World {
 public:
  World();

  Time now() const override { return Time::clock::now(); }
  // While it is not, every call that a VM makes fails.
  void set_storage_up(bool up) const;
  // A part of the journal that was begun under that claim.
  std::filesystem::path journal_file(uint64_t claim, uint64_t part = 1) const;

  baton::testing::Scratch scratch;
  boost::asio::io_context io;
  const std::filesystem::path folder = scratch.path();
  const std::filesystem::path history = folder / "history.jsonl";
  const std::filesystem::path storage_dir = folder / "storage";

 private:
  void keep_claim(uint64_t number, const std::string& arrival) override;
  void run_one() override;
};

class TestHost : public contract::DrivenHost {
 public:
  using Programs = decltype(hypervisor::ProcessOptions::programs);
  using Flags = decltype(hypervisor::ProcessOptions::flags);

  TestHost(World& world, const std::string& name, Programs programs = {{"simulated", BATON_VM_PROGRAM}},
           Flags flags = {});
  ~TestHost() override;

  hypervisor::ProcessHypervisor& hypervisor() override { return *hypervisor_; }
  const hypervisor::ProcessOptions& options() const { return options_; }

  Facts facts() override;
  size_t count_runs() const override { return count_events("run"); }
  size_t count_switchovers() const override { return count_events("switchover"); }
  ::testing::AssertionResult matches_reference(const v1::VmSpec& spec) override;
  void land(DrivenHost& from, const peer::Chunk& chunk, std::optional<size_t> corrupt_at) override;

  // The guest's socket. tell_guest() does not wait for the answer.
  Descriptor tell_guest(const std::string& request);
  static std::optional<std::string> try_answer(const Descriptor& client);
  std::string await_answer(const Descriptor& client);
  std::string ask_guest(const std::string& request) { return await_answer(tell_guest(request)); }
  nlohmann::json stat() { return nlohmann::json::parse(ask_guest("stat").substr(3)); }

  // The VM's process, which leads the group of its devices.
  pid_t pid() const;

 protected:
  size_t count_events(const std::string& kind) const;

 private:
  void on_agent_starting() override { hypervisor_.emplace(world_.io, options_); }
  void on_agent_lost() override;

  World& world_;
  const hypervisor::ProcessOptions options_;
  std::optional<hypervisor::ProcessHypervisor> hypervisor_;
};

}  // namespace baton::sim::testing
