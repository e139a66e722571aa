// Tests what claims assume of the storage: that it creates a name once, answers from no cache, and shows locks.
//
// Two hosts race to create files 1, 2, 3 and so on, and have no other way to talk. Before each try a host leaves marks,
// which the other has already looked for in vain. Whoever loses a file knows that the winner's marks exist, so it must
// see them at once. At the end the two compare whom they took for each file's winner.
//
// The marks are in a folder that only their host changes, since a host's own change refreshes its cache of a folder.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/units.h"

namespace baton::storage {

// One host's way to the folder that a check uses. As for Folder, but for append().
class CheckedMount {
 public:
  virtual ~CheckedMount() = default;
  // Two mounts that have the same one share their caches.
  virtual std::string identity() const = 0;
  virtual std::optional<std::string> read(const std::string& name) = 0;
  virtual bool create(const std::string& name, const std::string& bytes) = 0;
  // Adds a byte to the file, and syncs it.
  virtual void append(const std::string& name) = 0;
  // As a QEMU locks its disk, and as another QEMU looks for that.
  virtual void lock(const std::string& name) = 0;
  virtual void unlock() = 0;
  virtual bool is_locked(const std::string& name) = 0;
  // See mount_rules.h.
  virtual std::string refusal() const = 0;
};

enum class CheckSide : char { kFirst = 'a', kSecond = 'b' };

// What both hosts found.
struct MountFindings {
  size_t races = 0;
  // Files whose winner the hosts disagree on.
  size_t created_twice = 0;
  // Times that a file which existed was said not to.
  size_t stale_names = 0;
  // Times that a file was read without bytes which had been synced.
  size_t stale_contents = 0;
  // Of the two hosts, those that did not see the other's lock.
  size_t hidden_locks = 0;
  // Why an agent would refuse one of the mounts.
  std::string refusal;
  bool is_one_mount = false;
  // On this host.
  Duration median_create{};

  bool is_sound() const {
    return created_twice + stale_names + stale_contents + hidden_locks == 0 && refusal.empty() && !is_one_mount;
  }
};

// Empty if the other host shows no sign of life for `patience`.
std::optional<MountFindings> check_mount(CheckedMount& mount, CheckSide side, Duration patience);
// The same in a real folder, which must exist. The first host removes it at the end.
std::optional<MountFindings> check_mount(const std::filesystem::path& folder, CheckSide side, Duration patience);

}  // namespace baton::storage
