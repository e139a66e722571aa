// A pause on a path that has lately lost packets: spare channels, and the destination's hold on its other sources.
#include <gtest/gtest.h>

#include "tests/simulator/scenarios/stage.h"

namespace baton::simulator {
namespace {

constexpr Bytes kMemory = 60_MiB;
const Rate kLink = Rate::of(20_MiB, 1s);

// vm-0 is on host-0. host-2 has vm-1, which takes much longer to move.
Scenario one_pause() {
  Scenario scenario{.fleet = {.hosts = {3, {.link = kLink}}}};
  scenario.settings.set_deadline_ms(90'000);
  scenario.settings.set_pause_budget_ms(300);
  v1::DeviceGroup& device = *scenario.add_vm(host_name(0), kMemory).spec.add_devices();
  device.set_count(1);
  device.set_model("a1");
  device.set_final_bytes((128_KiB).count());
  scenario.add_vm(host_name(2), 300_MiB);
  return scenario;
}

class LossyPause : public testing::Test, public Witness {
 protected:
  World& world() { return stage_->world; }

  // The losses end just before the pause, so that only the test decides what happens to it.
  void begin(Scenario scenario, double loss) {
    stage_.emplace(std::move(scenario), /*seed=*/1);
    world().witnesses.add(*this);
    world().faults.begin(world().hosts[0].name());
    world().hosts[0].node().loss = loss;
    sent_.clear();
    stage_->people.migrate(vm_name(0), host_name(1));
  }

  // Of vm-0.
  v1::Migration complete(size_t migrations = 1) {
    world().run_for(1s);
    stage_->run_until_migrations_finish(90s);
    stage_->expect_completed(migrations);
    for (const auto& [name, migration] : world().records.migrations) {
      if (vm_name(0).is(migration.vm())) return migration;
    }
    return {};
  }

  // The stall is longer than the budget. Returns how many attempts it took.
  uint32_t migrate_through_a_stall(Scenario scenario) {
    begin(std::move(scenario), /*loss=*/0.02);
    in_first_pause_ = [this] { world().hosts[0].stall_channel(1, 400ms); };
    return complete().attempts();
  }

  // What host-2 sends to the same destination while vm-0 is paused, and its device takes its time to stop.
  Bytes sent_beside_the_pause(double loss) {
    Scenario scenario = one_pause();
    scenario.vms[0].spec.mutable_devices(0)->set_stop_ms(50);
    begin(scenario, loss);
    stage_->people.migrate(vm_name(1), host_name(1));
    Bytes before;
    Bytes sent;
    in_first_pause_ = [&] {
      world().after(10ms, [&] { before = sent_[vm_name(1)]; });
      world().after(40ms, [&] { sent = sent_[vm_name(1)] - before; });
    };
    EXPECT_EQ(complete(2).attempts(), 1);
    return sent;
  }

 private:
  void on_stop(const Place& /*place*/, const model::Snapshot& /*state*/, AttemptNumber /*attempt*/) override {
    if (in_first_pause_) std::exchange(in_first_pause_, nullptr)();
  }
  void on_state_sent(const Place& place, Bytes bytes) override {
    sent_[place.vm] += bytes;
    if (sent_[vm_name(0)] > kMemory - 4_MiB) world().hosts[0].node().loss = 0;
  }

  std::optional<Stage> stage_;
  std::function<void()> in_first_pause_;
  std::map<VmName, Bytes> sent_;
};

TEST_F(LossyPause, SurvivesAStalledChannelOnlyThanksToASpare) {
  Scenario scenario = one_pause();
  EXPECT_EQ(migrate_through_a_stall(scenario), 1);
  world().run_for(1s);
  EXPECT_TRUE(world().log.coverage().contains("chunk/copy came after the revoke"));

  scenario.fleet.tuning.channels = 1;
  EXPECT_EQ(migrate_through_a_stall(scenario), 2);
}

// PeerLinks reports a numbered chunk on such a link as a violation.
TEST_F(LossyPause, NumbersAndRepeatsNothingForALegacyPeer) {
  Scenario scenario = one_pause();
  scenario.fleet.hosts[1].protocol = v1::PROTOCOL_LEGACY;
  EXPECT_EQ(migrate_through_a_stall(scenario), 2);
}

TEST_F(LossyPause, HoldsTheDestinationsOtherSourceBackOnlyIfPacketsWereLost) {
  EXPECT_EQ(sent_beside_the_pause(/*loss=*/0.02), Bytes{});
  EXPECT_GT(sent_beside_the_pause(/*loss=*/0), Bytes{});
}

}  // namespace
}  // namespace baton::simulator
