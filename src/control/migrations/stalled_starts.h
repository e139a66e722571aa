// Finds another host for a VM whose owner has begun no process of it and cannot, because its mount of the shared
// storage has failed.
//
// An owner takes an epoch before it starts a process, and that changes the record. So until then the planner may give
// the VM to another host without the owner's word.
#pragma once

#include "control/migrations/course.h"
#include "control/migrations/storage_probes.h"

namespace baton::control {

class StalledStarts {
 public:
  StalledStarts(const Context& context, const Reports& reports, const Placement& placement, StorageProbes& probes)
      : context_(context), reports_(reports), placement_(placement), probes_(probes) {}

  // Why its owner cannot start it. Empty unless that is the storage.
  std::string obstacle_to(const Vm& vm) const;
  // For a course that has been advanced.
  void steer(const Vm& vm, Course& course);
  // Its record has changed.
  void forget(const std::string& vm) { inquiries_.erase(vm); }
  void forget_all() { inquiries_.clear(); }

 private:
  using Probe = std::shared_ptr<const StorageProbes::Probe>;
  struct Inquiry {
    // By host.
    std::map<std::string, Probe> others;
    // When one of those was found to reach the storage.
    std::optional<Time> found_at;
    Probe owner;
  };

  const Host* host_with_storage(Wish wish, Inquiry& inquiry);
  bool only_owner_is_cut_off(const Vm& vm, Inquiry& inquiry);

  const Context& context_;
  const Reports& reports_;
  const Placement& placement_;
  StorageProbes& probes_;
  // By VM.
  std::map<std::string, Inquiry> inquiries_;
};

}  // namespace baton::control
