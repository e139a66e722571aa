// Which hosts have reported what they hold in this timeline, and so which VMs' records can be acted on.
//
// A store that was rolled back looks valid. So until every host has reported, a VM that its owner was not seen to run
// may be running on a host that the record does not name.
#pragma once

#include "control/checked_store.h"
#include "control/fleet.h"

namespace baton::control {

class Census : public Fleet::Listener {
 public:
  // By the VM's name, and then by host.
  using Copies = std::map<std::string, std::map<std::string, cluster::Copy>>;

  Census(Fleet& fleet, CheckedStore& store);

  bool has_reported(const std::string& host) const;
  // The hosts that have neither reported nor been fenced.
  const Names& awaited() const { return awaited_; }
  bool complete() const;
  // One of those that has not reported since the store was restored either; null if there is none.
  const std::string* awaited_since_restore() const;

  // The record predates a restore, and has yet to be corrected from the hosts' inventories.
  bool needs_correction(const cluster::VmRecord& record) const { return record.restore() != store_.record().restore(); }
  const Names& vms_to_correct() const { return to_correct_; }
  // See RecordView.unverified.
  bool is_unverified(const cluster::VmRecord& record) const;
  // A host holds another VM of the same name, which probably replaced this one in writes that were lost.
  bool has_namesake(const cluster::VmRecord& record) const;
  // A host with a process of this name that has not said which copy it is; null if there is none.
  const std::string* silent_holder(const cluster::VmRecord& record) const;
  // Marks a record as made from what is known now.
  void stamp(cluster::VmRecord& record) const;

  // What the inventories hold: see InventoryRecord.copies.
  const Copies& copies() const { return copies_; }
  const Copies& unrecorded() const { return unrecorded_; }

 private:
  void on_timeline();
  void on_host(const Host& host) override;
  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void on_inventory(const cluster::InventoryRecord& before, const Host& host) override;
  void index(const cluster::InventoryRecord& inventory, const std::string& host, bool present);

  const Fleet& fleet_;
  const CheckedStore& store_;
  Names awaited_;
  Names to_correct_;
  uint64_t restore_ = 0;
  Copies copies_;
  Copies unrecorded_;
};

}  // namespace baton::control
