// Which of a drain's hosts get the room, when there is too little for all. Half-empty hosts are of no use to anybody.
#pragma once

#include "control/placement/placement.h"

namespace baton::control {

// As many as can be emptied whole, the emptiest first. None if the hosts do not compete for room, or are too many to
// rehearse.
Names hosts_to_empty_first(const Names& hosts, const Fleet& fleet, const Placement& placement);

}  // namespace baton::control
