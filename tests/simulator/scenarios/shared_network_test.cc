// Drains beside tenants' flows and under operators' caps, and what the API says of them.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "control/bandwidth/allocator.h"
#include "tests/simulator/scenarios/stage.h"
#include "tests/support/text_format.h"

namespace baton::simulator {
namespace {

using control::Api;
using testing::AllOf;
using testing::HasSubstr;
using v1::Bottleneck;
using Flows = std::vector<std::pair<size_t, size_t>>;

constexpr Rate kLink{200e6 / 8};
constexpr Bytes kVmSize = 16_MiB;
// Hosts 0, 2 and 4 make up rack-0, which is drained into rack-1.
constexpr std::array kVmsOnEachSource{20, 10, 4};
constexpr Bytes kAllState = kVmSize * 34;

Scenario uneven_rack() {
  Scenario scenario{.fleet = {.racks = 2, .controllers = 2, .network = {.delay = 1ms, .jitter = 200us}}};
  scenario.fleet.hosts.resize(2 * kVmsOnEachSource.size(), {.link = kLink});
  for (size_t source = 0; source < kVmsOnEachSource.size(); ++source) {
    for (int i = 0; i < kVmsOnEachSource[source]; ++i) scenario.add_vm(host_name(2 * source), kVmSize);
  }
  return scenario;
}

// The tenants keep a queue of their own, and the switch has room for more.
Scenario with_tenants(Scenario scenario, Flows flows, Duration queue = 10ms) {
  scenario.fleet.tenant_flows = std::move(flows);
  scenario.fleet.network.queue = 100ms;
  scenario.fleet.network.tenant_window = queue;
  return scenario;
}

enum class First { kTenants, kDrain };

std::string describe(Duration queue, First first) {
  return to_string(queue) + (first == First::kTenants ? ", tenants first" : ", drain first");
}

class SharedNetwork : public testing::Test {
 protected:
  void boot(Scenario scenario, uint64_t seed = 1) {
    client_.reset();
    views_.clear();
    tenant_bytes_.clear();
    stage_.emplace(std::move(scenario), seed);
    client_.emplace(stage_->world, "tester");
  }

  template <typename Request, typename Response>
  void ask(void (Api::*method)(const control::Caller&, Request, control::Reply<Response>), const std::string& text) {
    client_->change(method, parse<Request>(text),
                    [](const auto& answer) { EXPECT_TRUE(answer.ok()) << answer.status(); });
    await_answers();
  }

  template <typename Response>
  Response get(void (Api::*method)(v1::GetRequest, control::Reply<Response>), const std::string& name) {
    Response response;
    client_->get(method, name, [&](const absl::StatusOr<Response>& answer) { response = answer.value(); });
    await_answers();
    return response;
  }

  // Drains rack-0 to the end, and keeps what the API said on the way.
  void drain(const std::string& limits = "") {
    began_ = world().now();
    ask(&Api::start_drain, "selector { racks: 'rack-0' } limits { " + limits + " }");
    const std::string name = world().records.drains.begin()->first;
    for (v1::Drain view; view.state() == v1::Drain::RUNNING && world().now() < began_ + 300s;) {
      world().run_for(100ms);
      views_[world().now()] = view = get(&Api::get_drain, name);
      for (const Bytes* flow : world().tenant_bytes) tenant_bytes_[world().now()] += *flow;
    }
    took_ = world().now() - began_;
    stage_->expect_completed(stage_->scenario.vms.size());
  }

  // Returns what the flows had together during the drain, as a share of kLink, which they would fill without it.
  double drain_beside_tenants(const Flows& flows, First first) {
    std::vector<const Bytes*> counts;
    const auto start = [&] {
      for (const auto& [from, to] : flows)
        counts.push_back(&world().network.add_tenant_flow(world().hosts[from].node(), world().hosts[to].node()));
      return false;
    };
    const auto delivered = [&] {
      Bytes sum;
      for (const Bytes* count : counts) sum += *count;
      return sum;
    };
    constexpr Duration kHeadStart = 5s;
    if (first == First::kTenants) {
      start();
      world().run_for(kHeadStart);
    } else {
      world().repeat([&] { return kHeadStart; }, start);
    }
    const Bytes before = delivered();
    drain();
    return (delivered() - before).real() / kLink.in(first == First::kTenants ? took_ : took_ - kHeadStart).real();
  }

