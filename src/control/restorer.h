// After a restore, the planner corrects each VM's record from the copies that the hosts hold.
#pragma once

#include "control/membership.h"

namespace baton::control {

// Makes `record` describe that copy, on that host.
void follow_copy(cluster::VmRecord& record, const Host& host, const cluster::Copy& copy);
// Adds the write of such a record. The copy's process then replaces the VM's journal, which may lack its inputs.
void swap_in_followed(store::Transaction& transaction, Revision revision, const cluster::VmRecord& record);

class Restorer {
 public:
  Restorer(Context& context, const Membership& membership);

 private:
  struct Holder {
    const Host* host = nullptr;
    const cluster::Copy* copy = nullptr;
  };

  void work();
  // The newest running copy; failing that, the newest that was given up.
  Holder best_copy(const Vm& vm) const;
  void correct(const Vm& vm, const Holder& holder);

  Context& context_;
  const Membership& membership_;
  Alarm alarm_;
  Names writing_;
  // Until then, hosts that the store has never heard of, or has just fenced, may still be calling.
  Time calls_until_;
};

}  // namespace baton::control
