// Which VMs use each image: one that writes it, or any number that read it.
//
// A VM's claim lets one host at a time run it, and these records extend that to its images. QEMU's own locks lapse
// while a VM is stopped or changes hosts, and it has none on a kernel.
//
//   IMAGE.owner        A link to the writer's name. The storage creates it only once.
//   IMAGE.readers/VM   An empty file.
//   IMAGE.readers/VM+base  The same, of a base. That keeps even this VM from writing it, which would ruin its overlay.
//   .files/INODE-BORN  A link to FORMAT:IMAGE, as the file was last used. It leads to the records of a renamed file.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "base/ids.h"
#include "qemu/images/image_file.h"

namespace baton::qemu {

// No image's name begins with a dot.
inline constexpr const char* kImageIndex = ".files";

// These two take an errno.
bool means_read_only(int error);
bool means_full(int error);

// As one VM sees them. Each method throws if the storage fails.
class ImageUsers {
 public:
  // The folder's path is canonical.
  ImageUsers(std::filesystem::path folder, VmName vm) : folder_(std::move(folder)), vm_(std::move(vm)) {}

  // Why another VM's use of the file, under any name, rules this one out, and what to do. Empty if none does.
  std::string conflict_over(const ImageFile& image) const;
  bool is_recorded(const ImageFile& image) const;
  // A guest has had it as a raw disk, and may have written anything to it.
  bool is_written_as_raw(const ImageFile& image) const;
  // Those under which the file may have records.
  std::set<std::filesystem::path> names_of(const ImageFile& image) const;
  // Records this VM's use of all of them; or of none, and throws.
  void record(std::span<const ImageFile> images) const;

 private:
  struct LastUse {
    bool as_qcow2 = false;
    std::filesystem::path path;
  };

  std::filesystem::path record_of(const ImageFile& image) const;
  std::filesystem::path index_of(const ImageFile& image) const;
  std::optional<LastUse> last_use_of(const ImageFile& image) const;
  bool add_record(const ImageFile& image) const;
  void add_to_index(const ImageFile& image) const;

  const std::filesystem::path folder_;
  const VmName vm_;
};

}  // namespace baton::qemu
