// Takes each host's list of the copies that its records do not account for. Records from before a restore are made to
// follow those copies, and the rest of the list is stored for operators.
#pragma once

#include <absl/status/status.h>

#include "control/context.h"

namespace baton::control {

// What the store lists for a host. Nothing, if it is fenced or has not reported in this generation.
const google::protobuf::RepeatedPtrField<cluster::Copy>& unrecorded_on(const Host& host, const Context& context);
// By host.
std::map<std::string, const cluster::Copy*> unrecorded_copies_of(const std::string& vm, const Context& context);
// Refuses while a host that is up lists a VM of that name. So a host that lies can hold nothing up once it is shut out.
absl::Status check_unlisted(const std::string& vm, absl::StatusCode code, const Context& context);
// For a name that has no record. It says so if a host lists that name.
absl::Status no_such_vm(const std::string& vm, const Context& context);
// The record has followed this copy since the host made its list.
bool is_adopted(const std::string& host, const cluster::Copy& copy, const Context& context);
// The copy gave the VM up, and a current record has the VM on another host. All that is left to do is to end it.
bool is_superseded(const std::string& host, const cluster::Copy& copy, const Context& context);
// What the copy is, and what an operator should type.
std::string advice_on(const std::string& host, const cluster::Copy& copy, const Context& context);
// See Vm.etag in api.proto.
std::string etag_of(const Vm& vm, const Context& context);
std::string etag_of(const cluster::Copy& copy, const Context& context);
// Whether the store is waiting for the host's list, even an empty one.
bool needs_list_from(const Host& host, const Context& context);

class UnrecordedLists {
 public:
  explicit UnrecordedLists(Context& context) : context_(context), alarm_(context.timers, [this] { work(); }) {}

  // Replaces any from that host that the store does not reflect yet.
  void on_list(const Host& host, const cluster::CopyList& list);
  // The host sends it again after its next Welcome.
  void on_detached(const Host& host) { pending_.erase(&host); }

 private:
  void work();
  void update_records(const Host& host, const cluster::CopyList& list, store::Transaction& transaction) const;
  void update_list(const Host& host, const cluster::CopyList& list, store::Transaction& transaction) const;

  Context& context_;
  Alarm alarm_;
  std::map<const Host*, cluster::CopyList, ByName> pending_;
  // Each waits for its turn here, and again after each write.
  std::deque<const Host*> queue_;
  std::set<const Host*, ByName> queued_or_writing_;
  // An earlier write of the list may yet commit. Writing it again, even unchanged, rules that out.
  std::set<const Host*, ByName> in_doubt_;
  size_t writes_in_flight_ = 0;
};

}  // namespace baton::control
