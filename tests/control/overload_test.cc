// A controller that is behind, and a stream of changes that must not put it there.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "control/state/keys.h"
#include "tests/control/rig.h"

namespace baton::control {
namespace {

class OverloadTest : public Rig {
 protected:
  void SetUp() override {
    start_controllers(2);
    for (const char* name : {"a", "b", "c", "d"}) add_host(name, {.rack = name});
    add_vm("vm", "a");
    wait(7s);
  }

  size_t unreachable() const {
    return std::ranges::count_if(hosts, [this](const auto& entry) {
      cluster::HostRecord record;
      record.ParseFromString(store.entries().at(keys::kHost + entry.first).value);
      return record.unreachable();
    });
  }

  // The transaction with which the planner would move the VM to that host, as if it had been held up.
  store::Transaction held_placement(const std::string& destination) {
    store::Transaction placement;
    store.on_sent = [&](const store::Transaction& sent) {
      if (std::ranges::count(sent.conditions, keys::kBooking + destination, &store::Condition::key) > 0) {
        placement = sent;
      }
    };
    const std::string name = migrate("vm", fmt::format("destination: '{}'", destination));
    store.on_sent = {};
    call(&Api::cancel_migration, named(name)).value();
    wait(100ms);
    std::erase_if(placement.conditions, [](const store::Condition& condition) {
      return condition.key != keys::kNewestCordon && !condition.key.starts_with(keys::kBooking);
    });
    EXPECT_EQ(placement.conditions.size(), 2);
    return {.conditions = placement.conditions};
  }

  bool would_commit(const store::Transaction& transaction) {
    store::Outcome outcome;
    const auto client = store.connect(queue);
    client->commit(transaction, [&](const store::Outcome& answer) { outcome = answer; });
    wait(10ms);
    return outcome.kind == store::Outcome::Kind::kCommitted;
  }
};

TEST_F(OverloadTest, NoHostIsCalledUnreachableByAControllerWhoseMirrorIsTooLateToLetItIn) {
  store.weather.lagging = 1;
  store.weather.lag = 200s;
  for (int second = 0; second < 40; ++second) {
    wait(1s);
    ASSERT_EQ(unreachable(), 0) << "after " << second << " s";
  }
  EXPECT_FALSE(host("a").attached);

  store.weather.lagging = 0;
  host("d").go_silent();
  wait(240s);
  EXPECT_EQ(unreachable(), 1);
}

TEST_F(OverloadTest, AControllerThatStaysLateLeavesItsRacksAndThePlanningToAnother) {
  Node& late = planner();
  for (int i = 0; i < 8; ++i) add_host(fmt::format("h{}", i), {.rack = fmt::format("r{}", i)});
  wait(1s);
  const auto lost = std::ranges::find(hosts, &late, [](const auto& entry) { return entry.second.node; });
  ASSERT_NE(lost, hosts.end());
  late.store->set_lag(2500ms);
  wait(3s);
  lost->second.go_silent();
  wait(25s);
  EXPECT_EQ(unreachable(), 1);
  EXPECT_NE(&planner(), &late);

  late.store->set_lag(0s);
  wait(20s);
  EXPECT_EQ(planner().controller.stats().live_controllers, 2);
  EXPECT_GT(late.controller.stats().sessions, 0);
}

TEST_F(OverloadTest, AControllerWhoseMirrorStandsStillTakesNobodyForDead) {
  const Node& first = planner();
  Node& late = other_than(planner());
  late.store->set_lag(20s);
  for (int second = 0; second < 8; ++second) {
    wait(1s);
    ASSERT_TRUE(first.controller.stats().planner) << "after " << second << " s";
    ASSERT_EQ(late.controller.stats().live_controllers, 2);
  }
}

TEST_F(OverloadTest, AmongHundredsOfMigrationsOnlyThePlannerIsSentEveryReportOfProgress) {
  start_controller();
  add_host("source", {.rack = "big", .slots = 600});
  add_host("destination", {.rack = "big", .slots = 600});
  add_vms(500, "source");
  start_drain("selector { hosts: 'source' } limits { at_once: true }");
  wait(10s);
  ASSERT_EQ(asked->controller.stats().running_migrations, 500);
  const std::string name = record("source-vm0").migration();
  for (int report = 0; report < 6; ++report) {
    report_progress("source-vm0", "total_bytes: 100 left_bytes: 50");
    wait(300ms);
  }
  for (Node& node : nodes) {
    asked = &node;
    const bool hears_all = &node == &planner() || &node == host("source").node;
    EXPECT_EQ(migration(name).timeline().samples_size(), hears_all ? 6 : 3) << node.name;
  }
}

TEST_F(OverloadTest, ACordonOfOneHostStopsOnlyThePlacementsToThatHost) {
  const store::Transaction to_b = held_placement("b");
  call(&Api::cordon_hosts, "selector { hosts: 'c' } reason: 'test'").value();
  start_drain("selector { hosts: 'd' }");
  EXPECT_TRUE(would_commit(to_b));
  call(&Api::cordon_hosts, "selector { hosts: 'b' } reason: 'test'").value();
  EXPECT_FALSE(would_commit(to_b));
}

TEST_F(OverloadTest, ACordonOfARackStopsPlacementsToHostsThatItsWriterDidNotKnowToBeThere) {
  const store::Transaction to_b = held_placement("b");
  call(&Api::cordon_hosts, "selector { racks: 'c' } reason: 'test'").value();
  EXPECT_FALSE(would_commit(to_b));
}

TEST_F(OverloadTest, AStreamOfCordonsOfARackHoldsUpNoMigrationToAnother) {
  store::Transaction cordon;
  store.on_sent = [&](const store::Transaction& sent) {
    const auto is_cordon = [](const store::Entry& put) { return put.key.starts_with(keys::kCordon); };
    if (std::ranges::any_of(sent.puts, is_cordon)) cordon.puts = sent.puts;
    // One more is stored while each placement is on its way.
    if (std::ranges::count(sent.conditions, keys::kBooking + "b", &store::Condition::key) > 0) store.write(cordon);
  };
  call(&Api::cordon_hosts, "selector { racks: 'c' } reason: 'test'").value();
  migrate("vm", "destination: 'b'");
  wait(2s);
  store.on_sent = {};
  EXPECT_TRUE(record("vm").has_attempt());
}

// Once there has been a cordon of a rack, placements compare the keys of their own hosts' racks and labels.
class ScopedCordons : public OverloadTest {
 protected:
  void SetUp() override {
    OverloadTest::SetUp();
    call(&Api::set_host_labels, "selector { hosts: 'd' } set { key: 'faulty' value: 'yes' }").value();
    cordon("racks: 'c'");
  }

