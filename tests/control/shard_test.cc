// Several controllers: who serves which host, and what happens when one of them, or the store, fails.
#include <fmt/core.h>

#include "control/hosts/sessions.h"
#include "control/state/keys.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

class ShardTest : public Rig {
 protected:
  void SetUp() override {
    start_controllers(3);
    for (int i = 0; i < 24; ++i) add_host(fmt::format("h{}", i), {.rack = fmt::format("r{}", i / 2)});
    add_vms(4, "h0");
    wait(7s);
    store.on_write = [this](const std::string& key, const store::Entry*) {
      host_writes_ += key.starts_with(keys::kHost);
    };
  }

  // Fails the test unless each rack's hosts are all attached to one controller.
  std::set<std::string> controllers_in_use() {
    std::map<std::string, std::set<std::string>> by_rack;
    std::set<std::string> all;
    for (const auto& [name, host] : hosts) {
      EXPECT_TRUE(host.attached) << name;
      if (host.attached) by_rack[host.spec.rack()].insert(*all.insert(host.node->name).first);
    }
    for (const auto& [rack, controllers] : by_rack) EXPECT_EQ(controllers.size(), 1) << rack;
    return all;
  }

  // A host's record changes when it is called unreachable.
  int host_writes_ = 0;
};

TEST_F(ShardTest, ADeadControllersRacksAreTakenOverAndGivenBackWhenItReturns) {
  EXPECT_EQ(controllers_in_use().size(), 3);
  nodes.back().kill();
  wait(1s);
  for (const auto& [name, host] : hosts) EXPECT_TRUE(host.attached) << name;
  wait(20s);
  EXPECT_EQ(controllers_in_use().size(), 2);
  start_controller({.name = "c2"});
  wait(5s);
  EXPECT_EQ(controllers_in_use().size(), 3);
  EXPECT_EQ(host_writes_, 0);
}

TEST_F(ShardTest, AHostThatCallsDuringATakeoverIsServedWhereItCallsAndSentHomeAfterwards) {
  PuppetHost& caller = host("h0");
  Node& home = *caller.node;
  other_than(home).kill();
  Node& other = other_than(home);
  wait(2s);
  caller.on_lost();
  caller.call(other);
  wait(500ms);
  EXPECT_TRUE(caller.attached);
  EXPECT_EQ(caller.node, &other);
  wait(5s);
  EXPECT_EQ(caller.node, &home);
  EXPECT_EQ(host_writes_, 0);
}

TEST_F(ShardTest, InALargeFleetARestartedControllerServesWhoeverCallsAndSendsThemHomeAfterwards) {
  for (int i = 0; i < 2000; ++i) add_host(fmt::format("more{}", i));
  PuppetHost& caller = host("h0");
  Node& home = *caller.node;
  const std::string name = other_than(home).name;
  other_than(home).kill();
  Node& restarted = start_controller({.name = name});
  wait(2s);
  caller.on_lost();
  caller.call(restarted);
  wait(500ms);
  EXPECT_TRUE(caller.attached);
  EXPECT_EQ(caller.node, &restarted);
  wait(5s);
  EXPECT_EQ(caller.node, &home);
}

TEST(Pulse, EveryHostCallsAnotherControllerWithinSixSecondsOfItsOwnFallingSilent) {
  for (const size_t hosts : {1, 1000, 10'000, 25'000, 40'000, 400'000}) {
    for (const bool busy : {false, true}) {
      const Pulse pulse = Pulse::for_fleet(hosts, busy);
      EXPECT_LE(pulse.silence + std::max(pulse.spread - pulse.heartbeat, Duration{}), 6s) << hosts;
      EXPECT_GE(pulse.silence - pulse.heartbeat, 1500ms) << hosts;
    }
  }
}

TEST_F(Rig, ControllersThatStartTogetherElectAPlannerOnce) {
  int elections = 0;
  store.on_write = [&](const std::string& key, const store::Entry*) { elections += key == keys::kPlanner; };
  start_controllers(4);
  EXPECT_EQ(elections, 1);
}

