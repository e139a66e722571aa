// Records each storage's mark (storage/storage_mark.h). The planner has one running guest of each storage raise it.
#pragma once

#include "control/cluster/membership.h"
#include "control/migrations/storage_probes.h"

namespace baton::control {

class StorageMarks : public Fleet::Listener {
 public:
  StorageMarks(Context& context, const Membership& membership, StorageProbes& probes);

  // 0 if no guest has raised it.
  uint64_t mark_of(const std::string& storage) const;
  // The highest GuestMark.number that it has seen in the record of a guest on that storage.
  uint64_t highest_guest_mark_of(const std::string& storage) const;

  void on_host(const Host& host) override;
  void on_vm(const cluster::VmRecord& before, const Vm* vm, Revision revision) override;
  void on_other_record(const std::string& key, const std::string* value, Revision revision) override;

 private:
  struct Recorded {
    uint64_t mark = 0;
    Revision revision = 0;
  };

  struct Pool {
    // The guests that write to its disks now.
    Names writers;
    // The last of them that a search has asked.
    std::string searched_to;
    // The highest mark that this round has tried to record.
    uint64_t written = 0;
    // This round's questions.
    std::vector<std::shared_ptr<const StorageProbes::Probe>> probes;
  };

  // An empty `storage` takes it off the list.
  void list(const std::string& vm, const std::string& storage);
  void ask_all();
  void ask(const std::string& storage, Pool& pool);
  Names next_to_ask(Pool& pool) const;
  void record(const std::string& storage);

  Context& context_;
  const Membership& membership_;
  StorageProbes& probes_;
  // These three are by the storage's id.
  std::map<std::string, Recorded> recorded_;
  std::map<std::string, uint64_t> highest_guest_marks_;
  std::map<std::string, Pool> pools_;
  std::map<std::string, std::string> storage_by_writer_;
  Alarm alarm_;
};

}  // namespace baton::control
