// Each reason names the first thing that is lacking: an offer, a slot, memory or devices.
#include "control/placement/reasons.h"

#include <fmt/ranges.h>

#include "hypervisor/backends.h"
#include "migration/ending.h"

namespace baton::control {
namespace {

v1::Failure failure(v1::Reason reason, const std::string& detail, const std::string& advice) {
  return migration::failed_ending(reason, migration::Retry::kUseless, detail, advice).failure();
}

std::string in_words(const Requirements& wanted) {
  std::vector<std::string> parts;
  if (!wanted.models.empty()) parts.push_back(fmt::format("device models [{}]", fmt::join(wanted.models, ", ")));
  if (parts.empty() || wanted.backend != hypervisor::kSimulatedBackend) parts.push_back("backend " + wanted.backend);
  if (!wanted.features.empty()) parts.push_back(fmt::format("features [{}]", fmt::join(wanted.features, ", ")));
  if (std::string levels = qemu::describe(wanted.levels); !levels.empty()) parts.push_back(std::move(levels));
  return fmt::format("{}{}", fmt::join(parts, " and "), wanted.reusable ? " with the reusable protocol" : "");
}

// Of its features and levels, only those that no host offers; or all, if each is offered somewhere.
Requirements lacking(const Requirements& wanted, FindRoom find_room) {
  Requirements bare = wanted;
  bare.features.clear();
  bare.levels.clear();
  Requirements missing = bare;
  for (const std::string& feature : wanted.features) {
    Requirements only_that = bare;
    only_that.features = {feature};
    if (!find_room({only_that, {}})) missing.features.insert(feature);
  }
  for (const auto& level : wanted.levels) {
    Requirements only_that = bare;
    only_that.levels = {level};
    if (!find_room({only_that, {}})) missing.levels.insert(level);
  }
  return missing == bare ? wanted : missing;
}

std::string in_pool(const std::string& pool) {
  return pool.empty() ? "in the default pool" : "in pool " + pool;
}

std::string memory_of(const Resources& resources) {
  return to_string(Bytes{static_cast<uint64_t>(std::max<int64_t>(resources.memory_bytes, 0))});
}

std::string devices_of(const Resources& resources) {
  std::vector<std::string> parts;
  for (const auto& [model, count] : resources.of_model) parts.push_back(fmt::format("{} of model {}", count, model));
  return fmt::format("{}", fmt::join(parts, " and "));
}

std::string what_is_short(const Need& need, FindRoom find_room) {
  const Resources& wanted = need.resources;
  const auto is_free = [&](const Resources& less) { return find_room({need.requirements, less}) != nullptr; };
  const Resources memory{.memory_bytes = wanted.memory_bytes};
  const Resources devices{.devices = wanted.devices, .of_model = wanted.of_model};
  std::string free_memory = memory_of(wanted) + " of free memory";
  std::string free_devices = fmt::format("enough free devices ({})", devices_of(wanted));
  if (!is_free({.slots = 1})) return "a free slot";
  if (!is_free(memory)) return free_memory;
  if (!is_free(devices)) return free_devices;
  if (wanted.devices == 0) return "both a free slot and " + free_memory;
  return fmt::format("a free slot, {} and {} all at once", free_memory, free_devices);
}

constexpr const char* kMendMount = "correct that host's mount of the shared storage";

std::string describe_refused_mount(const Room& room) {
  return fmt::format("host {}, which takes no VM: {}", room.host->name, room.host->record.storage().refusal());
}

std::string describe_other_storage(const Room& room, const Requirements& wanted) {
  const std::string has = room.offer->storage_is_unconfirmed ? "yet to read which it has" : room.offer->storage;
  return fmt::format("the VM must stay on storage {}, and host {} has {}", wanted.storage, room.host->name, has);
}

}  // namespace

v1::Failure fits_nowhere(v1::Reason reason, const Need& need, FindRoom find_room) {
  Need on_any_storage = need;
  on_any_storage.requirements.storage.clear();
  if (const Room* room = find_room(on_any_storage); room && !need.requirements.is_on_storage_of(*room->offer)) {
    return failure(reason, "the only room is on another storage: " + describe_other_storage(*room, need.requirements),
                   "make room on a host that has the VM's storage");
  }
  Need on_any_mount = need;
  on_any_mount.requirements.takes_a_refused_mount = true;
  if (const Room* room = find_room(on_any_mount); room && room->offer->mount_is_refused)
    return failure(reason, "the only room is on " + describe_refused_mount(*room), kMendMount);
  const std::optional<std::string>& pool = need.requirements.pool;
  Need in_any_pool = need;
  in_any_pool.requirements.pool.reset();
  if (const Room* room = find_room(in_any_pool); room && pool && room->offer->pool != *pool) {
    return failure(reason,
                   fmt::format("the only room is in another pool: the VM must stay {}, and host {} is {}",
                               in_pool(*pool), room->host->name, in_pool(room->offer->pool)),
                   "make room in its pool, or change a host's label \"pool\"");
  }
  if (reason == v1::REASON_INCOMPATIBLE) {
    const bool pool_matters = pool && find_room({in_any_pool.requirements, {}});
    return failure(
        reason,
        fmt::format("no host that could take it offers {}{}", in_words(lacking(need.requirements, find_room)),
                    pool_matters ? " " + in_pool(*pool) : ""),
        "add or uncordon a host that does");
  }
  return failure(reason, "no host that could take it has " + what_is_short(need, find_room),
                 "add or uncordon a host, or delete a VM");
}

v1::Failure with_hint_at(const Room* cordoned, v1::Failure failure) {
  if (cordoned) *failure.mutable_detail() += fmt::format(" (host {} would do, but is cordoned)", cordoned->host->name);
  return failure;
}

v1::Failure only_room_is_beside(const Rivals& rivals, const Host& host) {
  return failure(v1::REASON_NO_CAPACITY, "the only room is beside its own group: " + rivals.describe(host),
                 "add or uncordon a host, or change the group with `baton vm set`");
}

v1::Failure is_beside(const Rivals& rivals, const Host& host) {
  return failure(v1::REASON_NO_CAPACITY, "a group's VMs must stay apart, and " + rivals.describe(host),
                 "choose another host, or move that VM first");
}

v1::Failure does_not_fit(const Room& room, const Need& need) {
  const std::string& host = room.host->name;
  if (room.offer->mount_is_refused)
    return failure(v1::REASON_INCOMPATIBLE, "it cannot go to " + describe_refused_mount(room), kMendMount);
  if (!need.requirements.is_on_storage_of(*room.offer))
    return failure(v1::REASON_INCOMPATIBLE, describe_other_storage(room, need.requirements), "choose another host");
  const std::optional<std::string>& pool = need.requirements.pool;
  if (pool && *pool != room.offer->pool) {
    return failure(
        v1::REASON_INCOMPATIBLE,
        fmt::format("host {} is {}, and the VM must stay {}", host, in_pool(room.offer->pool), in_pool(*pool)),
        "choose another, or change its label \"pool\"");
  }
  if (const qemu::Levels lacking = qemu::shortfall(need.requirements.levels, room.offer->levels); !lacking.empty()) {
    return failure(v1::REASON_INCOMPATIBLE,
                   fmt::format("host {} lacks {}, which the guest may be using", host, qemu::describe(lacking)),
                   "choose another host, or stop the guest and move it then");
  }
  if (!need.requirements.met_by(*room.offer)) {
    return failure(v1::REASON_INCOMPATIBLE, fmt::format("host {} does not offer {}", host, in_words(need.requirements)),
                   "add or uncordon a host that does");
  }
  const Resources& wanted = need.resources;
  std::string lack = fmt::format("too few free devices: the VM needs {}", devices_of(wanted));
  if (room.free.memory_bytes < wanted.memory_bytes) {
    lack = fmt::format("{} of free memory, and the VM needs {}", memory_of(room.free), memory_of(wanted));
  }
  if (room.free.slots < wanted.slots) lack = "no slot to offer";
  return failure(v1::REASON_NO_CAPACITY, fmt::format("host {} has {}", host, lack),
                 "choose another host, or move a VM off that one");
}

}  // namespace baton::control
