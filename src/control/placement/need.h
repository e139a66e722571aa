// What a VM requires, what a host has to give, and the one rule that says whether the VM fits.
#pragma once

#include <map>
#include <optional>

#include "control/placement/groups.h"
#include "control/state/fleet.h"
#include "qemu/settings/levels.h"

namespace baton::control {

// Empty for the default pool.
std::string pool_label(const v1::HostSpec& host);

// Whether their records show that the hosts have different storages.
bool storages_differ(const Host& one, const Host& other);

// What a host offers however full it is.
struct Offer {
  Names models;
  Names backends;
  Names features;
  qemu::Levels levels;
  bool legacy = false;
  // The value of its label "pool".
  std::string pool;
  // As in v1.HostStorage.
  std::string storage;
  bool storage_is_unconfirmed = false;
  bool mount_is_refused = false;
  // As in Host. No VM requires any value, but it keeps the hosts that a rollout has done apart in every index.
  Maintenance maintenance = Maintenance::kNone;

  static Offer of(const Host& host);
  auto operator<=>(const Offer&) const = default;
};

// What a VM requires of that.
struct Requirements {
  Names models;
  std::string backend;
  Names features;
  qemu::Levels levels;
  // Two legacy hosts cannot move a device that can regrow.
  bool reusable = false;
  // A VM stays in its pool. A new one may go anywhere.
  std::optional<std::string> pool;
  // And on its storage, if that is known. A live migration finds out for itself whether the host has that.
  std::string storage;
  bool proves_storage = false;
  // Only to find out why it fits nowhere.
  bool takes_a_refused_mount = false;

  bool is_on_storage_of(const Offer& offer) const;
  bool met_by(const Offer& offer) const;
  auto operator<=>(const Requirements&) const = default;
};

struct Need {
  Requirements requirements;
  Resources resources;

  static Need to_boot(const v1::VmSpec& spec);
  static Need to_recover(const Vm& vm);
  static Need to_migrate(const Vm& vm);
  auto operator<=>(const Need&) const = default;
};

// What is left on one host.
struct Room {
  const Host* host = nullptr;
  const Offer* offer = nullptr;
  Resources free;
  // How long the bytes that are on their way to it will take.
  double load = 0;
  // Equal for hosts whose limits are alike.
  int size_class = 0;

  bool counts_only_slots() const;
  bool operator==(const Room&) const = default;
};

// Creation, migration, recovery and dry runs all go by this.
inline bool fits(const Room& room, const Need& need) {
  return room.free.covers(need.resources) && need.requirements.met_by(*room.offer);
}

// One VM's request for a host.
struct Wish {
  Need need;
  // Empty for a new one.
  std::string vm;
  // If it is to migrate: its state, and where that is.
  Bytes size;
  const Host* source = nullptr;
  // Never these.
  std::vector<std::string> excluded;
  // This one only if nothing else will do.
  std::string last_resort;
  // The cluster time since which it has been trying in vain to move or to start.
  std::optional<uint64_t> failing_since_ms;
  // Not 0: its drain opens that many attempts together, and most will wait.
  uint32_t at_once = 0;
  Rivals rivals;
  // Its last attempt met the legacy protocol's limit, which every legacy host shares.
  bool avoids_legacy = false;

  static Wish to_recover(const Vm& vm, const Fleet& fleet);
  static Wish to_migrate(const Vm& vm, const Fleet& fleet);
  // Whatever room the host has. Every search for a host asks this.
  bool excludes(const Host& host) const { return std::ranges::count(excluded, host.name) > 0 || rivals.near(host); }
  // Waiting would not change that.
  bool always_excludes(const Host& host) const { return &host == source || rivals.stay_near(host); }
};

}  // namespace baton::control
