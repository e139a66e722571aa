// Tells the shared storage that a guest has switched itself off. Its agent does that too, but may be down. If the host
// then died, whichever got the VM next would take the end for a crash, and boot it.
#pragma once

#include "baton/vm.pb.h"
#include "hypervisor/ipc/vm_arguments.h"

namespace baton::qemu {

// One try, which may block. Throws std::runtime_error if the storage fails.
void write_power_off_note(const hypervisor::VmArguments& arguments, const vm::Standing& standing);

// QEMU must have exited, since the note is also proof that this process has ended. The storage may hang or be away, so
// a thread writes it, and keeps at that until the process is killed.
void note_power_off(const hypervisor::VmArguments& arguments, const vm::Standing& standing);

}  // namespace baton::qemu