  // `place` is the host or rack that is named, if any.
  struct Forecast {
    Bottleneck::Kind kind = Bottleneck::UNKNOWN;
    std::string place;
    // Of the bottleneck. Migrations get what tenants leave of it, which changes from moment to moment.
    Rate rate;
    // The least share of the time for which a time left is given.
    double given = 1;
  };

  // In the few seconds before that view.
  Rate tenants_rate(Time time) const {
    if (tenant_bytes_.empty()) return {};
    const auto& [since, before] = *tenant_bytes_.lower_bound(time - 5s);
    return Rate::of(tenant_bytes_.at(time) - before, time - since);
  }

  // These two judge it from a fifth of the drain's time until a fifth is left.
  void expect_times_left_to_hold() const {
    for (const auto& [time, view] : views_) {
      const Duration left = began_ + took_ - time;
      if (left > scaled(took_, 0.8) || left < scaled(took_, 0.2) || !view.has_seconds_left()) continue;
      EXPECT_NEAR(view.seconds_left() / to_seconds(left), 1, 0.2);
    }
  }

  void expect_forecast(const Forecast& expected) {
    double views = 0;
    double right = 0;
    double given = 0;
    for (const auto& [time, view] : views_) {
      const Duration left = began_ + took_ - time;
      if (left > scaled(took_, 0.8) || left < scaled(took_, 0.2)) continue;
      ++views;
      const Bottleneck& named = view.bottleneck();
      const double of_rate =
          Bytes{named.bytes_per_s()}.real() / (expected.rate.bytes_per_s - tenants_rate(time).bytes_per_s);
      const bool same = named.kind() == expected.kind && named.host() + named.rack() == expected.place;
      right += same && std::abs(of_rate - 1) < 0.25 ? 1 : 0;
      given += view.has_seconds_left() ? 1 : 0;
    }
    expect_times_left_to_hold();
    EXPECT_GE(given / views, expected.given);
    EXPECT_GT(right / views, 0.9) << views_.lower_bound(began_ + took_ / 2)->second.bottleneck().DebugString();
  }

  void expect_kept_to(Rate cap, Bytes state) const {
    EXPECT_NEAR(Rate::of(state, took_).bytes_per_s / control::payload_of(cap).bytes_per_s, 1, 0.05);
  }

  // Returns what it said on the way.
  std::string migrate_until_its_deadline() {
    ask(&Api::start_migration, "vm: 'vm-0' destination: 'host-1' settings { deadline_ms: 8000 }");
    world().run_for(5s);
    std::string said = get(&Api::get_migration, world().records.migrations.begin()->first).waiting_for();
    stage_->run_until_migrations_finish(10s);
    EXPECT_EQ(failure().reason(), v1::REASON_DEADLINE);
    return said;
  }
  const v1::Failure& failure() { return world().records.migrations.begin()->second.failure(); }

  World& world() { return stage_->world; }
  Duration took() const { return took_; }

 private:
  void await_answers() {
    world().run_until([&] { return client_->unanswered() == 0; }, 10s);
    world().run_for(1ms);
  }

