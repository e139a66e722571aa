// The handover rules, as changes to a VM's record in the store. The caller makes each a compare-and-swap.
//
//                  ARM                ASK
//   (none) --> OPEN ----> ARMED ------------> ASKED
//      ^        |           |                   |
//      +--------+-----------+-------------------+
//       withdraw, CLOSE,     CLAIM or REFUSE by the destination; CLOSE by a source
//       REFUSE               that never gave up; a fence of the destination
//
// Every function returns whether it changed the record.
#pragma once

#include <string>

#include "base/ids.h"
#include "baton/record.pb.h"

namespace baton::migration {

// A change that a host asks for. The caller has checked that `run` is the host's latest and is not fenced.
// A REMOVE that erases the record changes nothing here: see erasable().
bool apply_change(cluster::VmRecord& record, const HostName& host, RunNumber run, const cluster::Change& change);

// Whether this run holds the epoch that its RECOVER asked for, and so may start a process.
bool recovered(const cluster::VmRecord& record, const HostName& host, RunNumber run, const cluster::Change& change);
// False for a late REMOVE, which may be about an earlier VM of that name.
bool asks_to_remove(const cluster::VmRecord& record, const cluster::Change& change);
// Whether that host's REMOVE would have an effect; and whether it would erase the record.
bool may_remove(const cluster::VmRecord& record, const HostName& host);
bool erasable(const cluster::VmRecord& record, const HostName& host);
// Whether the host has yet to say that nothing is left of an ended attempt.
bool has_leftover(const cluster::VmRecord& record, const HostName& host);
// Whether the host is the owner, the destination, or has a leftover.
bool names_host(const cluster::VmRecord& record, const HostName& host);

// Null unless the VM's present owner is the last host that failed to start it, and it has not run since.
const cluster::StartFailure* owners_start_failure(const cluster::VmRecord& record);
// Whether, moreover, the owner is not trying again. No process of the VM can then run until the record changes.
bool is_down_after_failed_start(const cluster::VmRecord& record);
// It has no process, and no host will start one.
bool is_powered_off(const cluster::VmRecord& record);
// An operator wants its present process ended, and another started.
bool is_to_restart(const cluster::VmRecord& record);
// A migration has asked for its present process to end, so that it can start on another host.
bool is_asked_to_shut_down(const cluster::VmRecord& record);
// The other host that keeps room for either; empty if none does.
const std::string& restart_destination(const cluster::VmRecord& record);
// Of an attempt that was refused: whether its destination may have run the VM before that.
bool may_have_run_elsewhere(const cluster::VmRecord& record, uint64_t attempt);
std::string describe(const cluster::StartFailure& failure);

// The rest are a controller's.

// Numbers and opens the attempt, unless one is open already.
bool open_attempt(cluster::VmRecord& record, cluster::Attempt attempt);
// Ends an attempt that was never armed. A controller can end no other.
bool withdraw_attempt(cluster::VmRecord& record, cluster::Ending ending);
// Draws what follows from the host being powered off. The same transaction must check that it is still fenced.
bool apply_fence(cluster::VmRecord& record, const HostName& host);
// Answers a RECOVER as if the start had failed, so that another host can be given the VM. It does so only for a VM
// whose present process has run. If no other host gets it, the owner asks again, and is not declined twice.
bool decline_restart(cluster::VmRecord& record, const HostName& host, const cluster::Change& change,
                     const std::string& reason);
// Answers such a RECOVER by handing the VM to its restart_destination(), if it has one.
bool restart_elsewhere(cluster::VmRecord& record, const HostName& host, const cluster::Change& change);
void withdraw_restart(cluster::VmRecord& record);
// Asks a real guest to shut down, or has a simulated VM's process ended, which loses nothing. `host` keeps room for it.
void order_shutdown(cluster::VmRecord& record, const HostName& host);
// A real guest may have heard the request already. So if it does shut down, it is still started again.
void call_off_shutdown(cluster::VmRecord& record);
// Answers its host's word that the process has ended by handing the VM to its restart_destination(), with that host as
// its fallback.
bool finish_shutdown(cluster::VmRecord& record, const HostName& host, const cluster::Change& change);
// Hands a VM with no open attempt to another host, which recovers it from the journal. The same transaction
// must check that its owner is still fenced, unless is_down_after_failed_start().
bool reassign(cluster::VmRecord& record, const HostName& host);

}  // namespace baton::migration
