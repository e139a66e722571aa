// What a guest that takes over its QEMU is left with: the files and descriptors that QEMU was given.
//
// QEMU has the agent's user. Landlock keeps it from that user's other files and from the memory and descriptors of its
// other processes. A seccomp filter refuses what Landlock does not govern in every kernel: new sockets, changes to a
// file's attributes, and signals to other processes. Neither needs any privilege.
#pragma once

#include <linux/filter.h>

#include <filesystem>
#include <vector>

#include "base/descriptor.h"

namespace baton::qemu {

// False if the kernel has no Landlock. Only the filter then applies.
bool can_confine_files();

class Confinement {
 public:
  struct File {
    int descriptor = -1;
    bool is_written = false;
  };

  // Allows those files, that program, and the libraries and firmware that are installed with it. Throws
  // std::system_error.
  Confinement(const std::filesystem::path& program, const std::vector<File>& files);

  // Confines this process for good. It allocates nothing, so it may follow a fork. Returns false, with errno, if it
  // fails.
  [[nodiscard]] bool enter();

 private:
  void allow(int file, uint64_t access) const;
  void allow_if_present(const std::filesystem::path& path, uint64_t access) const;

  // The kinds of access that this kernel can refuse.
  const uint64_t governed_;
  Descriptor rules_;
  std::vector<sock_filter> filter_;
};

}  // namespace baton::qemu
