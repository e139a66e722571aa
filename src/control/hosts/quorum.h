// Rules out a rollback that nobody announced, without waiting for every host. tests/spin/quorum.pml models this.
//
// A store that was rolled back looks valid, and a VM that is down by its records may be running elsewhere. So a few
// hosts are its voters, and any two majorities of them share a host:
//   - A VM runs on a host only once a majority have synced a position that shows that it may be there: the write by
//     which a controller gave it to that host, or the one that armed its migration, whose first pause waits for this.
//   - In a new timeline, a VM that is down, or a new name, waits until a majority have attached with their positions.
//     One that saw lost writes shows that as it attaches.
//   - Other voters take over only once a majority of the old ones have synced the write that names them. Until then a
//     new timeline waits for a majority of each.
// A fence takes no vote away. A host that is both fenced and removed need not sync, but a new timeline does without
// it only once every other host has been heard, since it may have been one of those that saw the lost writes.
// One that is removed without a fence is replaced by the other voters, or by the last that is left.
#pragma once

#include "control/hosts/sessions.h"

namespace baton::control {

// Each controller writes what its own hosts have done into one record, so none needs to hear another.
class Quorum : private Fleet::Listener {
 public:
  Quorum(Context& context, const Membership& membership, Sessions& sessions);

  void review_soon() { alarm_.ring_soon(); }
  // How many more voters must be heard before the VMs that wait for them may start, or move.
  size_t awaited() const;
  // Too few voters are up for any VM to move, or would be `without` those.
  bool is_lost(const Names& without = {}) const;
  // Whether the voters that are left could not replace that one.
  bool needs_fence_to_remove(const std::string& voter) const;
  // Names the voters, and those of them that have not answered.
  std::string describe_voters() const;

 private:
  using Record = cluster::QuorumRecord;
  using List = google::protobuf::RepeatedPtrField<std::string>;

  void on_host(const Host& host) override;
  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void on_quorum() override;

  void review();
  void take_attendance(Record& record) const;
  bool has_heard_every_host(const Record& record) const;
  void choose_again();
  void choose_voters(Record& record);
  void collect_syncs(Record& record);
  void test_disks(Record& record);
  void witness_without_partner(Record& record);
  // Of the newest record that needs it.
  uint64_t revision_to_witness() const;
  // How many more it takes for `hosts` to be a majority of `voters`.
  size_t shortfall(const List& voters, const List& hosts) const;
  // The same for a new timeline, in which those that have been retired still count.
  size_t absentees(const List& voters, const List& attended) const;
  bool have_witnessed(const List& voters, const List& synced) const;

  Context& context_;
  const Membership& membership_;
  Sessions& sessions_;
  Alarm alarm_;
  Alarm survey_;
  bool writing_ = false;
  // What the voters were last asked to sync, and when this controller heard of that.
  uint64_t asked_ = 0;
  Time asked_at_;
  // What they were last asked to sync as a test, and when; and who had failed when the record last changed.
  Revision tested_ = 0;
  Time tested_at_ = context_.now();
  List failing_;
  // The voters that the planner would like, and whether a host has changed since it chose them.
  std::vector<std::string> wanted_;
  bool hosts_changed_ = true;
  Time next_choice_ = Time::min();
};

}  // namespace baton::control
