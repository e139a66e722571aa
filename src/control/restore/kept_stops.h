// Keeps on this controller's own disk which real guests are stopped, where a restore of the store does not reach.
//
// A host notes a stop on the shared storage, but either may be away from the stop until the store is lost. So after a
// restore each controller adds the stops that it has kept to the records that lack them. One may be out of date, since
// a controller can miss a start. The guest's host sees that from the claims (migration/ownership/recovered_guest.h).
#pragma once

#include "control/restore/kept_copy.h"

namespace baton::control {

class KeptStops : public Fleet::Listener {
 public:
  KeptStops(Context& context, KeptFile* file);

  void when_saved(KeptCopy::Done done) { copy_.when_saved(std::move(done)); }
  // For a record from before a restore. Returns whether that changed it.
  bool add_to(cluster::VmRecord& record) const;

 private:
  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void on_caught_up() override;
  // Returns whether what is kept has changed.
  bool follow(const std::string& name, const Vm* vm);
  void tell_store();

  Context& context_;
  cluster::KeptStops kept_;
  KeptCopy copy_;
  Alarm alarm_;
  bool has_read_store_ = false;
  // The VMs whose records may lack a stop.
  Names to_tell_;
  size_t writes_in_flight_ = 0;
};

}  // namespace baton::control
