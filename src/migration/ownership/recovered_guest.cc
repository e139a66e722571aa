// Pure functions. Where the order of two events cannot be told, the guest stays off, and keeps the backup's spec.
#include "migration/ownership/recovered_guest.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

namespace baton::migration {
namespace {

using claims::Holder;
using cluster::BackedUpGuest;
using cluster::VmRecord;

bool is_comparable(const Holder& process, const BackedUpGuest& backup) {
  return std::ranges::count(backup.lineages(), process.lineage()) > 0;
}

bool began_since(const BackedUpGuest& backup, const Holder& process, const VmRecord& record) {
  if (process.lineage() == record.lineage()) return true;
  if (is_comparable(process, backup)) return process.epoch() > backup.epoch();
  // The last of them is that of the record which was backed up.
  const bool descends =
      !backup.lineages().empty() && std::ranges::count(process.earlier_lineages(), *backup.lineages().rbegin()) > 0;
  return descends || backup.has_every_lineage();
}

// A claim cannot hold the fields that this version does not know.
bool is_same_spec(v1::VmSpec one, v1::VmSpec other) {
  one.DiscardUnknownFields();
  other.DiscardUnknownFields();
  return google::protobuf::util::MessageDifferencer::Equals(one, other);
}

}  // namespace

bool is_as_recovered(const VmRecord& record) {
  return record.first_epoch() == 0;
}

bool was_stopped_before_recovery(const VmRecord& record) {
  return record.backed_up().stopped() || record.later_stop().stopped();
}

// A stop or a start that the record knows of has raised `first_epoch`.
bool has_unrecorded_stop(const VmRecord& record, const LastProcesses& last) {
  const auto is_of_this_vm = [&](const Holder* process) { return process && process->vm_id() == record.id(); };
  const BackedUpGuest& backup = record.backed_up();
  if (!is_of_this_vm(last.powered_off)) {
    const auto still_holds = [&](const BackedUpGuest& stop) {
      return stop.stopped() && !(is_of_this_vm(last.last_to_run) && began_since(stop, *last.last_to_run, record));
    };
    return is_as_recovered(record) && (still_holds(backup) || still_holds(record.later_stop()));
  }
  const Holder& process = *last.powered_off;
  const bool is_adopted = record.has_adopted() && process.lineage() == record.adopted().lineage();
  if (process.lineage() == record.lineage() || is_adopted) return process.epoch() > record.first_epoch();
  // A stop counts unless the backup has a start that is known to be later.
  return is_as_recovered(record) && (was_stopped_before_recovery(record) || !is_comparable(process, backup) ||
                                     began_since(backup, process, record));
}

bool has_spec_of_backup(const VmRecord& record) {
  return record.backed_up().has_spec() && is_same_spec(record.backed_up().spec(), record.spec());
}

bool has_later_spec(const Holder& process, const VmRecord& record) {
  return has_spec_of_backup(record) && process.vm_id() == record.id() && process.lineage() != record.lineage() &&
         process.has_spec() && began_since(record.backed_up(), process, record) &&
         !is_same_spec(process.spec(), record.spec());
}

}  // namespace baton::migration
