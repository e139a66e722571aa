// The guests' storage as a folder that every host has mounted. Its files are created whole, once, and never change.
//
// Every call blocks, and on a hung mount no signal ends it. So an agent has baton-disk make them (folder_storage.h).
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "base/descriptor.h"
#include "base/ids.h"
#include "base/units.h"
#include "storage/series.h"

namespace baton::storage {

// Names are relative, such as "vms/db/3". They are looked up through one descriptor, because by path a folder that has
// just been unmounted would show no files. Everything throws std::runtime_error, which says what failed.
class Folder {
 public:
  // The numbered files of one subfolder, which need not exist. It must not outlive its Folder.
  class Numbered final : public Series {
   public:
    Numbered(const Folder& root, std::filesystem::path folder);

   private:
    bool exists(uint64_t number) const override;
    std::optional<std::string> read(uint64_t number) const override;
    uint64_t size_of(const char* name) const override { return root_.size_of(folder_ / name); }
    void raise_floor(uint64_t number) const override { root_.extend(folder_ / kFloorName, number); }
    void remove(uint64_t number) const override;

    const Folder& root_;
    const std::filesystem::path folder_;
    const Descriptor opened_;
  };

  explicit Folder(std::filesystem::path path);

  // Gives the folder to this cluster, unless it belongs to another. Without `storage_id`, the first agent gives it one.
  void assign_to(const ClusterId& cluster, const std::string& storage_id = "") const;
  // An empty mount point looks like storage on which no VM was ever claimed, so call this first.
  void require(const ClusterId& cluster) const;
  // Empty if it has no valid one.
  std::string storage_id() const;
  // Throws if the storage is read-only or full, or this user may not write to it. It tries that in `folder` if there is
  // one, since all hosts share the root. It syncs nothing.
  void require_writable(const std::filesystem::path& folder) const;
  // Why Baton's promises do not hold on its mount: see mount_rules.h.
  std::string mount_refusal() const;

  // Empty only if the storage says that there is no such file. The second saves a request, for one that never changes.
  std::optional<std::string> read(const std::filesystem::path& name) const;
  std::optional<std::string> read_constant(const std::filesystem::path& name) const;
  Numbered series(const std::filesystem::path& folder) const { return {*this, folder}; }
  // Not from a cache. 0 if there is no such file.
  uint64_t size_of(const std::filesystem::path& name) const;
  // Returns false if the name is taken, perhaps by an earlier try. Either way the file is synced. After a failure the
  // outcome is unknown. It changes the umask for a moment, so no other thread may be creating files.
  bool create(const std::filesystem::path& name, std::string_view bytes) const;
  // As in Storage.
  void write_draft(const std::filesystem::path& draft, std::string_view bytes) const;
  struct Claimed {
    bool is_new = false;
    // As it was after the link: see series.h.
    uint64_t floor = 0;
  };
  Claimed create_claim(const std::filesystem::path& name, std::string_view bytes) const;
  Claimed publish(const std::filesystem::path& draft, const std::filesystem::path& name) const;
  void discard(const std::filesystem::path& draft) const;
  struct Rehearsal {
    Duration publishing{};
    Duration one_lock{};
  };
  Rehearsal rehearse(const std::filesystem::path& folder) const;
  // For a host's beat. It must always have the same size, and is not synced.
  void overwrite(const std::filesystem::path& name, std::string_view bytes) const;
  // For a mark or a floor. Returns the file's size, which is at least `size` and is synced. For 0 it creates no file.
  uint64_t extend(const std::filesystem::path& name, uint64_t size) const;

 private:
  // The folder that holds `name`. Without `make`, it is empty if there is none, and serves only for lookups.
  Descriptor open_parent(const std::filesystem::path& name, bool make) const;
  // `on_linked` is called once the name exists, and before that is durable.
  bool link(
      const Descriptor& parent, const Descriptor& file, const char* draft, const std::filesystem::path& name,
      const std::function<void()>& on_linked = [] {}) const;
  Descriptor open_to_read(const std::filesystem::path& name) const;
  std::string contents(const Descriptor& file, const std::filesystem::path& name) const;
  void sync(const Descriptor& file, const std::filesystem::path& name) const;
  [[noreturn]] void fail(std::string_view verb, const std::filesystem::path& name, int error = errno) const;

  const std::filesystem::path path_;
  const Descriptor root_;
  // The folder's own permissions, which all that is made in it gets too: agents' user ids may differ between hosts.
  mode_t mode_ = 0;
};

}  // namespace baton::storage
