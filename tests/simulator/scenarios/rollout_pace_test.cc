// Whole rollouts of drawn fleets, with no faults. The properties that it records are the figures of
// journal/rollouts.md.
#include <gmock/gmock.h>

#include "tests/simulator/checkers/rollout_checker.h"
#include "tests/simulator/scenarios/stage.h"

namespace baton::simulator {
namespace {

using control::Api;

// The journal's figures are of ten.
constexpr int kSeeds = 1;
constexpr size_t kHosts = 40;
constexpr uint32_t kWindow = 4;
constexpr Rate kLink = Rate::of(8_MiB, 1s);
// Of the VMs of a host whose devices are all in use, about.
constexpr Bytes kFullHost = 32_MiB;
constexpr Duration kMaintenance = 2s;

struct FleetKind {
  const char* name;
  uint32_t devices_of_a_host;
  uint32_t percent_full;
  // Each is as likely as the next.
  std::vector<uint32_t> devices_of_a_vm;
  // The greater, the more the VMs crowd on some of the hosts. 0 draws all hosts alike.
  int skew = 0;
};

void PrintTo(const FleetKind& kind, std::ostream* out) {  // NOLINT(readability-identifier-naming)
  *out << kind.name;
}

Scenario draw_fleet(const FleetKind& kind, uint64_t seed) {
  Random random(seed);
  Scenario scenario;
  scenario.fleet.hosts.assign(kHosts, {.link = kLink, .device_slots = kind.devices_of_a_host});
  scenario.fleet.racks = 4;
  std::vector<uint32_t> sizes;
  for (uint32_t left = kHosts * kind.devices_of_a_host * kind.percent_full / 100; left > 0; left -= sizes.back())
    sizes.push_back(std::min(left, random.pick(kind.devices_of_a_vm)));
  std::ranges::sort(sizes, std::greater{});
  std::vector<uint32_t> free(kHosts, kind.devices_of_a_host);
  std::vector<double> appeal(kHosts);
  std::ranges::generate(appeal, [&] { return std::pow(random.spread(0.1, 1.0), kind.skew); });
  for (const uint32_t devices : sizes) {
    size_t host = random.between(0, kHosts - 1);
    while (free[host] < devices || !random.chance(appeal[host])) host = random.between(0, kHosts - 1);
    free[host] -= devices;
    const double share = random.spread(0.7, 1.4) * devices / kind.devices_of_a_host;
    const Bytes memory = 4_KiB * static_cast<uint64_t>(share * kFullHost.real() / (4_KiB).real());
    v1::DeviceGroup& group = *scenario.add_vm(host_name(host), memory).spec.add_devices();
    group.set_model("a1");
    group.set_count(devices);
  }
  return scenario;
}

class RolloutPace : public testing::TestWithParam<std::tuple<FleetKind, int>> {
 protected:
  // Returns how long it took.
  Duration run_rollout() {
    v1::StartRolloutRequest request;
    request.set_name("r");
    request.set_all_hosts(true);
    request.mutable_limits()->set_max_hosts(kWindow);
    client_.change(&Api::start_rollout, request, [this](const auto&) { take(); });
    const Time start = world_.now();
    world_.run_until([this] { return state() >= v1::Rollout::FINISHED; }, 10min);
    return world_.now() - start;
  }

  v1::Rollout::State state() const {
    return world_.records.rollout ? world_.records.rollout->rollout().state() : v1::Rollout::RUNNING;
  }

  std::string describe_hosts() const {
    std::map<std::string, std::string> devices;
    for (const auto& [name, vm] : world_.records.vms)
      devices[vm.owner()] += fmt::format(" {}", vm.spec().devices(0).count());
    std::string text;
    for (const auto& [host, step] : world_.records.steps)
      text += fmt::format("{} has{}; {}\n", host, devices[host], step.ShortDebugString());
    return text;
  }