TEST_F(Rig, AFullControllerLeavesTheRestOfItsRackToAnother) {
  start_controller({.most_hosts = 3});
  start_controller({.most_hosts = 3});
  wait(2s);
  for (int i = 0; i < 6; ++i) add_host(fmt::format("h{}", i));
  wait(30s);
  for (Node& node : nodes) EXPECT_EQ(node.controller.stats().sessions, 3);
  EXPECT_EQ(asked->controller.stats().unreachable_hosts, 0);
}

TEST_F(Rig, StandbyStreamsTakeOnlyTheDescriptorsThatAttachedHostsLeave) {
  Node& node = start_controller({.most_hosts = 20});
  for (int i = 0; i < 10; ++i) add_host(fmt::format("h{}", i));
  PuppetHost bystander{*this, {}};
  bystander.go_silent();
  const auto stand_by = [&](const std::string& host) {
    const SessionId id{sessions.size() + 1};
    sessions[id] = &bystander;
    node.controller.on_host_message(id, parse<cluster::HostMessage>(fmt::format("standby {{ host: '{}' }}", host)));
    return node.controller.stats().standby_streams;
  };
  EXPECT_EQ(stand_by("unknown"), 0);
  EXPECT_EQ(stand_by("h0"), 1);
  EXPECT_EQ(stand_by("h0"), 1);
  for (int i = 1; i < 10; ++i) stand_by(fmt::format("h{}", i));
  EXPECT_EQ(node.controller.stats().standby_streams, 7);

  for (int i = 10; i < 20; ++i) add_host(fmt::format("h{}", i));
  wait(1s);
  EXPECT_EQ(node.controller.stats().sessions, 20);
  EXPECT_EQ(node.controller.stats().standby_streams, 0);
}

TEST_F(Rig, NoHostIsCalledUnreachableWhileTheCrowdThatItLeftWithIsStillReturning) {
  start_controller();
  for (int i = 0; i < 200; ++i) add_host(fmt::format("h{:03}", i));
  wait(7s);
  for (auto& [name, host] : hosts) host.go_silent();
  wait(3s);
  for (auto host = hosts.begin(); host != std::prev(hosts.end(), 20); ++host) {
    host->second.restart();
    wait(50ms);
    ASSERT_EQ(asked->controller.stats().unreachable_hosts, 0);
  }
  wait(5s);
  EXPECT_EQ(asked->controller.stats().unreachable_hosts, 20);
}

TEST_F(Rig, AHostThatLostItsPlaceInACrowdOfNewOnesHasTimeToCallAgainAfterIt) {
  start_controller();
  add_host("early");
  wait(7s);
  hosts.at("early").go_silent();
  v1::HostSpec spec = hosts.at("early").spec;
  for (int i = 0; i < 600; ++i) {
    spec.set_name(fmt::format("h{:03}", i));
    hosts.try_emplace(spec.name(), *this, spec);
    wait(10ms);
  }
  wait(1s);
  EXPECT_EQ(asked->controller.stats().unreachable_hosts, 0);
  wait(3s);
  EXPECT_EQ(asked->controller.stats().unreachable_hosts, 1);
}

// Its successor on a rebooted machine is taken for a clone until then.
TEST_F(Rig, AnAgentThatDiedWhileItsHelloWaitedForTheStoreIsGivenUpAsSoonAsAnyOther) {
  start_controller();
  add_host("a").restart();
  store.weather.latency = 250ms;
  while (!host("a").node) wait(1ms);
  host("a").go_silent();
  wait(1s);
  ASSERT_EQ(asked->controller.stats().sessions, 0);
  wait(1s);
  ASSERT_EQ(asked->controller.stats().sessions, 1);
  wait(600ms);
  EXPECT_EQ(asked->controller.stats().sessions, 0);
}

TEST_F(ShardTest, AnotherControllerCarriesOnADeadPlannersDrain) {
  const std::string name = start_drain("selector { hosts: 'h0' } limits { parallel: 1 }");
  asked = &other_than(planner());
  planner().kill();
  wait(3s);
  complete_all();
  EXPECT_EQ(drain(name).state(), v1::Drain::FINISHED);
  EXPECT_EQ(drain(name).vms_moved(), 4);
}

