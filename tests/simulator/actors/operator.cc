// Requests to the API, and writes to guests.
#include "tests/simulator/actors/operator.h"

#include "tests/simulator/actors/hedged_reader.h"

namespace baton::simulator {
namespace {

using control::Api;

v1::ChangeRequest change_of(const std::string& name) {
  v1::ChangeRequest request;
  request.set_name(name);
  return request;
}

}  // namespace

void Operator::keep_vms() {
  world_.repeat([] { return 200ms; },
                [this] {
                  for (const Scenario::Vm& vm : scenario_.vms) create_if_missing(vm);
                  return true;
                });
}

void Operator::work_until(Time end) {
  work_ends_ = end;
  client_.suffer_delays();
  for (const Scenario::Vm& vm : scenario_.vms) kept_.insert(vm.name);
  const auto keep_doing = [this, end](Duration mean_gap, std::function<void()> task) {
    world_.repeat([this, mean_gap] { return world_.random.up_to(mean_gap * 2); },
                  [this, end, task = std::move(task)] {
                    if (world_.now() < end) task();
                    return world_.now() < end;
                  });
  };
  keep_doing(scenario_.request_every, [this] { ask_something(); });
  if (scenario_.lowest_cap.known()) keep_doing(1s, [this] { change_a_cap(); });
  for (const Scenario::Vm& vm : scenario_.vms) {
    if (vm.write_every) keep_doing(*vm.write_every, [this, &vm] { write_to(vm.name); });
  }
}

void Operator::migrate(const VmName& vm, const std::string& destination) {
  v1::StartMigrationRequest request;
  request.set_vm(vm.value);
  request.set_destination(destination);
  *request.mutable_settings() = scenario_.settings;
  client_.change(&Api::start_migration, request, [this](const absl::StatusOr<v1::Migration>& started) {
    if (!started.ok()) return;
    const std::string& name = started->name();
    if (!world_.records.migrations.contains(name)) world_.log.violate("promise 6", "{} is not in the store", name);
    client_.get(&Api::get_migration, name, [this, name](const absl::StatusOr<v1::Migration>& found) {
      if (!found.ok()) {
        world_.log.violate("promise 6", "{} was confirmed, but then {}", name, found.status().ToString());
      }
    });
  });
}

void Operator::lift_all_cordons() {
  v1::UncordonHostsRequest request;
  for (const auto& [host, record] : world_.records.hosts) request.mutable_selector()->add_hosts(host);
  client_.change(&Api::undrain_hosts, request);
  request.set_owner(colleague_.caller().value);
  client_.change(&Api::uncordon_hosts, request);
}

v1::FenceHostRequest fence_of(const World& world, const std::string& host) {
  v1::FenceHostRequest request;
  request.set_name(host);
  request.set_run(world.records.hosts.at(host).run());
  request.set_etag(fmt::format("{:x}-{}", world.records.generation, request.run()));
  return request;
}

void Operator::fence(const HostName& host, std::function<void()> done) {
  // The store may have lost the host's record.
  if (!world_.records.hosts.contains(host.value)) return done();
  const v1::FenceHostRequest request = fence_of(world_, host.value);
  client_.change(&Api::fence_host, request, [this, host, done = std::move(done)](const auto& fenced) {
    if (fenced.ok()) return done();
    world_.after(500ms, [this, host, done] { fence(host, done); });
  });
}

void Operator::keep_fenced(const HostName& host) {
  world_.after(1s, [this, host] {
    const auto record = world_.records.hosts.find(host.value);
    if (record == world_.records.hosts.end() || record->second.fenced()) return keep_fenced(host);
    world_.log.reach("operator", "fenced again");
    const size_t fault = world_.faults.begin(host);
    fence(host, [this, host, fault] {
      world_.faults.end(fault, world_.now());
      keep_fenced(host);
    });
  });
}

void Operator::check_requests() {
  const auto& receipts = world_.records.receipts;
  const auto took_effect = [&](const std::string& key) {
    return receipts.contains(key) && receipts.at(key).refusal_code() == 0;
  };
  for (const std::string& key : client_.refused_keys()) {
    if (took_effect(key)) world_.log.violate("promise 6", "the call with {} was refused, but took effect", key);
  }
  for (const std::string& key : client_.accepted_keys()) {
    if (!took_effect(key)) world_.log.violate("promise 6", "the call with {} was accepted, but is lost", key);
  }
  std::set<std::string> asked_for;
  for (const auto& [key, receipt] : receipts) {
    if (receipt.entry().call() == "StartMigration" && took_effect(key)) asked_for.insert(receipt.names(0));
  }
  for (const auto& [name, migration] : world_.records.migrations) {
    if (migration.drain().empty() && migration.makes_room_for().empty() && !asked_for.contains(name)) {
      world_.log.violate("promise 6", "{} comes of a call that took effect twice", name);
    }
  }
}

void Operator::create_if_missing(const Scenario::Vm& vm) {
  if (world_.records.vms.contains(vm.name.value) || !creating_.insert(vm.name).second) return;
  if (kept_.contains(vm.name)) return world_.log.violate("promise 6", "{} has vanished", vm.name.value);
  v1::CreateVmRequest request;
  request.set_name(vm.name.value);
  *request.mutable_spec() = vm.spec;
  if (vm.policy.ByteSizeLong() > 0) *request.mutable_policy() = vm.policy;
  request.set_host(vm.first_host);
  client_.change(&Api::create_vm, request, [this, &vm](const auto&) { creating_.erase(vm.name); });
}

void Operator::ask_something() {
  if (world_.random.chance(0.2)) look_at_something();
  const double draw = world_.random.share();
  if (draw < 0.9) return migrate_any();
  if (draw < 0.975) return cancel_or_retune();
  if (draw < 0.995) return drain();
  delete_vm();
}

// What one controller has shown, none may take back. The other reads are only there to be exercised.
void Operator::look_at_something() {
  Records& records = world_.records;
  if (!records.vms.empty()) client_.get(&Api::get_vm, world_.random.pick(records.vms).first, [](const auto&) {});
  if (!records.drains.empty()) client_.get(&Api::get_drain, records.drains.rbegin()->first, [](const auto&) {});
  if (records.vms.empty()) return;
  const std::string name = world_.random.pick(records.vms).second.migration();
  if (name.empty()) return;
  client_.get(&Api::get_migration, name, [this, name](const absl::StatusOr<v1::Migration>& first) {
    if (!first.ok()) return;
    client_.get(&Api::get_migration, name, [this, first = *first](const absl::StatusOr<v1::Migration>& second) {
      if (second.ok() && takes_nothing_back(first, *second)) return;
      world_.log.violate("promise 6", "a second look at {} showed less than the first", first.name());
    });
  });
}

// Mostly one that is idle; but any request may be stale by the time that it arrives.
void Operator::migrate_any() {
  const VmName& vm = world_.random.pick(scenario_.vms).name;
  const auto record = world_.records.vms.find(vm.value);
  const bool busy = record == world_.records.vms.end() || !record->second.migration().empty();
  if (busy && world_.random.chance(0.95)) return;
  migrate(vm, world_.random.chance(0.2) ? world_.pick_present_host().name().value : "");
}

void Operator::cancel_or_retune() {
  if (world_.records.vms.empty()) return;
  const std::string& name = world_.random.pick(world_.records.vms).second.migration();
  if (name.empty()) return;
  if (world_.random.chance(0.5)) return client_.change(&Api::cancel_migration, change_of(name));
  v1::UpdateMigrationRequest request;
  request.set_name(name);
  v1::Settings& settings = *request.mutable_settings();
  if (world_.random.chance(0.7)) settings.set_pause_budget_ms(world_.random.one_of({1, 10, 100, 1000}));
  if (world_.random.chance(0.3)) settings.set_deadline_ms(world_.random.one_of({300, 3000, 20'000}));
  if (world_.random.chance(0.3)) settings.set_max_throttle_percent(world_.random.one_of({0, 50}));
  client_.change(&Api::update_migration, request);
}

void Operator::drain() {
  v1::StartDrainRequest request;
  request.mutable_selector()->add_hosts(world_.pick_present_host().name().value);
  request.mutable_limits()->set_parallel(world_.random.one_of({0, 0, 1, 2, 4, 60}));
  request.mutable_limits()->set_at_once(request.limits().parallel() > 0 && world_.random.chance(0.5));
  *request.mutable_settings() = scenario_.settings;
  client_.change(&Api::start_drain, request, [this, hosts = request.selector()](const auto& started) {
    if (started.ok()) on_drain_started(started->name(), hosts);
  });
}

// Some drains are meddled with, and most hosts are soon given back.
void Operator::on_drain_started(const std::string& name, const v1::HostSelector& hosts) {
  if (!world_.records.drains.contains(name)) world_.log.violate("promise 6", "{} is not in the store", name);
  if (world_.random.chance(0.3)) world_.after(world_.random.up_to(1s), [this, name] { steer_drain(name); });
  watch_for_safety(hosts.hosts(0), name);
  if (world_.random.chance(0.2)) cordon_as_colleague(hosts);
  if (world_.random.chance(0.1)) return;
  v1::UncordonHostsRequest undrain;
  *undrain.mutable_selector() = hosts;
  world_.after(world_.random.spread(500ms, 8s), [this, undrain] { client_.change(&Api::undrain_hosts, undrain); });
}

// The drain's owner undrains the host meanwhile, which must leave this cordon alone.
void Operator::cordon_as_colleague(const v1::HostSelector& hosts) {
  if (world_.now() >= work_ends_) return;
  v1::CordonHostsRequest request;
  *request.mutable_selector() = hosts;
  request.set_reason("repairs");
  colleague_.change(&Api::cordon_hosts, request, [this](const absl::StatusOr<v1::Cordon>& cordon) {
    if (!cordon.ok()) return;
    world_.after(world_.random.spread(500ms, 8s), [this, name = cordon->name()] {
      // After that, lift_all_cordons may have lifted it.
      if (world_.now() < work_ends_ && !world_.records.cordons.contains(name)) {
        world_.log.violate("promise 6", "cordon {} is gone, although its owner did not lift it", name);
      }
      v1::UncordonHostsRequest lift;
      lift.set_cordon(name);
      colleague_.change(&Api::uncordon_hosts, lift);
    });
  });
}

// As a script does that waits to reboot the host. It asks often, to catch the first moment at which it may.
void Operator::watch_for_safety(const std::string& host, const std::string& cordon) {
  if (world_.now() >= work_ends_ || !world_.records.has_cordon(host, cordon)) return;
  client_.get(&Api::get_host, host, [this, host, cordon](const absl::StatusOr<v1::Host>& shown) {
    if (shown.ok()) world_.witnesses.tell(&Witness::on_host_shown, *shown);
    if (shown.ok() && shown->safe_to_reboot()) return;
    world_.after(world_.random.spread(1ms, 200ms), [this, host, cordon] { watch_for_safety(host, cordon); });
  });
}

void Operator::steer_drain(const std::string& name) {
  if (world_.random.chance(0.5)) return client_.change(&Api::cancel_drain, change_of(name));
  client_.change(&Api::pause_drain, change_of(name), [this, name](const auto&) {
    world_.after(world_.random.up_to(2s), [this, name] { client_.change(&Api::resume_drain, change_of(name)); });
  });
}

void Operator::change_a_cap() {
  const uint64_t cap = scenario_.lowest_cap.in(1s).count() * world_.random.one_of({0, 1, 1, 4});
  world_.log.reach("operator", "changed a cap");
  if (!world_.records.drains.empty() && world_.random.chance(0.3)) {
    v1::UpdateDrainRequest request;
    request.set_name(world_.records.drains.rbegin()->first);
    request.set_cap_bytes_per_s(cap);
    client_.change(&Api::update_drain, request);
  } else if (world_.random.chance(0.5)) {
    v1::SetRackBandwidthRequest request;
    request.add_racks(fmt::format("rack-{}", world_.random.below(scenario_.fleet.racks)));
    request.mutable_bandwidth()->set_cap_bytes_per_s(cap);
    client_.change(&Api::set_rack_bandwidth, request);
  } else {
    v1::SetHostBandwidthRequest request;
    request.mutable_selector()->add_hosts(world_.pick_present_host().name().value);
    request.mutable_bandwidth()->set_cap_bytes_per_s(cap);
    client_.change(&Api::set_host_bandwidth, request);
  }
}

void Operator::delete_vm() {
  const VmName& vm = world_.random.pick(scenario_.vms).name;
  kept_.erase(vm);
  client_.change_as_seen([] { return true; }, &Api::delete_vm, change_of(vm.value));
}

// A client does not know where the VM is, so it tries every host.
void Operator::write_to(const VmName& vm) {
  for (Host& host : world_.hosts) {
    if (!host.vms().find(vm)) continue;
    host.vm_executor().at(world_.now(), [&host, &vm, value = world_.random.bits()] { host.vms().write(vm, value); });
  }
}

}  // namespace baton::simulator
