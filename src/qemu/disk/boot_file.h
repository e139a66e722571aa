// A guest's kernel or initrd, as it was when the guest's process began.
//
// QEMU maps such a file, and reads it again at each reboot. If it had been written over by then, the guest would boot a
// mixture, or QEMU would die of SIGBUS. So QEMU gets a copy in memory, which nobody can change.
#pragma once

#include <string>

#include "base/descriptor.h"

namespace baton::qemu {

class BootFile {
 public:
  // Both throw if the storage fails. `name` is for that message.
  BootFile(const Descriptor& file, std::string name);
  bool is_same_as(const Descriptor& file) const;

  int copy() const { return copy_.get(); }

 private:
  std::string name_;
  // The file's size and times, so that one which nothing has touched need not be read again.
  std::string stamp_;
  Descriptor copy_;
};

}  // namespace baton::qemu
