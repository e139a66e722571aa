// Carries out clearings, at the planner: it starts the migrations that make room for a VM, and keeps that room for it.
//
// Only the migrations are stored. A new planner finds the room that they leave, or makes room again.
#pragma once

#include "control/cluster/membership.h"
#include "control/migrations/course.h"

namespace baton::control {

class RoomMaker {
 public:
  RoomMaker(Context& context, const Membership& membership, Placement& placement);

  // For a course that has a clearing. It does nothing while too many are under way.
  void begin(const Vm& vm, const Course& course);
  // Others are still moving for that VM.
  bool is_at_work_for(const std::string& vm) const;
  // The host that they are leaving, or null.
  const Host* host_cleared_for(const std::string& vm) const { return is_at_work_for(vm) ? jobs_.at(vm).host : nullptr; }

 private:
  struct Job {
    const Host* source = nullptr;
    const Host* host = nullptr;
    std::vector<std::string> leaving;
    Time give_up;
  };

  void review();
  bool is_needed(const std::string& name, const Job& job) const;
  void end(const std::string& vm);

  Context& context_;
  const Membership& membership_;
  Placement& placement_;
  // Both by the VM that needs the room.
  std::map<std::string, Job> jobs_;
  Names writing_;
  Alarm alarm_;
};

}  // namespace baton::control
