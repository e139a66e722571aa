// A guest keeps its baton-qemu through an upgrade, and an old one does not tell its destination which files it has
// open. Its agent finds that out from /proc instead.
#pragma once

#include <sys/types.h>

#include <string>

namespace baton::qemu {

// A serialized vm.QemuHandover with only its images. Empty unless the process is such a baton-qemu, and its QEMU can be
// inspected. It waits for the storage.
std::string images_of_old_process(pid_t process);

}  // namespace baton::qemu
