// baton-disk's side of the calls on the guests' storage. folder_storage.h is the agent's.
#pragma once

#include <string>

#include "hypervisor/disk/disk_calls.h"

namespace baton::storage {

// Takes and returns the bytes that follow a DiskCall and a DiskAnswer.
std::string serve_call(const hypervisor::DiskCall& call, std::string_view given);

}  // namespace baton::storage
