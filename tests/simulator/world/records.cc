// Decodes each write to the store, and says what changed.
#include "tests/simulator/world/records.h"

#include "base/check.h"
#include "control/state/keys.h"
#include "hypervisor/shape.h"
#include "migration/ownership/record.h"
#include "tests/simulator/actors/liar.h"

namespace baton::simulator {
namespace {

template <typename Message>
Message decode(const store::Entry& entry) {
  Message message;
  BATON_CHECK(message.ParseFromString(entry.value));
  return message;
}

std::string attempt_state(const cluster::VmRecord& record) {
  return record.has_attempt() ? cluster::Attempt::State_Name(record.attempt().state()) : "NONE";
}

// Such as "ASKED to MOVED". Empty if the attempt, the epoch and the lineage are all as they were.
std::string name_of_change(const cluster::VmRecord& before, const cluster::VmRecord& after) {
  if (before.id() == after.id() && before.lineage() != after.lineage()) {
    return after.has_adopted() ? (Liar::kName.is(after.owner()) ? "claimed by the liar" : "adopted") : "made current";
  }
  if (before.has_attempt() && before.attempt().number() != after.attempt().number()) {
    return attempt_state(before) + (after.ending().has_failure() ? " to FAILED" : " to MOVED");
  }
  if (attempt_state(before) != attempt_state(after)) return attempt_state(before) + " to " + attempt_state(after);
  if (before.name().empty() || before.epoch() == after.epoch()) return "";
  if (before.owner() == after.owner()) return after.epoch_run() == 0 ? "failed to start" : "recovered";
  return migration::is_down_after_failed_start(before) ? "reassigned after a failed start" : "reassigned";
}

}  // namespace

Records::Records(MemoryStore& store, const Witnesses& witnesses, Log& log) : witnesses_(witnesses), log_(log) {
  store.on_write = [this](const std::string& key, const store::Entry* entry) { on_write(key, entry); };
}

bool Records::is_cordoned(const std::string& host) const {
  return std::ranges::any_of(cordons, [&](const auto& cordon) { return has_cordon(host, cordon.first); });
}

std::string Records::excess_on(const std::string& host,
                               const std::function<bool(const cluster::VmRecord&)>& counts) const {
  uint64_t slots = 0;
  Bytes memory;
  uint64_t devices = 0;
  std::map<std::string, uint64_t> of_model;
  for (const auto& [name, vm] : vms) {
    if (!counts(vm)) continue;
    ++slots;
    memory += hypervisor::kPage * hypervisor::page_count(vm.spec());
    for (const v1::DeviceGroup& group : vm.spec().devices()) {
      devices += group.count();
      of_model[group.model()] += group.count();
    }
  }
  const v1::HostSpec& spec = hosts.at(host).spec();
  const auto excess = [](uint64_t used, const std::string& what, uint64_t limit) {
    return fmt::format("{} {} against a limit of {}", used, what, limit);
  };
  if (slots > spec.vm_slots()) return excess(slots, "VMs", spec.vm_slots());
  if (spec.memory_bytes() > 0 && memory.count() > spec.memory_bytes())
    return excess(memory.count(), "bytes of memory", spec.memory_bytes());
  if (spec.device_slots() > 0 && devices > spec.device_slots()) return excess(devices, "devices", spec.device_slots());
  for (const auto& [model, count] : spec.device_counts()) {
    if (of_model[model] > count) return excess(of_model[model], "devices of model " + model, count);
  }
  return "";
}

bool Records::has_cordon(const std::string& host, const std::string& cordon) const {
  return cordons.contains(cordon) && std::ranges::count(cordons.at(cordon).hosts(), host) > 0;
}

void Records::read_again(const MemoryStore& store) {
  vms.clear();
  hosts.clear();
  migrations.clear();
  drains.clear();
  cordons.clear();
  generation = 0;
  for (const auto& [key, entry] : store.entries()) {
    if (key.starts_with(control::keys::kMirrored)) on_write(key, &entry);
  }
  witnesses_.tell(&Witness::on_disks_swapped);
}

void Records::on_write(std::string_view key, const store::Entry* entry) {
  const std::string name{key.substr(key.rfind('/') + 1)};
  if (key.starts_with(control::keys::kVm)) {
    if (!entry) {
      log_.reach("record", "removed");
      log_.trace("store", "{} is removed", name);
      vms.erase(name);
      return;
    }
    const auto before = std::exchange(vms[name], decode<cluster::VmRecord>(*entry));
    on_vm(before, vms[name]);
  } else if (entry && key.starts_with(control::keys::kMigration)) {
    const auto record = decode<cluster::MigrationRecord>(*entry);
    if (record.pinned()) pinned.insert(name);
    const auto before = std::exchange(migrations[name], record.migration());
    on_migration(before, migrations[name]);
  } else if (entry && key.starts_with(control::keys::kHost)) {
    const auto& host = hosts[name] = decode<cluster::HostRecord>(*entry);
    log_.trace("store", "{} run {}{}{}", name, host.run(), host.fenced() ? ", fenced" : "",
               host.unreachable() ? ", unreachable" : "");
  } else if (entry && key.starts_with(control::keys::kReceipt)) {
    receipts[name] = decode<cluster::Receipt>(*entry);
  } else if (key.starts_with(control::keys::kCordon)) {
    on_cordon(name, entry);
    witnesses_.tell(&Witness::on_cordons_changed);
  } else if (entry && key.starts_with(control::keys::kDrain)) {
    const auto before = std::exchange(drains[name], decode<cluster::DrainRecord>(*entry));
    on_drain(before, drains[name]);
  } else if (entry && key.starts_with(control::keys::kRollout)) {
    rollout = decode<cluster::RolloutRecord>(*entry);
    log_.reach("rollout", v1::Rollout::State_Name(rollout->rollout().state()));
    log_.trace("store", "rollout {} in round {}", v1::Rollout::State_Name(rollout->rollout().state()),
               rollout->round());
  } else if (key.starts_with(control::keys::kRolloutStep)) {
    on_step(name, entry ? decode<cluster::RolloutStepRecord>(*entry) : cluster::RolloutStepRecord{});
  } else if (entry && key == control::keys::kQuorum) {
    if (log_.traces()) log_.trace("store", "quorum {}", decode<cluster::QuorumRecord>(*entry).ShortDebugString());
  } else if (entry && key == control::keys::kCluster) {
    on_cluster(decode<cluster::ClusterRecord>(*entry));
  }
}

void Records::on_cluster(const cluster::ClusterRecord& record) {
  const uint64_t before = std::exchange(generation, record.generation());
  log_.trace("store", "timeline {} of generation {:x}", record.timelines_size(), generation);
  if (before != 0 && before != generation) witnesses_.tell(&Witness::on_generation, record);
}

void Records::on_vm(const cluster::VmRecord& before, const cluster::VmRecord& after) {
  const std::string change = name_of_change(before, after);
  if (!change.empty()) log_.reach("record", change);
  log_.trace("store", "{}#{} {}: owner {} epoch {} destination {} leftovers {}{}{} {}", after.name(),
             after.last_attempt(), change, after.owner(), after.epoch(), after.attempt().destination(),
             after.leftovers_size(), after.attempt().cancel() ? " cancel" : "", after.deleting() ? " deleting" : "",
             change.empty() ? "" : after.ending().failure().detail());
  witnesses_.tell(&Witness::on_vm_record, before, after);
}

void Records::on_migration(const v1::Migration& before, const v1::Migration& after) {
  if (before.state() != after.state() && after.state() == v1::Migration::FAILED) {
    log_.reach("failed", v1::Reason_Name(after.failure().reason()));
  }
  log_.trace("store", "{} of {} {} after {} attempts {}", after.name(), after.vm(),
             v1::Migration::State_Name(after.state()), after.attempts(),
             after.has_failure() ? v1::Reason_Name(after.failure().reason()) + " " + after.failure().detail() : "");
  witnesses_.tell(&Witness::on_migration, before, after);
}

void Records::on_cordon(const std::string& name, const store::Entry* entry) {
  if (!entry) {
    log_.trace("store", "cordon {} is lifted", name);
    return void(cordons.erase(name));
  }
  const cluster::CordonRecord& record = cordons[name] = decode<cluster::CordonRecord>(*entry);
  log_.trace("store", "cordon {} of {} on [{}]", name, record.cordon().owner(), fmt::join(record.hosts(), ", "));
}

void Records::on_step(const std::string& host, const cluster::RolloutStepRecord& step) {
  const auto before = std::exchange(steps[host], step);
  log_.reach("step", v1::RolloutHost::State_Name(step.state()));
  if (log_.traces()) log_.trace("store", "step of {}: {}", host, step.ShortDebugString());
  witnesses_.tell(&Witness::on_rollout_step, host, before, step);
}

void Records::on_drain(const cluster::DrainRecord& before, const cluster::DrainRecord& after) {
  const std::string& state = v1::Drain::State_Name(after.drain().state());
  log_.reach("drain", state);
  log_.trace("store", "{} {}, of [{}]", after.drain().name(), state, fmt::join(after.hosts(), ", "));
  witnesses_.tell(&Witness::on_drain, before, after);
}

}  // namespace baton::simulator
