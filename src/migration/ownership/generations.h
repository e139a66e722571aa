// What a VM's record is worth once the store has lost writes. tests/spin/generations.pml models these rules.
//
// The store begins a new generation whenever it is known to have lost writes. A record of an earlier generation starts,
// resumes and ends nothing. It becomes current again by following a running copy, or on an operator's word. It then
// begins a new lineage, since its epochs may have been given out before.
#pragma once

#include <optional>

#include "baton/cluster.pb.h"

namespace baton::migration {

// `present` is always the store's position, and `lineage` a random number.
bool is_current(const cluster::VmRecord& record, const cluster::StorePosition& present);
// For a new VM, or one that an operator says runs nowhere. Its owner then starts it from its journal.
void make_current(cluster::VmRecord& record, const cluster::StorePosition& present, uint64_t lineage);
// An operator's word that the VM of a record which is not current runs nowhere. `hosts_heed_backup`: every host that
// may be given the VM would leave a guest off that was stopped at the backup, unless it has been started since.
void recover_from_backup(cluster::VmRecord& record, const cluster::StorePosition& present, uint64_t lineage,
                         bool hosts_heed_backup);
// Its owner holds no copy, or is fenced. `owners_policy` is the last that the owner saw, or null if that is not known.
void mark_missing(cluster::VmRecord& record, uint64_t generation, const v1::VmPolicy* owners_policy);
// For a VM that is missing: its recovery would take away its last resort, which may have been withdrawn since.
bool loses_last_resort(const cluster::VmRecord& record);

// For control/restore/kept_stops.h. The stop that a current record holds, unless a drain has ordered that.
std::optional<cluster::BackedUpGuest> stop_in(const cluster::VmRecord& record);
// The current record is older than that stop, or has been recovered and may be.
bool may_lack_stop(const cluster::VmRecord& record, const cluster::BackedUpGuest& stop);
// For a record that is not current. Returns false, and leaves it alone, if it has that stop or something later.
bool add_later_stop(cluster::VmRecord& record, const cluster::BackedUpGuest& stop);

// For a VM that is missing: no restore made it so, but a host that found its journal to lack confirmed writes.
bool has_old_journal(const cluster::VmRecord& record);
// The record's attempt and leftovers mean nothing in a later generation, in which every host has ended its attempts.
// Nor does an order to restart, since its epoch may be that of another process.
void discard_attempts(cluster::VmRecord& record);

// Whether the record descends from the one under which that host's copy began. Only then can their epochs be compared,
// and only then do the handover's rules apply to the copy.
bool describes(const cluster::VmRecord& record, const std::string& host, const cluster::Copy& copy);
bool is_same_copy(const cluster::Copy& one, const cluster::Copy& other);
// Whether `copy` is known to descend from `other`, and so to hold all the writes that `other` does.
bool descends_from(const cluster::Copy& copy, const cluster::Copy& other);

// This is the only case in which a host is believed about a VM whose record does not name it.
bool may_adopt(const cluster::VmRecord& record, const cluster::StorePosition& present, const std::string& host,
               const cluster::Copy& copy);
// Makes a record that has just become current follow that copy, whatever it said of the power. Its journal is set
// aside, and the caller begins the new one in the same write.
void adopt(cluster::VmRecord& record, const std::string& host, uint64_t run, const cluster::Copy& copy);
// An operator's word that this host's copy is the VM, even if it was given up. Until that copy is adopted, the record
// counts as one of an earlier generation.
void choose_copy(cluster::VmRecord& record, const cluster::StorePosition& present, const std::string& host);
// For a record that has one. Repeating this goes round them all. The epoch rises, which ends the running copy.
void return_to_earlier_journal(cluster::VmRecord& record);

}  // namespace baton::migration
