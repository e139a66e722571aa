// A member's data directory. It holds up to two copies of etcd's data: the live one, and the one that is kept from
// before until the live one has caught up. So a rebuild that is cut short loses nothing.
#pragma once

#include <filesystem>

#include "base/descriptor.h"
#include "store/member/write_ahead_log.h"

namespace baton::member {

// Failures throw std::system_error.
class Disk {
 public:
  // Waits a few seconds for an earlier supervisor, and its etcd, to let go of the directory.
  explicit Disk(const std::filesystem::path& directory);

  std::filesystem::path live() const { return directory_ / "live"; }
  std::filesystem::path etcd_certificate() const { return directory_ / "etcd.pem"; }
  // etcd must hold this open too.
  int lock() const { return lock_.get(); }

  // Once etcd has stopped: keeps the better copy, and leaves no live one.
  Position set_aside();
  // Makes the kept copy, if any, live and wholly committed.
  void revive();
  void drop_kept();

 private:
  std::filesystem::path kept() const { return directory_ / "kept"; }
  void rename(const std::filesystem::path& from, const std::filesystem::path& to);

  std::filesystem::path directory_;
  Descriptor lock_;
};

}  // namespace baton::member