  std::optional<Stage> stage_;
  std::optional<Client> client_;
  Time began_;
  Duration took_{};
  std::map<Time, v1::Drain> views_;
  // What tenants had delivered by then.
  std::map<Time, Bytes> tenant_bytes_;
};

TEST_F(SharedNetwork, TheBusiestHostsLinkIsTheBottleneckWhereTheUplinkIsWide) {
  boot(uneven_rack());
  drain();
  // Just after a host has finished, the short mean and the long one disagree.
  expect_forecast({.place = "host-0", .rate = kLink, .given = 0.9});
}

TEST_F(SharedNetwork, ANarrowUplinkIsTheBottleneckThoughEachHostSendsAtAnotherRate) {
  Scenario scenario = uneven_rack();
  scenario.fleet.uplink = kLink;
  boot(scenario);
  drain();
  expect_forecast({.place = "rack-0", .rate = kLink});
}

TEST_F(SharedNetwork, AnUplinkThatIsDeclaredIsNamedWithoutDoubt) {
  Scenario scenario = uneven_rack();
  scenario.fleet.uplink = kLink;
  boot(scenario);
  ask(&Api::set_rack_bandwidth, "racks: 'rack-0' bandwidth { capacity_bytes_per_s: 25000000 }");
  drain();
  expect_forecast({Bottleneck::RACK_UPLINK, "rack-0", kLink});
}

// By the first of fifty seeds.
class SharedUplink : public SharedNetwork, public testing::WithParamInterface<uint64_t> {};

TEST_P(SharedUplink, TheTimeLeftHoldsBehindANarrowUplinkOnEverySeed) {
  if (BATON_SANITIZED) GTEST_SKIP() << "so many drains would take minutes";
  Scenario scenario = uneven_rack();
  scenario.fleet.uplink = kLink;
  for (uint64_t seed = GetParam(); seed < GetParam() + 50; ++seed) {
    SCOPED_TRACE(seed);
    boot(scenario, seed);
    drain();
    expect_times_left_to_hold();
  }
}

INSTANTIATE_TEST_SUITE_P(, SharedUplink, testing::Range<uint64_t>(2, 300, 50));

TEST_F(SharedNetwork, TheTimeLeftHoldsBehindAnUplinkOfOneAndAHalfLinks) {
  if (BATON_SANITIZED) GTEST_SKIP() << "so many drains would take minutes";
  Scenario scenario = uneven_rack();
  scenario.fleet.uplink = Rate{1.5 * kLink.bytes_per_s};
  for (uint64_t seed = 2; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    boot(scenario, seed);
    drain();
    expect_times_left_to_hold();
  }
}

TEST_F(SharedNetwork, AHostWithFewVmsAndASlowLinkIsTheBottleneck) {
  Scenario scenario = uneven_rack();
  const Rate slow{kLink.bytes_per_s / 10};
  scenario.fleet.hosts[4].link = slow;
  boot(scenario);
  drain();
  // While the others send, it may only be losing to them.
  expect_forecast({.place = "host-4", .rate = slow, .given = 0.4});
}

TEST_F(SharedNetwork, ASlowLinkThatIsDeclaredGivesATimeLeftFromTheStart) {
  Scenario scenario = uneven_rack();
  const Rate slow{kLink.bytes_per_s / 10};
  scenario.fleet.hosts[4].link = slow;
  boot(scenario);
  ask(&Api::set_host_bandwidth, "selector { hosts: 'host-4' } bandwidth { capacity_bytes_per_s: 2500000 }");
  drain();
  expect_forecast({Bottleneck::HOST_LINK, "host-4", slow});
}

TEST_F(SharedNetwork, ALimitOnMigrationsThatLeavesLinksIdleIsTheBottleneck) {
  Scenario scenario = uneven_rack();
  for (size_t i = 0; i < scenario.vms.size(); ++i) scenario.vms[i].first_host = host_name(2 * (i % 3));
  boot(scenario);
  drain("parallel: 1");
  // The two means can disagree when the turn passes from one host to another.
  expect_forecast({Bottleneck::MIGRATION_LIMIT, "", kLink, /*given=*/0.95});
}

TEST_F(SharedNetwork, ADrainBesideTenantsFinishesAndTheyKeepAQuarter) {
  Scenario scenario = with_tenants(uneven_rack(), {{0, 1}, {2, 3}});
  scenario.fleet.uplink = kLink;
  boot(scenario);
  const auto delivered = [&] { return *world().tenant_bytes[0] + *world().tenant_bytes[1]; };
  const Bytes before = delivered();
  drain();
  EXPECT_GE(Rate::of(delivered() - before, took()).bytes_per_s, kLink.bytes_per_s / 4);
  EXPECT_LE(took(), 3 * kLink.time_for(kAllState));
  expect_forecast({.place = "rack-0", .rate = kLink, .given = 0});
}

TEST_F(SharedNetwork, WhatIsSaidBesideTenantsHoldsOnOtherSeedsToo) {
  for (uint64_t seed = 2; seed <= 9; ++seed) {
    Scenario scenario = with_tenants(uneven_rack(), {{0, 1}, {2, 3}});
    scenario.fleet.uplink = kLink;
    boot(scenario, seed);
    drain();
    expect_forecast({.place = "rack-0", .rate = kLink, .given = 0});
  }
}

constexpr std::array<std::pair<Duration, First>, 4> kQueuesAndOrders{
    {{10ms, First::kTenants}, {10ms, First::kDrain}, {40ms, First::kDrain}, {40ms, First::kTenants}}};

TEST_F(SharedNetwork, AHostsOwnTenantsKeepAQuarterOfItsLink) {
  for (const auto& [queue, first] : kQueuesAndOrders) {
    boot(with_tenants(uneven_rack(), {}, queue));
    EXPECT_GE(drain_beside_tenants({{0, 1}}, first), 0.25) << describe(queue, first);
  }
}

TEST_F(SharedNetwork, AHostsOwnTenantsAndItsMigrationsEachGetAboutHalfOfItsLink) {
  for (const auto& [queue, first] : kQueuesAndOrders) {
    boot(with_tenants(uneven_rack(), {}, queue));
    EXPECT_NEAR(drain_beside_tenants({{0, 1}}, first), 0.5, 0.1) << describe(queue, first);
  }
}

TEST_F(SharedNetwork, AHostsOwnTenantsKeepTwoFifthsOfALinkThatIsDeclared) {
  for (const auto& [queue, first] : kQueuesAndOrders) {
    boot(with_tenants(uneven_rack(), {}, queue));
    ask(&Api::set_host_bandwidth, "selector { racks: 'rack-0' } bandwidth { capacity_bytes_per_s: 25000000 }");
    EXPECT_GE(drain_beside_tenants({{0, 1}}, first), 0.4) << describe(queue, first);
  }
}

// The last case overflows the uplink's queue. Only TCP shares a full queue, and simulated migrations lose no packets.
constexpr auto kThatFitTheUplink = std::span(kQueuesAndOrders).first<3>();

TEST_F(SharedNetwork, TheSourcesOwnTenantsKeepAQuarterOfANarrowUplink) {
  for (const auto& [queue, first] : kThatFitTheUplink) {
    Scenario scenario = with_tenants(uneven_rack(), {}, queue);
    scenario.fleet.uplink = kLink;
    boot(scenario);
    EXPECT_GE(drain_beside_tenants({{0, 1}, {2, 3}}, first), 0.25) << describe(queue, first);
  }
}

TEST_F(SharedNetwork, TenantsKeepTwoFifthsOfAnUplinkThatIsDeclared) {
  for (const auto& [queue, first] : kThatFitTheUplink) {
    Scenario scenario = with_tenants(uneven_rack(), {}, queue);
    scenario.fleet.uplink = kLink;
    boot(scenario);
    ask(&Api::set_rack_bandwidth, "racks: 'rack-0' bandwidth { capacity_bytes_per_s: 25000000 }");
    ask(&Api::set_host_bandwidth, "selector { racks: 'rack-0' } bandwidth { capacity_bytes_per_s: 25000000 }");
    EXPECT_GE(drain_beside_tenants({{0, 1}, {2, 3}}, first), 0.4) << describe(queue, first);
  }
}

void expect_move_while_the_rack_sends(double share_of_uplink, uint64_t seed = 1) {
  SCOPED_TRACE(seed);
  Scenario scenario = uneven_rack();
  scenario.fleet.uplink = kLink;
  scenario.vms.clear();
  scenario.settings.set_pause_budget_ms(300);
  // A pause must be predicted to take no more than 240 ms of that budget.
  const Bytes final_state = Rate{share_of_uplink * kLink.bytes_per_s}.in(240ms);
  *scenario.add_vm(host_name(0), 1_MiB).spec.add_devices() =
      parse<v1::DeviceGroup>(fmt::format("count: 1 model: 'a1' final_bytes: {}", final_state.count()));
  scenario.add_vm(host_name(2), 256_MiB);
  scenario.add_vm(host_name(4), 256_MiB);
  Stage stage(scenario, seed);
  const auto owner = [&](size_t vm) { return stage.world.records.vms.at(vm_name(vm).value).owner(); };
  stage.people.migrate(vm_name(1), host_name(3));
  stage.people.migrate(vm_name(2), host_name(5));
  stage.world.run_for(3s);
  stage.people.migrate(vm_name(0), host_name(1));
  stage.world.run_for(5s);
  EXPECT_EQ(owner(0), host_name(1));
  EXPECT_EQ(owner(1), host_name(2));
  EXPECT_EQ(owner(2), host_name(4));
  stage.run_until_migrations_finish(60s);
  stage.expect_completed(3);
}

TEST_F(SharedNetwork, AVmWhosePauseNeedsFourFifthsOfTheUplinkMovesWhileOtherHostsOfItsRackAreSending) {
  expect_move_while_the_rack_sends(0.8);
}

TEST_F(SharedNetwork, SoDoesOneThatNeedsNineTenths) {
  for (uint64_t seed = 1; seed <= 4; ++seed) expect_move_while_the_rack_sends(0.9, seed);
}

// A smallest chunk from each is a queue of 65 ms.
TEST_F(SharedNetwork, TwoHundredSourcesOfOneThinDestinationLoseNoPause) {
  constexpr size_t kSources = 200;
  Scenario scenario{.fleet = {.racks = 4, .controllers = 1}};
  scenario.fleet.hosts.resize(kSources + 1, {.link = kLink});
  scenario.fleet.hosts[0].slots = kSources;
  for (size_t i = 1; i <= kSources; ++i) scenario.add_vm(host_name(i), 1_MiB);
  Stage stage(scenario, /*seed=*/1);
  for (size_t i = 0; i < kSources; ++i) stage.people.migrate(vm_name(i), host_name(0));
  stage.world.run_for(1s);
  stage.run_until_migrations_finish(20s);
  stage.expect_completed(kSources);
  for (const auto& [name, migration] : stage.world.records.migrations) EXPECT_EQ(migration.tally().pauses_undone(), 0);
}

TEST_F(SharedNetwork, ADrainKeepsToItsCap) {
  boot(uneven_rack());
  drain("cap_bytes_per_s: 15000000");
  expect_kept_to(Rate{15e6}, kAllState);
  expect_forecast({Bottleneck::DRAIN_CAP, "", Rate{15e6}});
}

TEST_F(SharedNetwork, ARackKeepsToItsCap) {
  boot(uneven_rack());
  ask(&Api::set_rack_bandwidth, "racks: 'rack-0' bandwidth { cap_bytes_per_s: 15000000 }");
  drain();
  expect_kept_to(Rate{15e6}, kAllState);
  expect_forecast({Bottleneck::RACK_CAP, "rack-0", Rate{15e6}});
}

TEST_F(SharedNetwork, AHostKeepsToItsCap) {
  boot(uneven_rack());
  ask(&Api::set_host_bandwidth, "selector { hosts: 'host-2' } bandwidth { cap_bytes_per_s: 5000000 }");
  drain();
  expect_kept_to(Rate{5e6}, kVmSize * kVmsOnEachSource[1]);
  expect_forecast({Bottleneck::HOST_CAP, "host-2", Rate{5e6}});
}

TEST_F(SharedNetwork, AMigrationWhoseDeviceTakesNoMoreDuringALoadDoesNotSayThatItIsCopying) {
  Scenario scenario = uneven_rack();
  *scenario.vms[0].spec.add_devices() = parse<v1::DeviceGroup>(
      "count: 1 model: 'a1' initial_bytes: 1000 state_bytes: 100000000 behaviour { load_ms: 40000 }");
  boot(scenario);
  EXPECT_THAT(migrate_until_its_deadline(), testing::ContainsRegex("a load has lasted [45][.0-9]* s so far"));
}

TEST_F(SharedNetwork, AMigrationThatACapStarvesSaysSo) {
  boot(uneven_rack());
  ask(&Api::set_host_bandwidth, "selector { hosts: 'host-0' } bandwidth { cap_bytes_per_s: 1000000 }");
  const auto blames_the_cap =
      AllOf(HasSubstr("starved of bandwidth"), HasSubstr("cap holds"), HasSubstr("7.72 Mbit/s"));
  EXPECT_THAT(migrate_until_its_deadline(), blames_the_cap);
  EXPECT_THAT(failure().detail(), blames_the_cap);
  EXPECT_THAT(failure().advice(), HasSubstr("raise the cap"));
}

TEST_F(SharedNetwork, AMigrationThatItsOwnLinkStarvesBlamesNoOtherTraffic) {
  Scenario scenario = uneven_rack();
  scenario.vms[0].spec.set_memory_bytes((800_MiB).count());
  boot(scenario);
  const auto blames_the_network = AllOf(HasSubstr("starved of bandwidth"), testing::Not(HasSubstr("other traffic")));
  EXPECT_THAT(migrate_until_its_deadline(), blames_the_network);
  EXPECT_THAT(failure().detail(), blames_the_network);
}

TEST_F(SharedNetwork, AMigrationThatTenantsStarveNamesThemAsOnePossibleCause) {
  // A queue that never varies cannot be told from distance, so this flow fills the queue and backs off.
  Scenario scenario = uneven_rack();
  scenario.fleet.tenant_flows = {{0, 1}};
  scenario.vms[0].spec.set_memory_bytes((400_MiB).count());
  boot(scenario);
  EXPECT_THAT(migrate_until_its_deadline(), AllOf(HasSubstr("starved of bandwidth"), HasSubstr("other traffic")));
  EXPECT_THAT(failure().detail(), HasSubstr("other traffic from that host"));
  EXPECT_THAT(failure().advice(), HasSubstr("less other traffic"));
}

}  // namespace
}  // namespace baton::simulator
