// Asks the owners of real guests whether those could be opened on another host, and tells Reports what they say. A
// guest runs on when one of its images is deleted, so nothing else would notice.
#pragma once

#include <deque>
#include <list>

#include "control/hosts/reports.h"
#include "control/migrations/storage_probes.h"

namespace baton::control {

class Inspections {
 public:
  Inspections(Context& context, Reports& reports, StorageProbes& probes);

  // It does nothing while that VM is being inspected.
  void inspect(const Vm& vm);
  // `then` is called at once if they have no real guest that runs, and otherwise within 5 s.
  void inspect_vms_of(const Names& hosts, std::function<void()> then);

 private:
  struct Batch {
    std::deque<std::string> unasked;
    std::vector<std::shared_ptr<const StorageProbes::Probe>> asked;
    Time give_up;
    std::function<void()> then;
  };

  void begin(std::deque<std::string> vms, std::function<void()> then);
  void advance(Batch& batch);
  void work();
  void take(const cluster::StorageProbe& answer);

  Context& context_;
  Reports& reports_;
  StorageProbes& probes_;
  std::list<Batch> batches_;
  // Those that inspect() has begun.
  Names singly_;
  Alarm alarm_;
};

}  // namespace baton::control