  void cordon(const std::string& selector) {
    call(&Api::cordon_hosts, "selector { " + selector + " } reason: 'test'").value();
    wait(100ms);
  }
  // What a cordon writes, less its record. So the test can store it later, as from a writer whose mirror is old.
  store::Transaction writes_of_cordon(const std::string& selector) {
    store::Transaction writes;
    store.on_sent = [&](const store::Transaction& sent) {
      if (std::ranges::count(sent.puts, keys::kNewestCordon, &store::Entry::key) > 0) writes.puts = sent.puts;
    };
    cordon(selector);
    store.on_sent = {};
    std::erase_if(writes.puts, [](const store::Entry& put) { return put.key.starts_with(keys::kCordon); });
    call(&Api::uncordon_hosts, "selector { " + selector + " }").value();
    return writes;
  }
  void label_b() { call(&Api::set_host_labels, "selector { hosts: 'b' } set { key: 'faulty' value: 'yes' }").value(); }
  store::Transaction placement_on_b() {
    store::Transaction placement;
    store.on_sent = [&](const store::Transaction& sent) {
      if (std::ranges::count(sent.conditions, keys::kBooking + "b", &store::Condition::key) > 0)
        placement.conditions = sent.conditions;
    };
    call(&Api::cancel_migration, named(migrate("vm", "destination: 'b'"))).value();
    store.on_sent = {};
    wait(100ms);
    std::erase_if(placement.conditions, [](const store::Condition& condition) {
      return condition.key.starts_with(keys::kVm) || condition.key.starts_with(keys::kMigration);
    });
    EXPECT_TRUE(would_commit(placement));
    return placement;
  }

  const std::string kFaulty = "labels { key: 'faulty' value: 'yes' }";
};

TEST_F(ScopedCordons, StopOnlyThePlacementsToTheirOwnHosts) {
  const store::Transaction to_b = placement_on_b();
  cordon("racks: 'd'");
  cordon(kFaulty);
  EXPECT_TRUE(would_commit(to_b));
  cordon("racks: 'b'");
  EXPECT_FALSE(would_commit(to_b));
}

TEST_F(ScopedCordons, StopAPlacementToAHostThatTheirWriterDidNotKnowToMatch) {
  const store::Transaction late_cordon = writes_of_cordon(kFaulty);
  label_b();
  const store::Transaction to_b = placement_on_b();
  store.write(late_cordon);
  EXPECT_FALSE(would_commit(to_b));
}

TEST_F(ScopedCordons, StopAPlacementToAHostThatComesToMatchMeanwhile) {
  const store::Transaction to_b = placement_on_b();
  cordon(kFaulty);
  label_b();
  EXPECT_FALSE(would_commit(to_b));
}

// An open bug: see journal/bugs/rack-cordons-starve-placements.md.
TEST_F(ScopedCordons, AStreamOfLargeOnesHoldsUpNoPlacementElsewhere) {
  for (int i = 0; i < 65; ++i) add_host(fmt::format("n{}", i), {.rack = "large"});
  const store::Transaction to_b = placement_on_b();
  cordon("racks: 'large'");
  const bool commits = would_commit(to_b);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(commits), "commits");
}

TEST_F(ScopedCordons, DoNotHideACordonOfAnOlderController) {
  const store::Transaction to_b = placement_on_b();
  store.write({.puts = {{keys::kNewestCordon, "c-old"}}});
  EXPECT_FALSE(would_commit(to_b));
  cordon("racks: 'd'");
  EXPECT_FALSE(would_commit(to_b));
}

}  // namespace
}  // namespace baton::control
