// Asks hosts whether they can use the shared storage, and the owners of real guests whether those could be opened on
// another host, and tells Reports what they say. VMs run on through either trouble, so nothing else would notice.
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
  // With those hosts, the `destinations` that are counted on for their VMs, and others that might stand in for those.
  // `then` is called at once if they have no VM that runs, and otherwise within 5 s.
  void inspect_vms_of(const Names& hosts, Names destinations, std::function<void()> then);

 private:
  struct Question {
    std::string host;
    // Empty if it is about the host's storage.
    std::string vm{};
    std::shared_ptr<const StorageProbes::Probe> probe{};
  };
  struct Batch {
    std::deque<Question> unasked;
    std::vector<Question> asked{};
    // If one of the first has trouble, all of the second are asked too.
    Names counted_on{};
    std::vector<std::string> held_back{};
    Time give_up{};
    std::function<void()> then;
  };

  void begin(Batch batch);
  void advance(Batch& batch);
  void work();
  void take(const Question& question);

  Context& context_;
  Reports& reports_;
  StorageProbes& probes_;
  std::list<Batch> batches_;
  // Those that inspect() has begun.
  Names singly_;
  Alarm alarm_;
};

}  // namespace baton::control
