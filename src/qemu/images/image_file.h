// One file that a spec has QEMU open. Its name is looked up once, and may lead to another file from then on.
#pragma once

#include <filesystem>
#include <optional>

#include "base/descriptor.h"
#include "baton/vm.pb.h"
#include "qemu/disk/boot_file.h"
#include "qemu/settings/images.h"

namespace baton::qemu {

bool is_same_file(const vm::FileIdentity& left, const vm::FileIdentity& right);
// Of the file that the path leads to now, if any. Throws if the storage cannot say.
std::optional<vm::FileIdentity> identity_at(const std::filesystem::path& path);

// Every change of a file changes this too. So does much else, such as a copy or a new owner.
struct FileStamp {
  uint64_t inode = 0;
  uint64_t size = 0;
  int64_t written_ns = 0;
  int64_t changed_ns = 0;

  bool operator==(const FileStamp&) const = default;
  // A program can set that time back.
  bool shows_no_write_since(const FileStamp& earlier) const {
    return size == earlier.size && written_ns == earlier.written_ns;
  }
};

struct ImageFile {
  using Use = ImageUse;

  // Throws, and says what to do, unless the name leads to a file within the folder, whose path is canonical.
  static ImageFile open(const std::filesystem::path& folder, const std::string& name, Use use);

  // QEMU opens the file itself, as a block node.
  bool is_disk() const { return use >= Use::kBase; }
  bool is_written() const { return use >= Use::kDisk; }
  bool is_qcow2() const { return is_disk() && is_named_qcow2(name); }
  // It leads to this very file, in this process and in any that inherits the descriptor.
  std::string lasting_path() const { return "/proc/self/fd/" + std::to_string(descriptor.get()); }

  // It asks the storage, since overlayfs makes a file anew when it is first written. Empty if the file is gone.
  vm::FileIdentity identity() const;
  // These throw if the storage fails.
  bool has_hard_links() const;
  FileStamp stamp() const;
  Descriptor open_to_read() const;
  // Through such a descriptor. It is shorter only where the file ends.
  std::string read(const Descriptor& file, uint64_t offset, size_t size) const;

  // As the spec has it; and where that led, with no link left in it.
  std::string name;
  std::filesystem::path path;
  Use use;
  // With O_PATH, so that closing it never waits for the storage.
  Descriptor descriptor;
  vm::FileIdentity first_identity;
  uint64_t first_size = 0;
  // Of a kernel, an initrd or firmware, once Images has it.
  std::optional<BootFile> boot_file;
};

}  // namespace baton::qemu
