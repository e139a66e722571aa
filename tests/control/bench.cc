// Measures what a full-size fleet costs the controller's one thread: 40,000 hosts, or as many as its argument says,
// with five VMs each that take 85% of their devices and memory. It runs on a store in memory and a virtual clock. The
// longest single turn is what an API call or a host might wait behind. With a second argument, it instead fences that
// many hosts.
#include <fmt/core.h>

#include <ctime>

#include "control/controller.h"
#include "control/state/keys.h"
#include "control/state/timelines.h"
#include "simulation/model/event_queue.h"
#include "tests/simulator/world/memory_store.h"

namespace baton::control {
namespace {

constexpr int kHostsInRack = 40;
constexpr int kVmsOnHost = 5;
constexpr Bytes kMemoryForEachDevice = 4_GiB;
// The VMs of most hosts, and of every tenth. Only the latter have room for the largest.
constexpr int kDevices[2][kVmsOnHost] = {{8, 6, 4, 2, 1}, {8, 4, 1, 1, 1}};

Duration cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

class Bench : model::Scheduler, Clock, Network, Observer {
 public:
  void fill_store(int hosts) {
    store_.create_cluster();
    const uint64_t generation = parse_cluster_record(store_.entries().at(keys::kCluster)).generation();
    for (int i = 0; i < hosts; ++i) {
      cluster::HostRecord host;
      host.set_run(1);
      host.set_generation(generation);
      v1::HostSpec& spec = *host.mutable_spec();
      spec.set_name(fmt::format("host-{}", i));
      spec.set_rack(fmt::format("rack-{}", i / kHostsInRack));
      spec.set_vm_slots(7);
      spec.add_device_models("a1");
      (*spec.mutable_device_counts())["a1"] = 24;
      spec.set_memory_bytes((kMemoryForEachDevice * 24).count());
      store::Transaction transaction{.puts = {{keys::kHost + spec.name(), host.SerializeAsString()}}};
      for (int j = 0; j < kVmsOnHost; ++j) {
        cluster::VmRecord vm = vm_on(spec.name(), i * kVmsOnHost + j);
        vm.set_generation(generation);
        transaction.puts.push_back({keys::kVm + vm.name(), vm.SerializeAsString()});
      }
      filler_->commit(std::move(transaction), [](const store::Outcome&) {});
    }
    queue_.run_until(now() + 1s);
  }

  void run() {
    measure("load the mirror", 1s, [&] { controller_.start(); });
    measure("idle for a second", 1s, [] {});
    measure("list 1,000 VMs in doubt", 10ms, [&] {
      v1::ListVmsRequest request;
      request.add_states(v1::Vm::IN_DOUBT);
      controller_.api().list_vms(request, [](const auto&) {});
    });
    measure("dry run of 20 racks", 10ms, [&] { drain(0, 20, /*dry_run=*/true); });
    measure("drain 20 racks, 2,000 at once", 200ms, [&] { drain(0, 20, /*dry_run=*/false); });
    measure("get that drain", 10ms, [&] { controller_.api().get_drain(last_drain_, [](const auto&) {}); });
    measure("drain 200 more racks, 2,000 at once", 2s, [&] { drain(20, 220, /*dry_run=*/false); });
    measure("get that drain", 10ms, [&] { controller_.api().get_drain(last_drain_, [](const auto&) {}); });
    measure("a second with both running", 1s, [] {});
  }

  // Those of their VMs that fit nowhere stay down, since no host takes part and so none moves aside.
  void lose(int hosts) {
    measure("load the mirror", 1s, [&] { controller_.start(); });
    store::Transaction fences;
    for (int i = 0; i < hosts; ++i) {
      const std::string key = fmt::format("{}host-{}", keys::kHost, i);
      cluster::HostRecord host;
      host.ParseFromString(store_.entries().at(key).value);
      host.set_fenced(true);
      fences.puts.push_back({key, host.SerializeAsString()});
      fences.puts.push_back({keys::kRun + host.spec().name(), keys::kFenced});
    }
    measure("fence those hosts, and two seconds", 2s, [&] { filler_->commit(fences, [](const store::Outcome&) {}); });
    measure("ten seconds more", 10s, [] {});
  }

 private:
  static cluster::VmRecord vm_on(const std::string& host, int number) {
    cluster::VmRecord vm;
    vm.set_name(fmt::format("vm-{}", number));
    vm.set_owner(host);
    vm.set_epoch_run(1);
    const int count = kDevices[number / kVmsOnHost % 10 == 0][number % kVmsOnHost];
    vm.mutable_spec()->set_memory_bytes(((kMemoryForEachDevice - 180_MiB + 10_MiB * (number % 37)) * count).count());
    v1::DeviceGroup& devices = *vm.mutable_spec()->add_devices();
    devices.set_count(count);
    devices.set_model("a1");
    return vm;
  }

  void drain(int first_rack, int end_rack, bool dry_run) {
    v1::StartDrainRequest request;
    for (int i = first_rack; i < end_rack; ++i) request.mutable_selector()->add_racks(fmt::format("rack-{}", i));
    request.mutable_limits()->set_parallel(2000);
    request.mutable_limits()->set_at_once(true);
    request.set_dry_run(dry_run);
    controller_.api().get_cluster({}, [this, request](const auto& cluster) mutable {
      request.set_etag(cluster->etag());
      controller_.api().start_drain({}, request, [this](const auto& drain) { last_drain_.set_name(drain->name()); });
    });
  }

  void measure(std::string_view what, Duration time, const std::function<void()>& begin) {
    total_ = longest_ = {};
    at(now(), begin);
    queue_.run_until(now() + time);
    fmt::print("{:38} CPU {:>8}, longest turn {:>8}, {} running\n", what, to_string(total_), to_string(longest_),
               controller_.stats().running_migrations);
  }

  void at(Time time, std::function<void()> task) override {
    queue_.at(time, [this, task = std::move(task)] {
      const Duration before = cpu_time();
      task();
      const Duration took = cpu_time() - before;
      total_ += took;
      longest_ = std::max(longest_, took);
    });
  }
  void wake_at(Time time) override {
    at(time, [this, call = ++wake_calls_] {
      if (call == wake_calls_) controller_.on_wake();
    });
  }
  Time now() const override { return queue_.now(); }
  uint64_t wall_ms() const override { return to_ms(now().time_since_epoch()); }
  void send(SessionId, cluster::ControllerMessage) override {}
  bool is_signed(const cluster::StorePosition&) const override { return false; }
  void hang_up(SessionId) override {}
  void gossip(const std::string&, const cluster::Gossip&) override {}

  uint64_t wake_calls_ = 0;
  model::EventQueue queue_;
  simulator::MemoryStore store_{queue_, 1};
  const std::unique_ptr<store::Store> filler_ = store_.connect();
  const std::unique_ptr<store::Store> client_ = store_.connect(*this);
  Controller controller_{{.name = "bench", .cluster = simulator::MemoryStore::kCluster},
                         {*this, *client_, *this, *this}};
  v1::GetRequest last_drain_;
  Duration total_{};
  Duration longest_{};
};

}  // namespace
}  // namespace baton::control

int main(int argc, char** argv) {
  baton::control::Bench bench;
  bench.fill_store(argc > 1 ? std::stoi(argv[1]) : 40'000);
  argc > 2 ? bench.lose(std::stoi(argv[2])) : bench.run();
}
