// Whether the host would let QEMU start the threads of a migration. It would otherwise wait for them with its guest
// frozen (shim/threads.cc).
#pragma once

#include <cstddef>

namespace baton::qemu {

// Throws std::system_error unless this process can start so many at once. They have ended when it returns.
void require_spare_threads(size_t count);

}  // namespace baton::qemu
