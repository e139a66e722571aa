// A VM's folder of sockets, and the kernel lock that keeps a host from starting a second VM of that name.
#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "base/descriptor.h"

namespace baton::hypervisor {

inline constexpr const char* kAgentSocket = "agent.sock";
inline constexpr const char* kGuestSocket = "guest.sock";
inline constexpr const char* kConsoleSocket = "console.sock";
// Which copy the process is, since it may be unable to tell the next agent itself. Empty until it has been told.
inline constexpr const char* kIdentityFile = "identity";

// Makes a folder that only its owner can enter, and any parents. Throws std::system_error.
void make_private_folder(const std::filesystem::path& path);

class RunFolder {
 public:
  explicit RunFolder(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& path() const { return path_; }

  // The lock lasts until every copy of the descriptor is closed, in every process. Empty if it cannot be had.
  Descriptor try_lock() const;
  // False too if that cannot be told.
  bool is_locked() const;
  bool has_lock_file() const;
  bool is_lock_file(const struct stat& file) const;
  // Removes the folder, unless a process holds its lock. Returns whether it is gone.
  bool try_remove() const;

  // A VM's process writes its pid in the lock's file before it takes any command.
  static void note_own_pid(int lock);
  std::optional<pid_t> noted_pid() const;

  // Replaces a small file in one step. If `bytes` is empty or cannot be written, it removes the file.
  void write_note(const std::string& name, const std::string& bytes) const;
  std::string read_note(const std::string& name) const;

  // Neither blocks. The first throws std::system_error, and the second is empty if nothing listens.
  Descriptor listen(const char* socket) const;
  Descriptor connect(const char* socket) const;

 private:
  std::filesystem::path path_;
};

}  // namespace baton::hypervisor
