// Keeps every VM on its course (course.h). Only the elected planner does, so slots and limits are counted in one
// place. Each of its writes names its term, so one that wakes from a pause can change nothing.
#pragma once

#include <deque>
#include <map>

#include "control/bandwidth/limit_line.h"
#include "control/cluster/membership.h"
#include "control/migrations/course.h"
#include "control/migrations/recovery_room.h"
#include "control/migrations/room_maker.h"
#include "control/migrations/stalled_starts.h"
#include "control/migrations/start_window.h"

namespace baton::control {

class Planner : public Fleet::Listener {
 public:
  // `on_written` hears of a host when a write to one of its VMs has come to an end, in whatever way.
  Planner(Context& context, const Membership& membership, const Reports& reports, Placement& placement,
          RecoveryRoom& recovery_room, StorageProbes& probes, std::function<void(const Host&)> on_written);

  void on_planner_changed();
  void on_host(const Host& host) override;
  // Its host may be unable to start it.
  void on_obstacle(const std::string& name);
  // The VMs of fenced hosts that are less urgent than this leave the room to those that are about to join them.
  std::function<int32_t()> priority_awaited = [] { return INT32_MIN; };
  // See Course::inspect.
  std::function<void(const Vm&)> inspect = [](const Vm&) {};
  std::function<RestartHost(const Vm&)> find_restart_host;

  // Creates a migration and opens its first attempt in one write, or records that the VM fits nowhere.
  // Returns false, having done nothing, if the VM must wait.
  bool start(const Vm& vm, const Drain& drain, v1::MoveMethod method);
  // Ends the VM's attempt, unless the VM has been paused by then, so that the migration is placed afresh. Returns
  // false, having done nothing, if another write to the VM is under way.
  bool redirect(const Vm& vm);
  // Whether the fleet's limit, and the writes in flight, leave room for another of those.
  bool may_start() const;
  // Whether that limit leaves a drain a place, after the queued migrations that are more urgent.
  bool has_place_for_drain(int32_t urgency) const { return queued_line_.left_for({urgency}, free_places()) > 0; }
  // Less urgent migrations leave these places to the drain, until it has had its turn to take them.
  void keep_places(const std::string& drain, int32_t urgency, size_t places);
  void stop_keeping_places(const std::string& drain);
  bool is_writing(const std::string& vm) const { return writing_.contains(vm); }
  // Null unless VMs are leaving a host to make room for that one.
  const Host* host_cleared_for(const std::string& vm) const { return room_maker_.host_cleared_for(vm); }
  // The VMs whose start from that host has not been answered. It may have committed long ago.
  const Names& starting_from(const Host& source) const { return starting_by_source_[source.name]; }

 private:
  // A write that was conditional on this revision of the VM's record.
  struct Doubt {
    std::string vm;
    std::string migration;
    Revision revision = 0;
    HoldId hold;
  };

  // VMs that wait for a review, each once.
  struct Queue {
    std::deque<std::string> order;
    Names members;

    void push(const std::string& vm);
    std::string pop();
  };

  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void on_migration(const Migration& migration) override;
  void on_drain(const Drain& drain) override;

  void review_soon(const std::string& name);
  void review_after(const std::string& vm, Duration delay);
  void work();
  void finish_released_migrations();
  size_t free_places() const;
  void review_first_in_line();
  bool may_leave_queue(const Vm& vm, const v1::Migration& migration);
  bool source_has_time_for(const Vm& vm, const v1::Migration& migration) const;
  void review(const Vm& vm, bool redirect = false);
  void advance_in_turn(const Vm& vm, Course& course, bool may_start);
  void count_ending(const v1::Migration& migration);
  void count_late_tally(const Vm& vm);
  void count_with(const v1::Tally* tally, const Migration& migration);
  void write(const Vm& vm, Course course, store::Transaction transaction);
  void rule_out(const Doubt& doubt);
  void on_outcome(const std::string& vm, const Course& course, const store::Outcome& outcome);

  Context& context_;
  const Membership& membership_;
  const Reports& reports_;
  Placement& placement_;
  RecoveryRoom& recovery_room_;
  RoomMaker room_maker_;
  StalledStarts stalled_starts_;
  std::function<void(const Host&)> on_written_;
  // The VMs of fenced hosts, by urgency_to_recover(), negated. The first to be reviewed gets what room there is.
  std::set<std::pair<int32_t, std::string>> lost_;
  Queue pressing_;
  Queue routine_;
  // The writes to fenced hosts' VMs have a window of their own, so that they take no drain's share of the store.
  StartWindow window_;
  StartWindow restart_window_;
  Names restarting_;
  std::map<std::string, Alarm> revisits_;
  // VMs with a write in flight, and those of them whose migration leaves the queue by it, with its source.
  Names writing_;
  std::map<std::string, std::string> starting_;
  Index starting_by_source_;
  // The VMs whose queued migrations the fleet's limit held back at their last review; and see keep_places().
  LimitLine queued_line_;
  LimitLine drain_line_;
  // The endings that this planner has written, or may have. Only the mirror is sure to learn whether it did.
  Names ending_;
  // By VM: the completed migration whose source has yet to send its tally.
  std::map<std::string, std::string> untallied_;
  bool was_planning_ = false;
  Alarm alarm_;
  // Migrations that have released their VMs, and may be unfinished.
  Names released_;
  Alarm released_alarm_;
};

}  // namespace baton::control
