// Finds the cells that hold what a command names. There is no directory: every cell is asked.
// Names are unique only within a cell, so nothing is located while a cell is silent.
#pragma once

#include "cli/zone/zone.h"

namespace baton::cli {

struct Subject {
  enum class Kind { kVm, kHost, kRack, kMigration, kDrain, kCordon };

  Kind kind;
  std::string name;
};

// The one cell that has all of them, of which there must be some.
std::string locate(Zone& zone, const std::vector<Subject>& subjects);

// By cell.
using Selectors = std::map<std::string, v1::HostSelector>;

// For each cell in which it matches a host, the selector with only that cell's names. An empty one matches every host.
// Throws if it matches none, or if a name is in no cell, or in two.
Selectors split(Zone& zone, const v1::HostSelector& selector);

// The cell's part of the drain across cells that has this ZoneShare.id. Throws if there is none.
v1::Drain drain_with_id(Client& client, const std::string& id);
// No drain of one cell has such a name.
inline constexpr std::string_view kZoneDrainPrefix = "zone-";

}  // namespace baton::cli