  Duration floor() const {
    Bytes all;
    for (const Scenario::Vm& vm : stage_.scenario.vms) all += Bytes{vm.spec.memory_bytes()};
    return (kLink.time_for(all) + kMaintenance * int64_t{kHosts}) / kWindow;
  }

  // The standard deviation of the share of devices in use, leaving out a window of the emptiest hosts.
  double unevenness() const {
    std::map<std::string, double> by_host;
    for (const auto& [name, vm] : world_.records.vms) by_host[vm.owner()] += vm.spec().devices(0).count();
    std::vector<double> shares(kHosts);
    for (size_t i = 0; i < kHosts; ++i) shares[i] = by_host[host_name(i)] / kind_.devices_of_a_host;
    std::ranges::sort(shares, std::greater{});
    shares.resize(kHosts - kWindow);
    double mean = 0;
    double mean_square = 0;
    for (const double share : shares) {
      mean += share / (kHosts - kWindow);
      mean_square += share * share / (kHosts - kWindow);
    }
    return std::sqrt(std::max(mean_square - mean * mean, 0.0));
  }

  const FleetKind kind_ = std::get<FleetKind>(GetParam());
  const uint64_t seed_ = std::get<int>(GetParam());
  Stage stage_{draw_fleet(kind_, seed_), seed_};
  World& world_ = stage_.world;

 private:
  void take() {
    v1::TakeRolloutHostRequest request;
    request.set_rollout("r");
    client_.change(&Api::take_rollout_host, request, [this](const auto& taken) {
      if (!taken.ok() || taken->host().empty()) return world_.after(20ms, [this] { take(); });
      reboot(*taken);
      take();
    });
  }

  void reboot(const v1::TakeRolloutHostResponse& taken) {
    checker_.on_work(taken.host());
    world_.host(HostName{taken.host()}).crash(/*power_lost=*/false);
    world_.after(kMaintenance, [this, taken] {
      checker_.on_back(taken.host());
      world_.host(HostName{taken.host()}).start_agent();
      v1::ReportRolloutHostRequest request;
      request.set_rollout("r");
      request.set_host(taken.host());
      request.set_lease(taken.lease());
      request.set_state(v1::RolloutHost::DONE);
      client_.change(&Api::report_rollout_host, request);
    });
  }

  RolloutChecker checker_{world_};
  Client client_{world_, "worker"};
};

TEST_P(RolloutPace, EveryHostIsMaintainedAndEachVmMovesAboutOnce) {
  if (BATON_SANITIZED) GTEST_SKIP() << "slow under a sanitizer, where the trials of rollouts run the same code";
  const double uneven_before = unevenness();
  const Duration took = run_rollout();
  ASSERT_EQ(world_.log.violation(), std::nullopt);
  EXPECT_EQ(state(), v1::Rollout::FINISHED) << describe_hosts();
  const double moves =
      static_cast<double>(world_.records.migrations.size()) / static_cast<double>(stage_.scenario.vms.size());
  EXPECT_GE(moves, 1);
  EXPECT_LE(moves, 1.3);
  EXPECT_LT(unevenness(), 0.18);
  RecordProperty("figures", fmt::format("{:.3f} over the floor, {:.3f} moves a VM, uneven by {:.3f} and then {:.3f}",
                                        to_seconds(took) / to_seconds(floor()), moves, uneven_before, unevenness()));
}

INSTANTIATE_TEST_SUITE_P(, RolloutPace,
                         testing::Combine(testing::Values(FleetKind{"alike", 7, 72, {1}},
                                                          FleetKind{"even", 16, 80, {2, 2, 2, 4}},
                                                          FleetKind{"uneven", 16, 60, {1, 1, 2, 2, 4}, 2},
                                                          FleetKind{"whole", 8, 90, {1, 1, 1, 1, 2, 2, 2, 4, 4, 8}}),
                                          testing::Range(1, 1 + kSeeds)));

}  // namespace
}  // namespace baton::simulator
