// Which of a host's runs an operator has declared powered off. Hosts take that as proof that a claim's holder has
// ended.
#pragma once

#include "control/hosts/reports.h"

namespace baton::control {

// Whether an agent of that run must stop its VMs, even if another machine has taken its name since.
bool was_fenced(const Host& host, uint64_t run);
// Whether that run's processes are gone. Unlike was_fenced(), it infers nothing about a run that the store has lost.
bool is_covered_by_a_fence(const Host& host, uint64_t run);

// The store has lost that run, and perhaps its host, but a VM's claim is refused because of it.
bool is_named_only_by_a_claim(const std::string& host, uint64_t run, const Context& context, const Reports& reports);
// It leaves the host's present run as it is. A host that has no record gets one, as fenced and removed.
store::Transaction fence_lost_run(const std::string& host, uint64_t run, const Context& context);

// Baton has set out to cut the host's power, and that may yet take effect. No agent of it is let in meanwhile.
inline bool is_cut_pending(const Host& host, const Context& context) {
  return host.record.cut_pending_until() != 0 && context.clock.now_ms() < host.record.cut_pending_until();
}

}  // namespace baton::control
