// Has the kernel kill etcd as soon as it renames a file beside its database.
//
// etcd stores a database that a leader has sent by such a rename, and would then load it and answer clients from it.
// The kernel sends the signal before the rename returns, so this holds while the supervisor is paused, and needs no
// privilege. A defragmentation ends in a rename too, and inotify cannot tell the two apart beforehand.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/descriptor.h"

namespace baton::member {

// For one process. Failures throw std::system_error.
class RenameGuard {
 public:
  RenameGuard();

  // Makes the calling process the one that is killed. Safe between fork and exec.
  [[nodiscard]] bool aim_at_this_process() const;

  void arm(const std::filesystem::path& directory);
  bool is_armed() const { return armed_; }
  // The new name of the file for whose rename the process was killed.
  const std::optional<std::string>& tripped_by();

 private:
  Descriptor events_;
  bool armed_ = false;
  std::optional<std::string> tripped_by_;
};

}  // namespace baton::member
