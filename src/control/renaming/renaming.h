// A machine's settings and VMs stay with it when it joins under a new name.
#pragma once

#include "control/state/context.h"

namespace baton::control {

// For the write that first registers `record`, so that no VM is placed there in between: adds the former name's
// changes of labels, its bandwidth and its cordons. Power devices are not passed on, since only an agent says that the
// machine is the same, and a false word there can cut another.
void inherit_settings(const Host& former, cluster::HostRecord& record, store::Transaction& transaction,
                      Context& context);

// For a record whose owner has been renamed to `host`.
void rename_owner(cluster::VmRecord& record, const Host& host);
// If the record is current and has that very copy under the machine's former name, makes it name `host` in its place.
// Its journal, orders and attempt then go on as after any restart of the agent.
bool follow_rename(cluster::VmRecord& record, const Host& former, const Host& host, const cluster::Copy& copy,
                   const Context& context);

// Whether `host` joined as the machine of the silent `former`, with no reboot in between, and has listed its processes.
// Its agent then has every process that the former name's had and that still lives.
bool has_succeeded(const Host& host, const Host& former);
// Gives the answers that a restarted agent of `former` would give, for a VM of which it has no process: it refuses the
// attempt, and is clean. No copy resumes on this alone, since the storage must show that process to have ended too.
bool answer_for_former_name(cluster::VmRecord& record, const Host& former, const Context& context);

}  // namespace baton::control
