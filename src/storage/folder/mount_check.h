// Tests what claims assume of the storage: that it creates a name once, and answers from no cache.
//
// Two hosts race to create files 1, 2, 3 and so on, and have no other way to talk. Before each try a host leaves marks,
// which the other has already looked for in vain. Whoever loses a file knows that the winner's marks exist, so it must
// see them at once. At the end the two compare whom they took for each file's winner.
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
  bool is_one_mount = false;
  // On this host.
  Duration median_create{};

  bool is_sound() const { return created_twice + stale_names + stale_contents == 0 && !is_one_mount; }
};

// Empty if the other host shows no sign of life for `patience`.
std::optional<MountFindings> check_mount(CheckedMount& mount, CheckSide side, Duration patience);
// The same in a real folder, which must exist. The first host removes it at the end.
std::optional<MountFindings> check_mount(const std::filesystem::path& folder, CheckSide side, Duration patience);

}  // namespace baton::storage
