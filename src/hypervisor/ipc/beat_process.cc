// Whoever gets the lock hands it to a new process.
#include "hypervisor/ipc/beat_process.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/wait.h>

#include "base/descriptor.h"
#include "hypervisor/ipc/spawn.h"

namespace baton::hypervisor {

void BeatProcess::start_if_missing() {
  if (child_ != 0 && ::waitpid(child_, nullptr, WNOHANG) != 0) child_ = 0;
  const Descriptor lock{::open((run_dir_ / kLockFile).c_str(), O_RDWR | O_CLOEXEC)};
  if (!lock || ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) return;
  child_ = spawn({.path = std::filesystem::read_symlink("/proc/self/exe").replace_filename("baton-beat"),
                  .arguments = {"--run-dir", run_dir_},
                  .descriptors = {lock.get()},
                  .own_process_group = true});
}

}  // namespace baton::hypervisor