TEST_F(ShardTest, APlannerThatWakesFromAPauseDoesNoHarm) {
  Node& sleeper = planner();
  asked = &other_than(sleeper);
  const std::string name = migrate("h0-vm0");
  sleeper.pause();
  start_drain("selector { hosts: 'h0' } limits { parallel: 1 }");
  wait(20s);
  EXPECT_EQ(open_attempts().size(), 2);
  sleeper.resume();
  wait(20s);
  EXPECT_FALSE(sleeper.controller.stats().planner);
  EXPECT_EQ(open_attempts().size(), 2);
  EXPECT_EQ(migration(name).attempts(), 1);
  EXPECT_EQ(controllers_in_use().size(), 3);
  EXPECT_EQ(host_writes_, 0);
}

TEST_F(ShardTest, AnOutageOfTheStoreIsOnlyADelay) {
  const std::string name = migrate("h0-vm0");
  const Node* const before = &planner();
  store.set_down(true);
  wait(20s);
  EXPECT_THAT(call(&Api::get_migration, named(name)), Fails(absl::StatusCode::kUnavailable));
  EXPECT_THAT(call(&Api::start_migration, "vm: 'h0-vm1'"), Fails(absl::StatusCode::kUnavailable));
  store.set_down(false);
  wait(20s);
  EXPECT_EQ(migration(name).state(), v1::Migration::RUNNING);
  complete("h0-vm0");
  EXPECT_EQ(migration(name).attempts(), 1);
  EXPECT_EQ(&planner(), before);
  EXPECT_EQ(host_writes_, 0);
}

TEST_F(ShardTest, AControllerThatCannotReachTheStoreSendsItsHostsAwayAndServesNothingStale) {
  Node& alone = nodes.front();
  asked = &other_than(alone);
  alone.store->set_cut_off(true);
  wait(5s);
  EXPECT_FALSE(controllers_in_use().contains(alone.name));
  const std::string name = migrate("h0-vm0");
  asked = &alone;
  EXPECT_THAT(call(&Api::get_migration, named(name)), Fails(absl::StatusCode::kUnavailable));
  EXPECT_EQ(host_writes_, 0);
}

TEST_F(ShardTest, AClientReadsItsOwnWritesThroughAControllerThatLags) {
  store.weather.lagging = 0.5;
  store.weather.lag = 1s;
  for (int i = 0; i < 30; ++i) {
    const std::string name = named(fmt::format("new{}", i));
    call(&Api::create_vm, name + "spec { memory_bytes: 1 }").value();
    asked = &other_than(*asked);
    EXPECT_TRUE(call(&Api::get_vm, name).ok());
  }
}

TEST_F(ShardTest, AFenceIsCarriedThroughEvenIfItsControllerDies) {
  asked = &planner();
  fence("h0");
  planner().kill();
  wait(5s);
  for (int i = 0; i < 4; ++i) EXPECT_NE(record(fmt::format("h0-vm{}", i)).owner(), "h0");
}

TEST_F(ShardTest, AFencedRunsWriteIsRefusedByAControllerThatHasNotHeardOfTheFence) {
  migrate("h0-vm0");
  arm("h0-vm0");
  PuppetHost& destination = host(record("h0-vm0").attempt().destination());
  const auto meddler = store.connect();
  meddler->commit({.puts = {{keys::kRun + destination.spec.name(), keys::kFenced}}}, [](const store::Outcome&) {});
  wait(10ms);
  destination.change("h0-vm0", cluster::Change::CLAIM);
  wait(50ms);
  EXPECT_EQ(record("h0-vm0").owner(), "h0");
  EXPECT_TRUE(destination.superseded);
}

TEST_F(ShardTest, EveryControllerShowsAMigrationsProgress) {
  const std::string name = migrate("h0-vm0");
  for (const int left : {25, 60}) {
    report_progress("h0-vm0", fmt::format("total_bytes: 100 left_bytes: {}", left));
    wait(300ms);
  }
  for (Node& node : nodes) {
    asked = &node;
    EXPECT_EQ(migration(name).progress().left_bytes(), 60);
    EXPECT_EQ(migration(name).timeline().samples_size(), 2);
    EXPECT_EQ(migration(name).percent_done(), 75);
  }
}

}  // namespace
}  // namespace baton::control
