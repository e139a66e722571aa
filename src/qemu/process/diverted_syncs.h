// Has the kernel pass a child's calls of fdatasync to its parent, which answers them. That needs no privilege.
#pragma once

#include <sys/types.h>

#include "base/descriptor.h"

namespace baton::qemu {

// `socket` is each one's end of a pair, which the child closes as it exits or runs another program.

// In the child, once it is confined. It allocates nothing, and waits for the parent. Returns false if it fails.
[[nodiscard]] bool divert_syncs(int socket);
// In the parent. Returns a seccomp listener, or nothing if the child has failed. Throws std::system_error.
Descriptor take_diverted_syncs(pid_t child, int socket);

}  // namespace baton::qemu
