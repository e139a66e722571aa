// The processors that a host's migrations may use. An agent and all that it starts keep to them, except for QEMU.
#pragma once

#include <sched.h>

#include <string>
#include <string_view>

namespace baton {

// Such as "0-3,8". Throws std::invalid_argument.
cpu_set_t parse_cores(std::string_view list);
std::string format_cores(const cpu_set_t& cores);

// Those on which this thread may run.
cpu_set_t usable_cores();
int count_usable_cores();

// Call it before the first thread starts. Throws std::runtime_error unless the process may use every one of them.
void keep_migrations_to(const cpu_set_t& cores);
// What was usable before that, to this process or to the one that started it.
cpu_set_t guests_cores();

}  // namespace baton
