// What became of a real guest after the backup that its record comes from, as its last claim shows.
#pragma once

#include "baton/claims.pb.h"
#include "baton/record.pb.h"

namespace baton::migration {

// What the shared storage says of the VM's last processes. Each is null if there is none.
struct LastProcesses {
  const claims::Holder* powered_off = nullptr;
  const claims::Holder* last_to_run = nullptr;
};

// `vm recover` leaves a real guest's `first_epoch` at 0, until it is stopped or started.
bool is_as_recovered(const cluster::VmRecord& record);
// It has been recovered, and is known to have been stopped at some time. Only a later run can have undone that.
bool was_stopped_before_recovery(const cluster::VmRecord& record);
// The guest has been stopped, on whichever host it last ran, and the record does not know.
bool has_unrecorded_stop(const cluster::VmRecord& record, const LastProcesses& last);

// It has been recovered, and neither a run, a claim nor an operator has confirmed its spec since.
bool has_spec_of_backup(const cluster::VmRecord& record);
// That is so, and this process had another spec, after the backup.
bool has_later_spec(const claims::Holder& process, const cluster::VmRecord& record);

}  // namespace baton::migration
