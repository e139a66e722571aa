// Turns records and reports into what the API shows.
#pragma once

#include <map>

#include "control/condition/condition.h"
#include "control/hosts/quorum.h"
#include "control/hosts/reports.h"
#include "control/placement/placement.h"

namespace baton::control {

class Feasibility;

class Views {
 public:
  Views(const Context& context, const Reports& reports, const Placement& placement, const Quorum& quorum)
      : context_(context), fleet_(context.fleet), reports_(reports), placement_(placement), quorum_(quorum) {}

  v1::Host of(const Host& host) const;
  v1::Vm of(const Vm& vm) const;
  v1::Migration of(const Migration& migration) const;
  v1::Drain of(const Drain& drain) const;
  static v1::Vm of_deleted_vm(const std::string& name);
  // The VM that a call changed, as it is now. It may be gone, and another may have its name.
  v1::Vm of_vm_in(const cluster::Receipt& receipt) const;

  static v1::Host::State state_of(const Host& host);
  Condition condition_of(const Vm& vm) const { return control::condition_of(vm, context_, reports_); }
  v1::Vm::State state_of(const Vm& vm) const { return control::state_of(vm, condition_of(vm)); }
  // Of an unfinished drain, by what this controller has heard. The API shows the ProgressBoard's percentage instead.
  const v1::Drain& recent_count(const Drain& drain) const;
  // For how long a running drain has moved no VM, though notice and windows allowed it to.
  Duration standstill_of(const Drain& drain) const;
  // The hosts that a dry run for these would count on.
  Names destinations_in_rehearsal(const Names& hosts) const;
  // The answer to a dry run of this drain.
  v1::Drain rehearsal(v1::Drain drain, const Names& hosts, Feasibility& feasibility) const;
  // The last record of a drain that has nothing more to try: FINISHED if every VM moved, and otherwise INCOMPLETE.
  cluster::DrainRecord completed(const Drain& drain) const;
  // The same at its time limit, while it still waits for something. It is INCOMPLETE, whatever has moved.
  cluster::DrainRecord cut_short(const Drain& drain) const;
  cluster::DrainRecord cancelled(const Drain& drain) const;
  // The record of an unfinished drain once some of its hosts are undrained. Their VMs stay in its counts.
  cluster::DrainRecord without_hosts(const Drain& drain, const Names& undrained) const;

 private:
  struct Census;
  struct Shown {
    v1::Drain view;
    Revision revision = 0;
    Time stale_at;
  };

  // It is down, and may not start until more voters have attached or have synced: see quorum.h.
  bool awaits_voters(const Vm& vm) const;
  std::string wait_after_restore(const Vm& vm) const;
  std::string doubt_of(const Vm& vm) const;
  // Empty unless the only room for it is on a host that is away.
  std::string wait_for_room(const Vm& vm) const;
  std::string wait_of(const Migration& migration, const Vm& vm) const;
  cluster::DrainRecord last_record(const Drain& drain) const;
  const v1::Drain& recount(const Drain& drain) const;
  v1::Tally tally_of(const Migration& migration) const;
  void find_most_guest_loss(const Drain& drain, v1::Drain& view) const;
  void count_host(const Host& host, const Drain& drain, Census& census) const;
  std::string wait_of(const Drain& drain, const Census& census) const;

  const Context& context_;
  const Fleet& fleet_;
  const Reports& reports_;
  const Placement& placement_;
  const Quorum& quorum_;
  // For each drain: so that a large one is not counted for every call.
  mutable std::map<std::string, Shown> shown_;
};

}  // namespace baton::control
