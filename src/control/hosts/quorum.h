// Rules out a rollback that nobody announced, without waiting for every host. tests/spin/quorum.pml models this.
//
// A store that was rolled back looks valid. The claims keep a VM from running twice all the same, but not a name from
// being given twice, nor a revoked certificate or a deleted VM from returning. So a few hosts are the store's voters,
// and any two majorities of them share a host:
//   - They sync their positions every few seconds. No start or migration waits for that.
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
  // How many more voters must be heard before the VMs that wait for them may start.
  size_t awaited() const;
  // Whether the voters that are left could not replace that one.
  bool needs_fence_to_remove(const std::string& voter) const;
  // Names the voters, and those of them that have not answered.
  std::string describe_voters() const;

 private:
  using Record = cluster::QuorumRecord;
  using List = google::protobuf::RepeatedPtrField<std::string>;

  void on_host(const Host& host) override;
  void on_quorum() override;

  void review();
  void take_attendance(Record& record) const;
  bool has_heard_every_host(const Record& record) const;
  void choose_again();
  void choose_voters(Record& record);
  void collect_syncs(Record& record);
  void test_disks(Record& record);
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
  // What the voters were last asked to sync, and when; and who had failed when the record last changed.
  Revision tested_ = 0;
  Time tested_at_ = context_.now();
  List failing_;
  // The voters that the planner would like, and whether a host has changed since it chose them.
  std::vector<std::string> wanted_;
  bool hosts_changed_ = true;
  Time next_choice_ = Time::min();
};

}  // namespace baton::control
