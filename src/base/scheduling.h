// Asks the kernel to run a thread soon after it wakes. journal/short-turns.md has the measurements.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include "base/units.h"

namespace baton {

// A pause is a chain of wake-ups, and on a busy host each waits for some other task's turn to end. Since Linux 6.12
// a thread that asks for shorter turns goes first, without getting a larger share or needing any privilege. Earlier
// kernels ignore it. Threads and processes that are started later inherit it.
inline void ask_for_short_turns() {
  // struct sched_attr, which Debian 12's C library does not declare.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  attributes.runtime_ns = Duration(200us).count();
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace baton
