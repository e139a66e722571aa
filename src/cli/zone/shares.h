// How cells that share no store keep one limit between them. This file does no I/O.
//
// Each cell keeps a v1::ZoneShare: all the places that it has ever given to each other cell, and received from it. Its
// own limit is what that leaves it, and the two are written together, by compare-and-swap. A place moves in two writes:
//
//   1. The giver counts it as given, and so lowers its limit.
//   2. Once the giver has been seen to keep to the lower limit, the receiver copies that count, and so raises its own.
//
// The counts only rise, and the second write only copies. So any number of commands may do this at once, from readings
// of any age, and may die between any two writes: no place is counted twice, and none is lost. Only a cell's own record
// can give its places away, so one that does not answer keeps them. A restored cell may have lost the count of a
// gift, so it neither uses nor gives a place until it has read every other cell's receipts.
//
// A cell can also come to use more than it holds with no gift: the limit is lowered, a host that was done dies, or its
// store is restored. The others then keep their own limits below what they hold, by as much.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/units.h"
#include "baton/v1/zone.pb.h"

namespace baton::cli {

// A cell's part of a drain or a rollout, as one strict read gave it.
struct Holding {
  v1::ZoneShare share;
  // The limits that the cell keeps to.
  uint32_t places = 0;
  uint64_t cap_bytes_per_s = 0;
  // Above `places` while a lower limit has yet to take effect.
  uint32_t taken = 0;
  // How many it could use, those that are taken included.
  uint32_t wanted = 0;
  // If it has lately left places idle: the most that it took. It then gets more only if no other cell wants them.
  std::optional<uint32_t> sated_at;
  bool is_over = false;
  // False if the reading is an old one, and the cell has been silent since.
  bool answers = true;
  // When the reading began, and when this command first had one of this version.
  Time read_at{};
  Time version_seen_at{};
};

struct Holdings {
  // By cell. One that has never answered is in neither.
  std::map<std::string, Holding> held;
  // These have answered that they have no such drain or rollout.
  std::set<std::string> gone;
};

// A new limit or cap for the zone. Only the keeper takes a new limit.
struct NewLimits {
  std::optional<uint32_t> limit;
  std::optional<uint64_t> cap_bytes_per_s;
};

// The first of the zone's cells that has not lost its record.
std::string keeper_of_limit(const v1::ZoneShare& share, const Holdings& all);

// What to write to that cell: its `share`, `places` and `cap_bytes_per_s`. Nothing if they are right already.
std::optional<Holding> next_holding(const std::string& cell, const Holdings& all, const NewLimits& limits = {});

// One that has given more than it had, as the first has once the limit is lowered. Until the others have made that up,
// they hold more than the limit.
std::optional<std::string> cell_in_debt(const Holdings& all);

// Deals up to `places` in proportion to `wants`, and gives none more than it wants.
std::map<std::string, uint64_t> deal(uint64_t places, const std::map<std::string, uint64_t>& wants);

}  // namespace baton::cli
