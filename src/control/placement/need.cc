// Works out an offer from a host, and a need and a wish from a VM.
#include "control/placement/need.h"

#include <algorithm>
#include <ranges>

#include "hypervisor/backends.h"
#include "migration/ownership/record.h"
#include "qemu/settings/settings.h"
#include "qemu/settings/vfio.h"

namespace baton::control {

std::string pool_label(const v1::HostSpec& host) {
  const auto label = host.labels().find("pool");
  return label == host.labels().end() ? "" : label->second;
}

bool storages_differ(const Host& one, const Host& other) {
  const std::string& left = one.record.storage().id();
  const std::string& right = other.record.storage().id();
  return !left.empty() && !right.empty() && left != right;
}

Offer Offer::of(const Host& of_host) {
  const v1::HostSpec& host = of_host.spec();
  const v1::HostStorage& storage = of_host.record.storage();
  Offer offer{.models = {host.device_models().begin(), host.device_models().end()},
              .backends = hypervisor::backends_of(host),
              .features = {host.features().begin(), host.features().end()},
              .levels = qemu::to_levels(host.levels()),
              .legacy = host.protocol() == v1::PROTOCOL_LEGACY,
              .pool = pool_label(host),
              .storage = storage.id(),
              .storage_is_unconfirmed = storage.unconfirmed(),
              .mount_is_refused = !storage.refusal().empty()};
  for (const v1::VfioModel& model : host.vfio_models()) {
    offer.models.insert(qemu::resource_of(model.name()));
    for (std::string& feature : qemu::features_of(model)) offer.features.insert(std::move(feature));
  }
  return offer;
}

// An agent of 0.3.0 does not say which it has, and that version knows of only one.
bool Requirements::is_on_storage_of(const Offer& offer) const {
  if (storage.empty()) return true;
  return offer.storage_is_unconfirmed ? proves_storage : offer.storage.empty() || offer.storage == storage;
}

bool Requirements::met_by(const Offer& offer) const {
  if ((pool && *pool != offer.pool) || (reusable && offer.legacy)) return false;
  if ((offer.mount_is_refused && !takes_a_refused_mount) || !is_on_storage_of(offer)) return false;
  return offer.backends.contains(backend) && std::ranges::includes(offer.models, models) &&
         std::ranges::includes(offer.features, features) && qemu::shortfall(levels, offer.levels).empty();
}

Need Need::to_boot(const v1::VmSpec& spec) {
  Need need{{.backend = hypervisor::backend_of(spec)}, Resources::of(spec)};
  for (const auto& [model, count] : need.resources.of_model) need.requirements.models.insert(model);
  for (const std::string& feature : qemu::features_needed_by(spec)) need.requirements.features.insert(feature);
  need.requirements.levels = qemu::levels_needed_to_boot(spec);
  return need;
}

Need Need::to_recover(const Vm& vm) {
  Need need = to_boot(vm.record.spec());
  need.requirements.pool = pool_label(vm.owner->spec());
  need.requirements.storage = vm.record.storage().empty() ? vm.owner->record.storage().id() : vm.record.storage();
  return need;
}

Need Need::to_migrate(const Vm& vm) {
  Need need = to_recover(vm);
  // It has no state to send.
  if (migration::is_powered_off(vm.record) || migration::is_down_after_failed_start(vm.record)) return need;
  need.requirements.proves_storage = true;
  need.requirements.reusable = vm.owner->spec().protocol() == v1::PROTOCOL_LEGACY &&
                               std::ranges::any_of(vm.record.spec().devices(), &v1::DeviceGroup::can_regrow);
  if (!hypervisor::is_real_guest(vm.record.spec())) return need;
  for (const std::string& feature : vm.owner->spec().features()) {
    if (feature == qemu::kKvm || feature == qemu::kEmulation) need.requirements.features.insert(feature);
  }
  for (const v1::VfioModel& model : vm.owner->spec().vfio_models()) {
    if (!need.requirements.models.contains(qemu::resource_of(model.name()))) continue;
    for (std::string& feature : qemu::features_of(model)) need.requirements.features.insert(std::move(feature));
  }
  const cluster::ArrivalLevels& arrival = vm.record.arrival_levels();
  need.requirements.levels =
      qemu::levels_needed_by(vm.record.spec(), qemu::to_levels(vm.owner->spec().levels()),
                             {qemu::to_levels(arrival.needed()), qemu::to_levels(arrival.offered())});
  return need;
}

bool Room::counts_only_slots() const {
  const v1::HostSpec& spec = host->spec();
  return spec.memory_bytes() == 0 && spec.device_slots() == 0 && spec.device_counts().empty() &&
         spec.vfio_models().empty();
}

Wish Wish::to_recover(const Vm& vm, const Fleet& fleet) {
  Wish wish{.need = Need::to_recover(vm),
            .vm = vm.name,
            .excluded = hosts_named(vm.record),
            .rivals = {vm.name, vm.record.policy(), fleet}};
  // Its record does not say since when.
  if (!vm.record.start_failures().empty()) wish.failing_since_ms = 0;
  return wish;
}

Wish Wish::to_migrate(const Vm& vm, const Fleet& fleet) {
  Wish wish{.need = Need::to_migrate(vm),
            .vm = vm.name,
            .size = vm.size,
            .source = vm.owner,
            .excluded = hosts_named(vm.record),
            .rivals = {vm.name, vm.record.policy(), fleet}};
  wish.avoids_legacy = vm.record.ending().failure().reason() == v1::REASON_LEGACY_REGROWTH;
  for (const std::string& name : fleet.migrations_of_vm(vm.name) | std::views::reverse) {
    const Migration& migration = *fleet.migration(name);
    if (has_moved(migration.stored())) break;
    if (migration.stored().attempts() > 0) wish.failing_since_ms = migration.record.created().cluster_ms();
  }
  if (!vm.record.start_failures().empty()) wish.failing_since_ms = 0;
  return wish;
}

}  // namespace baton::control
