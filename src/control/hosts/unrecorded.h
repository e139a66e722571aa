// Takes each host's list of the copies that its records do not account for. Records from before a restore are made to
// follow those copies, and the rest of the list is stored for operators.
#pragma once

#include <absl/status/status.h>

#include "control/hosts/reports.h"

namespace baton::control {

// What the store lists for a host. Nothing, if it is fenced or has not reported in this generation.
const google::protobuf::RepeatedPtrField<cluster::Copy>& unrecorded_on(const Host& host, const Context& context);
// By host.
std::map<std::string, const cluster::Copy*> unrecorded_copies_of(const std::string& vm, const Context& context);
// Whether a listed copy must be reckoned with. If its host is away, it need not be once that is revoked, so that a liar
// holds nothing up; nor if it is paused and an operator has ended it.
bool still_counts(const std::string& host, const cluster::Copy& copy, const Context& context);
// For a record from before a restore: what shows that its VM may be running in a copy that the record does not
// follow, even on its owner. Empty if nothing does.
std::string sign_of_running_elsewhere(const cluster::VmRecord& record, const Context& context);
// The listed copy that an operator has chosen in this generation, and that the record has yet to follow. Null if none.
const cluster::Copy* chosen_copy(const cluster::VmRecord& record, const Context& context);
// For a record that has one. A choice holds only in its timeline: whether it may be carried over into the present one.
bool may_renew_choice(const cluster::VmRecord& record, const Context& context);
// Whether some host lists a copy of the VM, or has yet to report.
bool may_have_rival_copy(const std::string& vm, const Context& context);
// A record that followed its owner's copy rests on that host's word alone. No other host may be given what it supplies
// while another lists the VM; nor may it be started elsewhere while a host has yet to report. Says what that waits for;
// empty if nothing.
std::string wait_for_rival_copies(const cluster::VmRecord& record, const Context& context);
// What that would say if the VM were down.
std::string wait_to_start_elsewhere(const cluster::VmRecord& record, const Context& context);
// Nor may a later run of that host start it, which could be an honest one. It waits for hosts that have yet to report
// only if the machine may have been installed afresh, so that a plain reboot needs no operator.
std::string wait_to_start_adopted(const cluster::VmRecord& record, const Context& context);
// Refuses, naming them, while there are hosts that may hold VMs which no list has. A fence from before the restore is
// trusted only `for_a_name`. The `holder` of a copy of the VM can have no other.
absl::Status check_all_reported(bool for_a_name, const Context& context, const std::string& holder = "");
// Refuses while a copy of that name still counts.
absl::Status check_unlisted(const std::string& vm, absl::StatusCode code, const Context& context);
// For a name that has no record. It says so if a host lists that name.
absl::Status no_such_vm(const std::string& vm, const Context& context);
// A host with a copy of that VM which is known to be newer than this paused one, or which may be running. Empty: none.
std::string holder_of_newer_copy(const std::string& host, const cluster::Copy& copy, const Context& context);
// Any host can learn a VM's id. So a record follows a copy on a host that it does not name only once the owner has said
// that it lacks the VM, or has been fenced.
bool awaits_owner(const Host& host, const cluster::Copy& copy, const Context& context);
// Whether it is a paused copy of a VM that is recorded on another host.
bool is_superseded(const std::string& host, const cluster::Copy& copy, const Context& context);
// What the copy is, and what an operator should type.
std::string advice_on(const std::string& host, const cluster::Copy& copy, const Context& context);
// The order stands for the rest of the generation, whatever the host lists meanwhile.
void add_order_to_end(cluster::UnrecordedCopies& record, const cluster::Copy& copy);
// Whether the store is waiting for the host's list, even an empty one.
bool needs_list_from(const Host& host, const Context& context);

class UnrecordedLists : private Fleet::Listener {
 public:
  explicit UnrecordedLists(Context& context);

  // Replaces any from that host that the store does not reflect yet.
  void on_list(const Host& host, const cluster::CopyList& list);
  // The host sends it again after its next Welcome.
  void on_detached(const Host& host);

 private:
  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void on_host(const Host& host) override;
  void reconsider(const std::string& vm);
  void enqueue(const Host& host);
  void work();
  void account_for(const Host& host, store::Transaction& transaction) const;
  void update_records(const Host& host, const cluster::CopyList& list, store::Transaction& transaction) const;
  void update_list(const Host& host, const cluster::CopyList& list, store::Transaction& transaction) const;

  Context& context_;
  Alarm alarm_;
  std::map<const Host*, cluster::CopyList, ByName> pending_;
  // Lists that the store reflects, but that have a copy which a record will follow once its owner has been heard.
  std::map<const Host*, cluster::CopyList, ByName> deferred_;
  // Each waits for its turn here, and again after each write.
  std::deque<const Host*> queue_;
  std::set<const Host*, ByName> queued_or_writing_;
  // An earlier write of the list may yet commit. Writing it again, even unchanged, rules that out.
  std::set<const Host*, ByName> in_doubt_;
  size_t writes_in_flight_ = 0;
};

}  // namespace baton::control
