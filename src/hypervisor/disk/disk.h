// The only way in which an agent or a VM uses the host's data disk.
//
// A disk can hang in a call that no signal ends, and the caller's process then keeps its locks, ports and memory. So
// the calls are made by a baton-disk, which has none of those. Its user waits only for a socket, and can always end.
//
// One that is left behind finishes the call that it is in, and makes no other. It keeps the file's lock until then, so
// what it writes late cannot replace anything newer.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "base/units.h"
#include "hypervisor/disk/disk_calls.h"

namespace baton::hypervisor {

// One thread may use it at a time. Its process starts with the first call, and dies with the thread that made that.
// A method that returns false has set errno. Once the process is lost, all fail until the next with_lock().
class Disk {
 public:
  // A call that takes longer than `limit` loses the process. Zero is no limit.
  explicit Disk(Duration limit = {}) : limit_(limit) {}
  ~Disk() { lose(); }

  void set_limit(Duration limit);
  // The processes that this program has killed, and that have yet to end.
  static size_t left_behind();

  // Waits until no other process holds the lock for `file`, and holds it for the job. Every change to a file needs it.
  // A full disk may have only one lock for all its files. A job that `is_long` then fails instead of taking it.
  bool with_lock(const std::filesystem::path& file, const std::function<bool()>& job, bool is_long = false);
  // It takes that lock by itself, and is all one call.
  bool replace(const std::filesystem::path& file, std::string_view bytes, Replacement how);

  // Closes the file that was open. The next five methods use this one.
  bool open(const std::filesystem::path& path, int flags);
  // Less than `size`, if the file ends or cannot be read.
  std::string read(uint64_t offset, size_t size);
  bool write(uint64_t offset, std::string_view bytes) { return call({DiskCall::kWrite, offset}, bytes); }
  bool sync_data() { return call({DiskCall::kSyncData}); }
  bool sync() { return call({DiskCall::kSync}); }
  void drop_cache() { call({DiskCall::kDropCache}); }

  // Opens the file, and makes these its contents. It keeps its blocks.
  bool overwrite(const std::filesystem::path& path, std::string_view bytes);
  bool rename(const std::filesystem::path& from, const std::filesystem::path& to);
  bool remove(const std::filesystem::path& path) { return call({DiskCall::kRemove}, path.native()); }
  bool make_private_folder(const std::filesystem::path& path) { return call({DiskCall::kMakeFolder}, path.native()); }

  // Each is empty if the disk fails. If the process is lost instead, which says nothing of the disk, they throw
  // std::system_error.
  std::string read_small_file(const std::filesystem::path& path);
  std::vector<std::filesystem::path> list_files(const std::filesystem::path& folder);

  // One of the calls on the guests' storage, which need no lock. Empty, with errno set, if the process is lost.
  std::optional<std::string> use_storage(DiskCall storage_call, std::string_view given);

 private:
  bool call_afresh(DiskCall first_call, std::string_view given);
  bool call(DiskCall call, std::string_view given = {});
  bool start();
  void lose();
  void throw_if_lost() const;

  Duration limit_;
  Descriptor socket_;
  pid_t process_ = 0;
  // Why the process was lost, as an errno.
  int lost_ = 0;
  std::string result_;
};

}  // namespace baton::hypervisor
