// What a journal asks of the guests' storage.
#pragma once

#include <string>

#include "storage/memory_storage.h"

namespace baton::journal {

// Each may be repeated, and may take effect long after it has failed, without doing harm.
struct Call {
  // The first three are those of storage::Storage, and the others those of storage::Folder.
  enum class Kind { kCreate, kRead, kReadNewest, kWrite, kMakeEmpty };

  Kind kind = Kind::kRead;
  std::string path;
  std::string bytes{};
  uint64_t offset = 0;
};

// On a storage in memory, in one step.
storage::Result carry_out(const Call& call, storage::MemoryStorage::Files& files);

}  // namespace baton::journal
