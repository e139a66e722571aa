// A journal's mark: a file on the shared storage whose size says how many of a simulated VM's inputs clients may have
// seen.
//
// A store that is rolled back brings back a shorter journal, and no voter need have seen the difference. So a guest
// confirms a write only once its mark is synced, and no process starts from a journal that is shorter than its mark.
// A size never falls, so a call that lands late, from any host, does no harm.
//
// A store that goes back twice can bring a journal that is long enough, and ends with writes that were never confirmed.
// So each start from a journal begins a branch, numbered by its claim, and a second file's size is the latest branch
// that has confirmed a write. No process starts from an earlier one. See journal/marking-before-confirming.md.
#pragma once

#include "baton/record.pb.h"
#include "storage/registry.h"

namespace baton::storage {

// The files that speak for one journal of a VM.
struct MarkFiles {
  MarkFiles() = default;
  MarkFiles(const VmName& vm, const cluster::VmRecord& record);

  std::string mark;
  // The file that must have at least the record's branch as its size.
  std::string branch_mark;
  uint64_t branch = 0;
  // The same as a claims::JournalMark, which versions up to 0.3.0 wrote.
  std::string old_mark;
  // It exists once a later lineage of the VM has confirmed a write, which every journal of this one lacks.
  std::string superseded;
  // The same files of the earlier lineages.
  std::vector<std::string> to_supersede;
};

// For a process that is to start from a journal of `length` inputs, all of which its clients will see. Unless this
// fails, the mark covers them, and Result::number exceeds `length` if the journal lacks confirmed writes.
void mark_for_start(Storage& storage, const MarkFiles& files, uint64_t length, Storage::Done done);

// Raises the mark of a VM that runs here.
class JournalMark {
 public:
  JournalMark(Registry& registry, VmName vm) : registry_(registry), vm_(std::move(vm)) {}

  // From now on it works toward this mark, and no other.
  void aim_at(MarkFiles files, uint64_t length);
  void abandon();
  // Call after any event, and at the time that it returns.
  Time advance(Time now);

  bool is_reached() const {
    return wanted_ == 0 || (files_.to_supersede.empty() && has_branch() && marked_ >= wanted_);
  }
  // Its `why` is empty unless the storage has failed or is slow.
  const cluster::ClaimObstacle& obstacle() const { return obstacle_; }

 private:
  bool has_branch() const { return marked_branch_ >= files_.branch; }
  const std::string& next_file() const {
    if (!files_.to_supersede.empty()) return files_.to_supersede.back();
    return has_branch() ? files_.mark : files_.branch_mark;
  }
  void call();
  void on_answer(const Result& result);

  Registry& registry_;
  VmName vm_;
  // Each of `to_supersede` is dropped once it exists.
  MarkFiles files_;
  uint64_t wanted_ = 0;
  uint64_t marked_ = 0;
  uint64_t marked_branch_ = 0;

  bool calling_ = false;
  Time slow_at_ = kNever;
  Retry retry_;
  cluster::ClaimObstacle obstacle_;
  Lifetime lifetime_;
};

}  // namespace baton::storage
