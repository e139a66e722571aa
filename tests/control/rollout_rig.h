// A fleet with a rollout named "r", and a worker for it.
#pragma once

#include <fmt/core.h>

#include "control/state/fleet.h"
#include "control/state/keys.h"
#include "tests/control/rig.h"

namespace baton::control {

using v1::RolloutHost;
using Taken = v1::TakeRolloutHostResponse;

inline const std::string kAll = "name: 'r' all_hosts: true ";

class RolloutTest : public Rig {
 protected:
  void SetUp() override { start_controllers(2); }

  // Host i is "hi", in rack i modulo `racks`. Each has four slots.
  void add_fleet(int count, int racks, int vms_each) {
    for (int i = 0; i < count; ++i)
      add_host(fmt::format("h{}", i), {.rack = fmt::format("r{}", i % racks), .slots = 4});
    for (int i = 0; i < count; ++i) add_vms(vms_each, fmt::format("h{}", i));
    wait(1s);
  }
  void start(const std::string& limits) {
    const auto started = call(&Api::start_rollout, kAll + "limits { " + limits + " }");
    ASSERT_TRUE(started.ok()) << started.status();
    wait(2s);
  }
  v1::Rollout shown() { return call(&Api::get_rollout, named("r")).value(); }
  std::vector<RolloutHost> hosts_in(const std::string& states) {
    const auto listed = call(&Api::list_rollout_hosts, "rollout: 'r' states: [" + states + "]").value();
    return {listed.hosts().begin(), listed.hosts().end()};
  }
  Taken take(const std::string& more = "") { return call(&Api::take_rollout_host, "rollout: 'r' " + more).value(); }
  static std::string lease_of(const Taken& taken) {
    return fmt::format("rollout: 'r' host: '{}' lease: '{}' ", taken.host(), taken.lease());
  }
  absl::StatusOr<RolloutHost> report(const Taken& taken, const std::string& state = "DONE") {
    return call(&Api::report_rollout_host, lease_of(taken) + "state: " + state);
  }
  size_t stored_under(const std::string& prefix) const {
    return std::ranges::count_if(store.entries(), [&](const auto& entry) { return entry.first.starts_with(prefix); });
  }

  // By the store's cordons, and not by what the rollout says of itself.
  void note_hosts_out() {
    std::map<std::string, size_t> by_rack;
    for (const auto& [key, entry] : store.entries()) {
      cluster::CordonRecord cordon;
      if (!key.starts_with(keys::kCordon) || !cordon.ParseFromString(entry.value)) continue;
      most_out_of_a_rack = std::max(most_out_of_a_rack, ++by_rack[host(cordon.hosts(0)).spec.rack()]);
    }
    most_out = std::max(most_out, stored_under(keys::kCordon));
  }
  // Completes migrations and maintains hosts, for so many rounds or until the rollout stops running.
  void work(int rounds = 200) {
    for (int round = 0; round < rounds && shown().state() == v1::Rollout::RUNNING; ++round) {
      wait(300ms);
      note_hosts_out();
      for (const cluster::VmRecord& vm : open_attempts()) {
        complete(vm.name());
        moves[vm.name()] += record(vm.name()).owner() != vm.owner();
      }
      const Taken taken = take();
      if (taken.host().empty()) continue;
      EXPECT_TRUE(call(&Api::get_host, named(taken.host()))->safe_to_reboot());
      EXPECT_TRUE(maintained.insert(taken.host()).second);
      report(taken).value();
    }
  }

  size_t most_out = 0;
  size_t most_out_of_a_rack = 0;
  std::map<std::string, int> moves;
  Names maintained;
};

}  // namespace baton::control
