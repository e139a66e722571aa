// A transfer whose link breaks or goes dark before the pause.
#include <gtest/gtest.h>

#include "tests/simulator/scenarios/stage.h"
#include "tests/support/text_format.h"

namespace baton::simulator {
namespace {

constexpr Bytes kMemory = 60_MiB;
constexpr Bytes kDeviceState = 40_MiB;
// What the two take on the link.
constexpr Duration kTransfer = 10s;

Scenario one_long_transfer(size_t hosts, v1::Protocol destinations = v1::PROTOCOL_REUSABLE) {
  Scenario scenario{.fleet = {.controllers = 1}};
  scenario.fleet.hosts.resize(hosts, {.link = Rate::of(10_MiB, 1s), .protocol = destinations});
  scenario.fleet.hosts[0].protocol = v1::PROTOCOL_REUSABLE;
  scenario.settings.set_deadline_ms(90'000);
  v1::DeviceGroup& devices = *scenario.add_vm(host_name(0), kMemory).spec.add_devices();
  devices = parse<v1::DeviceGroup>(R"(count: 1 model: "a1" behaviour { load_ms: 50 })");
  devices.set_initial_bytes(kDeviceState.count());
  return scenario;
}

class Outage {
 public:
  explicit Outage(Scenario scenario) : stage_(std::move(scenario), /*seed=*/1), began_(world().now()) {
    stage_.people.migrate(vm_name(0));
    world().run_until([this] { return !world().records.migrations.empty(); }, 1s);
  }

  World& world() { return stage_.world; }
  const v1::Migration& migration() { return world().records.migrations.begin()->second; }
  Host& source() { return world().hosts[0]; }
  Host& destination() { return world().host(HostName{migration().destination()}); }

  // Between the source and its present destination.
  void cut_for(Duration time) {
    Node& near = source().node();
    Node& far = destination().node();
    const size_t fault = world().faults.begin(source().name(), world().now());
    world().network.cut(near, far);
    world().network.cut(far, near);
    world().after(time, [this, &near, &far, fault] {
      world().network.heal(near, far);
      world().network.heal(far, near);
      world().faults.end(fault, world().now());
    });
  }

  // Returns how long the whole migration took.
  Duration complete() {
    stage_.run_until_migrations_finish(90s);
    stage_.expect_completed(1);
    return world().now() - began_;
  }

 private:
  Stage stage_;
  Time began_;
};

TEST(Resume, LosesLittleMoreThanTheOutageWhateverItsLength) {
  const Duration undisturbed = Outage(one_long_transfer(2)).complete();
  for (const Duration dark : {900ms, 1500ms, 3100ms, 7000ms, 20'000ms}) {
    SCOPED_TRACE(to_string(dark));
    Outage outage(one_long_transfer(2));
    outage.world().run_for(2s);
    outage.cut_for(dark);
    EXPECT_LT(outage.complete(), undisturbed + dark + 500ms);
    EXPECT_EQ(outage.migration().attempts(), 1);
    EXPECT_LT(Bytes{outage.migration().tally().sent_bytes()}, kMemory + kDeviceState + 1_MiB);
  }
}

TEST(Resume, SurvivesManyResets) {
  Outage outage(one_long_transfer(3));
  for (int reset = 0; reset < 12; ++reset) {
    outage.world().run_for(700ms);
    (reset % 2 == 0 ? outage.source() : outage.destination()).reset_links();
  }
  outage.complete();
  EXPECT_EQ(outage.migration().attempts(), 1);
}

TEST(Resume, WaitsForADestinationThatHoldsMuch) {
  Outage outage(one_long_transfer(3));
  outage.world().run_for(8s);
  outage.cut_for(6s);
  outage.complete();
  EXPECT_EQ(outage.migration().attempts(), 1);
}

TEST(Resume, GoesElsewhereWhenTheDestinationHoldsLittle) {
  Outage outage(one_long_transfer(3));
  outage.world().run_for(1s);
  outage.cut_for(60s);
  EXPECT_LT(outage.complete(), kTransfer + 7s);
  EXPECT_EQ(outage.migration().attempts(), 2);
}

TEST(Resume, DoesNotWaitForADestinationWhoseAgentIsGone) {
  Outage outage(one_long_transfer(3));
  outage.world().run_for(8s);
  outage.world().faults.begin(outage.destination().name());
  outage.destination().stop_agent();
  outage.world().run_for(1s);
  EXPECT_EQ(outage.migration().attempts(), 2);
}

TEST(Resume, StartsAgainWithALegacyPeer) {
  Outage outage(one_long_transfer(2, v1::PROTOCOL_LEGACY));
  outage.world().run_for(2s);
  outage.cut_for(4s);
  outage.complete();
  EXPECT_EQ(outage.migration().attempts(), 2);
}

}  // namespace
}  // namespace baton::simulator
