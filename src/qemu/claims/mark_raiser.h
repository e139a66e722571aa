// Raises the storage's mark in the folder from which this process opened its guest's disks: see storage/storage_mark.h.
#pragma once

#include <filesystem>
#include <future>
#include <optional>

#include "hypervisor/ipc/poller.h"
#include "storage/folder/folder.h"

namespace baton::qemu {

class MarkRaiser {
 public:
  // Opens the folder, so make it together with the disks.
  explicit MarkRaiser(const std::filesystem::path& images) : folder_(std::make_shared<storage::Folder>(images)) {}

  // Does nothing while an earlier raise is under way, since the storage may hang.
  void begin(uint64_t recorded);
  void watch(hypervisor::Poller& poller) const;
  // The new mark, which is durable; or 0 if the storage has failed, or its mark is below the recorded one.
  std::optional<uint64_t> take_result();

 private:
  std::shared_ptr<const storage::Folder> folder_;
  std::future<uint64_t> result_;
};

}  // namespace baton::qemu
