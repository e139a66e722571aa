// Brings a domain's files into the hosts' folder of images. One that is there already is used where it is. Any other is
// copied, and no original is ever changed.
#pragma once

#include <filesystem>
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

  // Puts images' names in place of the spec's paths, and changes no file. Throws an Error if one is missing, or in use.
  // From then on, no QEMU can begin to write them.
  Files(const std::filesystem::path& folder, Domain& domain);

  const std::vector<Step>& steps() const { return steps_; }
  // Then lets go of the files. It never replaces one.
  void bring_in();
  // Removes what that made for this VM alone.
  void undo();

 private:
  struct Source {
    std::filesystem::path path;
    bool is_qcow2 = false;
    // In the header of the overlay above it.
    bool is_named_by_link = false;
  };
  enum class Use { kWritten, kRead, kShared };

  void add_disk(v1::QemuDisk& disk, const DiskFile& file);
  std::filesystem::path hold(const std::filesystem::path& path, Use use);
  std::string place(const Source& source, Use use, bool may_stay, const std::string& base = "");
  void copy(const Step& step);
  bool is_inside(const std::filesystem::path& path) const;

  const std::filesystem::path folder_;
  const std::string vm_;
  std::vector<Step> steps_;
  std::vector<Descriptor> locks_;
  std::vector<std::filesystem::path> made_;
};

}  // namespace baton::cli::libvirt
