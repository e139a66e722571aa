// Finds room for a VM that fits nowhere, by moving a few others off one host.
#pragma once

#include <functional>

#include "control/placement/draft.h"

namespace baton::control {

// Why a move aside was called off. That is not held against its VM.
inline constexpr char kRoomNotNeeded[] = "the room that it was to make is no longer needed";

struct Clearing {
  struct Move {
    const Vm* vm = nullptr;
    const Host* to = nullptr;
  };
  // It has room for the VM once the others have left.
  const Host* host = nullptr;
  std::vector<Move> moves;
};

// See blockers.h.
using IsFreeToMove = std::function<bool(const Vm&)>;

// It remembers which searches were in vain, so it is valid only until there is more room.
class ClearingSearch {
 public:
  // The moves are made in the draft too.
  std::optional<Clearing> run(const Wish& wish, Draft& draft, const Fleet& fleet, const IsFreeToMove& is_free);

 private:
  // The least memory, by the rest of the need and by the source if that takes VMs.
  std::map<std::pair<Need, const Host*>, int64_t> in_vain_;
};

}  // namespace baton::control
