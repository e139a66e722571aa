// Requests at random, any of which may be refused.
#include "tests/simulator/actors/stuck_vms.h"

namespace baton::simulator {

using control::Api;

void StuckVms::work_until(Time end) {
  if (!scenario_.has_last_resorts) return;
  end_ = end;
  world_.witnesses.add(*this);
  const auto keep_doing = [this](Duration longest_gap, std::function<void()> task) {
    world_.repeat([this, longest_gap] { return world_.random.up_to(longest_gap); },
                  [this, task = std::move(task)] {
                    if (world_.now() < end_) task();
                    return world_.now() < end_;
                  });
  };
  keep_doing(8s, [this] { drain(); });
  keep_doing(6s, [this] { change_a_policy(world_.random.pick(scenario_.vms).name.value); });
  keep_doing(world_.random.spread(100ms, 10s), [this] { meddle_with_a_last_resort(); });
}

void StuckVms::lift_cordons() {
  if (!scenario_.has_last_resorts) return;
  v1::UncordonHostsRequest request;
  for (const auto& [host, record] : world_.records.hosts) request.mutable_selector()->add_hosts(host);
  client_.change(&Api::undrain_hosts, request);
}

// A shutdown is over in moments, so chance alone would seldom have an owner withdraw one.
void StuckVms::on_vm_record(const cluster::VmRecord& before, const cluster::VmRecord& after) {
  const bool is_ordered = before.shutdown_epoch() == 0 && after.shutdown_epoch() != 0;
  if (is_ordered && world_.now() < end_ && world_.random.chance(0.4))
    world_.after(0s, [this, vm = after.name()] { change_a_policy(vm); });
}

// The deadlines are short, so that VMs are found to be stuck while faults still strike.
void StuckVms::drain() {
  Random& random = world_.random;
  const auto vm = world_.records.vms.find(random.pick(scenario_.vms).name.value);
  if (vm == world_.records.vms.end() || vm->second.owner().empty() || world_.records.cordons.size() > 1) return;
  v1::StartDrainRequest request;
  request.mutable_selector()->add_hosts(vm->second.owner());
  *request.mutable_settings() = scenario_.settings;
  if (random.chance(0.7)) request.mutable_settings()->set_deadline_ms(random.one_of({3000, 6000}));
  request.mutable_limits()->set_parallel(random.one_of({0, 0, 0, 1}));
  if (random.chance(0.3)) request.mutable_limits()->set_time_limit_ms(to_ms(random.spread(2s, 20s)));
  request.mutable_overrides()->set_budget(random.chance(0.2));
  client_.change(&Api::start_drain, request, [this](const absl::StatusOr<v1::Drain>& drain) {
    if (!drain.ok()) return;
    v1::UncordonHostsRequest undrain;
    undrain.set_cordon(drain->name());
    const Duration wait =
        std::min<Duration>(world_.random.spread(4s, 25s), std::max<Duration>(end_ - world_.now(), 0s));
    ++undrains_due_;
    world_.after(wait, [this, undrain] {
      --undrains_due_;
      client_.change(&Api::undrain_hosts, undrain);
    });
  });
}

void StuckVms::change_a_policy(const std::string& vm) {
  v1::SetVmPolicyRequest request;
  request.set_name(vm);
  draw_last_resort(world_.random, *request.mutable_policy());
  for (const char* field : {"when_stuck", "longest_pause_ms", "restart_notice_ms"}) request.add_fields(field);
  client_.get(&Api::get_vm, vm, [this, request](const absl::StatusOr<v1::Vm>& shown) mutable {
    if (!shown.ok()) return;
    request.set_etag(shown->etag());
    client_.change(&Api::set_vm_policy, request);
  });
}

void StuckVms::meddle_with_a_last_resort() {
  for (const auto& [name, migration] : world_.records.migrations) {
    if (migration.method() != v1::METHOD_LIVE && !is_finished(migration) && world_.random.chance(0.3))
      return change_a_policy(migration.vm());
  }
}

}  // namespace baton::simulator
