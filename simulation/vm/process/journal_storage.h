// Carries out a journal's calls on the guests' storage, one at a time.
//
// A thread waits for a baton-disk, which makes the call, so a storage that hangs can neither stretch a pause nor keep
// the process from ending. Both exist only while the guest has been using its journal.
#pragma once

#include <mutex>
#include <optional>

#include "base/descriptor.h"
#include "simulation/journal/calls.h"
#include "storage/folder/folder_storage.h"

namespace baton::sim {

class JournalStorage {
 public:
  // Throws std::system_error.
  JournalStorage(const std::filesystem::path& folder, ClusterId cluster);

  void begin(const journal::Call& call);
  // Becomes readable when the call has finished.
  int finished_fd() const { return finished_.get(); }
  // Call it only then.
  storage::Result finish();

 private:
  Descriptor finished_;
  std::mutex mutex_;
  std::function<void()> delivery_;
  storage::Result result_;
  // Last, since its threads use the others until it is destroyed.
  storage::FolderStorage storage_;
};

}  // namespace baton::sim
