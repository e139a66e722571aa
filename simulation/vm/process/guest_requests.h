// What a guest does with each request from an outside client.
#pragma once

#include "hypervisor/handover/source.h"
#include "simulation/journal/journal.h"
#include "simulation/vm/process/guest_socket.h"
#include "simulation/vm/process/machine.h"

namespace baton::sim {

// `machine` and `journal` are null until the process knows its VM, and `source` until it has run it.
GuestSocket::Answer answer_guest_request(const std::string& request, Machine* machine, journal::Journal* journal,
                                         const handover::Source* source);

}  // namespace baton::sim
