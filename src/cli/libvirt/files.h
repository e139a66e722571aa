// Brings a domain's files into the hosts' folder of images. One that is there already is used where it is. Any other is
// copied, and no original is ever changed.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "cli/libvirt/domain.h"

namespace baton::cli::libvirt {

class Files {
 public:
  struct Step {
    std::filesystem::path from;
    // Within the folder.
    std::string name;
    // A link gives a file that is in the folder a name that says its format.
    enum class How { kInPlace, kLink, kCopy } how = How::kInPlace;
    // For the copy of an overlay.
    std::string base;
  };

  // The name of a VM that has the file, or nothing if the store says that none has. It throws if it cannot tell.
  using FindVm = std::function<std::string(const std::filesystem::path&)>;

  // Puts images' names in place of the spec's paths, and changes no file. Throws an Error if one is missing, or in use.
  // From then on, no QEMU can begin to write them.
  Files(const std::filesystem::path& folder, Domain& domain, FindVm find_vm);

  const std::vector<Step>& steps() const { return steps_; }
  // Then lets QEMU have the files. It never replaces one.
  void bring_in();
  // Removes what that made for this VM alone, if no VM is known to have it.
  void undo();

 private:
  struct Source {
    std::filesystem::path path;
    bool is_qcow2 = false;
    // In the header of the overlay above it, whose name for it may lead through a linked folder.
    bool is_named_by_link = false;
  };
  enum class Use { kWritten, kRead, kShared };

  void add_disk(v1::QemuDisk& disk, const DiskFile& file);
  std::filesystem::path hold(const std::filesystem::path& path, Use use);
  std::string place(const Source& source, Use use, bool may_stay, const std::string& base = "");
  void take_earlier_copy(Step& step);
  bool is_copy_for(const Step& step, const Descriptor& copy) const;
  std::string base_in_header(const Step& step) const;
  void copy(const Step& step);
  bool is_inside(const std::filesystem::path& path) const;

  const std::filesystem::path folder_;
  const std::string vm_;
  const FindVm find_vm_;
  std::vector<Step> steps_;
  std::vector<Descriptor> locks_;
  // Until a VM has this import's copies, only these keep another import from taking them for left over.
  std::vector<Descriptor> reserved_;
  std::vector<std::filesystem::path> made_;
};

// Gives `settings` the names that Files has given to the same domain's images in `imported`.
void take_image_names(v1::QemuSettings& settings, const v1::QemuSettings& imported);

}  // namespace baton::cli::libvirt
