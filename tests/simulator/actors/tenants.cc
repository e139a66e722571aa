// Requests at random, any of which may be refused.
#include "tests/simulator/actors/tenants.h"

namespace baton::simulator {

using control::Api;

v1::VmPolicy draw_budget_and_priority(Random& random) {
  v1::VmPolicy policy;
  if (random.chance(0.3)) policy.set_pause_budget_ms(random.one_of({100, 140, 1000}));
  if (random.chance(0.2)) policy.set_max_guest_loss_ms(random.one_of({600, 5000}));
  if (random.chance(0.2)) policy.set_priority(random.one_of({-1, 1, 1000}));
  return policy;
}

void Tenants::work_until(Time end) {
  client_.suffer_delays();
  world_.repeat([this] { return world_.random.up_to(1s); },
                [this, end] {
                  if (world_.now() >= end) return false;
                  const double draw = world_.random.share();
                  draw < 0.6 ? change_a_policy() : draw < 0.92 ? migrate_urgently() : drain_with_options();
                  return true;
                });
}

// Few groups, so that a VM often joins one while another of it is being placed.
void Tenants::change_a_policy() {
  v1::SetVmPolicyRequest request;
  request.set_name(world_.random.pick(scenario_.vms).name.value);
  v1::VmPolicy& policy = *request.mutable_policy() = draw_budget_and_priority(world_.random);
  for (const char* field : {"pause_budget_ms", "max_guest_loss_ms", "priority"}) request.add_fields(field);
  if (world_.random.chance(0.7)) {
    policy.set_group(world_.random.one_of({"", "", "group-0", "group-1"}));
    if (!policy.group().empty() && world_.random.chance(0.2)) policy.set_spread(v1::VmPolicy::RACKS);
    for (const char* field : {"group", "spread"}) request.add_fields(field);
  }
  client_.get(&Api::get_vm, request.name(), [this, request](const absl::StatusOr<v1::Vm>& vm) mutable {
    if (!vm.ok()) return;
    request.set_etag(vm->etag());
    client_.change(&Api::set_vm_policy, request, [this](const absl::StatusOr<v1::Vm>& changed) {
      world_.log.reach("tenant", changed.ok() ? "changed a policy" : "was refused");
    });
  });
}

void Tenants::migrate_urgently() {
  v1::StartMigrationRequest request;
  request.set_vm(world_.random.pick(scenario_.vms).name.value);
  *request.mutable_settings() = scenario_.settings;
  request.set_priority(world_.random.one_of({0, 5}));
  draw_overrides(*request.mutable_overrides());
  client_.change(&Api::start_migration, request);
}

void Tenants::drain_with_options() {
  v1::StartDrainRequest request;
  for (int i = 0; i < 2; ++i) request.mutable_selector()->add_hosts(world_.pick_present_host().name().value);
  *request.mutable_settings() = scenario_.settings;
  draw_overrides(*request.mutable_overrides());
  request.mutable_limits()->set_wait_for_room(world_.random.chance(0.5));
  request.mutable_limits()->set_time_limit_ms(to_ms(world_.random.spread(50ms, 8s)));
  client_.change(&Api::start_drain, request, [this](const absl::StatusOr<v1::Drain>& drain) {
    if (!drain.ok()) return;
    v1::UncordonHostsRequest undrain;
    undrain.set_cordon(drain->name());
    world_.after(world_.random.spread(500ms, 10s), [this, undrain] { client_.change(&Api::undrain_hosts, undrain); });
  });
}

void Tenants::draw_overrides(v1::Overrides& overrides) {
  overrides.set_budget(world_.random.chance(0.4));
  overrides.set_emergency(world_.random.chance(0.3));
}

}  // namespace baton::simulator
