// The mounts on which Baton's promises are known not to hold, by their type and options.
//
// One host can tell these by itself. What only two can tell is left to mount_check.h.
#pragma once

#include <cstdint>
#include <istream>
#include <set>
#include <string>

#include "base/descriptor.h"

namespace baton::storage {

struct MountOptions {
  // Such as "nfs4". Empty if the mount is not known.
  std::string type;
  // The filesystem's own, such as "vers=4.2" and "hard".
  std::set<std::string> options;
};

// In a text like /proc/self/mountinfo.
MountOptions find_mount(std::istream& mountinfo, uint64_t mount_id);
MountOptions mount_of(const Descriptor& file);

// What is wrong with it, and what to do. Empty if nothing is known to be.
std::string refusal_of(const MountOptions& mount);

}  // namespace baton::storage
